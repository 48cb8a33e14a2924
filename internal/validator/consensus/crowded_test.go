package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// newCrowdedCore returns a relay whose crowded wait is 2.4 s. It backed a candidate 0.6 s ago, and emergency mode opens now.
func newCrowdedCore(t *testing.T, backed uint32) *testCore {
	c := newTestCore(t, aRelay)
	c.waits.SlowDown(20)
	c.height.pacemaker.open = emergency
	c.show(backed)
	c.height.candidates[0].arrivedAt = time.Time{}
	c.Advance(c)
	c.wait(600 * ms)
	c.height.pacemaker.openedAt = c.clock.Now
	return c
}

func (c *testCore) show(iterations ...uint32) {
	for _, iteration := range iterations {
		block := c.block(iteration)
		c.height.adoptCandidate(1, block, chain.Vote{Statement: block.Statement(chain.Propose)})
	}
}

// runUntil advances the core a millisecond at a time, and returns how long it took until something held.
func (c *testCore) runUntil(holds func() bool) (took time.Duration) {
	for c.Advance(c); !holds() && took < 10*time.Second; took += ms {
		c.wait(ms)
		c.Advance(c)
	}
	return took
}

func (c *testCore) runFor(duration time.Duration) {
	end := c.clock.Now.Add(duration)
	c.runUntil(func() bool { return !c.clock.Now.Before(end) })
}

// winTicket gives the relay a ticket from the middle of the order, and returns its turn.
func (c *testCore) winTicket() time.Duration {
	c.height.ticket = &chain.Ticket{Proposer: c.self}
	for ; ; c.height.ticket.Signature[0]++ {
		if iteration, won := c.network.TicketIteration(c.height.ticket, 0); won && iteration > 200 {
			return c.waits.Ticket(c.network.TicketRank(iteration))
		}
	}
}

func TestTheWinnersOfTicketsKeepTheirOrderHoweverACrowdedPauseEnds(t *testing.T) {
	for name, test := range map[string]struct {
		backed    uint32
		meanwhile func(*testCore)
		want      time.Duration
	}{
		"the wait runs out":                {0, func(*testCore) {}, 800 * ms},
		"it was a lower ticket's":          {30, func(*testCore) {}, 800 * ms},
		"the candidate is refused":         {0, func(c *testCore) { c.height.candidates[0].refused = true }, 0},
		"a validated block isn't ratified": {0, func(c *testCore) { c.runFor(700 * ms); c.AdoptBlock(1, c.block(0)) }, 600 * ms},
		"one lower ticket fails too":       {0, func(c *testCore) { c.runFor(800 * ms); c.show(30) }, 600 * ms},
		"three do":                         {0, func(c *testCore) { c.runFor(800 * ms); c.show(30, 40, 50) }, 1200 * ms},
		"four do":                          {0, func(c *testCore) { c.runFor(800 * ms); c.show(30, 40, 50, 60) }, 1800 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowdedCore(t, test.backed)
			want := test.want + c.winTicket()
			c.runFor(time.Second)
			test.meanwhile(c)
			if took := c.runUntil(func() bool { _, _, due := c.proposer.nextTurn(); return due }); took < want || took > want+ms {
				t.Errorf("its turn came after %v, not %v", took, want)
			}
		})
	}
}

func TestAfterTheCrowdedWaitTicketsAreBackedAFewAtATime(t *testing.T) {
	c := newCrowdedCore(t, 0)
	c.runFor(1800 * ms)
	resumed := c.clock.Now
	c.show(30, 40, 50, 60, 70)
	for i, want := range []time.Duration{100 * ms, 800 * ms, 1400 * ms, 1400 * ms, 2000 * ms} {
		candidate := c.height.candidates[i+1]
		c.runUntil(func() bool { return candidate.chosen })
		if took := c.clock.Now.Sub(resumed); took != want {
			t.Errorf("%d was backed after %v, not %v", candidate.Iteration, took, want)
		}
	}
}

func TestAWinnerYieldsToAHigherTicketThatItHasBackedAndToFourThatAreFit(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.height.pacemaker.open, c.height.pacemaker.openedAt = emergency, c.clock.Now
	turn := c.winTicket()
	isDue := func() bool { _, _, due := c.proposer.nextTurn(); return due }
	c.show(1000)
	c.runFor(300 * ms)
	if took := 300*ms + c.runUntil(isDue); took < turn+600*ms || took > turn+601*ms {
		t.Errorf("its turn is at %v, and it proposes at %v", turn, took)
	}
	c.show(1001, 1002, 1003)
	for count, candidate := range c.height.candidates {
		if candidate.fit = true; isDue() != (count < 3) {
			t.Errorf("%d are fit, and it proposes: %t", count+1, isDue())
		}
	}
}
