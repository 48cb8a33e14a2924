package replica

import (
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

// Membership returns the members and their users as of the final block.
func (r *Replica) Membership() *ledger.Membership { return r.view.Load().members }

// ErrApprovalsUnknown means that an instruction may have had an approval that this node can't find.
var ErrApprovalsUnknown = errors.New("this node lacks or is still indexing blocks that may hold the instruction's approvals, so it can't tell who gave them")

// Approvals returns the leaves of all the approvals that a final instruction has had, or ErrApprovalsUnknown. newest is the
// height of its newest leaf.
func (r *Replica) Approvals(in *instruction.Instruction, newest uint64) (all []Place, _ error) {
	view := r.view.Load()
	first, leaf := r.firstLeaf(view, in)
	if leaf == nil {
		return nil, ErrApprovalsUnknown
	} else if leaf.Outcome != instruction.AwaitingApproval {
		return nil, nil
	}
	search := approvalSearch{replica: r, view: view, since: first.Height, until: newest}
	if newest <= first.Height { // It may still be waiting, with some of its approvals.
		search.until = view.final.Height
	}
	terms := in.HashTerms()
	for _, signer := range in.Signatures {
		for _, version := range view.members.Approvers(signer.Member) {
			place, err := search.find(refs.NameOf(signer.Member, instruction.ApprovalRef(terms, first.Height, version)))
			if err != nil {
				return nil, err
			} else if place.Height > 0 {
				all = append(all, place)
			}
		}
	}
	return all, nil
}

// An approvalSearch looks in the heights in which an instruction can have awaited approval.
type approvalSearch struct {
	replica      *Replica
	view         *view
	since, until uint64
}

// find returns the place of the approval under a ref, or zero if there certainly was none.
func (s approvalSearch) find(name refs.Name) (Place, error) {
	r := s.replica
	if s.view.refs.Bar(name) < s.since && !s.view.refs.IsUsed(name) {
		return Place{}, nil
	}
	var inBucket []Place
	var searched uint64
	if older := r.older.Load(); older != nil && r.store.Offloaded() >= s.since {
		inBucket, searched = older.Places(name.Sender, name.Key)
	}
	// The shortcuts grow and shrink meanwhile, so they must cover the heights both before and after they are asked.
	isCertain := s.isCovered(searched)
	places := slices.AppendSeq(slices.Clone(inBucket), r.allPlaces(s.view, name, false))
	isCertain = isCertain && s.isCovered(searched)
	for _, place := range places {
		if place.Height < s.since {
			continue
		}
		excerpt, err := r.ExcerptFor(name.Sender, place.Height, place.Index)
		if err != nil {
			isCertain = false
		} else if leaf := excerpt.leaf(place.Index); usesRef(leaf.Body, name) && leaf.Outcome == instruction.Settled && instruction.Kind(leaf.Body[0]) == instruction.Approve {
			return place, nil
		}
	}
	if !isCertain {
		return Place{}, ErrApprovalsUnknown
	}
	return Place{}, nil
}

// isCovered reports whether each of the heights is in memory, in an archive's index, or among those that its bucket has searched.
func (s approvalSearch) isCovered(searched uint64) bool {
	recent := s.view.places
	last := min(s.until, max(recent.unread.Load(), recent.Dropped())) // Memory has all above this.
	if last < s.since || last <= searched {
		return true
	}
	return s.replica.store.Offloaded() <= max(searched, s.since-1) && last <= s.replica.indexedHeight()
}
