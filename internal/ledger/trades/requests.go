package trades

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// target returns the trade that a Hold, a Release or a Cancel is about, and the sides on which its
// sender has agreed to it. It returns no sides if there is no such trade.
func (x *Run) target(p *state.Prepared) (*trade, instruction.Sides) {
	key := instruction.KeyOfRef(p.TargetName())
	sender, _ := x.Members.Index(p.By) // The sender has signed, so it is a member.
	t, open := x.register.findEntered(key)
	if t == nil || t.sidesOf(sender) == 0 || open == t.request || x.isForAnotherLeg(t, &p.Instruction) {
		return nil, 0
	}
	if x.Overtaking && x.isOverdue(t) {
		return nil, 0 // The clock will have ended it, one way or the other, before it gets to this block.
	}
	if x.stopUnlessLive(t) {
		return x.target(p)
	}
	return t, t.sidesOf(sender)
}

// targetSide is target for a request that acts on one instruction's side, even if a custodian has instructed both.
func (x *Run) targetSide(p *state.Prepared) (*trade, instruction.Sides) {
	t, sides := x.target(p)
	if sides == instruction.BothSides && t.matched {
		sides = t.sideOf(instruction.KeyOfRef(p.TargetName()))
	}
	return t, sides
}

// setHeld is Hold and Release. A trade that is released is tried at once, if it is due.
func (x *Run) setHeld(p *state.Prepared) instruction.Outcome {
	old, sides := x.targetSide(p)
	if sides == 0 {
		return instruction.NotOpen
	}
	marked, answer := old.extra().marks.after(&p.Instruction, sides)
	if answer != instruction.Settled {
		return answer
	}
	if p.Kind == instruction.Release && x.isHeldSince(old, p, sides) {
		return instruction.Cancelled
	}
	t := new(*old)
	t.setMarks(marked)
	t.held &^= sides
	if p.Kind == instruction.Hold {
		t.held |= sides
	}
	x.noteRequest(t, p, sides)
	released, signer := old.held&^t.held, p.Signatures[0]
	hasLimits := x.rest.HasLimits(signer.Member, signer.KeyVersion)
	t.noteRelease(released, hasLimits && x.Protocol >= 3)
	if wasInherited := t.disinherit(sides); t.held != old.held {
		outcome, progress := x.advanceOnRequest(t)
		x.report(old, t, outcome, progress)
	} else if marked != old.extra().marks || wasInherited || t.extra().heldAt != old.extra().heldAt || t.extra().heldIn != old.extra().heldIn {
		x.replace(old, t)
	}
	if hasLimits { // No limit has counted what the claims' payer owes.
		released &^= reversedIf(old.closing, instruction.FromSide)
	}
	if released != 0 {
		x.releaseHeirs(old, released)
	}
	return instruction.Settled
}

// advanceOnRequest is advance, but it is a miss if the trade is left short, or to its links. Each makes it fresh, so ten members could otherwise
// have all their trades netted again in every cycle, and the clock would fall ever further behind.
func (x *Run) advanceOnRequest(t *trade) (instruction.Outcome, instruction.Progress) {
	outcome, progress := x.advance(t)
	switch {
	case x.Protocol < 4:
	case outcome == instruction.AwaitingSecurities, outcome == instruction.AwaitingCash:
		x.countMiss(t)
	case outcome == instruction.AwaitingLink:
		x.chargeMiss(t, t.sides[0].Sender)
	}
	return outcome, progress
}

// cancel ends a trade once every side that agreed to it has asked. If both sides must ask, the first side's Cancel
// stays open, so that the Cancel's own ending says whether the trade was cancelled.
func (x *Run) cancel(p *state.Prepared, body []byte) instruction.Outcome {
	if mayCancelPayout(p) && x.BondWatcher.Cancel(instruction.KeyOfRef(p.By, p.Target)) {
		return instruction.Settled
	}
	old, sides := x.target(p)
	switch {
	case sides == 0:
		return instruction.NothingToCancel
	case old.cancelling|sides == old.agreed:
		x.end(old, instruction.Cancelled)
		return instruction.Settled
	case old.cancelling != 0:
		return instruction.AlreadyRequested
	}
	sender, _ := x.Members.Index(p.By)
	t := new(*old)
	t.cancelling, t.request = sides, new(state.NewOpenInstruction(&p.Instruction, body, sender))
	x.EmitFor(t.request, instruction.CancellationRequested, nil)
	x.report(old, t, instruction.CancellationRequested, t.progress())
	if x.Protocol >= 3 { // No trade will come under this ref.
		x.NoteEnding(p.OwnKey, false)
	}
	return state.Reported
}

func mayCancelPayout(p *state.Prepared) bool {
	return p.Kind == instruction.Cancel && p.TargetSender == nil && !p.ClosingLeg
}

