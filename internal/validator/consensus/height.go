package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// height is the attempt to ratify a block on the tip. A closing height has no proposers to wait for, so its pacemaker stands still.
type height struct {
	number     uint64
	electorate chain.Electorate
	enteredAt  time.Time
	inheritance
	pacemaker pacemaker

	// unsealedAt is when the tip was first seen attested without a seal.
	unsealedAt time.Time
	// request is the Request certificate that ended the last wave, or nil. givenUp is set once it is time to end the
	// present wave, and requested once this validator has signed Request for it.
	request            *chain.Certificate
	givenUp, requested bool

	candidates, validated offers
	// untimely is the lowest iteration that this validator's clock made it refuse, or the largest uint32.
	untimely uint32
	// ratifying spaces out the turns that validated blocks get.
	ratifying turns
	// firstBackedAt is when a candidate was first backed, and judgedAt when the ledger node first judged one, or zero.
	firstBackedAt, judgedAt time.Time
	// checkedAt is when Check was last signed for a candidate.
	checkedAt time.Time
	// pause is the last time for which a crowded machine held the winners of tickets back.
	pause pause
	// vouched are the Check and Execute statements that were signed at this height for blocks without a proposer. The
	// closing height starts a new list. So an Execute vote that was sent and lost long before its block's parent won
	// is signed again.
	vouched []chain.Statement

	// proposedBelow is one more than the last iteration in which this validator proposed, or 0. It proposes in no
	// lower iteration.
	proposedBelow uint32
	// ticket is this validator's ticket for this wave, or nil until it has been drawn.
	ticket   *chain.Ticket
	attested chain.Hash
}

// inheritance is what a validator saw of the last height of transfers.
type inheritance struct {
	// lastSlot is when the last block of transfers with a proposer was due, or zero if that is unknown.
	lastSlot time.Time
	// transfersRatifiedAt is when the last block of transfers was seen ratified, or else when this height was entered.
	transfersRatifiedAt time.Time
	// afterFailure is set if a whole wave ran out in the last height of transfers, on this validator's own clock.
	afterFailure bool
	// beganUnseen is set if this validator has just started, or skipped to this height.
	// afterStall is set if the chain may have stalled since the last height of transfers began.
	beganUnseen, afterStall bool
	// jumpRefused is set if, since that stall, some validator has said that its clock refuses the candidates.
	jumpRefused bool
}

func (c *Core) newHeight(number uint64) *height {
	return &height{
		number: number, electorate: c.childElectorate(), enteredAt: c.clock.Now, untimely: math.MaxUint32,
		inheritance: inheritance{transfersRatifiedAt: c.clock.Now, beganUnseen: number > 1},
		pacemaker:   pacemaker{clock: c.clock, waits: &c.waits, opening: c.clock.Now},
	}
}

// restart forgets the height's blocks and waves, which were another electorate's.
func (h *height) restart(electorate chain.Electorate) {
	p := h.pacemaker
	*h = height{
		number: h.number, electorate: electorate, enteredAt: h.enteredAt, inheritance: h.inheritance, attested: h.attested, untimely: h.untimely,
		pacemaker: pacemaker{clock: p.clock, waits: p.waits, opening: p.opening},
	}
}

func (h *height) endWave(request *chain.Certificate) {
	h.pacemaker.endWave(request.Iteration)
	h.request, h.givenUp, h.requested, h.candidates, h.ticket = request, false, false, nil, nil
}

// moveToTip follows a new tip, which is higher or a lower iteration of the same height.
func (c *Core) moveToTip() {
	tip, left := c.forest.Tip(), c.height
	if tip.Height < left.number {
		if !chain.IsClosing(left.number) { // What was built on the old tip is dead, so turns start afresh. At a closing height they don't: see mayRatify.
			left.ratifying = turns{}
		}
		return
	}
	stalled := c.mayHaveStalled(left)
	if winner := left.validated.find(tip.Block); winner != nil && winner.voted() {
		c.waits.ObserveRound(c.clock.Now.Sub(winner.votedAt))
	}
	if left.pacemaker.contested {
		c.waits.ObserveHeight(c.network.IsEmergency(tip.Iteration), c.clock.Now.Sub(left.pacemaker.opening))
	}
	if !chain.IsClosing(left.number) { // Any relay with a ticket can have a block refused that the winner would have beaten anyway.
		c.refusesDates = left.untimely <= tip.Iteration
	}
	if c.network.IsEmergency(tip.Iteration) {
		c.waryBelow = tip.Height + waryHeights
	}
	c.height = c.newHeight(tip.Height + 1)
	if tip.Height == left.number && c.Connected() {
		c.height.inherit(left, stalled)
	}
	c.rules.forgetBelow(tip.Height)
}

func (h *height) inherit(left *height, stalled bool) {
	h.inheritance = inheritance{lastSlot: left.lastSlot, transfersRatifiedAt: left.enteredAt, afterFailure: left.afterFailure, afterStall: left.afterStall || stalled}
	if !chain.IsClosing(left.number) {
		h.transfersRatifiedAt, h.afterFailure, h.afterStall = h.enteredAt, left.pacemaker.failed, stalled
	}
	h.jumpRefused = left.jumpRefused && h.afterStall
	if left.pacemaker.contested {
		h.lastSlot = left.pacemaker.opening
	}
}

