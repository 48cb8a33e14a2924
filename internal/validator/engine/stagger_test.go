package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

func TestOnlyARelayThatReturnsInACrowdWaitsAndTheSmallestWaitLongest(t *testing.T) {
	const large, usual, small = 0, 1, 7
	network := chaintest.New(t, []uint64{500, 100, 100, 30, 30, 20, 10, 10, 1}).Network
	returning, diskless, founder := consensus.Status{Ratified: 9}, consensus.Status{Standing: consensus.WithoutRecord}, consensus.Status{}
	for name, c := range map[string]struct {
		self     stake.Index
		core     consensus.Status
		longest  time.Duration
		slowdown float64
	}{
		"a large relay":                {large, returning, 2 * time.Second, 20},
		"one of the mean stake":        {usual, returning, 10 * time.Second, 20},
		"a small one":                  {small, returning, 30 * time.Second, 20},
		"a small one without its disk": {small, diskless, 30 * time.Second, 20},
		"beside some other work":       {small, returning, 0, 3},
		"at the founding":              {small, founder, 0, 20},
		"a leaf":                       {8, returning, 0, 20},
	} {
		now, random := time.Unix(1, 0), rand.New(rand.NewPCG(1, 1))
		var waits []time.Duration
		for range 100 {
			waits = append(waits, max(newStagger(now, network, c.self, c.core, c.slowdown, random).turnAt.Sub(now), 0))
		}
		if least, most := slices.Min(waits), slices.Max(waits); least > c.longest/10 || most < c.longest*9/10 || most > c.longest {
			t.Errorf("%s waits from %v to %v, and not up to %v", name, least, most, c.longest)
		}
	}
}

func TestAWaitIsCutShortOnceTheChainStandsStill(t *testing.T) {
	const patience = 3 * time.Second
	start := time.Unix(1, 0)
	for movesFor, want := range map[time.Duration]time.Duration{0: 5700 * time.Millisecond, 7 * time.Second: 12 * time.Second, time.Minute: 30 * time.Second} {
		s, now := stagger{turnAt: start.Add(30 * time.Second), neededAt: start.Add(patience)}, start
		for !s.isOver() {
			now = now.Add(100 * time.Millisecond)
			s.follow(now, uint64(min(now.Sub(start), movesFor)/time.Second), patience)
		}
		if waited := now.Sub(start); waited != want {
			t.Errorf("with a chain that moves for %v, it waited %v and not %v", movesFor, waited, want)
		}
	}
}
