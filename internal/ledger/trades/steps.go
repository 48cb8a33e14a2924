package trades

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// advance takes a changed copy of a trade as far as an instruction can, and returns its outcome.
func (x *Run) advance(t *trade) (instruction.Outcome, instruction.Progress) {
	t.leaveQueue()
	if t.step == instruction.Unmatched {
		return t.step, t.progress()
	}
	switch ending := x.roll(t); {
	case ending != 0:
		return ending, t.progress()
	case t.held != 0:
		t.step = instruction.OnHold
	case t.kind == instruction.Sweep:
		t.step = instruction.Standing
	case t.due > x.Now:
		t.awaitDate()
	case t.hasLinks():
		t.step, t.wakes = instruction.AwaitingLink, x.Now
	case x.Overtaking && !t.immediate:
		return x.settleOrDefer(t)
	default:
		t.fresh = true
		return x.try(t, x.deliverable(t), t.wait)
	}
	return t.step, t.progress()
}

// advanceAgain advances a changed copy of an open trade, and writes its outcome if that is new.
func (x *Run) advanceAgain(old, t *trade) {
	outcome, progress := x.advance(t)
	x.reportIfNew(old, t, outcome, progress)
}

// settleOrDefer leaves a trade to the clock unless it can settle whole. The backlog may bring what it lacks, or end the
// repayment that has frozen its bond.
func (x *Run) settleOrDefer(t *trade) (instruction.Outcome, instruction.Progress) {
	t.deferredTo = x.Now
	outcome, progress := x.try(t, t.remaining(), true)
	if outcome == instruction.BeingRepaid {
		t.lack(instruction.AwaitingSecurities, t.leastPart())
		return t.step, progress
	}
	return outcome, progress
}

// try settles a part of a due trade, which may be all that is left. If the trade is short and may wait, try notes what it
// lacks.
func (x *Run) try(t *trade, part instruction.Movement, wait bool) (instruction.Outcome, instruction.Progress) {
	if invariant.Enabled {
		invariant.Check(t.due <= x.Now && x.Now <= t.lapse, "trade %d is tried at %d, outside %d to %d", t.number, x.Now, t.due, t.lapse)
		invariant.Check(t.cutOff == 0 || x.Now < t.cutOff, "trade %d is tried at %d, after its cut-off", t.number, x.Now)
	}
	x.Charge(state.TryWork)
	if x.isSuspended(t) {
		return x.refuse(t, instruction.MemberSuspended)
	}
	switch outcome := x.Settle(new(t.exchange(part))); {
	case outcome == instruction.Settled:
		return x.book(t, part)
	case outcome == instruction.ShortOfSecurities && wait:
		t.lack(instruction.AwaitingSecurities, t.leastPart())
	case outcome == instruction.ShortOfCash && wait:
		t.lack(instruction.AwaitingCash, part.Amount)
	default:
		return x.refuse(t, outcome)
	}
	return t.step, t.progress()
}

// isSuspended reports whether a member that the trade needs is. A pledge's taker needs nothing of its owner.
func (x *Run) isSuspended(t *trade) bool {
	return x.IsSuspended(t.members[0]) || x.IsSuspended(t.members[1]) && !t.kind.IsSentByTaker()
}

func (t *trade) exchange(part instruction.Movement) state.Exchange {
	return state.Exchange{Kind: t.kind, Seller: t.seller.Place(), Buyer: t.buyer.Place(), Bond: t.bond, Cash: t.cash, Movement: part,
		SellersCash: t.sellersCash, BuyersCash: t.buyersCash}
}

// deliverable returns what a try would settle: all that is left, or the part that the seller holds if the trade allows that.
func (x *Run) deliverable(t *trade) instruction.Movement {
	left := t.remaining()
	if t.partial {
		if held := x.Balance(state.PositionKey{Party: t.seller, Asset: t.bond}); held < left.Quantity && held >= t.leastPart() {
			return t.part(t.extra().lot.GreatestPart(held, left.Quantity))
		}
	}
	return left
}

// book adds a part that has just moved to the trade's total, and returns the trade's outcome: Settled, PartlySettled,
// RepoOpened or Locked.
func (x *Run) book(t *trade, part instruction.Movement) (instruction.Outcome, instruction.Progress) {
	t.total = instruction.Movement{Quantity: t.total.Quantity + part.Quantity, Amount: t.total.Amount + part.Amount}
	progress := t.progress()
	progress.Moved = part
	if part.Amount > 0 && t.sellersCash|t.buyersCash != 0 {
		progress.FromCash, progress.ToCash = x.NameOfCash(t.seller.Member, t.sellersCash), x.NameOfCash(t.buyer.Member, t.buyersCash)
		if t.closing || t.bond == 0 { // The seller's is the To account.
			progress.FromCash, progress.ToCash = progress.ToCash, progress.FromCash
		}
	}
	switch {
	case t.total == t.whole && t.isRepo() && !t.closing:
		x.open(t)
		return instruction.RepoOpened, progress
	case t.total == t.whole && t.hasLock():
		return t.lock()
	case t.total == t.whole:
		return instruction.Settled, progress
	}
	t.lack(instruction.AwaitingSecurities, t.leastPart())
	return instruction.PartlySettled, progress
}

