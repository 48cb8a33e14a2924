package mempool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// NextOpening says when the next block of transfers will be proposed, and by whom.
func (p *Pool) NextOpening(now, at time.Time, proposer stake.Index) {
	p.now, p.timetable.toldAt, p.timetable.opening, p.timetable.proposer = now, now, at, proposer
	if p.advance.endsAt = (time.Time{}); p.Network.IsSequential(0) {
		if p.advance.endsAt = at.Add(p.limits.timeout / 2); proposer == p.Self {
			p.advance.endsAt = at.Add(p.limits.timeout)
		}
	}
	p.replanCut()
}

// replanCut moves the next cut to the new timetable, unless that would skip it.
func (p *Pool) replanCut() {
	if planned := p.cutAt; planned.After(p.now) {
		p.cutAt = time.Time{}
		if p.planCut(); p.cutAt.Sub(planned) > longestRoundTrip/2 {
			p.cutAt = planned
		}
		if opening := p.timetable.opening; opening.After(p.now) && p.cutAt.After(opening.Add(-aimMargin)) && opening.Sub(p.lastCutAt) > longestRoundTrip+aimMargin {
			p.cutAt = p.now // The block is sooner than was thought, and a cut may still make it.
		}
	}
}

// planCut sets the time of the next cut, if anything is queued.
func (p *Pool) planCut() {
	if len(p.submissions.queue) == 0 || !p.cutAt.IsZero() {
		return
	}
	proposer := p.timetable.proposer
	if !p.isUsable(proposer) || p.timetable.opening.Before(p.now) {
		proposer = nobody // The next one may be anywhere.
	}
	busy := max(p.wereBusy, p.lanes.busyRelays())
	toProposer := p.routes.timeTo(proposer)
	leads := leadsFor(p.timetable.gap(), toProposer+aimMargin, busy <= max(fewBusy, len(p.routes.groups)))
	cuts := min(len(leads), p.limits.blockBatches*2/3/max(busy, 1), p.limits.slots-p.ownLane(true).due.count)
	p.cutAt, p.aimedAt = p.timetable.next(toProposer, leads[:max(cuts, 1)])
}

// cut packs the queue into batches, and sends them. The shortest lines go in the express lane, and the rest in the bulk one.
func (p *Pool) cut() {
	p.cutAt, p.lastCutAt = time.Time{}, p.now
	queue := slices.DeleteFunc(p.submissions.takeQueue(), func(s *submission) bool { return !p.isReadyToCut(s) })
	express, rest := p.pickExpress(queue)
	var made []*heldBatch
	if len(express) > 0 {
		made = append(made, p.makeBatch(p.lanes.freeSlot(laneID{p.Self, false}, p.limits), express))
	}
	var bulk []*submission
	spent := map[key]bool{} // A key of small order can sign one dispatch for many envelopes.
	for _, s := range rest {
		switch {
		case s.batch != nil: // It is in another relay's.
		case p.dispatches.isUnspent(s.Sealed) && !spent[keyOf(s.Dispatch)]:
			bulk, spent[keyOf(s.Dispatch)] = append(bulk, s), true
		case !p.dispatches.isLive(s.Sealed) && ExpressForm(s.Envelope).Load() > MaxExpressLoad(p.Network): // Its desk will send it again.
			p.submissions.drop(s)
		default: // A dispatch that is spent comes back once a final block has left its batch out for good.
			p.enqueue(s)
		}
	}
	made = append(made, p.cutBulk(bulk)...)
	if len(made) > 0 {
		p.spreader.spread(made, p.settled())
		if to := p.timetable.proposer; p.timetable.isLastCall() && to != p.Self && p.mesh.Has(to) && p.isUsable(to) {
			p.spreader.shortCut(to, made)
		}
		p.pace.note(made)
		p.save(made)
		p.planAnnouncement()
	}
	p.planCut()
}

// isReadyToCut leaves out what has turned up in a batch since it was queued, unless it was queued in spite of that one.
func (p *Pool) isReadyToCut(s *submission) bool {
	if s.batch != nil && p.carries(s.batch) {
		return s.batch.own == nil && p.lanes.holds(s.batch)
	}
	if s.batch = nil; p.carries(p.shelf.byEnvelope[s.key]) {
		p.review(s)
		return false
	}
	return !p.isHeldBack(s)
}

// ExpressForm returns an envelope as it goes in an express lane. A dispatch that only gives the address is left off, which
// spares every relay a signature.
func ExpressForm(e *instruction.Envelope) instruction.Sealed {
	if e.DatedByDispatch {
		return e.Sealed
	}
	return e.WithoutDispatch()
}

