package mempool

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// The window measures processors, and says nothing of links. If batchers send more than the links carry, batches wait in
// queues for seconds. Each relay then lacks some of every candidate and asks for it again, through the same queues, and
// no candidate is ever held by enough relays.
//
// By the time that congestion shows, one cut can have filled a narrow line for half a minute. So a batcher starts slowly: it
// has no more on its way than its links have been seen to carry in flightTime.
//
// And while the links are congested, a batcher whose batches are slow to be replicated takes less from desks, and a relay
// is slow to ask for what may be on its way. Only the kernel says what is congested, so none of this happens for slow
// processors or silent peers. And it takes the links to over half of the relays' stake, which faulty relays can't feign.
const (
	// The kernel shows a link that loses packets as congested only now and then, so a finding lasts for congestionMemory.
	congestionPoll, congestionMemory = 250 * time.Millisecond, 2 * time.Second
	// slowReplication is how long a batch may go without being replicated before congestion is blamed.
	slowReplication = 400 * time.Millisecond
	// While the links are congested, a fetch waits congestedWait before its first try, and twice as long before each of the next three.
	congestedWait = time.Second
	// backOff is the part of its usual load that a batcher takes after a slow batch. That is a mean of about cutMemory cuts.
	backOff, cutMemory = 0.8, 4
	// leastRoom, in load, lets a slowed batcher take something, and so find out when the links have room.
	leastRoom = 1 << 10
	// firstFlight is the load that may be on its way before anything is known of the links. One that arrives at once shows
	// that they carry flightGrowth times as much.
	firstFlight, flightGrowth = 128 << 10, 8
	flightTime                = 500 * time.Millisecond
	proofHalfLife             = 2 * time.Second
	// trickle is a few single transfers, which don't wait for what others have on its way.
	trickle = 4 << 10
	// A slowed batcher's room doubles in one paceDoubling, is 16 times as large after two, and has no limit after paceLifetime.
	paceDoubling, paceLifetime = 3 * time.Second, 15 * time.Second
)

// congestion is what the kernel last said of the links.
type congestion struct {
	lookedAt, foundAt time.Time
}

func (s *surroundings) isCongested() bool {
	if s.Congested != nil && s.now.Sub(s.congestion.lookedAt) >= congestionPoll {
		if s.congestion.lookedAt = s.now; s.isMostStakeCongested() {
			s.congestion.foundAt = s.now
		}
	}
	return s.now.Sub(s.congestion.foundAt) < congestionMemory
}

// isMostStakeCongested asks about the largest relays first, and stops once the rest can't change the answer. Each link takes a system call.
func (s *surroundings) isMostStakeCongested() bool {
	table := s.Network.Table
	total := table.Sum(s.mesh)
	congested, unasked := uint64(0), table.Sum(stake.SetOf(s.others...))
	for _, relay := range s.othersByStake {
		if congested > total/2 || congested+unasked <= total/2 {
			break
		}
		if unasked -= table.Of(relay); s.Congested(relay) {
			congested += table.Of(relay)
		}
	}
	return congested > total/2
}

// A pace is the load that a batcher may queue for one cut.
type pace struct {
	usual, slowedTo float64
	slowedAt        time.Time
	// proven is the load that the links have been seen to carry in flightTime, as of provenAt.
	proven   int
	provenAt time.Time
}

// carries is what the links are taken to carry in flightTime. They may have narrowed since they were last filled, so
// an old proof fades, and the next large file starts slowly again.
func (p *pace) carries(now time.Time) int {
	faded := float64(p.proven) * math.Exp2(-float64(now.Sub(p.provenAt))/float64(proofHalfLife))
	return max(int(faded), min(p.proven, firstFlight))
}

// noteArrival takes the time in which some load was replicated.
func (p *pace) noteArrival(now time.Time, load int, took time.Duration, isCongested bool) {
	carried := int(float64(load) * float64(flightTime) / float64(max(took, flightTime/flightGrowth)))
	if carried > p.carries(now) {
		p.proven, p.provenAt = carried, now
	} else if isCongested && took > flightTime {
		p.proven, p.provenAt = max(carried, p.carries(now)/2), now
	}
}

func (p *pace) note(cut []*heldBatch) {
	p.usual -= p.usual / cutMemory
	for _, h := range cut {
		p.usual += float64(h.Load) / cutMemory
	}
}

func (p *pace) room(now time.Time) int {
	if now.Sub(p.slowedAt) >= paceLifetime {
		return math.MaxInt32
	}
	age := float64(now.Sub(p.slowedAt)) / float64(paceDoubling)
	return int(min(p.slowedTo*math.Exp2(age*age), math.MaxInt32))
}

// outrunsLinks reports whether a payer's load must wait because the links are full. The room is shared as in fitsBulk.
func (p *Pool) outrunsLinks(payer uint64, load int) bool {
	if p.isAlone() {
		return false
	}
	queued, inFlight, weight := &p.submissions.queued, p.inFlight(), p.shares.weight(payer)
	own, cut := queued.byPayer[payer]+min(p.batched.byPayer[payer], inFlight), min(queued.total, p.submissions.queuedForBulk+p.expressCredit())
	isSlow := func(h *heldBatch) bool { return !h.own.isReplicated && p.now.Sub(h.checkedAt) > slowReplication }
	if slices.ContainsFunc(p.ownWaiting(), isSlow) && p.isCongested() {
		p.pace.slowedTo, p.pace.slowedAt = max(backOff*p.pace.usual, leastRoom), p.now
		return own+load+cut > trickle
	}
	return own > firstFlight/4 && own/weight >= 2*p.pace.carries(p.now)-inFlight-cut || queued.byPayer[payer]/weight >= p.pace.room(p.now)-cut
}

// isAlone reports whether this relay has a link to no other, and can check a block by itself. Nothing is then on its links, and
// no acknowledgement would ever end its slow start.
func (p *Pool) isAlone() bool {
	isLinked := func(relay stake.Index) bool { return p.Health.State(relay, p.now) < health.Broken }
	return !slices.ContainsFunc(p.others, isLinked) && p.canCheck(stake.SetOf(p.Self))
}

// inFlight returns the load of this relay's batches that are on their way. One that a later cut has overtaken was lost.
func (p *Pool) inFlight() (load int) {
	for _, h := range p.ownWaiting() {
		if !p.hasArrived(h) && (h.own.isReplicated || !h.checkedAt.Before(p.replicatedCutAt)) {
			load += h.Load
		}
	}
	return load
}

// hasArrived reports whether one of this relay's batches has left its line. On a full line a few connections run far ahead
// of the rest, so there it takes most of the relays that it was sent to.
func (p *Pool) hasArrived(h *heldBatch) bool {
	recipients := len(p.others)
	if p.routes.groups != nil {
		recipients = len(p.routes.groups)
	}
	return h.own.isReplicated && (h.own.isTimed || !p.isCongested() || 3*h.own.witnesses.Len() > 2*recipients)
}

func (p *Pool) timeArrival(h *heldBatch) {
	if !h.own.isTimed && p.hasArrived(h) {
		h.own.isTimed = true
		p.pace.noteArrival(p.now, h.own.flight, p.now.Sub(h.checkedAt), p.isCongested())
	}
}
