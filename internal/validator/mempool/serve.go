package mempool

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// A request for a batch that has not arrived is parked for between one and
	// two of these, by when the asker has asked others.
	parkTime = time.Second
	// maxParked and maxParkedPerPeer bound the requests parked in one parkTime.
	maxParked        = 32 << 10
	maxParkedPerPeer = 1024
	// maxLookups bounds the store's reads that are queued for peers.
	maxLookups = 256
	// A few bytes ask for a whole batch, so answers are limited, in bytes a
	// second: to each peer, to all leaves together, and to all relays together.
	// Whoever is turned away asks others, which spreads the work. After a quiet
	// spell, burstSeconds' worth may go at once.
	peerServingRate  = 4 << 20
	groupServingRate = 6 << 20
	burstSeconds     = 2
)

// server answers requests for batches.
type server struct {
	// parked holds the newer generation of requests, then the older.
	parked   [2]map[chain.Hash][]stake.Index
	parkedBy map[stake.Index]int // of the newer generation
	count    int
	turned   time.Time

	lookups        int
	leaves, relays *rate.Limiter
}

func newServer() server {
	return server{
		leaves: rate.NewLimiter(groupServingRate, burstSeconds*groupServingRate),
		relays: rate.NewLimiter(groupServingRate, burstSeconds*groupServingRate),
	}
}

func (s *state) serve(to stake.Index, digests []chain.Hash) {
	for _, digest := range digests {
		h := s.shelf.held[digest]
		switch {
		case h != nil && s.justFed(to, h):
		case h != nil:
			s.answer(to, h)
		case s.shelf.isRetired(digest):
			s.lookUp(to, digest)
		case s.park(to, digest) && !s.knows(digest) && s.wants[digest] == nil:
			s.lookUp(to, digest) // it may have been final before this node started
		}
	}
}

func (s *state) answer(to stake.Index, h *shelved) {
	c, payload := s.contact(to), h.carry(s.needsSignatures(to))
	if c.allowance == nil {
		c.allowance = rate.NewLimiter(peerServingRate, burstSeconds*peerServingRate)
	}
	group := s.server.leaves
	if s.Network.IsRelay(to) {
		group = s.server.relays
	}
	if payload != nil && c.allowance.AllowN(s.now, len(payload)) && group.AllowN(s.now, len(payload)) {
		s.push(to, payload)
	}
}

func (s *state) lookUp(to stake.Index, digest chain.Hash) {
	queued := s.server.lookups < maxLookups && s.start(background, func() func() {
		m := load(s.Store, digest)
		return func() {
			s.server.lookups--
			if m.batch != nil && s.shelf.held[digest] == nil && !s.intake.bad[digest] {
				s.answer(to, &shelved{Batch: m.batch, payload: m.payload})
			}
		}
	})
	if queued {
		s.server.lookups++
	}
}

// park reports whether the request is new and found room.
func (s *state) park(peer stake.Index, digest chain.Hash) bool {
	v := &s.server
	if age := s.now.Sub(v.turned); age >= parkTime {
		v.parked = [2]map[chain.Hash][]stake.Index{{}, v.parked[0]}
		v.parkedBy, v.count, v.turned = map[stake.Index]int{}, 0, s.now
		if age >= 2*parkTime {
			v.parked[1] = nil
		}
	}
	if v.count >= maxParked || v.parkedBy[peer] >= maxParkedPerPeer || slices.Contains(v.parked[0][digest], peer) {
		return false
	}
	v.parked[0][digest] = append(v.parked[0][digest], peer)
	v.parkedBy[peer]++
	v.count++
	return true
}

func (s *state) answerParked(h *shelved) {
	var askers []stake.Index
	for _, generation := range s.server.parked {
		askers = append(askers, generation[h.Digest]...)
		delete(generation, h.Digest)
	}
	slices.Sort(askers)
	for _, asker := range slices.Compact(askers) {
		if asker != h.source && !s.justFed(asker, h) {
			s.answer(asker, h)
		}
	}
}