// revocationsOf counts the keys that a trade's members have revoked so far.
func (x *Run) revocationsOf(t *trade) [2]uint32 {
	return [2]uint32{x.register.shareOf(t.members[0]).revocations, x.register.shareOf(t.members[1]).revocations}
}

// revokedSides returns the sides of a trade whose member has revoked a key since agreeing to the trade.
func (x *Run) revokedSides(t *trade) (sides instruction.Sides) {
	for i, member := range t.members {
		if t.revocations[i] != x.register.shareOf(member).revocations && x.isRevokedSince(t, member, t.revocations[i]) {
			sides |= t.sidesOf(member)
		}
	}
	return sides
}

// disown applies revocations to one trade. If only one member had agreed to the trade, the trade is
// cancelled, unless it is a debt or matched.
// Otherwise it is put on hold, since cancelling would let a member out of any trade that it
// had come to regret. Any Cancel from the revoking side is withdrawn: the thief may have sent it, and the other side
// could still agree to it.
func (x *Run) disown(old *trade, revoked instruction.Sides) {
	if !old.isLocked() && x.isClosedOut(old) {
		x.end(old, instruction.ClosedOut)
		return
	}
	if !old.isAgreedByTwo() && !x.outlastsObstacles(old) && (!old.matched || x.Protocol < 3) {
		x.end(old, instruction.Cancelled)
		return
	}
	if rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
		x.cancelReleasesBeforeRevocation(old)
	}
	if old.isLocked() {
		x.holdLock(old, revoked)
		return
	}
	t := x.withoutRequestOf(old, revoked)
	t.leaveQueue()
	t.disinherit(revoked)
	x.noteRevoked(t, revoked)
	t.held, t.step = t.held|revoked, instruction.OnHold
	x.report(old, t, instruction.OnHold, t.progress())
}

// holdLock is disown for a locked trade. The hold only keeps a payment from starting.
func (x *Run) holdLock(old *trade, revoked instruction.Sides) {
	t := x.withoutRequestOf(old, revoked)
	t.held |= revoked
	x.replace(old, t)
}

// withoutRequestOf returns a copy of a trade that has allowed for all revocations so far, and cancels any Cancel of the revoked sides.
func (x *Run) withoutRequestOf(old *trade, revoked instruction.Sides) *trade {
	t := new(*old)
	t.revocations = x.revocationsOf(t)
	if t.cancelling&revoked != 0 {
		var said *instruction.Progress
		if rule.CloseOutIsAReview.HoldsIn(x.Protocol) { // It counts as of the clock's time.
			said = x.Said(instruction.Progress{})
		}
		x.EmitFor(new(*t.request), instruction.Cancelled, said)
		t.cancelling, t.request = 0, nil
	}
	return t
}

// PassOnRevocations applies revocations to the next few trades. The members that have revoked a key take turns, a trade
// at a time. This is no work of the clock's: the trades can't settle meanwhile, so nobody need wait for it.
func (x *Run) PassOnRevocations() {
	r := x.register
	var round []uint32
	for i := range r.shares {
		if member := (int(r.revocationTurn) + i) % len(r.shares); r.shares[member].revoking != 0 {
			round = append(round, uint32(member))
		}
	}
	for left := x.Limits.Work; left > 0 && len(round) > 0; round = round[1:] {
		if x.passOnRevocation(round[0]) {
			left, round = left-1, append(round, round[0])
		}
	}
	if r.revocationTurn = 0; len(round) > 0 {
		r.revocationTurn = round[0]
	}
}

// passOnRevocation sees to a member's next trade, and reports false if it has no more.
func (x *Run) passOnRevocation(member uint32) bool {
	r := x.register
	for t := range r.tradesOf(member, r.shares[member].revoking) {
		r.shares[member].revoking = t.number + 1
		if revoked := x.revokedSides(t); revoked != 0 && !x.isOverdue(t) && !t.awaitsTurn() {
			x.disown(t, revoked)
		}
		return true
	}
	if share := &r.shares[member]; share.revokesAgain {
		share.revoking, share.revokesAgain = 1, false
		return x.passOnRevocation(member)
	}
	r.shares[member].revoking = 0
	return false
}

// Synonyms yields a request's target, and the other side's ref too if that names the same hold. It does in a trade that
// two members have matched.
func (r *Register) Synonyms(request *instruction.Instruction) iter.Seq[instruction.RefKey] {
	return func(yield func(instruction.RefKey) bool) {
		key := instruction.KeyOfRef(request.TargetName())
		if t, _ := r.find(key); t != nil && t.matched && t.members[0] != t.members[1] {
			_ = yield(t.sides[0].Newest.Key) && yield(t.sides[1].Newest.Key)
		} else {
			yield(key)
		}
	}
}
