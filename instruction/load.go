package instruction

// The execution costs, in bytes. They are chosen so that a full block of any kind takes about as long to execute as a
// full block of plain transfers. journal/envelopes.md has the measurements.
const (
	plainCost = 48
	// tradingCost is for a trade that may stay open, and for the other kinds that desks send in bulk.
	tradingCost = 160
	// rareCost is for all else, so a new kind counts as expensive until someone shows otherwise.
	rareCost = 1200
)

// ExecutionCost returns how many bytes a body counts for in a block beyond its size.
//
// It reads only the first byte, and never the ledger, so that all relays agree on whether a block is too large.
func ExecutionCost(body []byte) int {
	// It is a short cut for the commonest.
	//exhaustive:ignore
	switch Kind(body[0]) { // A schedule sets the top bit, and so matches none of these.
	case FOP, DVP, Pay:
		return plainCost
	case Cancel, Hold, Release, Modify, Void, Open:
		return tradingCost
	}
	if kindIn(body[0]).IsTrade() && !announcesLock(body[0]) { // Builds without locks count one as rare.
		return tradingCost
	}
	return rareCost
}

// MayLackRoom reports whether a body is of a kind that the ledger may refuse for lack of room to await its turn. It reads only
// the first byte.
func MayLackRoom(body []byte) bool {
	kind := kindIn(body[0])
	if int(kind) >= len(effects) || effects[kind] == nil {
		return false
	}
	return effects[kind] != nothing && kind != Hold
}

// SealWeight is how many bytes each byte of a seal counts for. Checking a signature takes about as long as all the work
// for three plain transfers.
const SealWeight = 5

// Load returns how many bytes an envelope counts for, in a block and in its sender's share. That is about in proportion
// to the time that it takes every node.
func (s Sealed) Load() int {
	load := len(s.Contents) + SealWeight*(len(s.Dispatch)+len(s.Seal))
	for _, body := range s.Bodies {
		load += ExecutionCost(body)
	}
	return load
}
