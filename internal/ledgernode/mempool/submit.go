package mempool

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A relay takes a submission only if its next cut will have room for it. Any other is refused before its signatures are
// looked at. So a backlog waits at the desks, where it costs nothing and keeps its order.
const (
	// unacknowledgedTime is how long a batch may go without being replicated before it is late: see isStuck.
	unacknowledgedTime = time.Second
	// firstBulk is what a bulk lane takes for a cut, however little its last had. Relays can't see each other's queues,
	// so this bounds how far a flood that begins everywhere at once overshoots the window.
	firstBulk = MaxSize
	// deskRelays is how many relays a busy desk uses. Each reckons that the others have queued as much as itself.
	deskRelays = 16
	// manyLanes is more than a caller needs that can reach no batcher.
	manyLanes = 6
)

// ErrOverloaded means that the relay can't take more instructions for now.
var ErrOverloaded = errors.New("too many instructions are waiting for a block")

// Submit takes envelopes that have passed the admission check, all or none, and sees
// them into a final block. It keeps them. If replicated is not nil, it is called once,
// when other relays hold them all, and must not block.
func (p *Pool) Submit(now time.Time, envelopes []*instruction.Envelope, replicated func()) error {
	p.now = now
	sealed := make([]instruction.Sealed, len(envelopes))
	for i, e := range envelopes {
		sealed[i] = e.Sealed
	}
	if p.Flooding(sealed) || slices.ContainsFunc(envelopes, p.holdsTooMuchFor) {
		return ErrOverloaded
	}
	w := &waiter{remaining: 1, replicated: replicated} // The count starts at 1 until the loop below has ended.
	for _, e := range envelopes {
		k := keyOf(e.Contents)
		if h := p.shelf.byEnvelope[k]; h != nil && p.chain.retired[h.Digest] > 0 {
			continue
		}
		if p.submissions.byKey[k] == nil && !p.carries(p.shelf.byEnvelope[k]) {
			p.shares.noteTaken(payerOf(e.Sender()), e.Load()+framingLoad)
		}
		s := p.submissions.enter(e, k, now, p.lateUntil(e))
		if replicated != nil {
			p.submissions.await(s, w)
		}
		p.review(s)
	}
	p.planCut()
	w.release()
	return nil
}

// Flooding reports whether Submit would refuse these envelopes with ErrOverloaded. It may be called before their
// signatures are checked. An envelope that the relay has already takes no room, so a desk can always send it again to get
// the receipt.
func (p *Pool) Flooding(envelopes []instruction.Sealed) bool {
	var addressed, bare, memory lines
	fresh := map[uint64][][]byte{}
	for _, e := range envelopes {
		memory.add(payerOf(e.Sender()), memoryFor(e))
		switch k := keyOf(e.Contents); {
		case p.submissions.byKey[k] != nil || p.carries(p.shelf.byEnvelope[k]):
			continue
		case p.dispatches.isUnspent(e):
			addressed.add(payerOf(e.Sender()), e.Load()+framingLoad)
		default:
			bare.add(payerOf(e.Sender()), e.Load()+framingLoad)
		}
		if payer := payerOf(e.Sender()); fresh[payer] == nil {
			fresh[payer] = slices.Clip(e.Bodies)
		} else {
			fresh[payer] = append(fresh[payer], e.Bodies...)
		}
	}
	if !p.submissions.hasMemoryFor(memory) {
		return true
	}
	for payer, bodies := range fresh {
		if !p.rations.admitsBodies(payer, bodies, p.trafficOf(payer), p.queues()) {
			return true
		}
	}
	for payer, load := range addressed.byPayer {
		if !p.lanesAdmit(payer, load) {
			return true
		}
	}
	for payer, load := range bare.byPayer {
		if p.isStuck() || p.outrunsLinks(payer, load) || !p.fitsExpress(payer, load) && !p.mayTakeSeveralCuts(payer) {
			return true
		}
	}
	return false
}

