package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

const (
	fewestValidators, mostValidators = 4, 40
	// Trouble lasts between one and three times shortestTrouble.
	shortestTrouble = 15 * time.Second
	// resumeWithin is generous, since some runs have parameters that no one would
	// choose: a single proposer a wave, say, with a third of stake gone.
	resumeWithin = 5 * time.Minute
	// One seed in realKeysEvery signs with BLS, and one in encodedEvery encodes everything.
	realKeysEvery = 500
	encodedEvery  = 4
)

// Chaos is the test of safety and of resuming.
type Chaos struct {
	// Without is a signing rule to leave out, to show that the test can fail.
	Without chain.Rule
	// Changes has the operators change the table throughout. Coverage, if not nil, counts what came of that.
	Changes  bool
	Coverage *Coverage
	// Trace, if not nil, is told what happens, and with Messages every message.
	Trace    io.Writer
	Messages bool
}

// storm is a world in trouble.
type storm struct {
	*world
	// boundaryRisk is the chance of a fault at each step of a change.
	boundaryRisk float64
	// backups are earlier states of each machine's disk.
	backups map[*machine][]disk
	over    bool
}

// Run draws a network from the seed, troubles it, and then heals as little as a
// quorum. It returns how long that took to confirm a new transfer, or the first
// broken promise.
func (c Chaos) Run(seed uint64) (resumedIn time.Duration, err error) {
	setup := drawSetup(seed)
	setup.without, setup.trace, setup.messages = c.Without, c.Trace, c.Messages
	if c.Changes {
		setup.changing, setup.newcomers, setup.coverage = true, mostNewcomers, c.Coverage
	}
	w, err := newWorld(setup)
	if err != nil {
		return 0, err
	}
	defer func() {
		if crash := recover(); crash != nil {
			w.fail("panic: %v\n%s", crash, debug.Stack())
		}
		if w.failure != nil {
			err = fmt.Errorf("seed %d: %w", seed, w.failure)
		}
	}()
	s := &storm{world: w, backups: map[*machine][]disk{}}
	s.cast()
	s.begin()
	s.strike()
	if c.Changes {
		return s.runWithChanges(), nil
	}
	s.run(shortestTrouble + s.upTo(2*shortestTrouble))
	return s.heal(), nil
}

func drawSetup(seed uint64) setup {
	random := rand.New(rand.NewPCG(seed, 0))
	setup := setup{seed: seed, batchEvery: 500 * time.Millisecond, encoded: seed%encodedEvery == 0, realKeys: seed%realKeysEvery == realKeysEvery-encodedEvery}
	// Small networks are the more likely: they are cheap, and one fault weighs more.
	count := fewestValidators + random.IntN(1+random.IntN(1+mostValidators-fewestValidators))
	if setup.realKeys {
		count = fewestValidators + count%3
	}
	setup.stakes, _ = stake.Generate(pick(random, stake.Shapes...), count, seed) // The shape and the count are valid.
	if random.IntN(3) == 0 {
		for i := range setup.stakes {
			setup.stakes[i] = 1 + random.Uint64N(5)
		}
	}
	setup.parameters = drawParameters(random)
	return setup
}

func drawParameters(random *rand.Rand) genesis.Parameters {
	p := genesis.DefaultParameters()
	p.MinimumRelays = pick(random, 1, 3, p.MinimumRelays, mostValidators)
	if random.IntN(4) == 0 {
		return p
	}
	p.BlockInterval = pick[genesis.Milliseconds](random, 500, 1000, 2000)
	p.IterationTimeout = pick[genesis.Milliseconds](random, 200, 600, 1000)
	p.EmergencyWait = pick[genesis.Milliseconds](random, 500, 1000, 2000)
	p.CommitteeSeats = pick[uint32](random, 1, 4, 16, 64, 256)
	p.SequentialIterations, p.ParallelIterations = random.Uint32N(4), pick[uint32](random, 2, 4, 14, 32)
	p.Uplinks, p.Collectors = 1+random.Uint32N(4), 1+random.Uint32N(4)
	p.MaxBlockBatches = pick(random, 32, p.MaxBlockBatches)
	p.RelayStakePercent = pick[uint32](random, 67, 75, 90)
	p.RollCall = random.IntN(4) > 0
	return p
}

// cast decides who is faulty, and whose clock is wrong.
func (s *storm) cast() {
	table := s.network.Table
	s.spare = s.choose(nil, table.Total()-stake.Quorum(table.Total()))
	s.note("stakes %v, relays %v, spare %v", s.stakes, s.network.Relays(), slices.Collect(s.spare.All()))
	s.note("%+v", s.parameters)
	faulty := pick(s.random, 0, 0.5, 1)
	for validator := range s.spare.All() {
		if s.chance(faulty) {
			s.enlist(s.machines[validator])
		}
	}
	worst := pick(s.random, 0, 0, 100*time.Millisecond, 2*time.Second, 5*time.Minute)
	for _, m := range s.machines {
		if worst > 0 && s.chance(0.5) {
			m.skew = s.upTo(2*worst) - worst
			s.note("the clock of %v is off by %v", m, m.skew.Round(step))
		}
	}
}

func (s *storm) enlist(m *machine) {
	if s.chance(0.3) {
		m.twin = s.addMachine(m.index)
		s.corrupt(m, conduct{})
		s.corrupt(m.twin, conduct{})
		s.note("%v has a twin", m)
		return
	}
	s.corrupt(m, conduct{
		censors: s.chance(0.2), mute: s.chance(0.1), blocksSeal: s.chance(0.15), early: s.chance(0.5),
		equivocates: s.chance(0.6),
		withholds:   pick(s.random, 0, 0, 0.3, 0.9), lies: pick(s.random, 0, 0.05, 0.5), garbles: pick(s.random, 0, 0, 0.002, 0.1),
	})
	s.note("%v is faulty: %+v", m, *m.conduct)
}

// heal ends the trouble for the quorum. The spare stake stays away; or only its
// attackers stay; or everyone comes back, and then all the honest must vote again.
func (s *storm) heal() (resumedIn time.Duration) {
	s.over, s.weather = true, fairWeather
	attackersStay := s.chance(0.6)
	everyoneReturns := attackersStay && s.chance(0.5)
	s.note("HEAL: attackers stay %t, everyone returns %t", attackersStay, everyoneReturns)
	var healed []*process
	for _, m := range s.machines {
		m.side, m.asleep = 0, false
		if m.switchedOff || s.spare.Has(m.index) && !everyoneReturns && (m.honest() || !attackersStay) {
			s.crash(m, s.chance(0.5))
			continue
		}
		s.revive(m)
		if m.honest() && (!s.changing || s.network.Table.Has(m.index)) { // Nobody answers a newcomer until it is proposed.
			healed = append(healed, m.process)
		}
	}
	healedAt := s.now
	s.run(s.batchEvery)
	transfers := s.desks.filling
	resumed := func(p *process) bool {
		return transfers.finalBy(p.final.Height) && p.router.Status().Standing == consensus.Voting
	}
	s.runUntil(resumeWithin, func() bool { healed = slices.DeleteFunc(healed, resumed); return len(healed) == 0 })
	for _, p := range healed {
		s.note("%s", p.describe())
		s.fail("%v has not resumed: %s", p, p.describe())
	}
	return s.now - healedAt
}
