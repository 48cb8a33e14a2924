package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var (
	firstTwinSeed = flag.Uint64("twins.first", 1, "the first seed of the properties of twins")
	twinSeeds     = flag.Int("twins.seeds", 24, "how many seeds they play; a single one is traced")
)

// A twinScene is a network in which every ledger node has a machine of its own, with a row sent twice a second. Its faults
// are drawn apart from all else, so a seed has the same ones with standbys and without.
type twinScene struct {
	*world
	draw  *rand.Rand
	rows  []*order
	waits map[*order]time.Duration
	// away is the validator that stays down, if any.
	away *machine
	// quiet stops the rows.
	quiet bool
}

// newTwinScene draws the stakes, unless it is given some.
func newTwinScene(seed uint64, machinesEach int, stakes ...uint64) *twinScene {
	s := &twinScene{draw: rand.New(rand.NewPCG(seed, 93)), waits: map[*order]time.Duration{}}
	options := Options{Stakes: pick(s.draw, []uint64{100}, []uint64{50, 50}, []uint64{35, 35, 30}, []uint64{25, 25, 25, 25}, []uint64{30, 25, 20, 15, 10})}
	if stakes != nil {
		options.Stakes = stakes
	}
	if *twinSeeds == 1 {
		options.Trace = os.Stdout
	}
	s.world = must.Get(newWorld(options, seed))
	s.slowBlocks = map[uint64]time.Duration{}
	for _, m := range s.machines {
		m.slowness, m.usualSlowness, m.threads, m.computer = 1, 1, 4, s.newComputer(4, 1)
		m.storeOptions.Archive, m.storeOptions.KeepHeights = true, 0
		for range machinesEach {
			m.addLedgerMachine()
		}
	}
	s.startAll()
	s.run(8 * time.Second)
	if last := s.machines[len(s.machines)-1]; len(s.machines) > 2 && s.draw.IntN(3) > 0 {
		s.note("OUTAGE of %v", last)
		s.away = last
		last.holdDown()
	}
	s.keepSending()
	s.run(6 * time.Second)
	return s
}

func (s *twinScene) keepSending() {
	if s.quiet {
		return
	}
	row, sentAt := new((&load{world: s.world}).signedTransfer(fmt.Sprint("row ", len(s.rows)), len(s.rows))), s.now
	s.rows = append(s.rows, row)
	s.desks.take([]*order{row})
	var look func()
	look = func() {
		if s.waits[row] = s.now - sentAt; !row.answered {
			s.after(100*time.Millisecond, look)
		}
	}
	look()
	s.after(500*time.Millisecond, s.keepSending)
}

func (s *twinScene) finish(limit time.Duration) {
	s.quiet = true
	s.awaitAnswers(limit)
	s.run(100 * time.Millisecond)
}

// haveAllTheChain reports whether both ledger nodes of each validator that runs have the newest final block.
func (s *twinScene) haveAllTheChain() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		return m != s.away && slices.ContainsFunc(m.ledgerMachines, func(host *machine) bool {
			p := host.ledgerNode
			return p == nil || p.paused || p.lanes[job.Ledger].stuck || p.ledger.Status().Final.Height < s.judge.highest
		})
	})
}

// hasCopyBeside reports whether a ledger node that runs, and is on none of these machines, has the newest final block.
func (s *twinScene) hasCopyBeside(doomed map[*machine]machineFault) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		return m != s.away && slices.ContainsFunc(m.ledgerMachines, func(host *machine) bool {
			_, isDoomed := doomed[host]
			p := host.ledgerNode
			return !isDoomed && p != nil && p.ledger.Status().Final.Height >= s.judge.highest
		})
	})
}

func (s *twinScene) upTo(limit time.Duration) time.Duration {
	return time.Duration(s.draw.Int64N(int64(limit)))
}

// cut takes a ledger node's machine from its peers. Its connections break after so long, unless the cut is over by then.
func (m *machine) cut(breakAfter time.Duration) (heal func()) {
	m.cutFromPeers = true
	m.world.after(breakAfter, func() {
		if p := m.ledgerNode; p != nil && m.cutFromPeers {
			for _, l := range p.used {
				if l.remote != nil && l.peer != m.index {
					p.disconnect(l)
				}
			}
		}
	})
	return func() { m.cutFromPeers = false }
}