// bookTogether reports trades whose assets have all just moved, each with what has moved of it.
func (x *Run) bookTogether(settled iter.Seq2[*trade, instruction.Movement], netted bool) {
	var requests []state.OpenInstruction
	for old, part := range settled {
		t := new(*old)
		// The waiting Cancel gets its leaf after the loop, since the leaves of a netted set must be consecutive.
		if t.request != nil && part == t.remaining() {
			requests, t.request = append(requests, *t.request), nil
		}
		outcome, progress := x.book(t, part)
		progress.Netted = netted
		if x.report(old, t, outcome, progress); outcome == instruction.PartlySettled {
			x.register.stir(t.lacks(), t.urgency())
		}
	}
	for _, request := range requests {
		x.answerRequest(request, instruction.Settled, x.Now)
	}
}

// reportIfNew is report, but writes no outcome if the trade still waits for the same reason as before.
func (x *Run) reportIfNew(old, t *trade, outcome instruction.Outcome, progress instruction.Progress) {
	if outcome != old.step {
		x.report(old, t, outcome, progress)
	} else {
		x.replace(old, t)
	}
}

func (x *Run) end(old *trade, outcome instruction.Outcome) {
	x.report(old, new(*old), outcome, old.progress())
}

// report writes an outcome for each of a changed trade's instructions. If the trade is still open, it takes the place
// of old, which is nil for a new trade.
func (x *Run) report(old, t *trade, outcome instruction.Outcome, progress instruction.Progress) {
	x.Charge(2 * x.surchargeOf(t))
	shared := x.Said(progress)
	for i := range t.instructions() {
		open := &t.sides[i]
		if x.EmitFor(open, outcome, shared); outcome == instruction.Settled {
			x.noteSettlement(open.Newest.Key, uint64(open.User), t.since)
		}
	}
	request := t.request
	switch {
	case outcome == instruction.RepoOpened:
		t.request = nil
		x.replace(old, t)
	case outcome == instruction.Locked || outcome == instruction.BeingPaid:
		t.request = nil
		if x.replace(old, t); request != nil {
			x.answerRequest(*request, outcome, progress.Clock)
		}
		return
	case !outcome.Ended():
		x.replace(old, t)
		return
	case old != nil:
		x.replace(old, nil)
	}
	if request != nil {
		x.answerRequest(*request, outcome, progress.Clock)
	}
	for i := 0; t.followed && i < len(t.instructions()); i++ {
		x.NoteEnding(t.sides[i].Newest.Key, !outcome.Refused())
	}
	if x.Overtaking && old != nil && outcome.Ended() {
		x.claimAhead(old)
	}
}

func (x *Run) surchargeOf(t *trade) int {
	if x.Protocol < 4 && t.borrowed && t.due != 0 {
		return state.SpareRoomWork
	}
	return 0
}

// answerRequest ends a Cancel that was waiting for the other side's, now that its trade has ended. The Cancel has
// succeeded only if the trade was cancelled.
func (x *Run) answerRequest(request state.OpenInstruction, ending instruction.Outcome, clock int64) {
	outcome := instruction.NothingToCancel
	if ending == instruction.Cancelled || ending == instruction.Returned {
		outcome = instruction.Settled
	}
	x.EmitFor(&request, outcome, x.Said(instruction.Progress{Clock: clock}))
}

// isLive reports whether a trade may still match or settle. One that is overdue, or whose member has revoked its key,
// may stay in the register for some blocks before it gets its outcome. So any code that meets a trade either skips it
// unless isLive, or calls stopUnlessLive first.
func (x *Run) isLive(t *trade) bool { return !x.isOverdue(t) && x.revokedSides(t) == 0 }

// isOverdue reports whether a trade is past the last time at which it may be open.
func (x *Run) isOverdue(t *trade) bool { return x.Now > t.lapse && x.Now > x.lastMoment(t) }

// stopUnlessLive lapses a trade that is overdue, or cancels or holds one whose member has revoked its
// key. It reports whether it did either.
func (x *Run) stopUnlessLive(t *trade) bool {
	switch revoked := x.revokedSides(t); {
	case x.isOverdue(t):
		x.end(t, instruction.Lapsed)
	case revoked != 0:
		x.disown(t, revoked)
	default:
		return false
	}
	return true
}
