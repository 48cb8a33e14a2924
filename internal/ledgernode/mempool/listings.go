package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A push can be lost, and a forwarder can lie. So relays list the slots that they hold, and whoever lacks one pulls it.
//
//   - Each push lists what should lately have spread. That costs no packet, and mends nearly every gap,
//     but a liar can list what it won't send.
//   - A batcher whose batch has missed its block announces its own slots to every relay. Nobody can come between the two,
//     so every honest relay has the batch in time to insist on it for the next block.
const (
	// settleTime is ample for a batch to reach every relay, even by way of a second forwarder.
	settleTime = 450 * time.Millisecond
	// listingTime is for how long pushes list a slot. In a stall each would otherwise list more than the last.
	listingTime = 20 * time.Second
	// maxPulled bounds the slots that one listing gets asked for, so that a relay that lacks many asks several peers.
	maxPulled = 64
	// maxHints is how many relays besides its batcher are asked for a slot.
	maxHints = 3
	// witnesses is how many relays must have a batch before its desks are told that it is replicated.
	witnesses = 3
	// On full cores every batch is late, and if each busy relay announced that to all, they would stay full. So one that is
	// itself short of time is quiet for its lag after an announcement, once for every announcersPerLag that are busy.
	announcersPerLag, longestQuiet = 2, 15 * time.Second
)

// A pull is what has been asked for one slot.
type pull struct {
	hints                    int
	hintedAt, askedBatcherAt time.Time
}

// waitingSince returns the batches that have been held since some time, and that the next block may name, as they came.
func (p *Pool) waitingSince(since time.Time) (batches []*heldBatch) {
	for _, h := range p.shelf.inOrder {
		if timer.HasPassed(h.checkedAt, since) && p.lanes.holds(h) && p.lanes.isDue(h.slot) {
			batches = append(batches, h)
		}
	}
	return batches
}

// settled returns the slots that every relay should have by now, but for those that have been listed for long enough.
func (p *Pool) settled() []Slot {
	since := p.now.Add(-settleTime - p.lag())
	return slotsOf(slices.DeleteFunc(p.waitingSince(since), func(h *heldBatch) bool { return since.Sub(h.checkedAt) > listingTime }))
}

// receiveListing acknowledges batches by digest, since a relay that has restarted may have made two for one slot.
func (p *Pool) receiveListing(from stake.Index, m message) {
	for _, slot := range m.slots {
		if h := p.lanes.waiting[slot]; slot.relay() == from && h != nil && h.toldAt.IsZero() {
			h.toldAt = p.now
		}
	}
	if m.stamp != 0 {
		var theirs []*heldBatch
		for _, digest := range m.digests {
			if h := p.shelf.byDigest[digest]; h != nil && h.Batcher == from && h.slot != noSlot {
				theirs = append(theirs, h)
			}
		}
		p.send(from, message{kind: kindAcknowledgement, stamp: m.stamp, slots: slotsOf(theirs)})
	}
	p.pull(from, m.slots, true)
}

// pull asks a relay for what it has listed, and is missing here. A relay that is short of time may have the batches in
// its queue already, so it heeds only their batchers, and only if they have taken the trouble to announce them.
// On full links it waits for a block to name them.
func (p *Pool) pull(from stake.Index, slots []Slot, isAnnouncement bool) {
	if len(slots) == 0 || p.CatchingUp(p.now) || p.isCongested() || !isAnnouncement && p.lag() > settleTime/2 {
		return
	}
	var wanted []Slot
	gap := settleTime + 2*p.lag()
	for _, slot := range slots {
		if len(wanted) == maxPulled || !p.lacks(slot) {
			continue
		}
		_, isBarred := p.faults.barredUntil[slot.relay()]
		switch asked := p.pulls[slot]; {
		case isBarred:
		case slot.relay() == from && p.now.Sub(asked.askedBatcherAt) >= gap:
			asked.askedBatcherAt, asked.hintedAt = p.now, p.now
			p.pulls[slot], wanted = asked, append(wanted, slot)
		case asked.hints < maxHints && p.now.Sub(asked.hintedAt) >= gap:
			asked.hints, asked.hintedAt = asked.hints+1, p.now
			p.pulls[slot], wanted = asked, append(wanted, slot)
		}
	}
	p.requests.askForSlots(from, wanted)
}

// lacks reports whether this relay would take a batch for a slot.
func (p *Pool) lacks(slot Slot) bool {
	return p.lanes.waiting[slot] == nil && p.mesh.Has(slot.relay()) && slot.round() <= p.lanes.round+1 && p.lanes.hasRoom(slot, p.limits, false)
}

