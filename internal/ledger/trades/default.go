package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A close-out is a review of one member's trades. It ends them all as of its own place in the chain, so the clock does nothing else
// until it is done. Meanwhile every instruction that could meet one of them awaits its turn, and the review passes those by.

// CloseOut carries out that instruction. What the block has no time for is left to the clock.
func (x *Run) CloseOut(member uint32) {
	if !rule.CloseOutIsAReview.HoldsIn(x.Protocol) {
		if !x.DeferCloseOut(member) {
			x.ContinueCloseOut(member)
		}
		return
	}
	for next := uint64(1); next != 0 && !x.DeferCloseOut(member); x.isAhead() {
		next = x.closeOutNext(member, next)
	}
}

// ContinueCloseOut does the clock's next step of one. It reports false if it must be called again.
func (x *Run) ContinueCloseOut(member uint32) (isDone bool) {
	if rule.CloseOutIsAReview.HoldsIn(x.Protocol) {
		x.register.closingOut = x.closeOutNext(member, x.register.closingOut)
	} else {
		x.DisownSignedWith(x.Members.List[member].ID, closedOut)
	}
	return x.register.closingOut == 0
}

// closeOutNext sees to a member's first trade from a number on. It returns the number to go on from, or 0 if there was none.
// Only a lock stays, since its payment may be under way.
func (x *Run) closeOutNext(member uint32, first uint64) (next uint64) {
	for t := range x.register.tradesOf(member, first) {
		x.chargeExtra(state.SeekWork)
		switch sides := t.sidesOf(member); {
		case sides == 0 || t.awaitsTurn():
			return t.number + 1
		case t.isLocked():
			x.holdLock(t, sides|x.revokedSides(t))
		case x.isOverdue(t):
			x.end(t, instruction.Lapsed)
		default:
			x.end(t, instruction.ClosedOut)
		}
		if !x.OnClock { // The clock is charged for these as it makes them.
			x.chargeExtra(state.SettleWork)
		}
		return t.number + 1
	}
	x.register.forgetEnded(member)
	return 0
}

// mayBeClosedOut reports whether the backlog has a close-out of one of a trade's members. Nothing about the trade can then go ahead.
func (x *Run) mayBeClosedOut(t *trade) bool {
	return rule.CloseOutIsAReview.HoldsIn(x.Protocol) && (x.AwaitsCloseOut(t.members[0]) || x.AwaitsCloseOut(t.members[1]))
}

// Before that rule, a close-out is a revocation of this key. It is like allKeys, but the trades end.
const closedOut = allKeys - 1

func (x *Run) isClosedOut(t *trade) bool {
	for i, member := range t.members {
		if t.sidesOf(member) != 0 && x.register.revokedKeys.Get([2]uint64{uint64(member), closedOut}) > t.revocations[i] {
			return true
		}
	}
	return false
}

// freezeOn returns the refusal that a frozen account or bond gives a trade.
func (x *Run) freezeOn(t *trade) instruction.Outcome {
	if !x.Members.HasEverFrozen {
		return state.Unrefused
	}
	return x.FreezeOnExchange(new(t.exchange(t.remaining())))
}

// EnterTakeOver takes in a TakeOver.
func (x *Run) EnterTakeOver(p *state.Prepared, body []byte) instruction.Outcome {
	if t := x.contestingTransfer(p, body); t != nil {
		return x.enterLater(p, t, state.Lot{})
	}
	return x.Transfer(p, body)
}
