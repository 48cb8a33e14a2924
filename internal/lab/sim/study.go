package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// warmUp lets a new chain admit its validators and find its rhythm.
	warmUp = 6 * time.Second
	// A study measures the transfers that are submitted from this long before a fault until this long after it.
	before = 10 * time.Second
	after  = 30 * time.Second
	// patience is how long a study waits for the last of those transfers.
	patience = 10 * time.Minute
)

// A Study is the network that a measurement runs on.
type Study struct {
	Stakes     []uint64
	Parameters genesis.Parameters
	Version    genesis.Version
	// Share is the fraction of stake that drops out or attacks.
	Share float64
	// Strategy, if not empty, is the only attack to try.
	Strategy string
	// Changes has the operators change the table throughout an attack.
	// That plays the attack against joint quorums: 35 attacks on 100 validators then made desks wait 6.66 s at worst.
	// It is off by default, so that a wait is the attack's alone. Turn it on after work on changes of the table. See
	// journal/joint-quorums.md.
	Changes bool
	// Clients has an attack's transfers sent by the production client. That is not possible while the table changes.
	Clients bool
	// Trace, if not nil, is told what happens, and with Messages every message.
	Trace    io.Writer
	Messages bool
	// prepare, if not nil, lets a test change each world before it starts.
	prepare func(*world)
}

// world makes a study's world, in which no machine is slow or has a wrong clock.
func (s Study) world(seed uint64) (*world, error) {
	w, err := newWorld(Options{Stakes: s.Stakes, Parameters: &s.Parameters, Version: s.Version, Changes: s.Changes, Trace: s.Trace, Messages: s.Messages}, seed)
	if err != nil {
		return nil, err
	}
	for _, m := range w.machines {
		m.slowness, m.usualSlowness, m.skew = 1, 1, 0
	}
	if s.prepare != nil {
		s.prepare(w)
	}
	return w, nil
}

// beginStudy starts every validator, and a transfer every so often.
func (w *world) beginStudy(every time.Duration) {
	w.startAll()
	w.load = w.startLoad(every)
}

// A victimOrder ranks validators by how much an outage would like to hit them.
type victimOrder struct {
	name string
	rank func(w *world) []stake.Index
}

var victimOrders = []victimOrder{
	{"random", func(*world) []stake.Index { return nil }},
	{"largest", largest},
	{"smallest", smallestFirst},
	{"region", func(w *world) []stake.Index {
		return slices.DeleteFunc(w.shuffled(), func(validator stake.Index) bool { return w.machines[validator].region != 0 })
	}},
	{"proposers", inTurn(adversary.AllProposers)},
	{"collectors", func(w *world) []stake.Index {
		return adversary.CollectorsInOrder(w.history.Current(), w.judge.nextHeight())
	}},
	{"relays", smallestRelays},
	{"roles", inTurn(adversary.AllProposers, adversary.AllCollectors)},
}

// inTurn ranks the holders of some roles by how soon they are needed.
func inTurn(roles ...adversary.Role) func(*world) []stake.Index {
	return func(w *world) (ranked []stake.Index) {
		next := w.judge.nextHeight()
		for pair := range uint64(max(len(w.relays), int(attackLength/w.network.Parameters.BlockInterval.Duration()))) {
			ranked = append(ranked, adversary.Holders(w.history.Current(), next+2*pair, roles...)...)
		}
		return ranked
	}
}

func reversed(validators []stake.Index) []stake.Index {
	slices.Reverse(validators)
	return validators
}

func (w *world) shuffled() (validators []stake.Index) {
	for _, index := range w.random.Perm(w.network.Table.Len()) {
		validators = append(validators, stake.Index(index))
	}
	return validators
}

// choose takes validators in order, and then at random, while they fit within an
// amount of stake.
func (w *world) choose(order []stake.Index, amount uint64) (chosen stake.Set) {
	for _, validator := range slices.Concat(order, w.shuffled()) {
		if held := w.network.Table.Of(validator); held <= amount && !chosen.Has(validator) {
			chosen.Add(validator)
			amount -= held
		}
	}
	return chosen
}

func (s Study) amount(w *world) uint64 { return uint64(s.Share * float64(w.network.Table.Total())) }

// Outage drops the study's share of stake at once, at any point of a height.
// Successive seeds take each choice of victims in turn, first going silent, as in
// a power cut, and then resetting their connections, as in a crash.
func (s Study) Outage(seed uint64) (Measurement, error) {
	w, err := s.world(seed)
	if err != nil {
		return Measurement{}, err
	}
	order := victimOrders[seed%uint64(len(victimOrders))]
	reset := seed/uint64(len(victimOrders))%2 == 1
	kind := order.name + map[bool]string{false: ", silent", true: ", reset"}[reset]
	w.beginStudy(transferEvery)
	w.run(s.warmUp() + before + w.upTo(s.Parameters.BlockInterval.Duration()))
	w.drop(w.choose(order.rank(w), s.amount(w)), reset)
	return w.measure(kind, w.now-before, w.now+after)
}

// warmUp is how long the chain runs before a study begins. It is longer if the block interval or the timeout is long.
func (s Study) warmUp() time.Duration {
	return max(warmUp, 2*(s.Parameters.BlockInterval+s.Parameters.IterationTimeout).Duration())
}

// drop takes validators away, with their connections reset or gone silent, and returns what starts them again.
func (w *world) drop(victims stake.Set, reset bool) (restart func()) {
	table := w.history.Current().Table
	w.note("OUTAGE of %d validators with %.2f%% of stake", victims.Len(), 100*float64(table.Sum(victims))/float64(table.Total()))
	for victim := range victims.All() {
		if p := w.machines[victim].process; p != nil {
			p.end(!reset)
		}
		w.machines[victim].held++
	}
	return func() {
		for victim := range victims.All() {
			w.machines[victim].held--
			w.machines[victim].startUnlessHeld()
		}
	}
}

// measure runs until every transfer of a stretch of time is confirmed.
func (w *world) measure(kind string, from, to time.Duration) (Measurement, error) {
	peaks := w.watchPeaks()
	result := Measurement{Seed: w.seed, Kind: kind, Traffic: w.traffic(to - w.now), Tricks: w.liars.tricks}
	transfers := w.load.submittedBetween(from, to)
	if !w.runUntil(patience, func() bool { return allConfirmed(transfers) }) {
		w.fail("transfers are still waiting")
	}
	if w.failure != nil {
		return Measurement{}, fmt.Errorf("seed %d (%s): %w", w.seed, kind, w.failure)
	}
	for _, t := range transfers {
		result.Waits = append(result.Waits, t.confirmedAt-t.submittedAt)
	}
	slices.Sort(result.Waits)
	result.Bans, result.Peaks = w.judge.bans, *peaks
	for height := transfers[0].height; height <= transfers[len(transfers)-1].height; height += 2 {
		result.Heights++
		result.Retried += int(min(w.judge.final[height].Iteration, 1))
	}
	return result, nil
}
