package overlay

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// withCores makes every validator's cores idle for a share of the time, or doesn't say if that is negative.
func (c *cluster) withCores(idle float64) {
	for _, v := range c.validators {
		v.router.config.IdleTime = func() time.Duration { return max(0, time.Second+time.Duration(idle*float64(c.now.Sub(c.start)))) }
	}
}

func TestAMachineCountsAsCrowdedForAWhileOnlyIfItsCoresWereBusyThroughoutASlowRound(t *testing.T) {
	testkit.Slow(t)
	for name, each := range map[string]struct {
		slowdown, idle float64
		round          string
		isCrowded      bool
	}{
		"busy":                   {3, 0.1, "900ms", true},
		"idle":                   {3, 0.5, "900ms", false},
		"unknown":                {3, -1, "900ms", false},
		"with a core of its own": {1, 0.1, "900ms", false},
		"faulty collectors":      {3, 0.1, "640ms", false},
	} {
		c := newCluster(t)
		c.mustPlay(name, "await all attested 4.* within=20s")
		waits := c.validators[relayC].router.waits
		waits.SlowDown(each.slowdown)
		c.withCores(each.idle)
		c.mustPlay(name, "hold ratify 5.*\nawait all signs ratify 5.0\nrun "+each.round+"\nheal\nawait all attested 6.*")
		if waits.IsCrowded() != each.isCrowded {
			t.Errorf("%s: it counts as crowded: %t", name, waits.IsCrowded())
		}
		if c.mustPlay(name, "run 11s"); waits.IsCrowded() {
			t.Errorf("%s: it still counts as crowded", name)
		}
	}
}

func TestACrowdedRelayHasTheUsualWaitsOnlyForARoundInWhichItsCoresAreIdle(t *testing.T) {
	for idle, want := range map[float64]time.Duration{0.1: 1600 * time.Millisecond, 0.5: 400 * time.Millisecond} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 4.* within=20s")
		waits := c.validators[relayC].router.waits
		waits.SlowDown(14)
		c.withCores(idle)
		if c.mustPlay("a slow round", "hold ratify 5.*\nawait all signs ratify 5.0\nrun 250ms"); waits.Collectors() != want {
			t.Errorf("with cores that are %v idle, collectors have %v", idle, waits.Collectors())
		}
		if c.mustPlay("it ends", "heal\nawait all attested 6.*"); waits.Collectors() != 1600*time.Millisecond {
			t.Errorf("afterwards they have %v", waits.Collectors())
		}
	}
}
