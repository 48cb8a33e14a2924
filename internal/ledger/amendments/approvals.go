package amendments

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
func (a *Pending) original(amendment *epoch.Amendment) *epoch.Amendment {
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
func (a *Pending) setApprovals(amendment *epoch.Amendment, approvals []epoch.Approval) {
	a.dropProposalWith(itself(amendment))
	index := slices.Index(a.waiting, amendment)
	if len(approvals) < a.thresholdAt(index) {
		a.retractBuiltOn(itself(amendment)) // Those all come after it.
		a.waiting = slices.Delete(a.waiting, index, index+1)
		return
	}
	a.waiting[index] = new(*amendment)
	a.waiting[index].Approvals = approvals
}

// thresholdAt returns how many approvals the amendment at an index of waiting needs. In the table track, a list of
// operators that waits before it will have set the threshold.
func (a *Pending) thresholdAt(index int) int {
	threshold := a.Base().Threshold
	for _, earlier := range a.waiting[:index] {
		if terms, appoints := earlier.Terms.(*epoch.SetOperators); appoints && trackOf(a.waiting[index]) == tableTrack {
			threshold = terms.Threshold
		}
	}
	return int(threshold)
}

// strikeApprovals takes some members' approvals off the operators' pending amendments.
func (b *Block) strikeApprovals(struck func(member uint64) bool) {
	isStruck := func(approval epoch.Approval) bool { return struck(approval.Member) }
	for _, amendment := range slices.Clone(b.Pending.waiting) {
		if trackOf(amendment) != ownTrack && slices.ContainsFunc(amendment.Approvals, isStruck) && slices.Contains(b.Pending.waiting, amendment) {
			b.own().setApprovals(amendment, slices.DeleteFunc(slices.Clone(amendment.Approvals), isStruck))
		}
	}
}

// Disown keeps any pending amendment from taking effect on the word of a member whose key was stolen.
func (b *Block) Disown(id uint64) {
	b.strikeApprovals(func(member uint64) bool { return member == id })
	b.withdraw(func(amendment *epoch.Amendment) bool {
		terms, replaces := amendment.Terms.(*epoch.ReplaceOperatorKey)
		return replaces && terms.Member == id
	})
}

// RetractListsWith retracts every pending list of operators that names a member.
func (b *Block) RetractListsWith(member uint64) {
	b.withdraw(listsAny(func(operator epoch.Operator) bool { return operator.Member == member }))
}

// RetractListsUnless retracts every pending list of operators that fails a test. The epoch has only the list and its threshold.
func (b *Block) RetractListsUnless(isSound func(*epoch.Epoch) bool) {
	b.withdraw(func(amendment *epoch.Amendment) bool {
		list, appoints := amendment.Terms.(*epoch.SetOperators)
		return appoints && !isSound(&epoch.Epoch{Operators: list.Operators, Threshold: list.Threshold})
	})
}

// RetractOutdatedLists retracts every pending list of operators that would bring in a key which its member has replaced,
// and so may have destroyed. With that key in the table the member could approve nothing, and the others may be too few
// to mend that. A list that leaves an operator the key that it has in the table stays: the operator has yet to replace
// it there, and still holds it for that.
func (b *Block) RetractOutdatedLists() {
	isOutdated := func(named epoch.Operator) bool {
		sitting, _ := b.Pending.Base().Operator(named.Member)
		return named.Key != sitting.Key && !b.Members.IsPresentKey(named.Member, named.Key) && !b.Pending.isAnnounced(named, b.Members, b.Time)
	}
	b.withdraw(listsAny(isOutdated))
}

// listsAny returns a test for a list of operators that has such an operator.
func listsAny(such func(epoch.Operator) bool) func(*epoch.Amendment) bool {
	return func(amendment *epoch.Amendment) bool {
		terms, appoints := amendment.Terms.(*epoch.SetOperators)
		return appoints && slices.ContainsFunc(terms.Operators, such)
	}
}