// mayTakeSeveralCuts is for what has no other lane than the express one, and doesn't fit that. Its payer must have nothing else
// queued. If it sends to many relays, only batchers do it that favour, or one member could make every relay send batches.
func (p *Pool) mayTakeSeveralCuts(payer uint64) bool {
	return p.submissions.queued.byPayer[payer] == 0 && p.expressRoom() > 0 && (p.Network.IsBatcher(p.Self) || !p.sendsToMany(payer))
}

// sendsToMany counts the express lanes that have something of a member's, or had in the last block.
func (p *Pool) sendsToMany(payer uint64) bool {
	count := 0
	isPayers := func(l label) bool { return payerOf(l.payer) == payer }
	for id, lane := range p.lanes.byID {
		if !id.isBulk && slices.ContainsFunc(lane.batches, func(h *heldBatch) bool { return slices.ContainsFunc(h.labels, isPayers) }) {
			count++
		}
	}
	return max(count, p.ceiling.lanes[payer]) >= manyLanes
}

// Room reports whether the relay would take so much load from a member, with dispatches that are addressed to it.
func (p *Pool) Room(member uint64, load int) bool {
	return (load <= trickle || p.clockAdmits(member, load/plainLoad)) && p.lanesAdmit(member, load)
}

func (p *Pool) lanesAdmit(member uint64, load int) bool {
	if p.isStuck() || load+p.submissions.queued.byPayer[member] > trickle && p.isAtCeiling(member) {
		return false
	}
	isOverPar := load > trickle && p.shares.isOverPar(member) // A member's single transfers don't wait for its files.
	hasRoom := !p.outrunsLinks(member, load) && (p.fitsBulk(member, isOverPar) || !isOverPar && p.fitsExpress(member, load))
	if !hasRoom {
		p.shares.noteRefused(member)
	}
	return hasRoom
}

// isStuck reports whether the relay is in no state to get a batch into the next block. It is cut off if nobody has
// acknowledged anything since a cut, and its links are full if its last two cuts have yet to be replicated.
func (p *Pool) isStuck() bool {
	var firstLate time.Time
	for _, h := range p.ownWaiting() {
		if h.own.isReplicated || p.now.Sub(h.checkedAt) <= unacknowledgedTime+p.lag() || h.checkedAt.Before(p.replicatedCutAt) {
			continue
		}
		if h.checkedAt.After(p.acknowledgedAt) || !firstLate.IsZero() && !firstLate.Equal(h.checkedAt) {
			return true
		}
		firstLate = h.checkedAt
	}
	return p.CatchingUp(p.now)
}

func (p *Pool) ownLane(isBulk bool) *lane { return p.lanes.lane(laneID{p.Self, isBulk}) }

func (p *Pool) expressCredit() int { return p.limits.credit(laneID{p.Self, false}) }

// expressRoom is what the next cut may put in the express lane: half of what is free, so that some is left for the cut after.
func (p *Pool) expressRoom() int {
	if p.lanes.freeSlot(laneID{p.Self, false}, p.limits) == noSlot {
		return 0
	}
	return min((p.expressCredit()-p.ownLane(false).due.load)/2, MaxSize) - headerRoom
}

// fitsExpress reports whether the express lane would have room for a payer's line, behind all shorter ones.
func (p *Pool) fitsExpress(payer uint64, more int) bool {
	line := p.submissions.queued.byPayer[payer] + more
	needed := line
	for other, load := range p.submissions.queued.byPayer {
		if other != payer && load <= line {
			needed += load
		}
	}
	return needed <= p.expressRoom() && (line <= trickle || line <= p.expressAllowance(payer) && p.lanes.load < p.memoryWindow())
}

