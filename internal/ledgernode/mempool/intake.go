package mempool

import (
	"crypto/sha256"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxBad bounds the digests that are remembered as bad.
	maxBad = 4096
	// forgersBar is for how many heights a relay's lanes are shut once it has signed a bad batch.
	forgersBar = 32
	// forgeryCost is what finding a batcher's signature wrong counts for, in load.
	forgeryCost = 16 << 10
	// writeCost is about what writing a batch takes, for the simulator.
	writeCost = 30 * time.Microsecond
)

var errEmptyBatch = errors.New("a batch has no instructions")

// faults is what checks have found wrong.
type faults struct {
	// bad has the batches that every honest relay would refuse, and why.
	bad map[chain.Hash]error
	// premature has those that were signed with a key which is not known here. Keys change only with a final block.
	premature map[chain.Hash]bool
	// barredUntil has the final height until which a relay's lanes take only what is offered to this one as a proposer.
	// A batch that fails frees its slot, so its batcher could otherwise keep the checks busy with more like it.
	barredUntil map[stake.Index]uint64
}

func (f *faults) advance(final uint64) {
	clear(f.premature)
	maps.DeleteFunc(f.barredUntil, func(_ stake.Index, until uint64) bool { return until <= final })
}

// receivePush takes batches that were not asked for, and passes them on if their batcher asks for that.
func (p *Pool) receivePush(from stake.Index, m message) {
	var kept []Slot
	vain := 0
	for h, wasted := range p.receiveBatches(from, m) {
		if vain += wasted; h == nil || h.Batcher != from || h.slot == noSlot {
			continue
		}
		if h.toldAt.IsZero() && m.stamp != 0 && m.group.Len() == 0 { // It was sent to all directly.
			h.toldAt = p.now
		}
		if m.group.Len() == 0 || p.forwarder.add(h, m.group, p.routes.longestGroup()) {
			kept = append(kept, h.slot)
		}
	}
	if m.stamp != 0 {
		p.send(from, message{kind: kindAcknowledgement, stamp: m.stamp, slots: listed(kept)})
	}
	if vain > 0 && !p.CatchingUp(p.now) {
		p.waste.chargePush(from, vain)
	}
	isUrgent := p.timetable.isLastCall() && p.checker.waitingLoad >= MaxSize || p.timetable.proposer == p.Self && !p.advance.isAllowed(p.now)
	if p.wereBusy < fewToGather || isUrgent {
		p.checker.hurry()
	} else {
		p.checker.start()
	}
	p.pull(from, m.slots, false)
}

func (p *Pool) receiveAnswer(from stake.Index, m message) {
	for _, wasted := range p.receiveBatches(from, m) {
		if wasted > 0 {
			p.waste.charge(from, wasted)
		}
	}
	p.checker.hurry()
}

// receiveBatches yields what receiveBatch returns for each of a message's.
func (p *Pool) receiveBatches(from stake.Index, m message) iter.Seq2[*heldBatch, int] {
	return func(yield func(*heldBatch, int) bool) {
		decoded := make([]*Batch, len(m.batches))
		for i, data := range m.batches {
			p.stats.ReceivedBytes += uint64(len(data))
			decoded[i] = p.decode(from, data)
		}
		provenSlot := p.proveTogether(slices.DeleteFunc(slices.Clone(decoded), func(b *Batch) bool { return b == nil || p.shelf.byDigest[b.Digest] != nil }))
		for i, b := range decoded {
			h, wasted := (*heldBatch)(nil), instruction.SealWeight*len(m.batches[i])
			if b != nil && p.faults.bad[b.Digest] == nil {
				h, wasted = p.receiveBatch(from, b, m.kind == kindAnswer, provenSlot)
			}
			if !yield(h, wasted) {
				return
			}
		}
	}
}

