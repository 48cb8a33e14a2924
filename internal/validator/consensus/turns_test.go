package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const emergency = chain.WaveLength - 1

// A turn lets time pass and then blocks arrive. Both they and those that are to be chosen then are named by their iterations.
type turn struct {
	after        time.Duration
	arrive, want []uint32
}

type iterations = []uint32

func (c *testCore) playCandidates(t *testing.T, turns ...turn) {
	t.Helper()
	c.play(t, turns, func(block *chain.Block) {
		c.height.adoptCandidate(1, block, chain.Vote{Statement: block.Statement(chain.Propose)})
	}, func() { c.out.Backed = c.height.chooseCandidates(c.dating.isMisplaced) })
}

func (c *testCore) playValidated(t *testing.T, turns ...turn) {
	t.Helper()
	c.play(t, turns, func(block *chain.Block) { c.AdoptBlock(1, block) }, func() { c.out.Validated = c.height.chooseValidated() })
}

func (c *testCore) play(t *testing.T, turns []turn, arrive func(*chain.Block), choose func()) {
	t.Helper()
	for i, turn := range turns {
		c.wait(turn.after)
		for _, iteration := range turn.arrive {
			arrive(c.block(iteration))
		}
		c.out.Effects = Effects{}
		choose()
		var chosen []uint32
		for _, backed := range c.out.Backed {
			chosen = append(chosen, backed.Block.Iteration)
		}
		for _, shown := range c.out.Validated {
			chosen = append(chosen, shown.Block.Iteration)
		}
		if !slices.Equal(chosen, turn.want) {
			t.Fatalf("turn %d chose %v, not %v", i, chosen, turn.want)
		}
	}
}

func TestOneCandidateOfASequentialIterationIsBackedOnceThatOpens(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.playCandidates(t, turn{arrive: iterations{0, 1}})
	c.height.pacemaker.open = 1
	c.playCandidates(t, turn{want: iterations{0}})
	twin := c.block(0)
	twin.Time++
	c.height.adoptCandidate(1, twin, chain.Vote{Statement: twin.Statement(chain.Propose)})
	c.height.pacemaker.open = 2
	c.playCandidates(t, turn{want: iterations{1}})
}

func TestTheLowestTicketHasTheStartOfEmergencyModeToItself(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.height.pacemaker.open, c.height.pacemaker.openedAt = emergency, c.clock.Now
	c.playCandidates(t,
		turn{arrive: iterations{50}},
		turn{after: 149 * ms, arrive: iterations{30, 70}},
		turn{after: ms, want: iterations{30}},
		turn{after: 649 * ms, arrive: iterations{0, 10}},
		turn{after: ms, want: iterations{0, 10}},
		turn{after: 599 * ms},
		turn{after: ms, want: iterations{50, 70}},
	)
}

func TestALowerTicketThatCameLateIsBackedARoundAfterTheFavouriteWasFoundFit(t *testing.T) {
	for _, slowdown := range []float64{1, 1000} {
		c := newTestCore(t, aRelay)
		c.waits.SlowDown(slowdown)
		c.height.pacemaker.open, c.height.pacemaker.openedAt = emergency, c.clock.Now
		c.playCandidates(t, turn{arrive: iterations{50}}, turn{after: 150 * ms, want: iterations{50}}, turn{after: 100 * ms, arrive: iterations{30, 70}})
		c.Hear(link.Verdict{Candidate: c.block(50).Hash(), Fit: true})
		c.playCandidates(t, turn{after: 359 * ms}, turn{after: ms, want: iterations{30}})
	}
}

func TestOnlyALateVerdictWaitsATimeoutAfterTheLastCheck(t *testing.T) {
	c := newTestCore(t, aRelay)
	late := &offer{backedAt: c.clock.Now}
	c.wait(time.Second)
	c.height.checkedAt = c.clock.Now
	prompt := &offer{backedAt: c.clock.Now}
	if c.wait(599 * ms); c.height.mayCheck(late) || !c.height.mayCheck(prompt) {
		t.Errorf("it may check the late one: %t, and the prompt one: %t", c.height.mayCheck(late), c.height.mayCheck(prompt))
	}
	if c.wait(ms); !c.height.mayCheck(late) {
		t.Error("the late one never has its turn")
	}
}

func TestAnUnfitTicketGivesUpItsTurnAtOnce(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.height.pacemaker.open, c.height.pacemaker.openedAt = emergency, c.clock.Now
	c.playCandidates(t, turn{arrive: iterations{30, 50}}, turn{after: 165 * ms, want: iterations{30}})
	c.height.candidates[0].refused = true
	c.playCandidates(t, turn{want: iterations{50}})
}

func TestNoCandidateIsBackedWhileABlockIsBeingRatified(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.height.pacemaker.open = 2
	c.playValidated(t, turn{arrive: iterations{0}, want: iterations{0}})
	c.playCandidates(t, turn{after: 599 * ms, arrive: iterations{1}}, turn{after: ms, want: iterations{1}})
}

func TestOnlyALowerIterationOrAnEmergencyBlockOvertakesOneThatIsBeingRatified(t *testing.T) {
	newTestCore(t, aRelay).playValidated(t,
		turn{arrive: iterations{30}, want: iterations{30}},
		turn{after: 100 * ms, arrive: iterations{50}},
		turn{arrive: iterations{1}, want: iterations{1}},
		turn{arrive: iterations{10}},
		turn{after: 599 * ms},
		turn{after: ms, want: iterations{10}},
		turn{arrive: iterations{emergency}, want: iterations{emergency}},
	)
}

func TestALeafVotesOnAllThatItIsShown(t *testing.T) {
	c := newTestCore(t, aLeaf)
	c.playValidated(t, turn{arrive: iterations{1, 30}, want: iterations{1, 30}})
	c.playCandidates(t, turn{arrive: iterations{50, 70}, want: iterations{50, 70}})
}

func TestATicketIsExcusedOnlyByAWaveThatRanOutHere(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.height.pacemaker.endWave(emergency)
	ticket := &offer{Block: c.block(emergency + 50)}
	if c.height.owedBefore(ticket, c.height.pacemaker.opening).IsZero() {
		t.Error("others' requests excuse it")
	}
	if c.height.pacemaker.failed = true; !c.height.owedBefore(ticket, c.height.pacemaker.opening).IsZero() {
		t.Error("a wave that failed doesn't excuse it")
	}
}

func TestOnACrowdedMachineTheLowestTicketHasLongerToItselfUnlessItIsUnfit(t *testing.T) {
	for slowdown, wait := range map[float64]time.Duration{8: 635 * ms, 10: 1200 * ms, 1000: 2400 * ms} {
		c := newTestCore(t, aRelay)
		c.waits.SlowDown(slowdown)
		c.height.pacemaker.open, c.height.pacemaker.openedAt = emergency, c.clock.Now
		c.playCandidates(t, turn{after: 65 * ms, arrive: iterations{30, 50, 70}}, turn{after: 100 * ms, want: iterations{30}})
		c.height.candidates[0].refused = true
		c.playCandidates(t, turn{want: iterations{50}}, turn{after: wait - ms}, turn{after: ms, want: iterations{70}})
	}
}