// hang stops a machine's ledger as a disk would that doesn't answer, though the ledger node starts afresh.
func (m *machine) hang() (heal func()) {
	isOver := false
	var keep func()
	keep = func() {
		if p := m.process; p != nil {
			for _, lane := range []job.Lane{job.Ledger, job.Contents, job.Serve} {
				p.lanes[lane].stuck = !isOver
				p.dispatch(lane)
			}
		}
		if !isOver {
			m.world.after(10*time.Millisecond, keep)
		}
	}
	keep()
	return func() { isOver = true }
}

type machineFault struct {
	name   string
	strike func(*machine) (end func())
}

var machineFaults = []machineFault{
	{"is killed", (*machine).holdDown},
	{"loses power", (*machine).holdWithoutPower},
	{"is paused", (*machine).pause},
	{"hangs", (*machine).hang},
	{"is cut off", func(m *machine) func() { return m.cut(0) }},
	{"is cut off silently", func(m *machine) func() { return m.cut(5 * time.Second) }},
}

// strike gives one ledger node's machine of a relay a fault, if it has that machine.
func (s *twinScene) strike(m *machine, which int, fault machineFault, length time.Duration) {
	if which < len(m.ledgerMachines) {
		s.note("FAULT %v %s for %v", m.ledgerMachines[which], fault.name, length)
		s.after(length, fault.strike(m.ledgerMachines[which]))
	}
}

// passingTrouble lasts for up to 8 s.
func (s *twinScene) passingTrouble() string {
	length := time.Second + s.upTo(7*time.Second)
	switch s.draw.IntN(6) {
	case 0, 1:
		s.note("FAULT a block takes %v", length)
		s.slowBlocks[(s.judge.highest+4)|1] = length
		return fmt.Sprint("a block of ", length)
	case 2:
		s.note("FAULT everyone loses power")
		for _, m := range s.machines {
			for which := range 2 {
				s.strike(m, which, machineFaults[1], s.upTo(length))
			}
			s.after(s.upTo(length), m.holdWithoutPower())
		}
		return fmt.Sprint("a power cut of up to ", length)
	}
	fault, which := pick(s.draw, machineFaults...), s.draw.IntN(3)
	for _, m := range s.machines {
		if s.draw.IntN(3) > 0 {
			s.strike(m, which%2, fault, length)
			if which == 2 {
				s.strike(m, 1, fault, length)
			}
		}
	}
	return fmt.Sprint([]string{"a first machine", "a standby", "a pair"}[which], " that ", fault.name, " for ", length)
}

// Two runs of a seed soon differ in who proposes and which relay gets a row, and that alone moves a wait by up to a block and a
// resending. So a row counts as on time without standbys only if it has that much to spare. Even so about one seed in 70
// fails by chance, as it does with no standby in either run: see journal/twins.md. That says how to check such a seed.
func TestStandbysMakeNoRowLate(t *testing.T) {
	testkit.Slow(t)
	const spare = 2 * time.Second
	type count struct{ rows, lateWith, lateWithout, lateOnlyWith int }
	counts, err := Each(*firstTwinSeed, *twinSeeds, func(seed uint64) (c count, _ error) {
		without, with := newTwinScene(seed, 1), newTwinScene(seed, 2)
		var troubles []string
		for _, s := range []*twinScene{without, with} {
			for troubles = nil; len(troubles) < 2; s.run(20 * time.Second) {
				troubles = append(troubles, s.passingTrouble())
			}
			if s.finish(recoverWithin); s.failure != nil {
				return c, fmt.Errorf("seed %d, with %q: %w", seed, troubles, s.failure)
			}
		}
		for i, row := range with.rows {
			alone, paired := without.waits[without.rows[i]], with.waits[row]
			if paired >= promisedWait && alone < promisedWait-spare {
				return c, fmt.Errorf("seed %d, with %q: row %d waits %v, and without standbys %v", seed, troubles, i, paired, alone)
			}
			late := func(wait time.Duration) int { return int(min(wait/promisedWait, 1)) }
			c = count{c.rows + 1, c.lateWith + late(paired), c.lateWithout + late(alone), c.lateOnlyWith + late(paired)*(1-late(alone))}
		}
		return c, nil
	})
	must.Succeed(t, err)
	var all count
	for _, c := range counts {
		all = count{all.rows + c.rows, all.lateWith + c.lateWith, all.lateWithout + c.lateWithout, all.lateOnlyWith + c.lateOnlyWith}
	}
	t.Logf("%+v", all)
}