// receiveBatch takes a batch if a block names it, or its lane has room. It returns the batch if that is now in memory, and
// the load that has been read in vain. A copy is excused if this relay has asked for it, and once in any case.
func (p *Pool) receiveBatch(from stake.Index, b *Batch, isAnswer bool, provenSlot func(*Batch) Slot) (_ *heldBatch, wasted int) {
	wasAsked := isAnswer && p.requests.answered(from, b)
	if h := p.shelf.byDigest[b.Digest]; h != nil {
		if p.stats.DuplicateBytes += uint64(b.Size); !wasAsked {
			h.copies++
		}
		if wasAsked || h.copies == 1 {
			return h, 0
		}
		return h, b.Load
	}
	h := newHeldBatch(b, b.claimedSlot(), from)
	h.namedAt, h.isOffered = max(p.fetcher.arrived(from, b), p.chain.ordered[b.Digest]), isAnswer && p.canvass.wasOffered(from, h.slot)
	waits := p.mayWait(h)
	switch {
	case waits || h.namedAt > 0:
	case wasAsked && !p.lanes.isOpen(h.slot):
		return nil, 0
	default:
		return nil, b.Load
	}
	if h.isUnproven = waits && h.namedAt == 0 && from != h.Batcher && p.isFarAhead(h.slot); h.isUnproven {
		p.keep(h, waits)
		return h, 0
	}
	if h.slot = provenSlot(b); h.slot == noSlot && h.namedAt == 0 {
		return nil, b.Load + forgeryCost
	}
	p.keep(h, waits && h.slot != noSlot)
	return h, 0
}

// decode returns nil unless the data is a well-formed batch with its desks' signatures.
func (p *Pool) decode(from stake.Index, data []byte) *Batch {
	batch, err := DecodeHinted(data)
	if err == nil && batch.Count == 0 {
		err = errEmptyBatch
	}
	if err != nil {
		p.Peers.Ban(from, "sent a malformed batch: "+err.Error())
		// Anyone can append wrong signatures to a sound batch, so they say nothing against it.
		if !errors.Is(err, errWrongSignatures) {
			p.condemn(sha256.Sum256(Unsigned(data)), err)
		}
		return nil
	}
	if batch.Signed() == nil {
		return nil
	}
	if p.Network.Version < genesis.Version4 { // An older build would ban this relay for passing hints on.
		batch.encoded = batch.Signed()
	}
	return batch
}

// mayWait reports whether a batch may enter its lane.
func (p *Pool) mayWait(h *heldBatch) bool {
	_, isBarred := p.faults.barredUntil[h.Batcher]
	switch {
	case !p.mesh.Has(h.Batcher), isBarred && !h.isOffered, p.chain.names(h.Digest), !p.lanes.hasRoom(h.slot, p.limits, p.CatchingUp(p.now)):
		return false
	case h.slot.isBulk():
		return p.dispatches.admit(h)
	}
	return h.Load <= p.limits.credit(h.slot.lane())
}

// keep puts another relay's batch in memory, and queues its check.
func (p *Pool) keep(h *heldBatch, waits bool) {
	depth := 0
	if p.shelf.add(h); waits {
		if h.slot.isBulk() {
			depth = p.lanes.lane(h.slot.lane()).due.load + h.Load
		}
		p.lanes.add(h)
		p.dispatches.spend(h)
	} else if height, isOrdered := p.chain.ordered[h.Digest]; isOrdered {
		p.noteOrdered(h, height, false)
	}
	if h.isUnproven {
		p.putOff, p.putOffUntil = append(p.putOff, h), timer.FirstDeadline(p.putOffUntil, p.now.Add(catchUpPoll))
	} else {
		p.checker.add(h, depth)
	}
}

// isFarAhead reports whether a slot is so far ahead of this relay that its batch will probably be final before the relay
// gets there, as after a pause. Catching up can use such a batch as it is, so none of its signatures is checked yet.
func (p *Pool) isFarAhead(slot Slot) bool {
	return slot.round() > p.lanes.round+1 || p.CatchingUp(p.now) && slot.round() > p.lanes.round
}

// resumeChecks takes up the batches that were put off, once the relay has reached them or a block names them.
func (p *Pool) resumeChecks() {
	if p.putOffUntil = (time.Time{}); len(p.putOff) == 0 {
		return
	}
	if p.putOffUntil = p.now.Add(catchUpPoll); p.CatchingUp(p.now) {
		return
	}
	p.putOff = slices.DeleteFunc(p.putOff, func(h *heldBatch) bool {
		if p.isFarAhead(h.slot) && h.namedAt <= p.Config.Final {
			return false
		}
		if h.isUnproven = false; p.provenSlot(h.Batch) == noSlot {
			p.lanes.remove(h)
			p.dispatches.refund(h)
			h.slot = noSlot
		}
		p.checker.add(h, 0)
		return true
	})
	p.checker.start()
}

func (p *Pool) found(batches []*Batch, height uint64) {
	for _, b := range batches {
		if p.shelf.byDigest[b.Digest] == nil && height > p.Config.Final {
			h := newHeldBatch(b, p.provenSlot(b), nobody)
			h.namedAt = height
			p.keep(h, p.mayWait(h))
		}
	}
	p.checker.start()
}

