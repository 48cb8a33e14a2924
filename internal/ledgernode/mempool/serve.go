package mempool

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// A request of a few bytes asks for a whole batch, so answers are limited. servingRate, in bytes a second, is
	// shared out evenly among the other relays, though each gets minServingRate at least. A relay that has asked for
	// nothing lately may have a whole block at once. A relay that gets no answer asks others.
	servingRate    = 64 << 20
	minServingRate = 512 << 10
	// forwardingBurst is how many bytes a relay will forward for one batcher at once. Over time, forwarding is held
	// to forwardingRatio times the rate of answers. But a forwarder does a long time's work in its short turn, and this covers a turn
	// for a batcher that takes 15,000 transfers a second, among 440 relays.
	forwardingBurst, forwardingRatio = 128 << 20, 4
	// maxEarlyRequests bounds one peer's requests for batches that have not arrived here.
	maxEarlyRequests = 1024
	// maxLookups bounds the batches that one request can have read from the disk.
	maxLookups = 64
	// readCost is about what reading a batch takes, for the simulator.
	readCost = 100 * time.Microsecond
)

// A requester is what is kept about a relay that has asked for batches, or to have its own passed on.
type requester struct {
	relay                 stake.Index
	allowance, forwarding *rate.Limiter
	answers, bundles      backlog
	// earlyRequests has the batches that the relay asked for before they were held here.
	earlyRequests map[chain.Hash]earlyRequest
	// lookingUp says that the disk is being read for it.
	lookingUp bool
	// canvassedAt is when a canvass from the relay was last answered.
	canvassedAt time.Time
}

type earlyRequest struct {
	madeAt    time.Time
	wasListed bool
}

func (e earlyRequest) isLive(now time.Time) bool { return now.Sub(e.madeAt) < requestLifetime }

func (p *Pool) requester(relay stake.Index) *requester {
	if p.requesters[relay] == nil {
		limit := rate.Limit(max(servingRate/max(len(p.others), 1), minServingRate))
		p.requesters[relay] = &requester{
			allowance: rate.NewLimiter(limit, p.limits.block), forwarding: rate.NewLimiter(forwardingRatio*limit, forwardingBurst),
			relay: relay, earlyRequests: map[chain.Hash]earlyRequest{},
		}
	}
	return p.requesters[relay]
}

func (p *Pool) serve(to stake.Index, m message) {
	r := p.requester(to)
	if len(r.earlyRequests)+len(m.digests) > maxEarlyRequests {
		clear(r.earlyRequests)
	}
	var absent []chain.Hash
	for _, digest := range m.digests {
		h := p.held.byDigest[digest]
		if h != nil && h.stage != checking {
			p.answer(to, h.Batch, m.wasListed)
			continue
		}
		before := r.earlyRequests[digest] // A block that still waits must not be put on the tab.
		r.earlyRequests[digest] = earlyRequest{p.now, m.wasListed && (before.wasListed || !before.isLive(p.now))}
		if h == nil && len(absent) < maxLookups {
			absent = append(absent, digest)
		}
	}
	p.lookUp(to, absent, m.wasListed)
}

func (p *Pool) answer(to stake.Index, batch *Batch, wasListed bool) {
	kind := kindFetched
	if wasListed {
		kind = kindAnswer
	}
	r := p.requesters[to]
	isQueued := slices.ContainsFunc(r.answers.parcels, func(queued parcel) bool { return queued.kind == kind && queued.batches[0] == batch })
	if size := 1 + batch.Size; !isQueued && r.allowance.AllowN(p.now, size) {
		p.sendFor(r, parcel{to: to, kind: kind, batches: []*Batch{batch}, size: size})
	}
}

// lookUp serves batches that have been final for a while, and are only on disk.
func (p *Pool) lookUp(to stake.Index, digests []chain.Hash, wasListed bool) {
	r := p.requesters[to]
	if len(digests) == 0 || r.lookingUp || r.allowance.TokensAt(p.now) < MaxSize {
		return
	}
	r.lookingUp = true
	var batches []*Batch
	p.config.Jobs.Start(job.Job{
		Lane: job.Serve, Cost: time.Duration(len(digests)) * readCost,
		Work: func() error {
			for _, digest := range digests {
				if batch := load(p.config.Store, digest); batch != nil {
					batches = append(batches, batch)
				}
			}
			return nil
		},
		Done: func(now time.Time) {
			p.now, r.lookingUp = now, false
			for _, batch := range batches {
				p.answer(to, batch, wasListed)
			}
		},
	})
}

// answerEarlyRequests sends a batch that has just been held to those who asked for it too soon.
func (p *Pool) answerEarlyRequests(h *heldBatch) {
	for _, relay := range p.others {
		r := p.requesters[relay]
		if r == nil {
			continue
		}
		if early := r.earlyRequests[h.Digest]; early.isLive(p.now) {
			p.answer(relay, h.Batch, early.wasListed)
		}
		delete(r.earlyRequests, h.Digest)
	}
}
