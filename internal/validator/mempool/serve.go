package mempool

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
)

const (
	// A few bytes ask for a whole batch, so answers are limited. servingRate, in bytes a second, is
	// shared out evenly among the other relays, though each gets minServingRate at least. After a
	// quiet spell one may have a whole block at once. Whoever is turned away asks others.
	servingRate    = 64 << 20
	minServingRate = 512 << 10
	// maxParked bounds one peer's requests for batches that have not arrived here.
	maxParked = 1024
	// maxLookups bounds the batches that one request can have read from the disk.
	maxLookups = 64
	// readCost is about what reading a batch takes, for the simulator.
	readCost = 100 * time.Microsecond
)

// A requester is what is kept about a relay that has asked for batches.
type requester struct {
	allowance *rate.Limiter
	// parked is what it asked for that had not arrived, and when.
	parked map[chain.Hash]time.Time
	// lookingUp says that the disk is being read for it.
	lookingUp bool
}

func (p *Pool) serve(to stake.Index, digests []chain.Hash) {
	r := p.requesters[to]
	if r == nil {
		limit := rate.Limit(max(servingRate/max(len(p.others), 1), minServingRate))
		r = &requester{allowance: rate.NewLimiter(limit, p.limits.block), parked: map[chain.Hash]time.Time{}}
		p.requesters[to] = r
	}
	if len(r.parked)+len(digests) > maxParked {
		clear(r.parked)
	}
	var absent []chain.Hash
	for _, digest := range digests {
		h := p.held.byDigest[digest]
		if h != nil && h.stage != checking {
			p.answer(to, h.payload)
			continue
		}
		r.parked[digest] = p.now
		if h == nil && len(absent) < maxLookups {
			absent = append(absent, digest)
		}
	}
	p.lookUp(to, absent)
}

func (p *Pool) answer(to stake.Index, payload []byte) {
	if p.requesters[to].allowance.AllowN(p.now, len(payload)) {
		p.config.Peers.Send(to, payload)
	}
}

// lookUp serves batches that have been final for a while, and are only on disk.
func (p *Pool) lookUp(to stake.Index, digests []chain.Hash) {
	r := p.requesters[to]
	if len(digests) == 0 || r.lookingUp || r.allowance.TokensAt(p.now) < MaxSize {
		return
	}
	r.lookingUp = true
	var payloads [][]byte
	p.config.Jobs.Start(job.Job{
		Lane: job.Serve, Cost: time.Duration(len(digests)) * readCost,
		Work: func() error {
			for _, digest := range digests {
				if batch, payload := load(p.config.Store, digest); batch != nil {
					payloads = append(payloads, payload)
				}
			}
			return nil
		},
		Done: func(now time.Time) {
			p.now, r.lookingUp = now, false
			for _, payload := range payloads {
				p.answer(to, payload)
			}
		},
	})
}

// answerParked sends a batch that has just been held to those who asked for it too soon.
func (p *Pool) answerParked(h *heldBatch) {
	for _, relay := range p.others {
		r := p.requesters[relay]
		if r == nil {
			continue
		}
		if askedAt, asked := r.parked[h.Digest]; asked && p.now.Sub(askedAt) < parkTime {
			p.answer(relay, h.payload)
		}
		delete(r.parked, h.Digest)
	}
}