// nextSlot returns when the next block of transfers is due: one block interval after the time in the
// tip. So all validators follow the same timetable, which we call the grid. But a proposer could date
// its block ahead to keep desks waiting. So a slot is never more than an interval and waits.Slip after
// the last one.
func (c *Core) nextSlot() time.Time {
	now, h := c.clock.Now, c.height
	slot := h.enteredAt.Add(c.waits.Interval())
	if tip := c.forest.TipBlock(); tip != nil {
		// This goes by the clock that dates blocks, or every height would open at once while that clock is the earlier.
		// Adding to now keeps now's monotonic clock reading, if it has one.
		slot = timer.Earlier(slot, now.Add(time.UnixMilli(int64(tip.Time)).Add(c.waits.Interval()).Sub(c.clocks.Time().Earliest)))
	}
	if !h.lastSlot.IsZero() {
		slot = timer.Earlier(slot, h.lastSlot.Add(c.waits.Interval()+c.waits.Slip()))
	}
	return timer.Later(h.enteredAt, slot)
}

// keepPace runs the pacemaker, and signs Request when the wave has failed.
//
// There is one exception. If the tip may never get its seal, desks need the seal of a later block. A proposer could
// spoil that block's seal in the same way, and an attacker can be the first proposer for many heights in a row. So no
// iteration opens, and the height goes to the emergency block, which has no rival. If the tip's seal turns up after
// all, the height opens as usual.
func (c *Core) keepPace() {
	h, p := c.height, &c.height.pacemaker
	if chain.IsClosing(h.number) {
		return
	}
	if p.open == 0 {
		p.opening = c.nextSlot()
	}
	c.tellOfRefusal()
	var request bool
	if p.open == 0 && c.awaitsSeal() {
		request = c.isSealSpoilt()
	} else {
		request = p.advance(outlook{heldUntil: h.ratifying.lastAt.Add(c.waits.Timeout()), isChecking: c.isChecking(), isHopeless: c.isHopeless}) || c.isCutShort()
	}
	if h.givenUp = h.givenUp || request; request && !h.requested {
		h.requested = c.vote(chain.RequestFor(h.electorate, h.number, p.emergencyIteration()))
	}
}

// isChecking reports whether this relay has backed a candidate, and its ledger node has yet to judge any, or did so only
// lately. If the candidates are waiting for that node, so would an emergency block, which settles nothing and costs
// a pair of heights. A relay that Check can't do without can't be spared from a Request either, so it holds that back.
func (c *Core) isChecking() bool {
	h := c.height
	if h.judgedAt.IsZero() {
		return c.ledger.linked && slices.ContainsFunc(h.candidates, c.isBacked)
	}
	return !c.clock.Due(h.judgedAt.Add(c.waits.Timeout()))
}

// awaitsSeal reports whether the tip has no seal, and may never get one. That can happen above iteration 0: if a
// lower iteration was ratified too, validators that ratified its closing block may not seal this one. It is always
// false if the tip's iteration is an emergency block's, or slow seals could make every block empty.
func (c *Core) awaitsSeal() bool {
	tip := forest.PlaceOf(c.forest.Tip())
	return tip.Iteration > 0 && !c.network.IsEmergency(tip.Iteration) && tip.Height > c.forest.SealedHeight()
}

// isSealSpoilt reports whether to give up on the tip's seal. Validators send Seal along with Attest if the rules
// allow, so the sign is an Attest certificate that no Seal certificate follows within waits.Seal. While there is
// neither certificate, the network is probably only slow, and an empty block would slow it further.
//
// But that wait has an end too, since the tip may never be attested. The Lock rule bars those who ratified a child of
// a higher rival, and a validator that has rejoined may not sign below its floor.
func (c *Core) isSealSpoilt() bool {
	h := c.height
	if c.forest.Needs(c.forest.Tip().As(chain.Attest)) {
		return c.clock.Due(h.enteredAt.Add(c.waits.Attestation()))
	}
	if h.unsealedAt.IsZero() {
		h.unsealedAt = c.clock.Now
	}
	return c.clock.Due(timer.Later(h.unsealedAt.Add(c.waits.Seal()), h.enteredAt.Add(c.waits.SealRound())))
}

// isHopeless reports whether a sequential iteration may be given up before its timeout, because its candidate was
// refused or its proposer seems absent. It is false on a leaf, which can't tell, and needn't: a leaf votes on
// whatever its uplinks show it.
func (c *Core) isHopeless(iteration uint32) bool {
	h := c.height
	if c.hints.Preselected() || !c.network.Parameters.RollCall {
		return false
	}
	if candidates := h.candidates.at(iteration); len(candidates) > 0 {
		return slices.ContainsFunc(candidates, func(candidate *offer) bool { return candidate.refused })
	}
	return !h.beganUnseen && c.hints.SkipProposer(h.number, iteration) || c.clock.Due(h.pacemaker.openedAt.Add(c.waits.Proposer()))
}