func TestADeskGetsItsReceiptIfEitherTwinOfEachRelayCanWork(t *testing.T) {
	testkit.Slow(t)
	longest, err := Each(*firstTwinSeed, *twinSeeds, func(seed uint64) (longest time.Duration, _ error) {
		s := newTwinScene(seed, 2)
		if s.draw.IntN(2) == 0 {
			s.passingTrouble()
			s.run(s.upTo(20 * time.Second))
		}
		if seed%2 == 0 && !s.runUntil(recoverWithin, s.haveAllTheChain) { // In the other seeds, twins may lag when they are struck.
			return 0, fmt.Errorf("seed %d: some twin has not caught up: %v", seed, s.failure)
		}
		doomed := map[*machine]machineFault{}
		for _, m := range s.machines {
			if s.draw.IntN(4) > 0 {
				host := m.ledgerMachines[s.draw.IntN(4)/3]
				doomed[host] = pick(s.draw, machineFaults...)
			}
		}
		// No twin can work if only machines that are gone have a final block. All others may lag.
		if !s.runUntil(recoverWithin, func() bool { return s.hasCopyBeside(doomed) }) {
			return 0, fmt.Errorf("seed %d: no twin that stays has caught up: %v", seed, s.failure)
		}
		for _, m := range s.machines {
			for which, host := range m.ledgerMachines {
				if fault, isDoomed := doomed[host]; isDoomed {
					s.strike(m, which, fault, time.Hour)
				}
			}
		}
		s.run(15 * time.Second)
		if s.finish(recoverWithin); s.failure != nil {
			return 0, fmt.Errorf("seed %d: %w", seed, s.failure)
		}
		for _, wait := range s.waits {
			longest = max(longest, wait)
		}
		return longest, nil
	})
	must.Succeed(t, err)
	slices.Sort(longest)
	t.Logf("a seed's longest wait: median %v, 90%% %v, 99%% %v, worst %v", longest[len(longest)/2], longest[len(longest)*9/10], longest[len(longest)*99/100], slices.Max(longest))
}

// The judge holds a standby's height to never falling, as it does any other that is given out.
func TestAStandbyGivesNoHeightUntilItHasCaughtUpOnAnEmptyDisk(t *testing.T) {
	s := newTwinScene(2, 2)
	standby := s.machines[0].ledgerMachines[1]
	if !standby.ledgerNode.ledger.Status().HeightStands {
		t.Fatal("it gives none before")
	}
	release := standby.holdDown()
	standby.loseDisk(s.newDrive().Memory, true)
	release()
	if !s.runUntil(recoverWithin, func() bool { return standby.ledgerNode != nil && standby.ledgerNode.ledger.Status().IsReadyStandby }) {
		t.Errorf("it is never ready: %v", s.failure)
	}
}

// Bugs 532, 616, 637 and 83. The fourth validator is away, so the chain needs two of the other three relays' ledger nodes.
func TestRowsAreOnTimeThoughNeededFirstMachinesStillAnswerTheirValidators(t *testing.T) {
	for name, c := range map[string]struct {
		machines int
		strike   func(*machine)
	}{
		"two are cut off":            {2, func(m *machine) { m.cut(0) }},
		"two are cut off silently":   {2, func(m *machine) { m.cut(time.Hour) }},
		"three are cut off silently": {3, func(m *machine) { m.cut(5 * time.Second) }},
		"two are very slow":          {2, func(m *machine) { m.slowDown(3000) }},
	} {
		s := newTwinScene(1, 2, 25, 25, 25, 25)
		s.machines[3].holdDown()
		s.run(10 * time.Second)
		for _, m := range s.machines[:c.machines] {
			c.strike(m.ledgerMachines[0])
		}
		s.run(20 * time.Second)
		s.finish(recoverWithin)
		if longest := slices.Max(slices.Collect(maps.Values(s.waits))); s.failure != nil || longest >= promisedWait {
			t.Errorf("%s: a row waits %v: %v", name, longest, s.failure)
		} else {
			t.Logf("%s: a row waits %v", name, longest)
		}
	}
}
