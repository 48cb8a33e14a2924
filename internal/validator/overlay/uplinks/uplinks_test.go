package uplinks

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

const relays, smallLeaf, largeLeaf = 24, 24, 25

// A testLeaf is among relays that answer at once, unless they are down.
type testLeaf struct {
	Set
	down              stake.Set
	greeted, insisted []stake.Index
}

func newTestLeaf(t *testing.T, self stake.Index) *testLeaf {
	network := chaintest.New(t, append(slices.Repeat([]uint64{1000}, relays), 1, 700), func(file *genesis.File) { file.Parameters.MinimumRelays = relays })
	l := new(testLeaf)
	l.Config = Config{
		Self: self, Health: new(health.View), Clock: &timer.Clock{Now: time.Unix(1000, 0)}, Waits: new(waits.Table), Seeds: new(stake.Seeds),
		DrawWith: func(stake.Index) entitlement.Draw { return 0 },
		Greet: func(relay stake.Index, insists bool) {
			if l.greeted = append(l.greeted, relay); insists {
				l.insisted = append(l.insisted, relay)
			}
		},
	}
	l.Waits.Follow(network.Parameters, relays)
	l.Follow(network.Network, network.Relays())
	l.pass()
	return l
}

// pass lets the answers come, and their time run out.
func (l *testLeaf) pass() {
	for _, relay := range without(l.greeted, l.down.Has) {
		l.Health.Heard(relay, l.Clock.Now)
	}
	l.greeted, l.Clock.Now = nil, l.Clock.Now.Add(time.Second)
	l.Tend(1, 0, true, false)
}

func TestALargeLeafHasMoreUplinks(t *testing.T) {
	if small, large := newTestLeaf(t, smallLeaf).List(), newTestLeaf(t, largeLeaf).List(); len(small) != 4 || len(large) != 12 {
		t.Errorf("they have %v and %v", small, large)
	}
}

func TestAStallCostsLittleAndBringsNoLeafBackToAFullRelay(t *testing.T) {
	l := newTestLeaf(t, smallLeaf)
	full := l.List()[0]
	l.TurnedAway(full)
	l.pass()
	for count := 1; count < 100; count++ {
		if l.Repeat(count); len(l.greeted) == 0 || len(l.greeted) > 2 || l.Has(full) || len(l.List()) > 4+entitlement.SpareUplinks {
			t.Fatalf("repeat %d greets %v, and leaves %v", count, l.greeted, l.List())
		}
		l.pass()
	}
}

func TestOnlyARelayThatTurnedALeafAwayCanCallItBack(t *testing.T) {
	l := newTestLeaf(t, smallLeaf)
	full := l.List()[0]
	l.TurnedAway(full)
	for relay := range stake.Index(relays) {
		l.Recalled(relay)
	}
	if !slices.Equal(l.insisted, []stake.Index{full}) || !l.Has(full) {
		t.Errorf("it insisted at %v, and has %v", l.insisted, l.List())
	}
}

func TestARelayThatKeepsTurningALeafAwayAndCallingItBackPushesOutOneUplinkAtMost(t *testing.T) {
	l := newTestLeaf(t, smallLeaf)
	liar := l.List()[0]
	l.TurnedAway(liar)
	for range entitlement.SpareUplinks {
		l.AddSpare()
	}
	before := l.List()
	for range 20 {
		l.Recalled(liar)
		l.TurnedAway(liar)
	}
	if lost := without(before, l.Has); len(lost) > 1 {
		t.Errorf("it has lost %v of %v", lost, before)
	}
}

func TestALeafThatNobodyAnswersInsistsAtOneFullRelay(t *testing.T) {
	l := newTestLeaf(t, smallLeaf)
	full := l.List()[0]
	l.TurnedAway(full)
	l.TurnedAway(l.List()[0])
	l.down = stake.SetOf(l.List()...)
	l.Expect(time.Second, l.List()...)
	l.pass()
	if !slices.Equal(l.insisted, []stake.Index{full}) || len(without(l.List(), l.down.Has)) != 4 {
		t.Errorf("it insisted at %v, and has %v", l.insisted, l.List())
	}
}

func TestALeafWaitsOnceForAnUplinkThatItHasJustCalledBeforeItInsists(t *testing.T) {
	l := newTestLeaf(t, smallLeaf)
	l.TurnedAway(l.List()[0])
	l.pass()
	l.Expect(l.Waits.FirstAnswer(), l.List()...)
	for review := range 2 {
		l.Clock.Now = l.Clock.Now.Add(l.Waits.FirstAnswer())
		l.AddSpare()
		l.AddSpare()
		if !l.hasOneThatIs(health.Unknown) {
			t.Fatal("it has drawn no new relay")
		}
		if l.Tend(1, 0, true, false); len(l.insisted) != review {
			t.Fatalf("after review %d it has insisted at %v", review, l.insisted)
		}
	}
}
