package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// height is the attempt to ratify a block on the tip. A closing height has no proposers to wait for, so its pacemaker stands still.
type height struct {
	number     uint64
	electorate chain.Electorate
	enteredAt  time.Time
	inheritance
	turns

	// resultsAt is as ledgerNode.tipResultsAt last gave it. waveBeganAt is zero in the first wave.
	resultsAt, waveBeganAt time.Time
	// unsealedAt is when the tip was first seen attested without a seal.
	unsealedAt time.Time
	// request is the Request certificate that ended the last wave, or nil. givenUp is set once it is time to end the
	// present wave, and requested once this validator has signed Request for it.
	request            *chain.Certificate
	givenUp, requested bool

	// untimely is the lowest iteration that this validator's clock made it refuse, or the largest uint32.
	untimely uint32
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

func (v *view) newHeight(number uint64) height {
	return height{
		number: number, electorate: v.childElectorate(), enteredAt: v.clock.Now, untimely: math.MaxUint32,
		inheritance: inheritance{transfersRatifiedAt: v.clock.Now, beganUnseen: number > 1},
		turns:       newTurns(v, v.clock.Now),
	}
}

// restart forgets the height's blocks and waves, which were another electorate's.
func (h *height) restart(electorate chain.Electorate) {
	*h = height{
		number: h.number, electorate: electorate, enteredAt: h.enteredAt, inheritance: h.inheritance, attested: h.attested, untimely: h.untimely,
		turns: newTurns(h.view, h.pacemaker.opening),
	}
}

func (h *height) endWave(request *chain.Certificate) {
	h.pacemaker.endWave(request.Iteration)
	h.request, h.givenUp, h.requested, h.candidates, h.ticket = request, false, false, nil, nil
	h.waveBeganAt = h.clock.Now
}

// moveToTip follows a new tip, which is higher or a lower iteration of the same height.
func (c *Core) moveToTip() {
	tip, left := c.forest.Tip(), *c.height
	if tip.Height < left.number {
		if !chain.IsClosing(left.number) { // What was built on the old tip is dead, so turns start afresh. At a closing height they don't: see mayRatify.
			c.height.ratifying = lastTurn{}
		}
		return
	}
	stalled := left.mayHaveStalled()
	if winner := cmp.Or(left.validated.find(tip.Block), left.early.arrived.find(tip.Block)); winner != nil && winner.voted() {
		c.waits.ObserveRound(c.clock.Now.Sub(winner.votedAt))
	}
	if left.pacemaker.contested {
		c.waits.ObserveHeight(c.network.IsEmergency(tip.Iteration), c.clock.Now.Sub(left.pacemaker.opening))
	}
	c.dating.leaveHeight(tip)
	*c.height = c.newHeight(tip.Height + 1)
	if (tip.Height == left.number || left.endsWith(tip)) && c.admission.Connected() {
		c.height.inherit(&left, stalled)
	}
	c.height.carryOver(&left)
	c.signer.rules.forgetBelow(tip.Height)
}

// followPace has a leaf, which hears no needs, expect the next block after as long as the last one came.
func (c *Core) followPace() {
	tip := c.forest.TipBlock()
	if !c.hints.Preselected() || !c.waits.IsPaced() || tip == nil || tip.Time == c.lastDated {
		return
	}
	c.waits.SetGap(time.Duration(tip.Time-min(c.lastDated, tip.Time)) * time.Millisecond)
	c.lastDated = tip.Time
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

// nextSlot returns when the next block of transfers is due: one gap after the time in the
// tip. So all validators follow the same timetable, which we call the grid. But this validator's clock may be slow,
// or the chain's time ahead. So a slot is no more than a gap and waits.Slip after the last one, unless the
// last block was merely late, or readers rely on a later one: see freshUntil.
func (h *height) nextSlot() time.Time {
	now := h.clock.Now
	slot := h.enteredAt.Add(h.waits.Gap())
	if tip := h.forest.TipBlock(); tip != nil {
		// This goes by the clock that dates blocks, or every height would open at once while that clock is the earlier.
		// Adding to now keeps now's monotonic clock reading, if it has one.
		slot = timer.Earlier(slot, now.Add(time.UnixMilli(int64(tip.Time)).Add(h.waits.Gap()).Sub(h.clocks.Time().Earliest)))
	}
	if !h.lastSlot.IsZero() {
		latest := timer.Later(h.lastSlot.Add(h.waits.Slip()), h.enteredAt.Add(-h.network.Parameters.ClockTolerance.Duration()))
		slot = timer.Earlier(slot, latest.Add(h.waits.Gap()))
	}
	return timer.Later(timer.Later(h.enteredAt, slot), h.freshUntil())
}

// freshUntil returns until when readers take the tip for the newest block: an interval after its time, as access.Moment
// has it. No height opens before that, whoever chose the time and why. It returns zero if the tip came dated further ahead
// than the clock tolerance, since a clock is then wrong, and to wait could stop the chain for as long as its error.
func (h *height) freshUntil() time.Time {
	tip := h.forest.TipBlock()
	if tip == nil {
		return time.Time{}
	}
	dated := h.clock.Now.Add(time.UnixMilli(int64(tip.Time)).Sub(h.clocks.Time().Earliest))
	if dated.Sub(h.enteredAt) > h.network.Parameters.ClockTolerance.Duration() {
		return time.Time{}
	}
	return dated.Add(h.waits.Interval())
}

// advance runs the pacemaker, and reports whether the wave has failed. linked is set if the validator has a ledger node.
//
// There is one exception. If the tip may never get its seal, desks need the seal of a later block. A proposer could
// spoil that block's seal in the same way, and an attacker can be the first proposer for many heights in a row. So no
// iteration opens, and the height goes to the emergency block, which has no rival. If the tip's seal turns up after
// all, the height opens as usual.
func (h *height) advance(linked bool) (request bool) {
	p := &h.pacemaker
	if p.open == 0 {
		p.opening = h.nextSlot()
	}
	if p.open == 0 && h.awaitsSeal() {
		return h.isSealSpoilt() && h.clock.Due(h.freshUntil()) // Some node may have the seal, and even an emergency block can have outcomes.
	}
	failed := p.advance(outlook{heldUntil: h.ratifying.lastAt.Add(h.waits.Timeout()), isChecking: h.isChecking(linked), isHopeless: h.isHopeless})
	return failed && !h.owesCandidatesTime() || h.isCutShort()
}

// isChecking reports whether this relay has backed a candidate, and its ledger node has yet to judge any, or did so only
// lately, or is still at work on the tip. If the candidates are waiting for that node, so would an emergency block, which settles nothing and costs
// a pair of heights. A relay that Check can't do without can't be spared from a Request either, so it holds that back.
func (h *height) isChecking(linked bool) bool {
	if h.judgedAt.IsZero() {
		return linked && (h.resultsAt.IsZero() || slices.ContainsFunc(h.candidates, h.isBacked))
	}
	return !h.clock.Due(h.judgedAt.Add(h.waits.Timeout()))
}

// mayHaveStalled reports whether the height has lasted longer than it can with a quorum. It is also true if this
// validator didn't see the height begin, and so can't tell.
func (h *height) mayHaveStalled() bool {
	return h.beganUnseen || h.clock.Now.Sub(h.enteredAt) > h.waits.LongestGap()+h.waits.Stall()
}

// awaitsSeal reports whether the tip has no seal, and may never get one. That can happen above iteration 0: if a
// lower iteration was ratified too, validators that ratified its closing block may not seal this one. It is always
// false if the tip's iteration is an emergency block's, or slow seals could make every block empty.
func (v *view) awaitsSeal() bool {
	tip := forest.PlaceOf(v.forest.Tip())
	return tip.Iteration > 0 && !v.network.IsEmergency(tip.Iteration) && tip.Height > v.forest.SealedHeight()
}

// isSealSpoilt reports whether to give up on the tip's seal. Validators send Seal along with Attest if the rules
// allow, so the sign is an Attest certificate that no Seal certificate follows within waits.Seal. While there is
// neither certificate, the network is probably only slow, and an empty block would slow it further.
//
// But that wait has an end too, since the tip may never be attested. The Lock rule bars those who ratified a child of
// a higher rival, and a validator that has rejoined may not sign below its floor.
func (h *height) isSealSpoilt() bool {
	if h.forest.Needs(h.forest.Tip().As(chain.Attest)) {
		return h.clock.Due(h.enteredAt.Add(h.waits.Attestation()))
	}
	if h.unsealedAt.IsZero() {
		h.unsealedAt = h.clock.Now
	}
	return h.clock.Due(timer.Later(h.unsealedAt.Add(h.waits.Seal()), h.enteredAt.Add(h.waits.SealRound())))
}

// isHopeless reports whether a sequential iteration may be given up before its timeout, because its candidate was
// refused or its proposer seems absent. It is false on a leaf, which can't tell, and needn't: a leaf votes on
// whatever its uplinks show it.
func (h *height) isHopeless(iteration uint32) bool {
	if h.hints.Preselected() || !h.network.Parameters.RollCall {
		return false
	}
	if candidates := h.candidates.at(iteration); len(candidates) > 0 {
		return slices.ContainsFunc(candidates, func(candidate *offer) bool { return candidate.refused })
	}
	return !h.beganUnseen && h.hints.SkipProposer(h.number, iteration) || h.clock.Due(h.pacemaker.openedAt.Add(h.waits.Proposer()))
}

// adoptCandidate keeps a candidate that has been verified, and returns any evidence against its proposer.
func (h *height) adoptCandidate(from stake.Index, block *chain.Block, proposal chain.Vote) (evidence []chain.Evidence) {
	for _, rival := range h.candidates.at(block.Iteration) {
		if rival.proposal.Signer == proposal.Signer && rival.hash != proposal.Block {
			evidence = append(evidence, chain.Evidence{First: rival.proposal, Second: proposal})
		}
	}
	if h.candidates.find(proposal.Block) == nil {
		sentBy := h.clocks.Time().Latest
		h.candidates.insert(&offer{Block: block, hash: proposal.Block, from: from, whole: block.HasItsContents(), proposal: proposal, arrivedAt: h.clock.Now, sentBy: sentBy})
	}
	return evidence
}

// expects reports whether a validated block that nobody asked for is worth checking and keeping. A closing block is
// taken one height early too, since it may come just ahead of its parent's certificate. There can be only a few of
// those, since an honest ledger node signed for each.
func (h *height) expects(block *chain.Block) bool {
	switch validation := h.network.ValidationFor(&block.Header); {
	case chain.IsClosing(block.Height) != (validation.Kind == chain.Execute):
		return false
	case block.Electorate != h.electorate: // One that was closed early on a fork may call for a retry.
		return validation.Kind == chain.Execute && block.Height == h.number && h.maySplitEarly(block)
	case validation.Kind == chain.Execute:
		return block.Height == h.number || block.Height == h.number+1
	case validation.Kind == chain.Request: // Its certificate may be what ends this wave.
		return block.Height == h.number && h.validated.hasRoomFor(block.Iteration, block.Hash())
	default:
		return h.needs(validation)
	}
}

func (h *height) needs(statement chain.Statement) bool {
	ofTransfers := statement.Height == h.number && statement.Electorate == h.electorate && !chain.IsClosing(h.number)
	switch statement.Kind {
	case chain.Validate, chain.Check:
		return ofTransfers && h.network.Wave(statement.Iteration) <= h.pacemaker.wave && h.validated.hasRoomFor(statement.Iteration, statement.Block)
	case chain.Request:
		return ofTransfers && h.network.Wave(statement.Iteration) >= h.pacemaker.wave
	case chain.Execute: // It is gathered while the closing block's parent is being ratified.
		return (statement.Height == h.number || statement.Height == h.number+1) && h.forest.Block(statement.Block) == nil
	}
	return h.forest.Needs(statement)
}