// checked holds or rejects each batch that was checked.
func (p *Pool) checked(results []*check, finalBefore uint64) {
	var sound []*heldBatch
	awaited := false
	for _, c := range results {
		switch h := c.heldBatch; {
		case !p.shelf.has(h):
		case c.fault != nil:
			p.reject(h, c.fault, finalBefore)
		default:
			h.checkedAt, h.signedAt, sound = p.now, c.signedAt, append(sound, h)
			awaited = awaited || h.namedAt > p.Config.Final
			p.submissions.noteReplicated(h)
		}
	}
	p.save(sound)
	p.server.noteHeld(sound)
	if p.reviewCanvass(); awaited || !p.checksAwaitedUntil.IsZero() && !p.AwaitsChecks(p.now) {
		p.Changed(p.now)
	}
}

// save writes batches that are held. The write is next to no work, so its turnaround shows whether the relay is short of time.
func (p *Pool) save(batches []*heldBatch) {
	if len(batches) == 0 {
		return
	}
	started, store := p.now, p.Store
	p.Jobs.Start(job.Job{
		Lane: job.Contents, Cost: writeCost * time.Duration(len(batches)),
		Work: func() (err error) {
			for i := 0; i < len(batches) && err == nil; i++ {
				err = store.PutBatch(batches[i].Digest, batches[i].Signed())
			}
			return err
		},
		Done: func(now time.Time) { p.turnaround += (min(now.Sub(started), maxMeasured) - p.turnaround) / 8 },
	})
}

// reject drops a batch that failed its check. Usually every relay would find the same fault, so the batch is remembered
// as bad, and whoever answers for it is banned: its batcher if that has signed it, and otherwise its sender.
//
// The exception is a key that this relay doesn't know, since it may only be behind. Then the batch is fetched again if a
// block names it. But if that block is ratified and its parent was final here before the check, this relay knew every
// key that the voters did, and the batch is bad.
func (p *Pool) reject(h *heldBatch, fault error, finalBefore uint64) {
	height, isOrdered := p.chain.ordered[h.Digest]
	isBad := isOrdered && height <= finalBefore+1 || !errors.Is(fault, instruction.ErrUnknownKey)
	culprit, bar := h.source, p.Config.Final+1
	if h.slot != noSlot {
		culprit = h.Batcher
	}
	if isBad {
		bar += forgersBar
	}
	isExcused := !isBad && finalBefore < p.Config.Final // The key may have come during the check.
	if !isExcused && h.slot != noSlot {
		p.faults.barredUntil[h.Batcher] = max(bar, p.faults.barredUntil[h.Batcher])
	}
	p.forget(func(other *heldBatch) bool {
		isSuspect := !isExcused && h.slot != noSlot && other.Batcher == h.Batcher && !other.isChecked() && !other.isOffered
		return other == h || isSuspect && other.namedAt <= p.Config.Final
	})
	p.fetcher.lost(h.Digest)
	if h.isOffered {
		p.waste.charge(h.source, h.Load)
	}
	switch {
	case isBad:
		if culprit != nobody && culprit != p.Self {
			p.Peers.Ban(culprit, "sent a bad batch: "+fault.Error())
		}
		p.condemn(h.Digest, fault)
	case !isExcused:
		p.faults.premature[h.Digest] = true
	}
}

func (p *Pool) condemn(digest chain.Hash, fault error) {
	if len(p.faults.bad) >= maxBad {
		clear(p.faults.bad)
	}
	p.faults.bad[digest] = fault
	p.advance.beWary(p.now)
	p.alarmIfForged()
	p.Changed(p.now)
}

// awaitsKey reports whether a candidate can't be held before the next final block. A ratified block's batch is always
// tried again, since that is how a forgery in it is found: see reject.
func (p *Pool) awaitsKey(block *chain.Block) bool {
	return len(p.faults.premature) > 0 &&
		slices.ContainsFunc(block.Batches, func(digest chain.Hash) bool { return p.faults.premature[digest] && !p.chain.names(digest) })
}

// forget drops batches from memory, and queues again what this relay's desks had in them.
func (p *Pool) forget(doomed func(*heldBatch) bool) {
	gone := p.shelf.forget(doomed)
	for _, h := range gone {
		if p.lanes.remove(h); !p.chain.names(h.Digest) {
			p.dispatches.refund(h)
		}
	}
	if len(gone) > 0 {
		p.putOff = slices.DeleteFunc(p.putOff, func(h *heldBatch) bool { return !p.shelf.has(h) })
		p.checker.drop(func(h *heldBatch) bool { return !p.shelf.has(h) })
		p.reviewSubmissions()
	}
}
