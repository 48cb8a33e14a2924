package naive

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// request is CANCEL, HOLD, RELEASE and MODIFY.
func (n *Ledger) request(in instruction.Instruction) instruction.Outcome {
	if t := n.lockedTarget(in); t != nil {
		return n.requestOfLock(t, in)
	} else if in.Kind.IsForLock() {
		return instruction.NotOpen
	}
	sender, ref := in.TargetName()
	isTarget := func(side instruction.Instruction) bool { return side.Sender() == sender && side.Ref == ref }
	i := slices.IndexFunc(n.trades, func(t *trade) bool { return slices.ContainsFunc(t.sides, isTarget) && t.sidesOf(in.By) != 0 })
	if i >= 0 && in.Kind == instruction.Cancel && in.ClosingLeg != n.trades[i].progress.Closing && n.protocol >= 3 {
		i = -1
	}
	if signed := in.SignedAt(); i >= 0 && in.Kind == instruction.Hold && signed > instruction.SentLater && signed < n.trades[i].openedIn && n.protocol >= 3 {
		i = -1 // It was meant for the opening leg.
	}
	switch {
	case i < 0 && in.ClosingLeg:
		return instruction.NothingToCancel
	case in.Kind == instruction.Cancel && n.mayTurnDown(in):
		n.cancelWaiters(isTarget)
		return instruction.Settled
	case in.Kind == instruction.Cancel && sender == in.By && n.endPayouts(instruction.Cancelled, func(p *payout) bool { return isTarget(p.Instruction) }):
		return instruction.Settled
	case i < 0 && in.Kind == instruction.Cancel:
		return instruction.NothingToCancel
	case i < 0:
		return instruction.NotOpen
	case n.catchUp(n.trades[i]):
		return n.request(in)
	case in.Kind == instruction.Cancel:
		return n.cancel(n.trades[i], in)
	}
	t := n.trades[i]
	sides := t.sidesOf(in.By)
	if len(t.sides) == 2 && sides == instruction.BothSides {
		sides = []instruction.Sides{instruction.FromSide, instruction.ToSide}[slices.IndexFunc(t.sides, isTarget)]
	}
	if in.Kind == instruction.Modify {
		return n.modify(t, in, sides)
	}
	marks, signedAt := t.marks, in.SignedAt()
	if refusal := t.remember(in, sides); refusal != 0 {
		return refusal
	}
	if signedAt <= instruction.SentLater {
		signedAt = n.now
	}
	hasSeen := in.SignedAt() == instruction.SentLater && n.believed(in.Checked) >= t.unlinkedIn
	isOvertaken, heldAt, heldIn := t.unlinkedAt != 0 && in.SignedAt() <= t.unlinkedAt && !hasSeen, t.heldAt, t.heldIn
	for i, side := range []instruction.Sides{instruction.FromSide, instruction.ToSide} {
		if sides&side != 0 && in.Kind == instruction.Release {
			isOvertaken = isOvertaken || in.SignedAt() > instruction.SentLater && signedAt < heldAt[i] || in.SignedAt() == instruction.SentLater && n.believed(in.Checked) < heldIn[i]
			heldAt[i], heldIn[i] = 0, 0
		} else if sides&side != 0 && rule.NoReleaseLiftsALaterHold.HoldsIn(n.protocol) {
			heldAt[i], heldIn[i] = max(heldAt[i], signedAt), n.refs.height
		}
	}
	if in.Kind == instruction.Release && isOvertaken {
		t.marks = marks
		return instruction.Cancelled
	}
	t.heldAt, t.heldIn = heldAt, heldIn
	held := t.progress.Held &^ sides
	if in.Kind == instruction.Hold {
		held |= sides
	}
	if held == 0 {
		t.unlinkedAt = 0
	}
	released, wasClosing := t.progress.Held&^held, t.progress.Closing
	if t.releasedWithinLimits &^= released; n.hasLimits(signersOf(in)[0]) && n.protocol >= 3 {
		t.releasedWithinLimits |= released
	}
	if t.inherited &^= sides; held != t.progress.Held {
		t.progress.Held = held
		outcome, moved := n.advanceOnRequest(t)
		n.report(t, outcome, moved)
	}
	if n.hasLimits(signersOf(in)[0]) {
		released &= map[bool]instruction.Sides{false: instruction.ToSide, true: instruction.FromSide}[wasClosing]
	}
	if released != 0 {
		n.releaseClaimsOf(t, released)
	}
	n.cancelWaiters(func(release instruction.Instruction) bool {
		isReleased := func(side instruction.Instruction) bool {
			return nameOf(side) == targetOf(release) && (isTarget(side) || side.From.Member != side.To.Member)
		}
		return in.Kind == instruction.Hold && release.Kind == instruction.Release && release.By == in.By && slices.ContainsFunc(t.sides, isReleased)
	})
	return instruction.Settled
}

func (n *Ledger) modify(t *trade, in instruction.Instruction, sides instruction.Sides) instruction.Outcome {
	change := in.Change
	if change.Partial != nil && *change.Partial && (!t.waits() || t.transfer().Quantity == 0 || t.terms().Schedule.Repo.Due != 0 || len(t.with) > 0 || t.terms().Lock != nil) {
		return instruction.NotPermitted
	}
	if refusal := t.remember(in, sides); refusal != 0 {
		return refusal
	}
	before, step := setting{t.ownPriority(), t.allowsParts()}, t.step
	for i, side := range []instruction.Sides{instruction.FromSide, instruction.ToSide} {
		if own := &t.settings[i]; sides&side != 0 || sides == t.agreed() {
			*own = setting{*cmp.Or(change.Priority, &own.priority), *cmp.Or(change.Partial, &own.partial)}
		}
	}
	if before != (setting{t.ownPriority(), t.allowsParts()}) {
		t.unit = n.bonds[t.transfer().ISIN].BondTerms
		failing := t.failing
		if outcome, moved := n.advanceOnRequest(t); outcome != step {
			n.report(t, outcome, moved)
		} else if step == instruction.AwaitingDate && rule.AModifiedTradeStillFails.HoldsIn(n.protocol) {
			t.failing = failing
		}
	}
	return instruction.Settled
}