// pickExpress fills the express lane from the shortest lines, by weight. A line that can go in the bulk lane is not split.
func (p *Pool) pickExpress(queue []*submission) (express, rest []*submission) {
	var queued lines
	byPayer := map[uint64][]*submission{}
	for _, s := range queue {
		queued.add(s.payer, ExpressForm(s.Envelope).Load()+framingLoad)
		byPayer[s.payer] = append(byPayer[s.payer], s)
	}
	length := func(payer uint64) int {
		return (queued.byPayer[payer] + p.batched.byPayer[payer]) / p.shares.weight(payer)
	}
	payers := slices.SortedFunc(maps.Keys(byPayer), func(a, b uint64) int { return cmp.Or(cmp.Compare(length(a), length(b)), cmp.Compare(a, b)) })
	room, picked := p.expressRoom(), map[*submission]bool{}
	if s := p.firstOverdue(payers, byPayer); s != nil && room > 0 {
		load := ExpressForm(s.Envelope).Load() + framingLoad
		picked[s], room = true, min((p.expressCredit()-p.ownLane(false).due.load-load)/2, MaxSize-load)-headerRoom
	}
	for _, payer := range payers {
		allowed := p.expressAllowance(payer)
		isWhole := queued.byPayer[payer] <= min(room, allowed)
		for _, s := range byPayer[payer] {
			if load := ExpressForm(s.Envelope).Load() + framingLoad; load <= room && allowed > 0 && !picked[s] && (isWhole || s.batch == nil && !p.dispatches.isUnspent(s.Sealed)) {
				picked[s], room, allowed = true, room-load, allowed-load
			}
		}
	}
	for _, s := range queue {
		if picked[s] {
			express = append(express, s)
		} else {
			rest = append(rest, s)
		}
	}
	return express, rest
}

// firstOverdue returns an envelope that has no other lane and has waited for a block interval, or nil. A large one never fits
// behind shorter lines, so it goes ahead of them, if it leaves a quarter of the lane's credit free.
func (p *Pool) firstOverdue(payers []uint64, byPayer map[uint64][]*submission) *submission {
	for _, payer := range payers {
		for _, s := range byPayer[payer] {
			if p.expressAllowance(payer) > 0 && p.now.Sub(s.arrivedAt) > p.timetable.gap() && s.batch == nil && !p.dispatches.isUnspent(s.Sealed) {
				if load := ExpressForm(s.Envelope).Load(); load <= MaxExpressLoad(p.Network) && p.ownLane(false).due.load+load <= p.expressCredit()*3/4 {
					return s
				}
			}
		}
	}
	return nil
}

// cutBulk batches as much as the bulk lane has credit for, and queues the rest again.
func (p *Pool) cutBulk(queue []*submission) (made []*heldBatch) {
	for p.lastBulk = 0; len(queue) > 0; {
		slot, count := p.lanes.freeSlot(laneID{p.Self, true}, p.limits), 0
		if slot == noSlot {
			break
		}
		for load := headerRoom; count < len(queue) && load+queue[count].load <= MaxSize; count++ {
			load += queue[count].load
		}
		h := p.makeBatch(slot, queue[:count])
		made, queue, p.lastBulk = append(made, h), queue[count:], p.lastBulk+h.Load
	}
	for _, s := range queue {
		p.enqueue(s)
	}
	return made
}

func (p *Pool) makeBatch(slot Slot, contents []*submission) *heldBatch {
	envelopes, signedAt := make([]instruction.Sealed, len(contents)), make([]int64, len(contents))
	for i, s := range contents {
		if envelopes[i], signedAt[i] = s.Sealed, s.SignedAt; !slot.isBulk() {
			envelopes[i] = ExpressForm(s.Envelope)
		}
	}
	data := WithSignature(EncodeSealed(p.Self, slot.Serial(), envelopes), p.Network.ID, p.Roster.Sign)
	if p.Network.Version >= genesis.Version4 { // An older build takes hints for an attack.
		data = appendHints(data, envelopes)
	}
	batch, _ := DecodeHinted(data)      // This can't fail, since Submit took only envelopes that fit.
	batch.opened.Store(true)            // Its envelopes were opened at the door.
	h := p.shelf.byDigest[batch.Digest] // A relay that has restarted may make one that a block has named already.
	if h == nil {
		h = newHeldBatch(batch, slot, p.Self)
		h.own = new(ownBatch) // So the shelf prefers it.
		p.shelf.add(h)
	}
	h.checkedAt, h.signedAt, h.own = p.now, signedAt, &ownBatch{missedAt: p.aimedAt.Add(p.limits.timeout), announceAt: p.now.Add(unacknowledgedTime*3/4 + p.lag())}
	if p.routes.groups == nil {
		h.toldAt = p.now
	}
	p.lanes.add(h)
	p.dispatches.spend(h)
	h.own.flight = p.inFlight()
	for _, s := range contents {
		s.batch = h
		p.batched.add(s.payer, s.load)
	}
	p.reviewWitnesses(h)
	return h
}
