package mempool

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// forecasting returns a world that has had some load for most of an interval, and that block's first proposer.
func forecasting(t *testing.T, perSecond int, isAway bool) (*world, *node) {
	w := newStalledWorld(t, 9, smallBlocks)
	first := w.relays[w.network.Proposer(1, 0)]
	first.paused = isAway
	w.forecast(perSecond, first)
	return w, first
}

func (w *world) forecast(perSecond int, first *node) {
	for _, n := range w.relays {
		n.pool.NextOpening(w.now, w.now.Add(w.interval()), first.index)
		n.do(func() { n.pool.Closing(w.now, &chain.Block{Header: chain.Header{Time: uint64(w.now.UnixMilli())}}) })
	}
	w.load(perSecond, 1800*ms, w.relays...)
	w.run(w.interval())
}

func (n *node) wholeHeadStart() HeadStart {
	for {
		if start, added := n.pool.HeadStart(&n.pool.forecasts.closing.Header); added == 0 {
			return start
		}
	}
}

func (n *node) selectedBatches() (batches []*Batch) {
	for _, digest := range n.pool.Select(n.now, nil) {
		batches = append(batches, n.pool.Get(digest))
	}
	return batches
}

func TestWhoeverProposesABusyBlockBeginsItAsForecast(t *testing.T) {
	for _, isAway := range []bool{false, true} {
		w, _ := forecasting(t, 4000, isAway)
		present := slices.DeleteFunc(slices.Clone(w.relays), func(n *node) bool { return n.paused })
		for _, proposer := range present {
			block := proposer.selectedBatches()
			for _, n := range present {
				if start := n.wholeHeadStart(); !start.Begins(uint64(w.now.UnixMilli()), block) || 2*CountOf(start.Batches) < CountOf(block) {
					t.Fatalf("first away %v: relay %d starts on %d of the %d of relay %d, or on others", isAway, n.index, CountOf(start.Batches), CountOf(block), proposer.index)
				}
			}
		}
	}
}

func TestAQuietBlockIsNotForecast(t *testing.T) {
	if _, first := forecasting(t, 20, false); first.pool.forecasts.of(0).time != 0 {
		t.Error("it is")
	}
}

func TestOnlyAForecasterCanAddToAForecastAndNobodyCanChangeIt(t *testing.T) {
	w, first := forecasting(t, 4000, false)
	victim := w.relays[(int(first.index)+1)%len(w.relays)]
	heard := victim.pool.forecasts.inForce()
	reversed := slices.Clone(heard.order)
	slices.Reverse(reversed)
	longer := forecast{0, heard.time, slices.Repeat(heard.order, 30)}
	for _, liar := range w.relays {
		lies := []forecast{{0, heard.time + 1, heard.order}, {0, heard.time, reversed}, {0, 0, nil}, {2, heard.time, nil}, longer}
		if liar == first {
			lies = lies[:len(lies)-1]
		}
		for _, lie := range lies {
			liar.sendTo(message{kind: kindForecast, forecast: lie}.encode(), victim)
		}
	}
	w.run(100 * ms)
	if now := victim.pool.forecasts.inForce(); now.time != heard.time || !slices.Equal(now.order, heard.order) {
		t.Fatal("a lie has changed the forecast")
	}
	first.sendTo(message{kind: kindForecast, forecast: longer}.encode(), victim)
	w.run(100 * ms)
	victim.wholeHeadStart()
	if load, block := victim.pool.forecasts.of(0).load, victim.pool.limits.block; load < block || load > block+MaxSize {
		t.Errorf("a list full of repeats has the ledger start on %d, and a block holds %d", load, block)
	}
}

func TestNoLedgerStartsOnATimeThatNoBlockCouldHave(t *testing.T) {
	start := uint64(epoch.UnixMilli())
	for time, slowBy := range map[uint64]time.Duration{
		math.MaxInt64: 0, math.MaxInt64 + 1: 0, math.MaxUint64: 0, 1: 0, start - 1: 0, start + 7000: 0, start + 3_600_000: time.Hour, start + 2001: 0,
	} {
		w, first := forecasting(t, 1000, true)
		victim := w.relays[(int(first.index)+1)%len(w.relays)]
		victim.slowBy = slowBy
		first.sendTo(ForecastOf(0, time, slotsOf(victim.pool.waitingSince(w.now))), victim)
		w.run(100 * ms)
		if got := victim.wholeHeadStart(); (got.Time == time) != (time == start+2001) {
			t.Errorf("with a forecast for %d it starts on %d", time, got.Time)
		}
	}
}

func TestALateBlockIsForecastForNearlyNow(t *testing.T) {
	w, first := forecasting(t, 20, false)
	for late, want := range map[time.Duration]time.Duration{-second: 0, second: 0, 3 * second: 2500 * ms} {
		if first.pool.now = w.now.Add(late); first.pool.forecastTime() != uint64(w.now.Add(want).UnixMilli()) {
			t.Errorf("%v after its slot, a block is not forecast for %v after", late, want)
		}
	}
}

func TestAProposerThatHasMissedItsTurnKeepsToItsStandIn(t *testing.T) {
	w := newStalledWorld(t, 9, smallBlocks)
	first := w.relays[w.network.Proposer(1, 0)]
	first.catchingUp = true
	w.after(1300*ms, func() { first.catchingUp = false })
	w.forecast(4000, first)
	start := w.relays[(int(first.index)+1)%len(w.relays)].wholeHeadStart()
	if first.pool.forecasts.of(0).rank == 0 || !start.Begins(first.pool.ForecastTime(), first.selectedBatches()) {
		t.Error("it has wasted the head start")
	}
}
