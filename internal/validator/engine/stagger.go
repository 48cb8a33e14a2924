package engine

import (
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// A validator starts in a twentieth of a second, but its ledger node takes two or three seconds of a core to open its
// ledger and catch up. When 75 relays return to the machines of 60 that stayed, the kernel gives the 75 over half of
// the cores, and the blocks of the 60 take ten seconds each.
//
// So a relay that has started in a crowd puts off its ledger node's start by a random time, and the returns take
// turns. It does so only while the cores are busy and the chain moves without it. The validator votes meanwhile, at its
// usual priority, so it sees when the chain waits. A ledger node that has been started is never held back.
const (
	// A start that took up to roomySlowdown times as long as it would with a core to itself puts off nothing. From
	// crowdedSlowdown on, the waits have their full length.
	roomySlowdown, crowdedSlowdown = 3, 6
	// usualStagger is the longest wait of a relay with the relays' mean stake. It counts as connected after that
	// time, and other relays may then leave. The wait is shorter for more stake, which Check needs more, and longer
	// for less, up to longestStagger.
	usualStagger, longestStagger = 10 * time.Second, 30 * time.Second
	// Once the chain waits, what is left of a wait passes hurry times as fast. It doesn't end at once, or one slow
	// height would let the whole crowd in.
	hurry = 10
	// Each second for which the cores stand idle takes idleWorth seconds off a wait. So the crowd comes in about as fast
	// as there are cores for it, and the longest wait is 7.5 s on a machine that is 85% busy.
	idleWorth = 20
	// StaggerPoll is how often NoteIdle should be called while the status is Staggered.
	StaggerPoll = 100 * time.Millisecond
)

// A stagger is a relay's wait before it starts its first ledger node. The zero value is one that is over.
type stagger struct {
	// turnAt is when the wait ends if the chain keeps moving. From neededAt on the chain counts as waiting, unless it
	// has moved on from height.
	turnAt, neededAt time.Time
	height           uint64
}

// newStagger draws the wait of a validator that has just started, with that status and slowdown.
func newStagger(now time.Time, network *chain.Network, self stake.Index, core consensus.Status, slowdown float64, random *rand.Rand) stagger {
	// A founder has a signing record and no blocks, and its chain can't move yet. One that has lost its disk has neither.
	founding := core.Ratified == 0 && core.Standing != consensus.WithoutRecord
	if slowdown <= roomySlowdown || !network.IsRelay(self) || founding {
		return stagger{}
	}
	relays := network.Relays()
	meanStake := float64(network.Table.Sum(stake.SetOf(relays...))) / float64(len(relays))
	longest := min(float64(usualStagger)*meanStake/float64(network.Table.Of(self)), float64(longestStagger))
	crowding := min((slowdown-roomySlowdown)/(crowdedSlowdown-roomySlowdown), 1)
	return stagger{
		turnAt:   now.Add(time.Duration(random.Float64() * crowding * longest)),
		neededAt: now.Add(network.LongestGap()),
		// After a power cut of everything, peers may be a pair of heights ahead although nothing moves.
		height: core.Ratified + 2,
	}
}

// follow takes the height that is ratified. The chain waits if the next is not ratified within patience.
func (s *stagger) follow(now time.Time, ratified uint64, patience time.Duration) {
	switch {
	case timer.HasPassed(s.deadline(), now):
		*s = stagger{}
	case ratified > s.height:
		s.height, s.neededAt = ratified, now.Add(patience)
	}
}

func (s *stagger) deadline() time.Time {
	return timer.Earlier(s.turnAt, s.neededAt.Add(s.turnAt.Sub(s.neededAt)/hurry))
}

func (s *stagger) isOver() bool { return s.turnAt.IsZero() }

// NoteIdle says how long the machine's cores have stood idle since the last call, on average.
func (e *Engine) NoteIdle(now time.Time, idle time.Duration) {
	if !e.stagger.isOver() {
		e.stagger.turnAt = e.stagger.turnAt.Add(-idleWorth * idle)
		e.settle(now)
	}
}

// EndStagger says that the machine has room for this relay's ledger node now.
func (e *Engine) EndStagger(now time.Time) {
	e.stagger = stagger{}
	e.settle(now)
}

// followStagger allows a height its interval, and the time that an absent first proposer costs.
func (e *Engine) followStagger(now time.Time) {
	if !e.stagger.isOver() {
		network := e.roster.Electorate(e.core.Electorate)
		e.stagger.follow(now, e.core.Ratified, network.LongestGap()+2*network.Parameters.IterationTimeout.Duration())
	}
}
