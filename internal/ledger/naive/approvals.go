package naive

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// This file is how the operators' waiting amendments gain and lose approvals, as in docs/specification/governance.md.

func approves(amendment *epoch.Amendment, member uint64) bool {
	return slices.ContainsFunc(amendment.Approvals, func(approval epoch.Approval) bool { return approval.Member == member })
}

func (a *PendingAmendments) ofOperators() []*epoch.Amendment {
	return append(a.inTrack(table), a.inTrack(upgrade)...)
}

// originalOf returns the waiting amendment of which this is a copy, or nil.
func (a *PendingAmendments) originalOf(amendment *epoch.Amendment) *epoch.Amendment {
	bare := func(amendment *epoch.Amendment) []byte {
		return (&epoch.Amendment{Terms: amendment.Terms, Serial: amendment.Serial, After: amendment.After}).Append(nil)
	}
	for _, waiting := range a.ofOperators() {
		if bytes.Equal(bare(waiting), bare(amendment)) {
			return waiting
		}
	}
	return nil
}

// further returns the approvals of a copy that its original lacks.
func further(copied, original *epoch.Amendment) []epoch.Approval {
	return slices.DeleteFunc(slices.Clone(copied.Approvals), func(approval epoch.Approval) bool { return approves(original, approval.Member) })
}

// setApprovals leaves a waiting amendment in its place, with other approvals.
func (a *PendingAmendments) setApprovals(old *epoch.Amendment, approvals []epoch.Approval) {
	slices.SortFunc(approvals, func(a, b epoch.Approval) int { return cmp.Compare(a.Member, b.Member) })
	a.Waiting = slices.Clone(a.Waiting)
	a.Waiting[slices.Index(a.Waiting, old)] = &epoch.Amendment{Terms: old.Terms, Serial: old.Serial, After: old.After, Approvals: approvals}
	a.withdraw([]*epoch.Amendment{old})
}

func (a *PendingAmendments) thresholdFor(amendment *epoch.Amendment) uint32 {
	queue := a.inTrack(track(amendment))
	for _, earlier := range slices.Backward(queue[:slices.Index(queue, amendment)]) {
		if terms, is := earlier.Terms.(*epoch.SetOperators); is {
			return terms.Threshold
		}
	}
	return a.base().Threshold
}

// strike takes some operators' approvals off the waiting amendments.
func (a *PendingAmendments) strike(struck func(member uint64) bool) {
	for _, amendment := range a.ofOperators() {
		left := slices.DeleteFunc(slices.Clone(amendment.Approvals), func(approval epoch.Approval) bool { return struck(approval.Member) })
		switch {
		case len(left) == len(amendment.Approvals), !slices.Contains(a.Waiting, amendment):
		case len(left) >= int(a.thresholdFor(amendment)):
			a.setApprovals(amendment, left)
		default:
			a.withdraw([]*epoch.Amendment{amendment})
			a.serials[track(amendment)] = slices.DeleteFunc(slices.Clone(a.serials[track(amendment)]), func(serial uint64) bool { return serial == amendment.Serial })
		}
	}
}

// isReplaced reports whether the change that has started gives a sitting operator another key, or none.
func (a *PendingAmendments) isReplaced(member uint64) bool {
	before, sat := a.Epoch.Operator(member)
	after, stays := a.Next.Operator(member)
	return sat && (!stays || after.Key != before.Key)
}

func (a *PendingAmendments) disown(member uint64) {
	a.strike(func(approver uint64) bool { return approver == member })
	a.withdraw(only(a.Waiting, func(amendment *epoch.Amendment) bool {
		terms, is := amendment.Terms.(*epoch.ReplaceOperatorKey)
		return is && terms.Member == member
	}))
}

func (n *Ledger) retractReplacedKeys() {
	a := &n.Amendments
	for _, amendment := range a.inTrack(table) {
		if list, is := amendment.Terms.(*epoch.SetOperators); is {
			for _, named := range list.Operators {
				if sitting, _ := a.base().Operator(named.Member); named.Key != sitting.Key && !n.isOnlyAnnounced(named) && (instruction.Key(named.Key) != n.Members[named.Member].Key || n.revoked[n.ownKey(named.Member)]) {
					a.takeBack(amendment)
				}
			}
		}
	}
}

func (n *Ledger) suspend(id uint64) instruction.Outcome {
	a := &n.Amendments
	if a.started && n.areTooFewWithout(id, a.Next) {
		return instruction.NotPermitted
	}
	member := n.Members[id]
	member.Suspended = true
	n.Members[id] = member
	a.retractListsWith(id)
	return instruction.Settled
}

func (a *PendingAmendments) retractListsWith(id uint64) {
	a.takeBack(only(a.Waiting, func(amendment *epoch.Amendment) bool {
		terms, is := amendment.Terms.(*epoch.SetOperators)
		return is && slices.ContainsFunc(terms.Operators, func(operator epoch.Operator) bool { return operator.Member == id })
	})...)
}

