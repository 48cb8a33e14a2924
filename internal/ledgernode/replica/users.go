package replica

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

// Membership returns the members and their users as of the final block.
func (r *Replica) Membership() *ledger.Membership { return r.view.Load().members }

// Approvals yields the leaves of the approvals that a final instruction has had, as far as this node can find them.
func (r *Replica) Approvals(in *instruction.Instruction) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		view, since := r.view.Load(), uint64(0)
		for place, leaf := range r.indexedLeaves(view, nameOf(in), true) {
			if leaf.Outcome == instruction.AwaitingApproval {
				since = max(since, place.Height)
			}
		}
		if since == 0 {
			return
		}
		terms := in.HashTerms()
		for _, signer := range in.Signatures {
			for _, version := range view.members.Approvers(signer.Member) {
				for place, leaf := range r.indexedLeaves(view, refs.NameOf(signer.Member, instruction.ApprovalRef(terms, since, version)), true) {
					if leaf.Outcome == instruction.Settled && !yield(place) {
						return
					}
				}
			}
		}
	}
}
