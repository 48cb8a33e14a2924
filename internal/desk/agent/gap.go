package agent

// A gap is the past of which the log may lack payments: all before it was begun, or before it was found to be lost.
//
// The ledger can stand in for the log there, since it lets one pair of hashes start once. But a restart that goes back into the
// gap undoes such starts. Any lock may then have been paid for, even a new one, since desks send given-up trades again.
type gap struct {
	// End is the first height after it. It is 0 until the agent has read up to the present.
	End uint64
	// Restarts counts those for which the owner, or release 0.3, has answered.
	Restarts int `json:",omitzero"`
	// HoldsOlder says that the owner has yet to answer for the locks that were made before End.
	HoldsOlder bool `json:",omitzero"`
	// HasNewSecrets says that nothing can have been paid before End under the present hashes.
	HasNewSecrets bool `json:",omitzero"`
}

// covers reports whether a lock may have been paid for, although the ledger shows no start and the log no order.
func (g gap) covers(l *lock, r restarts) bool {
	if g.HasNewSecrets && l.isOwn {
		return false
	}
	return g.HoldsOlder && l.Locked.Height < g.End || g.isReachedBy(r)
}

// isReachedBy reports whether a restart for which nobody has answered may have given up a block of the gap.
func (g gap) isReachedBy(r restarts) bool { return r.firstUnsure(g.Restarts) < g.End }
