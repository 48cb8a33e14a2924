package instruction

// The execution costs, in bytes, that ExecutionCost returns. They are chosen so that a full block of any kind takes no
// longer to execute than a full block of plain transfers. journal/floods.md and journal/execution.md have the
// measurements.
const (
	usualExecutionCost = 300
	// A Cancel costs more, because the old trade that it ends is in no cache, and the trade's outcomes must be written
	// as well as its own.
	cancelExecutionCost = 500
)

// ExecutionCost returns how many bytes an encoded instruction or body counts for in a block beyond its size, because it
// takes longer to execute than a plain transfer. Only a FOP, DVP or PAY without a schedule has no such cost. So a new
// kind counts as expensive until someone shows otherwise.
//
// It reads only the first byte, and never the ledger, so that all relays agree on whether a block is too large.
func ExecutionCost(encoded []byte) int {
	if len(encoded) == 0 {
		return 0
	}
	switch Kind(encoded[0]) { // A schedule sets the top bit, and so matches none of these.
	case FOP, DVP, Pay:
		return 0
	case Cancel:
		return cancelExecutionCost
	}
	return usualExecutionCost
}

// SealWeight is how many bytes each byte of a seal counts for. Checking a signature takes about as long as all the work
// for six plain transfers, which are each about its size.
const SealWeight = 6

// Load returns how many bytes an envelope counts for, in a block and in its sender's share. That is about in proportion
// to the time that it takes every node.
func (s Sealed) Load() int {
	load := len(s.Contents) + SealWeight*len(s.Seal)
	for _, body := range s.Bodies {
		load += ExecutionCost(body)
	}
	return load
}