type mark struct {
	sides instruction.Sides
	text  string
}

func (t *trade) remember(request instruction.Instruction, sides instruction.Sides) (refusal instruction.Outcome) {
	end := request.Ref[max(len(request.Ref)-23, 0):]
	if len(end) < 23 || request.Ref[0] != '~' || end[:2] != ".=" {
		return 0
	}
	own := slices.DeleteFunc(slices.Clone(t.marks), func(m mark) bool { return m.sides != sides })
	switch {
	case slices.Contains(own, mark{sides, end[2:10]}):
		return instruction.Repeated
	case len(own) < 64:
		t.marks = append(slices.Clip(t.marks), mark{sides, end[2:10]})
	case request.Kind != instruction.Hold:
		return instruction.LimitReached
	}
	return 0
}

func (n *Ledger) cancel(t *trade, in instruction.Instruction) instruction.Outcome {
	switch {
	case t.progress.Cancelling|t.sidesOf(in.By) == t.agreed():
		n.step(t, instruction.Cancelled)
		return instruction.Settled
	case t.request != nil:
		return instruction.AlreadyRequested
	}
	t.request, t.progress.Cancelling = &in, t.sidesOf(in.By)
	n.addLeaf(in, instruction.CancellationRequested)
	n.step(t, instruction.CancellationRequested)
	if n.protocol >= 3 {
		n.giveNotice(in, false)
	}
	return reported
}

func (n *Ledger) answerRequest(t *trade, ending instruction.Outcome) {
	answer := instruction.NothingToCancel
	if ending == instruction.Cancelled || ending == instruction.Returned {
		answer = instruction.Settled
	}
	if t.request != nil {
		n.addLeaf(*t.request, answer)
	}
	t.request = nil
}

// disown stops the payouts and trades that have a signature which a member has revoked.
func (n *Ledger) disown(member uint64, isSigned func(instruction.Instruction) bool) {
	n.endPayouts(instruction.Cancelled, func(p *payout) bool { return isSigned(p.Instruction) })
	n.noteRevocation(member)
	for _, t := range n.trades {
		isOldClaim := t.isClaim() && t.raisedBy == nil
		if isOldClaim && n.protocol < 3 {
			t.revokedAtUpgrade |= t.sidesOf(member)
		}
		if isOldClaim && n.protocol >= 3 || slices.ContainsFunc(slices.Concat(t.sides, t.raisedBy), isSigned) || t.request != nil && isSigned(*t.request) {
			t.revoked |= t.sidesOf(member)
		}
	}
}

func (n *Ledger) noteRevocation(member uint64) {
	if n.revokers[member] = true; rule.NoReleaseLiftsALaterHold.HoldsIn(n.protocol) {
		n.revokedAt[member] = n.now
	}
}

// passOnRevocations has each revoking member go through its trades, of which the others may end some.
func (n *Ledger) passOnRevocations() {
	queues := map[uint64][]*trade{}
	for member := range n.revokers {
		queues[member] = n.where(func(t *trade) bool { return t.names(member) })
	}
	for range len(n.trades) {
		for _, member := range n.admitted {
			queue := slices.DeleteFunc(queues[member], func(t *trade) bool { return !slices.Contains(n.trades, t) })
			if len(queue) > 0 {
				if !n.overdue(queue[0]) {
					n.catchUp(queue[0])
				}
				queue = queue[1:]
			}
			queues[member] = queue
		}
	}
}

// catchUp lapses a trade that is overdue, and cancels or holds one that is revoked. It reports whether it did anything.
func (n *Ledger) catchUp(t *trade) bool {
	switch {
	case n.overdue(t):
		n.step(t, instruction.Lapsed)
	case t.isClosedOut && !t.isLocked():
		n.step(t, instruction.ClosedOut)
	case t.revoked != 0 && t.isOneMembers() && !n.isDebt(t) && (len(t.sides) == 1 || n.protocol < 3):
		n.step(t, instruction.Cancelled)
	case t.revoked != 0:
		t.inherited, t.isClosedOut = t.inherited&^t.revoked, false
		if t.revoked&t.progress.Cancelling != 0 {
			n.addLeaf(*t.request, instruction.Cancelled)
			t.request, t.progress.Cancelling = nil, 0
		}
		for member, at := range n.revokedAt {
			for i, side := range []instruction.Sides{instruction.FromSide, instruction.ToSide} {
				if t.revoked&t.sidesOf(member)&side != 0 {
					t.heldAt[i], t.heldIn[i] = max(t.heldAt[i], at), n.refs.height
				}
			}
		}
		t.progress.Held, t.revoked, t.revokedAtUpgrade = t.progress.Held|t.revoked, 0, 0
		if !t.isLocked() {
			t.hold()
			n.step(t, instruction.OnHold)
		}
	default:
		return false
	}
	return true
}

func (n *Ledger) advanceOnRequest(t *trade) (instruction.Outcome, instruction.Movement) {
	outcome, moved := n.advance(t, true)
	switch {
	case n.protocol < 4:
	case outcome == instruction.AwaitingSecurities, outcome == instruction.AwaitingCash:
		n.miss(t)
	case outcome == instruction.AwaitingLink:
		n.chargeMiss(t, t.terms().Sender())
	}
	return outcome, moved
}
