package ledger

import (
	"bytes"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// reported is what an instruction's handler returns when it has written the instruction's leaf itself.
const reported instruction.Outcome = 0

// hints are where the positions of a trade's seller and buyer are likely to be.
type hints struct{ seller, buyer hint }

// advance takes a changed copy of a trade as far as it can go now, and returns its outcome.
func (x *execution) advance(t *trade, near hints) (instruction.Outcome, instruction.Progress) {
	t.postponed = postponement{}
	switch {
	case t.step == instruction.Unmatched:
	case t.held != 0:
		t.step = instruction.OnHold
	case t.due > x.block.Time:
		t.step = instruction.AwaitingDate
	default:
		return x.try(t, near)
	}
	return t.step, t.progress()
}

// try settles what is left of a trade that is due. If it can't, it settles a part where the trade allows that, or notes
// what the trade lacks.
func (x *execution) try(t *trade, near hints) (instruction.Outcome, instruction.Progress) {
	if x.members.list[t.seller.member].suspended || x.members.list[t.buyer.member].suspended {
		return instruction.MemberSuspended, t.progress()
	}
	part := x.deliverable(t)
	switch outcome := x.settle(&exchange{t.kind, t.seller.near(near.seller), t.buyer.near(near.buyer), t.bond, t.cash, part}); {
	case outcome == instruction.Settled:
		return t.book(part)
	case outcome == instruction.ShortOfSecurities && t.wait:
		t.step, t.need = instruction.AwaitingSecurities, t.leastPart()
	case outcome == instruction.ShortOfCash && t.wait:
		t.step, t.need = instruction.AwaitingCash, part.Amount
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
	t.step, t.need = instruction.AwaitingSecurities, t.leastPart()
	return instruction.PartlySettled, progress
}

// near returns the account's place, with no asset chosen yet, and with a hint of where its position is.
func (p party) near(h hint) place { return place{p.member, position{account: p.account}, h} }

func (x *execution) placeOf(key positionKey) place {
	return place{member: key.member, position: position{key.account, x.assets.index(key.asset)}}
}

func (x *execution) balance(key positionKey) uint64 {
	at := x.placeOf(key)
	return x.read(&at)
}

// proceed advances a trade that is in the register. It reports no outcome if the trade still waits for the same reason as before.
func (x *execution) proceed(old *trade) {
	t := *old
	if outcome, progress := x.advance(&t, hints{}); outcome != old.step {
		x.report(old, &t, outcome, progress)
	} else {
		x.replace(old, new(t))
	}
}

func (x *execution) end(old *trade, outcome instruction.Outcome) {
	x.report(old, new(*old), outcome, old.progress())
}

// report writes an outcome for each of a changed trade's instructions. If the trade is still open, a copy of it takes
// the place of old, which is nil for a new trade. Copying only then keeps a trade that ends at once off the heap.
func (x *execution) report(old, t *trade, outcome instruction.Outcome, progress instruction.Progress) {
	var shared *instruction.Progress
	if progress != (instruction.Progress{}) {
		shared = new(progress)
	}
	for i := range t.instructions() {
		open := &t.sides[i]
		if open.newest.Height == 0 && !outcome.Ended() {
			open.body = bytes.Clone(open.body) // The body must outlive its block.
		}
		x.emitFor(open, outcome, shared)
	}
	if !outcome.Ended() {
		x.replace(old, new(*t))
		x.register.changedSinceSweep = x.register.changedSinceSweep || t.isShort()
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
	if ending == instruction.Cancelled {
		x.emitFor(&request, instruction.Settled, nil)
	} else {
		x.emitFor(&request, instruction.NothingToCancel, nil)
	}
}

// emitFor writes an open instruction's next leaf. An instruction's first leaf is always written while that instruction
// is being executed, so x.source is its index in the block.
func (x *execution) emitFor(open *openInstruction, outcome instruction.Outcome, progress *instruction.Progress) {
	leaf := Leaf{Body: open.body, Source: Earlier, Outcome: outcome, Progress: progress}
	if open.newest.Height == 0 {
		leaf.Source = x.source
	}
	open.newest.Height, open.newest.Leaf = x.height, uint32(len(x.leaves))
	x.emit(leaf, open.newest.Key)
}

// isLive reports whether a trade may still match or settle. A block has time to end only so many trades. So a trade
// that is overdue, or whose member has revoked its key, may stay in the register for some blocks before it gets its
// outcome. It must not match or settle meanwhile. So any code that meets a trade either skips it unless isLive, or
// calls applyDeferred first.

func (x *execution) isLive(t *trade) bool { return !x.isOverdue(t) && x.revokedSides(t) == 0 }

// isOverdue reports whether a trade is past the last time at which it may be open. A trade that still awaits its date
// is not overdue, so every trade gets its first try, however late the block in which it falls due. But one that has
// had turns, and was short at each, has had that chance.
func (x *execution) isOverdue(t *trade) bool {
	return x.block.Time > t.lapse && (t.step != instruction.AwaitingDate || t.postponed.found == foundShort)
}

// applyDeferred lapses a trade that is overdue, or cancels or holds one whose member has revoked its
// key. It reports whether it did either.
func (x *execution) applyDeferred(t *trade) bool {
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
