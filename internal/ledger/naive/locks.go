package naive

import (
	"crypto/sha256"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is docs/specification/locks.md.

func (t *trade) isLocked() bool {
	return t.step == instruction.Locked || t.step == instruction.BeingPaid
}

// isLocking reports whether a trade's bonds are next to go into a lock.
func (t *trade) isLocking() bool { return len(t.sides) == 2 && t.terms().Lock != nil && !t.isLocked() }

func haveSameLock(a, b *instruction.Instruction) bool {
	if a.Lock == nil || b.Lock == nil {
		return a.Lock == b.Lock
	}
	return *a.Lock == *b.Lock
}

func (n *Ledger) admitLock(in instruction.Instruction) (refusal instruction.Outcome) {
	if _, known := n.Members[in.Lock.Agent]; !known {
		return instruction.UnknownMember
	}
	if in.Kind == instruction.ReceiveFree {
		return 0
	}
	return n.openIfNew(instruction.Instruction{To: in.From.Locked()})
}

// beginLock follows the move into the lock.
func (n *Ledger) beginLock(t *trade, netted bool) {
	t.park()
	t.step, t.progress, t.cutOff = instruction.Locked, instruction.Progress{}, 0
	n.addLeavesOf(t, t.step, instruction.Movement{}, netted)
}

// lockedTarget returns the locked trade that a request is about, if its sender has a say in that.
func (n *Ledger) lockedTarget(in instruction.Instruction) *trade {
	t := n.tradeNamed(targetOf(in))
	if t == nil || !t.isLocked() || in.ClosingLeg || t.sidesOf(in.By) == 0 && t.terms().Lock.Agent != in.By {
		return nil
	}
	n.catchUp(t)
	return t
}

func (n *Ledger) requestOfLock(t *trade, in instruction.Instruction) instruction.Outcome {
	terms := t.terms()
	isAgent := in.By == terms.Lock.Agent
	switch {
	case in.Kind == instruction.Unlock && in.Secret != nil:
		switch hash := sha256.Sum256(in.Secret[:]); {
		case hash == terms.Lock.Returns:
			return n.endLock(t, terms.From)
		case hash != terms.Lock.Delivers:
			return instruction.WrongSecret
		case t.step == instruction.Locked:
			return instruction.NotPermitted
		}
		return n.endLock(t, terms.To)
	case in.Kind == instruction.Unlock && in.By != terms.From.Member, in.Kind == instruction.StartPayment && !isAgent:
		return instruction.NotPermitted
	case in.Kind == instruction.Unlock && n.suspended(t):
		return instruction.MemberSuspended
	case in.Kind == instruction.Unlock && n.freezeOn(*terms, cashAccounts{}) != 0:
		return n.freezeOn(*terms, cashAccounts{})
	case in.Kind == instruction.Unlock:
		return n.endLock(t, terms.To)
	case t.step == instruction.BeingPaid || !slices.Contains([]instruction.Kind{instruction.Cancel, instruction.StartPayment}, in.Kind):
		return instruction.IsLocked
	case in.Kind == instruction.Cancel && (isAgent || t.progress.Cancelling|t.sidesOf(in.By) == instruction.BothSides):
		return n.endLock(t, terms.From)
	case in.Kind == instruction.Cancel:
		return n.cancel(t, in)
	case n.suspended(t) || n.Members[in.By].Suspended:
		return instruction.MemberSuspended
	case n.freezeOn(*terms, cashAccounts{}) != 0:
		return n.freezeOn(*terms, cashAccounts{})
	case n.bonds[terms.ISIN].isRepaid:
		return instruction.Repaid
	case n.isFrozen(terms.ISIN):
		return instruction.BeingRepaid
	case t.progress.Held != 0:
		return instruction.NotPermitted
	}
	t.step, t.progress.Cancelling = instruction.BeingPaid, 0
	n.step(t, t.step)
	n.answerRequest(t, t.step)
	return instruction.Settled
}

func (n *Ledger) endLock(t *trade, to instruction.Account) instruction.Outcome {
	delivers, leg := to == t.terms().To, t.transfer()
	if t.proceeds != nil {
		leg = *t.proceeds
		leg.ISIN, leg.Quantity = "", 0
	}
	leg.To = to
	if outcome := n.settleThoughFrozen(leg, cashAccounts{leg.From, n.cashAccountOf(to)}); outcome != instruction.Settled {
		return outcome
	}
	switch {
	case t.proceeds != nil:
		n.step(t, map[bool]instruction.Outcome{true: instruction.Repaid, false: instruction.Cancelled}[delivers])
		n.tellOfProceeds(*t.proceeds, to)
	case delivers:
		t.progress.Total.Quantity = leg.Quantity
		n.report(t, instruction.Settled, t.progress.Total)
	default:
		n.step(t, instruction.Returned)
	}
	return instruction.Settled
}

func (n *Ledger) noteRepayment(t *trade) {
	if t.proceeds == nil {
		claim, _ := n.claimFor(t, n.bonds[t.terms().ISIN].repayment)
		claim.From = claim.From.Locked()
		t.proceeds = &claim
	}
}

func (n *Ledger) tellOfProceeds(claim instruction.Instruction, to instruction.Account) {
	said := instruction.Progress{Moved: instruction.Movement{Amount: claim.Amount}, Total: instruction.Movement{Amount: claim.Amount}}
	if claim.To = to; n.cashAccountOf(to) != to {
		said.ToCash = n.cashAccountOf(to).ID
	}
	if claim.Amount > 0 {
		n.Leaves = append(n.Leaves, Leaf{string(claim.AppendBody(nil)), instruction.Settled, said})
	}
}
