package ledger

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// An approval signs an amendment's terms and serial, and not the other approvals. So an operator who sees its own
// removal on the way can hand in a copy first, with its own approval in the place of another's, and then revoke its key.
// That must not undo what enough others have signed. So the approvals of all copies add up, a revocation takes only the
// revoker's approval away, and an amendment that is left with too few can be handed in again.

// original returns the pending amendment of which an operators' amendment is a copy, or nil.
func (a *pendingAmendments) original(amendment *epoch.Amendment) *epoch.Amendment {
	if index := slices.IndexFunc(a.waiting, amendment.SameAs); index >= 0 {
		return a.waiting[index]
	}
	return nil
}

// jointApprovals returns an amendment's approvals, with those of a copy's other approvers.
func jointApprovals(original, copied *epoch.Amendment) []epoch.Approval {
	all := slices.Concat(original.Approvals, copied.Approvals)
	slices.SortStableFunc(all, func(a, b epoch.Approval) int { return cmp.Compare(a.Member, b.Member) })
	return slices.CompactFunc(all, func(a, b epoch.Approval) bool { return a.Member == b.Member })
}

// setApprovals gives a pending amendment other approvals, or removes it if they are too few. A change's hash covers
// the approvals, so a proposed change that has this amendment is dropped.
func (a *pendingAmendments) setApprovals(amendment *epoch.Amendment, approvals []epoch.Approval) {
	a.dropProposalWith(itself(amendment))
	index := slices.Index(a.waiting, amendment)
	if len(approvals) < a.thresholdAt(index) {
		a.waiting = slices.Delete(a.waiting, index, index+1)
		return
	}
	a.waiting[index] = new(*amendment)
	a.waiting[index].Approvals = approvals
}

// thresholdAt returns how many approvals the amendment at an index of waiting needs. In the table track, a list of
// operators that waits before it will have set the threshold.
func (a *pendingAmendments) thresholdAt(index int) int {
	threshold := a.base().Threshold
	for _, earlier := range a.waiting[:index] {
		if terms, appoints := earlier.Terms.(*epoch.SetOperators); appoints && trackOf(a.waiting[index]) == tableTrack {
			threshold = terms.Threshold
		}
	}
	return int(threshold)
}

// strikeApprovals takes some members' approvals off the operators' pending amendments.
func (x *execution) strikeApprovals(struck func(member uint64) bool) {
	isStruck := func(approval epoch.Approval) bool { return struck(approval.Member) }
	for _, amendment := range slices.Clone(x.amendments.waiting) {
		if trackOf(amendment) != ownTrack && slices.ContainsFunc(amendment.Approvals, isStruck) {
			x.ownPendingAmendments().setApprovals(amendment, slices.DeleteFunc(slices.Clone(amendment.Approvals), isStruck))
		}
	}
}

// disownAmendmentsOf keeps any pending amendment from taking effect on the word of a member whose key was stolen.
func (x *execution) disownAmendmentsOf(id uint64) {
	x.strikeApprovals(func(member uint64) bool { return member == id })
	x.withdraw(func(amendment *epoch.Amendment) bool {
		terms, replaces := amendment.Terms.(*epoch.ReplaceOperatorKey)
		return replaces && terms.Member == id
	})
}
