package mempool

import (
	"math"
	"slices"
	"time"
)

// The window measures processors, and says nothing of links. If batchers send more than the links carry, batches wait in
// queues for seconds. Each relay then lacks some of every candidate and asks for it again, through the same queues, and
// no candidate is ever held by enough relays.
//
// So while the links are congested, a batcher whose batches are slow to be replicated takes less from desks, and a relay
// is slow to ask for what may be on its way. Only the kernel says what is congested, so none of this happens for slow
// processors or silent peers. And it takes the links to over half of the relays' stake, which faulty relays can't feign.
const (
	congestionPoll = 250 * time.Millisecond
	// slowReplication is how long a batch may go without being replicated before congestion is blamed.
	slowReplication = 400 * time.Millisecond
	// While the links are congested, a fetch waits congestedWait before its first try, and twice as long before each of the next three.
	congestedWait = time.Second
	// backOff is the part of its usual load that a batcher takes after a slow batch. That is a mean of about cutMemory cuts.
	backOff, cutMemory = 0.8, 4
	// leastRoom, in load, lets a slowed batcher take something, and so find out when the links have room.
	leastRoom = 1 << 10
	// A slowed batcher's room doubles in one paceDoubling, is 16 times as large after two, and has no limit after paceLifetime.
	paceDoubling, paceLifetime = 3 * time.Second, 15 * time.Second
)

// congestion is what the kernel last said of the links.
type congestion struct {
	found    bool
	lookedAt time.Time
}

func (s *surroundings) isCongested() bool {
	if s.Congested != nil && s.now.Sub(s.congestion.lookedAt) >= congestionPoll {
		s.congestion = congestion{2*s.Network.Table.Sum(s.Congested()) > s.Network.Table.Sum(s.mesh), s.now}
	}
	return s.congestion.found
}

// A pace is the load that a batcher may queue for one cut.
type pace struct {
	usual, slowedTo float64
	slowedAt        time.Time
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

// outrunsLinks reports whether a payer must wait because the links are full. The room is shared as in fitsBulk.
func (p *Pool) outrunsLinks(payer uint64) bool {
	isSlow := func(h *heldBatch) bool { return !h.own.isReplicated && p.now.Sub(h.checkedAt) > slowReplication }
	if slices.ContainsFunc(p.ownWaiting(), isSlow) && p.isCongested() {
		p.pace.slowedTo, p.pace.slowedAt = max(backOff*p.pace.usual, leastRoom), p.now
		return true
	}
	queued := &p.submissions.queued
	return queued.byPayer[payer]/p.weight(payer) >= p.pace.room(p.now)-min(queued.total, p.submissions.queuedForBulk+p.limits.express)
}
