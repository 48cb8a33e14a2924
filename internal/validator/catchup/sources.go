package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxRequests bounds what is fetched at once, and maxPerSource each peer's share of it.
	maxRequests, maxPerSource = 16, 4
	// wantedSources is how many peers that have what is needed are enough to stop looking.
	wantedSources = 6
	// presumedLatency is an untried peer's.
	presumedLatency = 200 * time.Millisecond
	// relayHandicap makes a relay look that many times slower, since it has votes to pass on.
	relayHandicap = 8
	// maxStrikes bounds the doubling of a silent peer's rest, and of the time it gets next.
	maxStrikes = 3
	// busyRest is the least time that a busy peer is left alone.
	busyRest = 100 * time.Millisecond
	// lookInterval is how often those who wait look whether a rest is over.
	lookInterval = 50 * time.Millisecond
)

// A source is what is known about one peer.
type source struct {
	standing
	questioned, answered, lied bool

	requests  int
	latency   time.Duration
	strikes   int
	restUntil time.Time
}

// sources finds peers and shares requests out among them, for one attempt to catch up.
type sources struct {
	*Service
	ctx       context.Context
	cancel    context.CancelFunc
	questions sync.WaitGroup
	verifying sync.Mutex

	mutex          sync.Mutex
	peers          map[stake.Index]*source // at most one for each validator
	leaves, relays rotation
	asked, answers int
	probed         time.Time
	proved         uint64
	changed        chan struct{}
}

func (s *Service) newSources(ctx context.Context) *sources {
	from := &sources{Service: s, peers: map[stake.Index]*source{}, proved: s.height(), changed: make(chan struct{})}
	from.ctx, from.cancel = context.WithCancel(ctx)
	from.leaves, from.relays = s.rotations()
	return from
}

func (s *sources) close() {
	s.cancel()
	s.questions.Wait()
}

func (s *sources) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// wait lets go of the mutex until something may have changed.
func (s *sources) wait(ctx context.Context) error {
	changed := s.changed
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-changed:
	case <-time.After(lookInterval):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// A need says whether a peer can serve a request.
type need func(standing) bool

func holding(height uint64) need {
	return func(s standing) bool { return s.oldest <= height && height <= s.height }
}

func beyond(height uint64) need {
	return func(s standing) bool { return s.height > height }
}

// offer reports whether any peer found so far meets a need.
func (s *sources) offer(need need) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, _, able := s.choose(need)
	return able > 0
}

// fetch asks one peer after another until accept takes an answer. An answer
// that it refuses is a lie.
func (s *sources) fetch(ctx context.Context, need need, request message, accept func(body []byte) error) error {
	for deadline := time.Now().Add(s.timing.patience); ; {
		peer, timeout, err := s.engage(ctx, need, deadline)
		if err != nil {
			return err
		}
		began := time.Now()
		body, err := s.exchange.ask(ctx, peer, request, timeout)
		s.release(peer, time.Since(began), err)
		if err != nil {
			continue
		}
		if err = accept(body); err == nil {
			return nil
		}
		s.ban(peer, err)
	}
}

// engage waits for a peer that is free, and looks for more meanwhile.
func (s *sources) engage(ctx context.Context, need need, deadline time.Time) (peer stake.Index, timeout time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for err = ctx.Err(); err == nil; err = s.wait(ctx) {
		if time.Now().After(deadline) {
			return 0, 0, fmt.Errorf("%w: no peer delivered", ErrUnfinished)
		}
		peer, best, able := s.choose(need)
		// When all are merely busy, a crowd that rushed on to others would only add handshakes to their load.
		if idle := time.Since(s.probed); able == 0 && idle > s.timing.probe || (able < wantedSources || best == nil) && idle > 4*s.timing.probe {
			s.probe()
		}
		if best != nil {
			best.requests++
			return peer, s.timing.answer << best.strikes, nil
		}
	}
	return 0, 0, err
}

// choose returns the free peer likely to answer soonest, if any, and how many meet the need at all.
func (s *sources) choose(need need) (peer stake.Index, best *source, able int) {
	now := time.Now()
	var soonest time.Duration
	for candidate, source := range s.peers {
		if !source.answered || source.lied || !need(source.standing) {
			continue
		}
		if source.strikes == 0 {
			able++
		}
		expected := source.latency * time.Duration(source.requests+1)
		if s.Network.IsRelay(candidate) {
			expected = (expected + presumedLatency) * relayHandicap
		}
		if source.requests < maxPerSource && !now.Before(source.restUntil) && (best == nil || expected < soonest) {
			peer, best, soonest = candidate, source, expected
		}
	}
	return peer, best, able
}

// release learns from how a request went.
func (s *sources) release(peer stake.Index, took time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.announce()
	source := s.peers[peer]
	source.requests--
	switch {
	case err == nil:
		source.latency, source.strikes = (source.latency+took)/2, 0
	case errors.Is(err, errBusy):
		source.restUntil = time.Now().Add(busyRest + rand.N(busyRest))
	case errors.Is(err, errSilent), errors.Is(err, errUnavailable):
		// It stays a last resort: the fault may be ours, or it may be all there is.
		source.restUntil = time.Now().Add(s.timing.probe << source.strikes)
		source.strikes = min(source.strikes+1, maxStrikes)
		source.latency = 2 * relayHandicap * (s.timing.answer + presumedLatency)
	}
}

func (s *sources) ban(peer stake.Index, lie error) {
	s.Transport.Ban(peer, "catch-up: "+lie.Error())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers[peer].lied = true
}