// fitsBulk reports whether a payer may add to the bulk lane. It may have its weight times what is free: in the window, in the
// lane, and in the cut. So n that flood get 1/(n+1) each, and the last part stays free for anyone else.
// For one that is over par, only half of each counts. That still keeps blocks busy if the others go away.
func (p *Pool) fitsBulk(payer uint64, isOverPar bool) bool {
	queued, lane, window := p.submissions.queued, p.ownLane(true).due, p.intakeWindow()
	sharers := len(p.others) + 1
	if p.Network.IsBatcher(p.Self) {
		sharers = len(p.Network.Batchers())
	}
	fits := func(waiting, size, used, queues int) bool {
		if isOverPar {
			size /= 2
		}
		return waiting+queues*queued.byPayer[payer] < p.shares.weight(payer)*(size-used-queues*p.submissions.queuedForBulk)
	}
	return fits(p.lanes.byPayer[payer], window, p.lanes.load, p.queues()) &&
		p.lanes.byPayer[payer]+p.queues()*queued.byPayer[payer] < p.shares.weight(payer)*p.memberWindow() &&
		fits(p.batched.byPayer[payer], p.limits.bulk, lane.load, 1) &&
		fits(0, min(max(firstBulk, 3*p.lastBulk, 2*window/sharers), (p.limits.slots-lane.count)*MaxSize), 0, 1)
}

func (p *Pool) queues() int { return min(len(p.others)+1, deskRelays) }

// carries reports whether a batch, which may be nil, is on its way into a final block.
func (p *Pool) carries(h *heldBatch) bool {
	return h != nil && p.shelf.has(h) && (p.lanes.holds(h) || p.chain.names(h.Digest))
}

// review finds the batch that carries a submission, or else queues it.
func (p *Pool) review(s *submission) {
	hadBatch := s.batch != nil
	p.submissions.countAsHeld(s, 0)
	if found := p.shelf.byEnvelope[s.key]; p.carries(found) && (!p.carries(s.batch) || p.chain.names(found.Digest)) {
		s.batch = found
	}
	switch {
	case p.carries(s.batch):
		if s.batch.isReplicated() {
			s.releaseWaiters()
		}
	case hadBatch && p.isAnswered(s):
		p.submissions.end(s)
	default:
		if s.batch = nil; p.isHeldBack(s) {
			p.submissions.countAsHeld(s, s.load)
		} else {
			p.enqueue(s)
		}
	}
}

func (p *Pool) enqueue(s *submission) { p.submissions.enqueue(s, p.dispatches.isUnspent(s.Sealed)) }

func (p *Pool) isAnswered(s *submission) bool {
	var in instruction.Instruction
	return !slices.ContainsFunc(s.Bodies, func(body []byte) bool { return in.ParseBody(body) == nil && !p.Answered(&in) })
}

// reviewSubmissions is called whenever batches may have left the lanes.
func (p *Pool) reviewSubmissions() {
	p.batched = lines{}
	for _, s := range p.submissions.outstanding() {
		if p.review(s); s.batch != nil && s.batch.own != nil && p.lanes.holds(s.batch) {
			p.batched.add(s.payer, s.load)
		}
	}
	p.planCut()
}

// rescue queues, for the express lane, what a block has left waiting in another relay's batch. That relay may have put it
// behind a flood on purpose.
func (p *Pool) rescue() {
	for _, s := range p.submissions.outstanding() {
		if h := s.batch; h != nil && h.own == nil && p.lanes.holds(h) && (p.wasPassedOver(s) || !p.lanes.isDue(h.slot)) {
			p.enqueue(s)
		}
	}
}

// wasPassedOver reports whether the last block could have had a submission's batch. That goes by when the block was shown,
// and not by when it was ratified. Otherwise a slow block would have everything batched again that came while it was decided.
func (p *Pool) wasPassedOver(s *submission) bool {
	shownAt := p.ceiling.blockAt
	inTime := shownAt.Add(-max(settleTime, p.now.Sub(shownAt))) // Where votes are slow to spread, so are batches.
	if !s.batch.isChecked() {
		return s.arrivedAt.Before(inTime)
	}
	return s.batch.checkedAt.Before(inTime) && p.now.Sub(s.batch.checkedAt) > p.timetable.gap()/2
}
