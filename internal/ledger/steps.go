package ledger

import (
	"bytes"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/invariant"
)

// reported is what an instruction's handler returns when it has written the instruction's leaf itself.
const reported instruction.Outcome = 0

// hints are where the positions of a trade's seller and buyer are likely to be.
type hints struct{ seller, buyer hint }

// advance takes a changed copy of a trade as far as an instruction can, and returns its outcome.
func (x *execution) advance(t *trade, near hints) (instruction.Outcome, instruction.Progress) {
	t.leaveQueue()
	switch {
	case t.step == instruction.Unmatched:
	case t.held != 0:
		t.step = instruction.OnHold
	case t.due > x.now:
		t.awaitDate()
	case x.overtaking && !t.immediate:
		return x.settleOrDefer(t, near)
	default:
		t.fresh = true
		return x.try(t, x.deliverable(t), near, t.wait)
	}
	return t.step, t.progress()
}

// settleOrDefer leaves a trade to the clock unless it can settle whole. The backlog may bring what it lacks, or end the
// repayment that has frozen its bond.
func (x *execution) settleOrDefer(t *trade, near hints) (instruction.Outcome, instruction.Progress) {
	t.deferredTo = x.now
	outcome, progress := x.try(t, t.remaining(), near, true)
	if outcome == instruction.BeingRepaid {
		t.lack(instruction.AwaitingSecurities, t.leastPart())
		return t.step, progress
	}
	return outcome, progress
}

// try settles a part of a due trade, which may be all that is left. If the trade is short and may wait, try notes what it
// lacks.
func (x *execution) try(t *trade, part instruction.Movement, near hints, wait bool) (instruction.Outcome, instruction.Progress) {
	if invariant.Enabled {
		invariant.Check(t.due <= x.now && x.now <= t.lapse, "trade %d is tried at %d, outside %d to %d", t.number, x.now, t.due, t.lapse)
	}
	x.charge(tryWork)
	if x.members.list[t.seller.member].suspended || x.members.list[t.buyer.member].suspended {
		return instruction.MemberSuspended, t.progress()
	}
	switch outcome := x.settle(&exchange{t.kind, t.seller.near(near.seller), t.buyer.near(near.buyer), t.bond, t.cash, part}); {
	case outcome == instruction.Settled:
		return t.book(part)
	case outcome == instruction.ShortOfSecurities && wait:
		t.lack(instruction.AwaitingSecurities, t.leastPart())
	case outcome == instruction.ShortOfCash && wait:
		t.lack(instruction.AwaitingCash, part.Amount)
	default:
		return outcome, t.progress()
	}
	return t.step, t.progress()
}

// deliverable returns what a try would settle: all that is left, or the part that the seller holds if the trade allows that.
func (x *execution) deliverable(t *trade) instruction.Movement {
	left := t.remaining()
	if t.partial {
		if held := x.balance(positionKey{t.seller, t.bond}); held < left.Quantity && held >= t.leastPart() {
			return t.part(held)
		}
	}
	return left
}

// book adds a part that has just moved to the trade's total, and returns the trade's outcome: Settled or PartlySettled.
func (t *trade) book(part instruction.Movement) (instruction.Outcome, instruction.Progress) {
	t.total = instruction.Movement{Quantity: t.total.Quantity + part.Quantity, Amount: t.total.Amount + part.Amount}
	progress := t.progress()
	progress.Moved = part
	if t.total == t.whole {
		return instruction.Settled, progress
	}
	t.lack(instruction.AwaitingSecurities, t.leastPart())
	return instruction.PartlySettled, progress
}

// near returns the account's place, with no asset chosen yet, and with a hint of where its position is.
func (p party) near(h hint) place { return place{p.member, position{account: p.account}, h} }

func (x *execution) placeOf(key positionKey) place {
	return place{member: key.member, position: position{key.account, x.assets.index(key.asset)}}
}

// balance returns how much may be taken from a position now.
func (x *execution) balance(key positionKey) uint64 {
	at := x.placeOf(key)
	return x.usable(at, x.read(&at))
}

// reportIfNew is report, but writes no outcome if the trade still waits for the same reason as before.
func (x *execution) reportIfNew(old, t *trade, outcome instruction.Outcome, progress instruction.Progress) {
	if outcome != old.step {
		x.report(old, t, outcome, progress)
	} else {
		x.replace(old, new(*t))
	}
}

// said returns a progress as a leaf takes it, with the clock's time if the clock is at work.
func (x *execution) said(progress instruction.Progress) *instruction.Progress {
	if x.onClock {
		progress.Clock = x.now
	}
	if progress == (instruction.Progress{}) {
		return nil
	}
	return new(progress)
}

func (x *execution) end(old *trade, outcome instruction.Outcome) {
	x.report(old, new(*old), outcome, old.progress())
}

// report writes an outcome for each of a changed trade's instructions. If the trade is still open, a copy of it takes
// the place of old, which is nil for a new trade. Copying only then keeps a trade that ends at once off the heap.
func (x *execution) report(old, t *trade, outcome instruction.Outcome, progress instruction.Progress) {
	shared := x.said(progress)
	for i := range t.instructions() {
		open := &t.sides[i]
		if open.newest.Height == 0 && !outcome.Ended() {
			open.body = bytes.Clone(open.body) // The body must outlive its block.
		}
		x.emitFor(open, outcome, shared)
	}
	if !outcome.Ended() {
		x.replace(old, new(*t))
		return
	}
	if old != nil {
		x.replace(old, nil)
	}
	if t.request != nil {
		x.answerRequest(*t.request, outcome)
	}
}

// answerRequest ends a Cancel that was waiting for the other side's, now that its trade has ended. The Cancel has
// succeeded only if the trade was cancelled.
func (x *execution) answerRequest(request openInstruction, ending instruction.Outcome) {
	outcome := instruction.NothingToCancel
	if ending == instruction.Cancelled {
		outcome = instruction.Settled
	}
	x.emitFor(&request, outcome, x.said(instruction.Progress{}))
}

// emitFor writes an open instruction's next leaf. An instruction's first leaf is always written while that instruction
// is being executed, so x.source is its index in the block.
func (x *execution) emitFor(open *openInstruction, outcome instruction.Outcome, progress *instruction.Progress) {
	x.charge(leafWork)
	leaf := Leaf{Body: open.body, Source: Earlier, Outcome: outcome, Progress: progress}
	if open.newest.Height == 0 {
		leaf.Source = x.source
	}
	open.newest.Height, open.newest.Leaf = x.height, uint32(len(x.leaves))
	x.emit(leaf, open.newest.Key)
}

// isLive reports whether a trade may still match or settle. One that is overdue, or whose member has revoked its key,
// may stay in the register for some blocks before it gets its outcome. So any code that meets a trade either skips it
// unless isLive, or calls stopUnlessLive first.
func (x *execution) isLive(t *trade) bool { return !x.isOverdue(t) && x.revokedSides(t) == 0 }

// isOverdue reports whether a trade is past the last time at which it may be open.
func (x *execution) isOverdue(t *trade) bool { return x.now > t.lapse }

// stopUnlessLive lapses a trade that is overdue, or cancels or holds one whose member has revoked its
// key. It reports whether it did either.
func (x *execution) stopUnlessLive(t *trade) bool {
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
