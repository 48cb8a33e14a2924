package mempool

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The window measures processors (admission.go), and says nothing of links. If batchers send more than the links carry,
// batches wait in queues for seconds. Each relay then lacks some of every candidate and asks for it again, through the
// same queues, and no candidate is ever held by enough relays.
//
// So while the links are congested, a batcher whose batches are slow to be replicated cuts less, and refuses submissions
// once its queue holds more than the next cuts will take. And a relay is slow to ask for a batch that may be on its way.
//
// Only the kernel says what is congested, so none of this happens for slow processors or silent peers. And it takes the
// links to over half of the relays' stake, which faulty relays can't feign.
const (
	// cutMemory is about how many cuts the usual load is a mean of.
	cutMemory = 4
	// backOff is the part of its usual load that a batcher cuts after a slow batch.
	backOff = 0.8
	// leastCut is the least room in a cut, in bytes of load. It must not be zero, or the room could never grow.
	leastCut = 1 << 10
	// queuedCuts is how many cuts' worth of instructions may be queued before submissions are refused.
	queuedCuts = 2
)

// A pace is how much a batcher may cut at a time.
type pace struct {
	// usual is a moving average of its cuts' load.
	usual float64
	// slowedTo is the room that a cut was given at slowedAt, when a batch was last found slow.
	slowedTo float64
	slowedAt time.Time
}

func (p *pace) note(load int) { p.usual += (float64(load) - p.usual) / cutMemory }

func (p *pace) slowDown(now time.Time) { p.slowedTo, p.slowedAt = max(backOff*p.usual, leastCut), now }

func (p *pace) isSlowed(now time.Time) bool { return now.Sub(p.slowedAt) < paceLifetime }

// room grows slowly at first, since the links were full at little more. Later it grows ever faster, since they have
// evidently recovered: it doubles in one paceDoubling, and is 16 times as large after two.
func (p *pace) room(now time.Time) int {
	if !p.isSlowed(now) {
		return math.MaxInt32
	}
	age := float64(now.Sub(p.slowedAt)) / float64(paceDoubling)
	return int(min(p.slowedTo*math.Exp2(age*age), math.MaxInt32))
}

// roomToCut returns how much load this cut may take. That is none while a batch of this relay's is stuck in the links.
func (p *Pool) roomToCut() int {
	isSlow := func(h *heldBatch) bool {
		return h.owner == p.config.Self && !h.replicated && p.now.Sub(h.since) > replicationTime
	}
	if slices.ContainsFunc(p.held.inOrder, isSlow) && p.isCongested() {
		p.pace.slowDown(p.now)
		return 0
	}
	return p.pace.room(p.now)
}

// outrunsLinks reports whether to refuse new instructions because the queue is long enough already. A member is let in
// all the same while it is within its share of an interval's cuts.
func (p *Pool) outrunsLinks(fresh lines) bool {
	queued, room := &p.submissions.queued, p.pace.room(p.now)
	if queued.total/queuedCuts < room {
		return false
	}
	share := room * p.cutsPerInterval()
	for member, load := range fresh.byMember {
		if queued.byMember[member]+load > p.shareOf(member, share) {
			return true
		}
	}
	return false
}

// congestion is what the kernel last said of the links.
type congestion struct {
	found    bool
	lookedAt time.Time
}

func (p *Pool) isCongested() bool {
	if p.now.Sub(p.congestion.lookedAt) >= congestionPoll {
		p.congestion = congestion{p.config.Network.Table.Sum(p.config.Congested()) > p.limits.relaysStake/2, p.now}
	}
	return p.congestion.found
}

// mayBeInLinks reports whether to put off requesting a missing batch, since the batch or an earlier answer is probably
// in a queue. Each wait is about twice as long as all before it.
func (p *Pool) mayBeInLinks(digest chain.Hash) bool {
	if !p.isCongested() && !p.pace.isSlowed(p.now) {
		return false
	}
	if p.requests.of[digest].missedAt.IsZero() {
		p.updateRequest(digest, func(r *requested) { r.missedAt = p.now })
	}
	r := p.requests.of[digest]
	gap := min(max(2*r.madeAt.Sub(r.missedAt), leastCongestedGap), mostCongestedGap)
	return p.now.Sub(r.missedAt) < leastCongestedGap/2 || p.now.Sub(r.madeAt) < gap
}
