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
	// A request of a few bytes asks for a whole batch, so each relay's answers are limited. It may have a block at once, and
	// then its even share of servingRate, in bytes a second, or minServingRate. A relay that gets no answer asks others.
	servingRate, minServingRate = 64 << 20, 512 << 10
	// maxEarlyRequests bounds one peer's requests for batches that have not arrived here.
	maxEarlyRequests = 1024
	// requestLifetime is how long a request waits to be answered. The asker has gone elsewhere by then.
	requestLifetime = maxFetchWait
	// maxLookups bounds the batches that one request can have read from the disk.
	maxLookups = 64
	// readCost is about what reading a batch takes, for the simulator.
	readCost = 100 * time.Microsecond
)

// A server answers requests, with batches that have been checked here.
type server struct {
	*surroundings
	shelf      *shelf
	lanes      *lanes
	requesters map[stake.Index]*requester
	// early has the relays that have asked for batches which are yet to be held.
	early   []*requester
	outflow outflow
}

type requester struct {
	backlog
	allowance *rate.Limiter
	// early has when it asked for each batch that was not held here.
	early        map[chain.Hash]time.Time
	askedEarlyAt time.Time
	// lookingUp says that the disk is being read for it.
	lookingUp bool
}

func newServer(s *surroundings, shelf *shelf, lanes *lanes) server {
	outflow := outflow{surroundings: s, limiter: rate.NewLimiter(answeringRate, outflowBurst)}
	return server{surroundings: s, shelf: shelf, lanes: lanes, requesters: map[stake.Index]*requester{}, outflow: outflow}
}

func (s *server) requester(relay stake.Index) *requester {
	if s.requesters[relay] == nil {
		limit := rate.Limit(max(servingRate/max(len(s.others), 1), minServingRate))
		if relay == s.Self { // A standby has no other source.
			limit = servingRate
		}
		s.requesters[relay] = &requester{backlog: backlog{to: relay}, allowance: rate.NewLimiter(limit, s.limits.block)}
	}
	return s.requesters[relay]
}

func (s *server) serve(to stake.Index, m message) {
	r := s.requester(to)
	if m.kind == kindSmallRequest {
		s.serveSmall(r, m.digests)
		return
	}
	for _, slot := range m.slots {
		if h := s.lanes.waiting[slot]; h != nil && h.isChecked() {
			s.answer(r, h.Batch)
		}
	}
	var absent []chain.Hash
	for _, digest := range m.digests {
		h := s.shelf.byDigest[digest]
		if h != nil && h.isChecked() {
			s.answer(r, h.Batch)
			continue
		}
		if s.noteEarly(r, digest); h == nil && len(absent) < maxLookups {
			absent = append(absent, digest)
		}
	}
	s.outflow.flow()
	s.lookUp(r, absent)
}

// serveSmall answers in one message, with so little that all the relays can have as much.
func (s *server) serveSmall(r *requester, digests []chain.Hash) {
	var small []*heldBatch
	room := outflowBurst / 2 / max(len(s.others), 2*maxDirect)
	for _, digest := range digests {
		if h := s.shelf.checked(digest); h != nil && h.Size <= room && len(small) < maxPushed && r.allowance.AllowN(s.now, h.Size) && s.outflow.limiter.AllowN(s.now, h.Size) {
			small, room = append(small, h), room-h.Size
		}
	}
	if len(small) > 0 {
		s.send(r.to, message{kind: kindAnswer, batches: signedOf(small)})
	}
}

func (s *server) noteEarly(r *requester, digest chain.Hash) {
	if r.early == nil {
		r.early, s.early = map[chain.Hash]time.Time{}, append(s.early, r)
	}
	if len(r.early) >= maxEarlyRequests {
		clear(r.early)
	}
	r.early[digest], r.askedEarlyAt = s.now, s.now
}

func (s *server) answer(r *requester, batch *Batch) {
	if !r.has(batch) && r.allowance.AllowN(s.now, batch.Size) {
		s.outflow.add(&r.backlog, batch)
	}
}

// lookUp serves batches that are only on disk.
func (s *server) lookUp(r *requester, digests []chain.Hash) {
	if len(digests) == 0 || r.lookingUp || r.allowance.TokensAt(s.now) < MaxSize {
		return
	}
	r.lookingUp = true
	var batches []*Batch
	store := s.Store
	s.Jobs.Start(job.Job{
		Lane: job.Serve, Cost: time.Duration(len(digests)) * readCost,
		Work: func() error {
			for _, digest := range digests {
				if batch := load(store, digest); batch != nil {
					batches = append(batches, batch)
				}
			}
			return nil
		},
		Done: func(now time.Time) {
			s.now, r.lookingUp = now, false
			for _, batch := range batches {
				delete(r.early, batch.Digest)
				s.answer(r, batch)
			}
			s.outflow.flow()
		},
	})
}

// noteHeld sends batches that have just been held to those who asked for them too soon.
func (s *server) noteHeld(batches []*heldBatch) {
	s.early = slices.DeleteFunc(s.early, func(r *requester) bool {
		for _, h := range batches {
			if s.now.Sub(r.early[h.Digest]) < requestLifetime {
				delete(r.early, h.Digest)
				s.answer(r, h.Batch)
			}
		}
		if s.now.Sub(r.askedEarlyAt) >= requestLifetime {
			r.early = nil
		}
		return r.early == nil
	})
	s.outflow.flow()
}

// load returns nil if the store has no sound, signed copy.
func load(store Store, digest chain.Hash) *Batch {
	data, err := store.Batch(digest)
	if err != nil {
		return nil
	}
	batch, err := Decode(data)
	if err != nil || batch.Digest != digest || batch.Signed() == nil || batch.Count == 0 {
		return nil
	}
	return batch
}