func (p *Pool) receiveAcknowledgement(from stake.Index, m message) {
	p.Health.Measured(from, time.Duration(p.stamp()-m.stamp)*time.Microsecond)
	p.acknowledgedAt = p.now
	p.spreader.acknowledged(from, m.stamp, m.slots)
	for _, slot := range m.slots {
		if h := p.lanes.waiting[slot]; h != nil && h.own != nil && !h.own.isTimed {
			if h.own.witnesses.Add(from); !h.own.isReplicated {
				p.reviewWitnesses(h)
				p.planAnnouncement()
			}
			p.timeArrival(h)
		}
	}
}

// reviewWitnesses counts a batch as replicated once a few relays have it, or enough to check a block with this one.
//
// Behind a one-way cut a few relays still hear each other, but no proposer. So where every relay acknowledges, the holders
// must also be more than a quorum can do without.
func (p *Pool) reviewWitnesses(h *heldBatch) {
	holders := stake.SetOf(p.Self)
	holders.AddAll(h.own.witnesses)
	isHeard := p.routes.groups != nil || 3*p.Network.Table.Sum(holders) >= p.Network.Table.Total()
	if h.own.witnesses.Len() >= min(witnesses, (len(p.others)+1)/2) && isHeard || p.canCheck(holders) {
		h.own.isReplicated, p.replicatedCutAt = true, timer.Later(p.replicatedCutAt, h.checkedAt)
		h.own.announceAt = p.announceAt(h)
		p.submissions.noteReplicated(h)
	}
}

func (p *Pool) canCheck(relays stake.Set) bool {
	return p.Network.Certifies(chain.Statement{Kind: chain.Check, Electorate: p.Network.Electorate}, relays)
}

// ownWaiting returns the batches in this relay's lanes that it has made since it started.
func (p *Pool) ownWaiting() []*heldBatch {
	batches := slices.Concat(p.lanes.lane(laneID{p.Self, false}).batches, p.lanes.lane(laneID{p.Self, true}).batches)
	return slices.DeleteFunc(batches, func(h *heldBatch) bool { return h.own == nil })
}

// announceAt returns when to announce a batch that is replicated, unless a candidate names it. While few relays are busy
// there are few pushes to mend gaps, and announcements cost little, so the first comes sooner.
func (p *Pool) announceAt(h *heldBatch) time.Time {
	if h.toldAt.IsZero() && max(p.wereBusy, p.lanes.busyRelays()) <= len(p.routes.groups) {
		return timer.Earlier(h.own.missedAt, h.checkedAt.Add(p.timetable.gap()/3))
	}
	return h.own.missedAt
}

// announce lists this relay's slots to all the others, if any has missed its block, or has yet to be replicated. One that a candidate names, or that
// waits its turn in a backlog, has not.
func (p *Pool) announce() {
	own, isMissed, stamp := p.ownWaiting(), false, uint64(0)
	for _, h := range own {
		if !timer.HasPassed(h.own.announceAt, p.now) {
			continue
		}
		if h.own.announceAt = p.announceAt(h); h.own.isReplicated && h.own.announceAt.After(p.now) {
			continue // More relays have turned out to be busy.
		}
		h.own.announceAt = p.now.Add(p.limits.timeout)
		if !h.own.isReplicated {
			isMissed, stamp = true, p.stamp()
		}
		isMissed = isMissed || h.namedAt <= p.chain.tip && !(h.slot.isBulk() && p.chain.wasFull)
	}
	if isMissed {
		own = slices.DeleteFunc(own, func(h *heldBatch) bool { return p.now.Sub(h.checkedAt) < min(settleTime/2, p.timetable.gap()/4) }) // Those are on their way.
		m := message{kind: kindListing, stamp: stamp, slots: slotsOf(own)}
		for _, h := range own {
			h.own.missedAt, h.toldAt = timer.Later(h.own.missedAt, p.now.Add(p.timetable.gap())), timer.FirstDeadline(h.toldAt, p.now)
			if h.own.announceAt = h.own.missedAt; !h.own.isReplicated {
				h.own.announceAt, m.digests = p.now.Add(settleTime), append(m.digests, h.Digest)
			}
		}
		p.tell(p.others, m)
		p.quietUntil = p.now.Add(min(p.lag()*time.Duration(max(p.wereBusy, p.lanes.busyRelays()))/announcersPerLag, longestQuiet))
	}
	p.planAnnouncement()
}

func (p *Pool) planAnnouncement() {
	p.nextAnnouncement = time.Time{}
	for _, h := range p.ownWaiting() {
		p.nextAnnouncement = timer.FirstDeadline(p.nextAnnouncement, timer.Later(h.own.announceAt, p.quietUntil))
	}
}
