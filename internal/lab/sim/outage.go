package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// warmUp lets a new chain admit its validators and find its rhythm.
	warmUp = 6 * time.Second
	// Transfers count from before a fault until after it.
	before = 10 * time.Second
	after  = 30 * time.Second
	// patience is how long the last of them are waited for.
	patience = 30 * time.Minute
	// batchesPerBlock is about what 3,000 transfers a second make.
	batchesPerBlock = 64
)

// A Study is the network that a measurement runs on.
type Study struct {
	Stakes     []uint64
	Parameters genesis.Parameters
	// Share is the fraction of stake that drops out or attacks.
	Share float64
	// Strategy, if not empty, is the only attack to try.
	Strategy string
	// Changes has the operators change the table throughout an attack.
	Changes bool
	// Trace, if not nil, is told what happens, and with Messages every message.
	Trace    io.Writer
	Messages bool
}

func (s Study) world(seed uint64) (*world, error) {
	return newWorld(setup{
		seed: seed, stakes: s.Stakes, parameters: s.Parameters, trace: s.Trace, messages: s.Messages, changing: s.Changes,
		batchEvery: s.Parameters.BlockInterval.Duration() / batchesPerBlock,
	})
}

// A victimOrder ranks validators by how much an outage would like to hit them.
type victimOrder struct {
	name string
	rank func(w *world) []stake.Index
}

var victimOrders = []victimOrder{
	{"random", func(*world) []stake.Index { return nil }},
	{"largest", largest},
	{"smallest", smallest},
	{"region", func(w *world) []stake.Index {
		return slices.DeleteFunc(w.shuffled(), func(validator stake.Index) bool { return w.machines[validator].region != 0 })
	}},
	{"proposers", func(w *world) (proposers []stake.Index) {
		for height := w.nextHeight(); len(proposers) < len(w.network.Relays()); height += 2 {
			for iteration := range max(1, w.parameters.SequentialIterations) {
				proposers = append(proposers, w.network.Proposer(height, iteration))
			}
		}
		return proposers
	}},
	{"collectors", func(w *world) []stake.Index { return w.network.Collectors(w.nextHeight()) }},
	{"relays", smallestRelays},
	{"roles", func(w *world) (ranked []stake.Index) {
		for height := w.nextHeight(); len(ranked) < len(w.network.Relays()); height += 2 {
			collectors := w.network.Collectors(height)
			ranked = append(ranked, w.network.Proposer(height, 0), w.network.Proposer(height, 1))
			ranked = append(ranked, collectors[:min(len(collectors), int(w.parameters.Collectors))]...)
		}
		return ranked
	}},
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

// nextHeight returns the lowest height of transfers for which nothing has been proposed.
func (w *world) nextHeight() uint64 {
	height := uint64(len(w.judge.final)) | 1
	for len(w.judge.polls[height]) > 0 {
		height += 2
	}
	return height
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
func (s Study) Outage(seed uint64) (Result, error) {
	w, err := s.world(seed)
	if err != nil {
		return Result{}, err
	}
	order := victimOrders[seed%uint64(len(victimOrders))]
	reset := seed/uint64(len(victimOrders))%2 == 1
	kind := order.name + map[bool]string{false: ", silent", true: ", reset"}[reset]
	w.begin()
	w.run(s.warmUp() + before + w.upTo(s.Parameters.BlockInterval.Duration()))
	w.drop(w.choose(order.rank(w), s.amount(w)), reset)
	return w.measure(kind, w.now-before, w.now+after)
}

// warmUp is longer where the first height waits for a long timeout.
func (s Study) warmUp() time.Duration {
	return max(warmUp, 2*(s.Parameters.BlockInterval+s.Parameters.IterationTimeout).Duration())
}

func (w *world) drop(victims stake.Set, reset bool) {
	relays := 0
	for victim := range victims.All() {
		w.crash(w.machines[victim], reset)
		if w.network.IsRelay(victim) {
			relays++
		}
	}
	w.note("OUTAGE of %d validators with %.2f%% of stake, and %d of the %d relays", victims.Len(),
		100*float64(w.network.Table.Sum(victims))/float64(w.network.Table.Total()), relays, len(w.network.Relays()))
}

// measure runs until every transfer of a stretch of time is confirmed.
func (w *world) measure(kind string, from, to time.Duration) (Result, error) {
	traffic := w.traffic(to - w.now)
	batches := w.desks.submittedBetween(from, to)
	if !w.runUntil(patience, func() bool { return allConfirmed(batches) }) {
		w.fail("transfers are still waiting")
	}
	if w.failure != nil {
		return Result{}, fmt.Errorf("seed %d (%s): %w", w.seed, kind, w.failure)
	}
	result := Result{Seed: w.seed, Kind: kind, Traffic: traffic}
	for _, b := range batches {
		result.Waits = append(result.Waits, b.confirmedAt-b.submittedAt)
	}
	slices.Sort(result.Waits)
	for _, block := range w.judge.final[batches[0].height : batches[len(batches)-1].height+1] {
		if !chain.IsClosing(block.Height) {
			result.Heights++
			result.Retried += int(min(block.Iteration, 1))
		}
	}
	return result, nil
}

func allConfirmed(batches []*batch) bool {
	return !slices.ContainsFunc(batches, func(b *batch) bool { return b.confirmedAt == never })
}