func (n *Ledger) canTooFewAmendWithout(id uint64, e *epoch.Epoch) bool {
	able := &epoch.Epoch{Threshold: e.Threshold}
	for _, operator := range e.Operators {
		if n.protocol < 3 || n.Members[operator.Member].Key == instruction.Key(operator.Key) {
			able.Operators = append(able.Operators, operator)
		}
	}
	return n.areTooFewWithout(id, able)
}

func (n *Ledger) areTooFewWithout(id uint64, e *epoch.Epoch) bool {
	able := slices.DeleteFunc(slices.Clone(e.Operators), func(operator epoch.Operator) bool {
		return operator.Member == id || n.Members[operator.Member].Suspended || n.revoked[n.ownKey(operator.Member)]
	})
	return len(able) < int(e.Threshold)
}

func (n *Ledger) isNeededOperator(id uint64) bool {
	needs := func(e *epoch.Epoch) bool {
		return slices.Contains(e.OperatorMembers(), id) && n.canTooFewAmendWithout(id, e)
	}
	return needs(n.Amendments.Epoch) || n.Amendments.started && needs(n.Amendments.Next)
}

type voidedDraft struct {
	by     keyName
	serial uint64
}

func (n *Ledger) voidDraft(in instruction.Instruction, now int64) {
	if serial, isDraft := epoch.SerialOfDraft(in.Ref); isDraft && n.Amendments.Epoch.GuardsAmendments() && int64(serial) <= now+7*day {
		n.Amendments.voided = append(slices.Clip(n.Amendments.voided), voidedDraft{signersOf(in)[0], serial})
	}
}

func (n *Ledger) hasEndedApproval(amendment *epoch.Amendment) bool {
	for _, approval := range amendment.Approvals {
		for _, voided := range n.Amendments.voided {
			if voided.by == n.ownKey(approval.Member) && voided.serial >= amendment.Serial {
				return true
			}
		}
	}
	return n.Amendments.Epoch.GuardsAmendments() && n.now > int64(amendment.Serial)+day
}

func (n *Ledger) retractListsThatNeed(id uint64, successor ...instruction.Key) {
	a := &n.Amendments
	for _, amendment := range a.inTrack(table) {
		if list, is := amendment.Terms.(*epoch.SetOperators); is && a.Epoch.GuardsAmendments() {
			if a.Epoch.Version >= 4 && slices.ContainsFunc(list.Operators, func(o epoch.Operator) bool {
				return o.Member == id && slices.Contains(successor, instruction.Key(o.Key))
			}) {
				continue
			}
			if made := (&epoch.Epoch{Operators: list.Operators, Threshold: list.Threshold}); slices.Contains(made.OperatorMembers(), id) && n.canTooFewAmendWithout(id, made) {
				a.takeBack(amendment)
			}
		}
	}
}

func (n *Ledger) reliable(list []epoch.Operator) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(operator epoch.Operator) bool {
		member := n.Members[operator.Member]
		pending, announced := n.notices[operator.Member]
		return announced && n.now > pending.until || member.Suspended || member.Key != instruction.Key(operator.Key) || n.revoked[n.ownKey(operator.Member)]
	}))
}

func (n *Ledger) awaitsTable(in instruction.Instruction) bool {
	if in.Kind != instruction.RestoreKey || n.protocol < 3 {
		return false
	}
	table, member := n.Amendments.base(), n.Members[in.Subject]
	pending, announced := n.notices[in.Subject]
	if !announced || pending.key != in.Key || in.Version != member.KeyVersion+1 || n.blockTime <= pending.until {
		return false
	}
	if int(in.Version) == n.limits.KeyVersions || member.Key == in.Key || slices.Contains(n.pastKeys[in.Subject], in.Key) || n.users[asUser(in.Subject, in.Key)].key == in.Key {
		return false
	}
	for _, amendment := range n.Amendments.Waiting {
		if list, is := amendment.Terms.(*epoch.SetOperators); is && n.Amendments.Epoch.Version >= 4 {
			table = &epoch.Epoch{Operators: list.Operators, Threshold: list.Threshold}
		}
	}
	listed, sits := table.Operator(in.Subject)
	return sits && instruction.Key(listed.Key) != in.Key && n.reliable(table.Operators) >= int(table.Threshold)
}

func (n *Ledger) isOnlyAnnounced(named epoch.Operator) bool {
	pending, announced := n.notices[named.Member]
	sitting, _ := n.Amendments.base().Operator(named.Member)
	isPresent := n.Members[named.Member].Key == pending.key && !n.revoked[n.ownKey(named.Member)]
	return n.Amendments.Epoch.Version >= 4 && announced && n.blockTime > pending.until && pending.key == instruction.Key(named.Key) && named.Key != sitting.Key && !isPresent
}

func (n *Ledger) awaitsRestoration(amendment *epoch.Amendment) bool {
	list, is := amendment.Terms.(*epoch.SetOperators)
	return is && slices.ContainsFunc(list.Operators, n.isOnlyAnnounced)
}
