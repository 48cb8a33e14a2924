package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// All times in these tests are simulated, so they say nothing of the machine's speed.
const (
	ms     = time.Millisecond
	second = time.Second
)

// copiesReceived is the worst ratio, at any running validator, of batch bytes received to new ones.
func (w *world) copiesReceived() (worst float64) {
	for _, n := range w.nodes {
		if stats := n.state.stats(); !n.paused && stats.ReceivedBytes > 0 {
			worst = max(worst, float64(stats.ReceivedBytes)/float64(stats.ReceivedBytes-stats.DuplicateBytes))
		}
	}
	return worst
}

// expectDrained checks that running validators have nothing left to do, and
// that each stored every batch that a block named.
func (w *world) expectDrained() {
	w.Helper()
	for _, n := range w.nodes {
		if n.paused {
			continue
		}
		s := n.state
		if len(s.shelf.held)+len(s.shelf.index)+len(s.shelf.shares)+len(s.wants)+len(s.entry.outstanding) > 0 ||
			s.shelf.backlog != 0 || s.entry.outstandingBytes != 0 || s.entry.unbatchedBytes != 0 {
			w.Fatalf("validator %d is left with %d batches and %+v", n.index, len(s.shelf.held), s.stats())
		}
		for digest := range w.named {
			if n.disk[digest] == nil {
				w.Fatalf("validator %d never got a block's batch", n.index)
			}
		}
	}
}

func TestHealthyNetworkSendsEverythingOnce(t *testing.T) {
	w := newWorld(t, 20, 60)
	w.load(500, 10*second, w.relays[0], w.relays[15], w.leaves[0])
	w.run(20 * second)
	w.expectWithin(w.interval()+400*ms, included)
	w.expectDrained()
	if copies := w.copiesReceived(); copies > 1.02 || w.copies > 0 {
		t.Errorf("a validator got each batch %.2f times, and blocks held %d copies", copies, w.copies)
	}
	if perBlock := len(w.named) / 5; perBlock > 80 {
		t.Errorf("%d batches a block", perBlock)
	}
	if w.leaves[1].checked > 0 || w.relays[19].checked < len(w.transfers) {
		t.Errorf("a leaf checked %d instructions and a relay %d", w.leaves[1].checked, w.relays[19].checked)
	}
}

func TestTinyNetworks(t *testing.T) {
	for _, size := range [][2]int{{1, 0}, {1, 3}, {2, 0}, {4, 0}} {
		w := newWorld(t, size[0], size[1])
		w.load(20, 4*second, w.nodes...)
		w.run(14 * second)
		w.expectWithin(600*ms, batched)
		w.expectDrained()
	}
}

// submitCopies has an instruction enter at three nodes every 10 ms for five
// heights, for as long as the time until the next opening is as wanted.
func submitCopies(t *testing.T, wanted func(untilOpening time.Duration) bool) *world {
	w := newWorld(t, 20, 10)
	for range 1000 {
		if wanted(w.interval() - w.now.Sub(epoch)%w.interval()) {
			w.submit(w.relays[3], w.relays[17], w.leaves[0])
		}
		w.run(10 * ms)
	}
	w.run(12 * second)
	w.expectDrained()
	return w
}

func TestCopiesFromDifferentNodesAreBatchedOnce(t *testing.T) {
	w := submitCopies(t, func(untilOpening time.Duration) bool { return untilOpening > 250*ms })
	w.expectWithin(w.interval(), included)
	if w.copies > 0 {
		t.Errorf("blocks held %d copies", w.copies)
	}
}

// Without the trade there are no copies, and 48 of the 1,000 miss their block.
func TestTheLastMomentsTradeSomeCopiesForMakingTheBlock(t *testing.T) {
	w := submitCopies(t, func(time.Duration) bool { return true })
	w.expectWithin(w.interval()+100*ms, included)
	missed := slices.DeleteFunc(w.waits(included), func(wait time.Duration) bool { return wait <= w.interval() })
	if total := len(w.transfers); w.copies > total/10 || len(missed) > total/50 {
		t.Errorf("of %d instructions, %d missed their block, and blocks held %d copies", total, len(missed), w.copies)
	}
}

func TestCopyOfWhatIsAlreadyBatchedIsAnsweredAtOnce(t *testing.T) {
	w := newWorld(t, 10, 5)
	item, _ := w.item(sound)
	w.relays[0].do(func(s *state) { s.submit([][]byte{item}, nil) })
	w.run(second)
	for _, n := range []*node{w.relays[9], w.leaves[0]} {
		called := false
		n.do(func(s *state) { s.submit([][]byte{item}, func() { called = true }) })
		if !called {
			t.Errorf("validator %d is waiting for a batch that it holds", n.index)
		}
	}
}

func TestBatchersFailTogether(t *testing.T) {
	pause := func(n *node) { n.paused = true }
	for name, c := range map[string]struct {
		count int
		fail  func(*node)
		limit time.Duration
	}{
		"killed":             {8, (*node).kill, 900 * ms},
		"paused":             {8, pause, 1300 * ms},
		"paused, spares too": {24, pause, 1300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 40, 0)
			w.load(400, 8*second, w.relays[37:]...)
			w.run(3100 * ms)
			for _, n := range w.relays[:c.count] {
				c.fail(n)
			}
			w.run(15 * second)
			w.expectWithin(c.limit, batched)
			w.expectWithin(w.interval()+c.limit, included)
		})
	}
}

func TestLoneInstructionGetsPastPausedBatchers(t *testing.T) {
	w := newWorld(t, 40, 0)
	for _, n := range w.relays[:20] {
		n.paused = true
	}
	w.submit(w.relays[39])
	w.run(6 * second)
	w.expectWithin(1300*ms, batched)
}

func TestResumedBatchersAreUsedAgain(t *testing.T) {
	w := newWorld(t, 12, 0)
	entry, batcher := w.relays[11], w.relays[0]
	w.load(200, 12*second, entry)
	batcher.paused = true
	w.run(5 * second)
	batcher.resume()
	w.until(1500*ms, "the batcher is trusted", func() bool { return !entry.state.suspected(batcher.index) })
}

func TestRelaysThatAnswerButDropOffersAreShunned(t *testing.T) {
	w := newWorld(t, 20, 4)
	leaf := w.leaves[0]
	censors := []stake.Index{w.relays[0].index, w.relays[1].index, w.relays[2].index, leaf.state.feed.relay}
	dropped := 0
	w.lose = func(_, to stake.Index, m message) bool {
		if m.kind == kindOffer && slices.Contains(censors, to) {
			dropped += len(m.items)
			return true
		}
		return false
	}
	w.load(100, 40*second, w.relays[19], leaf)
	w.run(50 * second)
	w.expectWithin(3*second, batched)
	if dropped > len(w.transfers)/4 {
		t.Errorf("%d of %d went to censors", dropped, len(w.transfers))
	}
}

func TestIsolatedRelayKeepsItsInstructionsUntilTheHeal(t *testing.T) {
	w := newWorld(t, 12, 0)
	alone := w.relays[5]
	alone.absent = true
	w.lose = func(from, to stake.Index, _ message) bool { return from == alone.index || to == alone.index }
	transfer := w.submit(alone)
	w.run(30 * second) // long enough for its own batch to expire
	if !transfer.batched.IsZero() {
		t.Fatal("reported as batched, though no other validator has it")
	}
	w.lose = nil
	w.run(30 * second)
	w.expectWithin(36*second, included)
	w.expectWithin(36*second, batched)
	w.expectDrained()
}

func TestGossipSpreadsABatchShownToOneRelay(t *testing.T) {
	w := newWorld(t, 30, 10)
	w.stalled = true
	digest := w.plant(w.relays[0], sound, w.relays[7])
	w.relays[0].paused = true
	w.until(10*second, "all have it", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.paused && !n.has(digest) })
	})
}

func TestLeafIsNotFooledByABatchThatOnlyItWasShown(t *testing.T) {
	w := newWorld(t, 10, 1)
	leaf := w.leaves[0]
	liar := w.nodes[leaf.state.feed.relay]
	w.lose = func(from, to stake.Index, m message) bool {
		if from == leaf.index && to == liar.index && m.kind == kindOffer {
			liar.state.push(leaf.index, batchPayload(Encode(liar.index, 0, m.items)))
			return true
		}
		return false
	}
	w.submit(leaf)
	w.run(12 * second)
	w.expectWithin(4*w.interval(), included)
}

func TestLeavesMoveOffASilentFeed(t *testing.T) {
	w := newWorld(t, 20, 100)
	w.load(300, 12*second, w.relays[19])
	w.run(3100 * ms)
	for _, n := range w.relays[10:16] {
		n.paused = true
	}
	orphans := func() bool {
		return slices.ContainsFunc(w.leaves, func(n *node) bool { return w.nodes[n.state.feed.relay].paused })
	}
	if !orphans() {
		t.Fatal("no leaf lost its feed")
	}
	t.Log("all had moved after", w.until(900*ms, "every leaf has a live feed", func() bool { return !orphans() }))
	w.run(20 * second)
	w.expectDrained()
	if copies := w.copiesReceived(); copies > 1.3 {
		t.Errorf("a validator got each batch %.2f times", copies)
	}
}

func TestLeafMovesOffAFeedThatWithholds(t *testing.T) {
	w := newWorld(t, 10, 1)
	leaf := w.leaves[0]
	feed := leaf.state.feed.relay
	w.lose = func(from, to stake.Index, m message) bool {
		if from == feed && to == leaf.index && m.kind == kindBatch {
			w.nodes[feed].state.send(to, message{kind: kindBeat, number: 2000})
			return true
		}
		return false
	}
	w.load(200, 8*second, w.relays[0])
	w.until(7*second, "the leaf has another feed", func() bool { return leaf.state.feed.relay != feed })
}

func TestPausedLeafDoesNotBlameItsFeed(t *testing.T) {
	w := newWorld(t, 10, 1)
	leaf := w.leaves[0]
	feed := leaf.state.feed.relay
	w.load(200, 8*second, w.relays[0])
	w.run(second)
	leaf.paused = true
	w.run(second)
	leaf.paused = false
	leaf.do((*state).tick) // the timer beats the socket
	leaf.resume()
	if w.run(second); leaf.state.feed.relay != feed {
		t.Error("the leaf changed its feed")
	}
}

func TestLossyNetworkLosesNoInstruction(t *testing.T) {
	w := newWorld(t, 12, 12)
	count := 0
	w.lose = func(stake.Index, stake.Index, message) bool { count++; return mix(uint64(count))%10 == 0 }
	w.load(200, 10*second, w.relays[11], w.leaves[0])
	w.run(60 * second)
	w.waits(included)
	w.expectDrained()
}

func TestNonceReachesABlock(t *testing.T) {
	w := newWorld(t, 10, 2)
	leaf, nonce := w.leaves[0], Nonce{1, 2, 3}
	leaf.do(func(s *state) { s.setUplinks(nil); s.announce(nonce) })
	w.until(3*second, "a block has the nonce", func() bool {
		return slices.ContainsFunc(w.last, func(digest chain.Hash) bool {
			return slices.Contains(w.relays[0].state.shelf.held[digest].Nonces, nonce)
		})
	})
	w.run(30 * second)
	w.expectDrained()
}

func TestStallKeepsMemoryAndTrafficFlat(t *testing.T) {
	w := newWorld(t, 8, 2)
	w.stalled = true
	w.load(10, 10*time.Minute, w.relays[0], w.leaves[0])
	w.run(time.Minute)
	before := w.relays[1].state.stats()
	w.run(8 * time.Minute)
	if after := w.relays[1].state.stats(); after != before || before.PendingBatches == 0 {
		t.Errorf("%+v became %+v", before, after)
	}
	if !w.transfers[len(w.transfers)-1].refused {
		t.Error("a stalled node took a submission")
	}
	w.stalled = false
	w.run(90 * second)
	w.transfers = slices.DeleteFunc(w.transfers, func(t *transfer) bool { return t.refused })
	w.waits(included)
	w.expectDrained()
}

func TestOverloadIsRefusedAtTheDoorAndNothingTakenIsLost(t *testing.T) {
	w := newWorld(t, 4, 0, func(f *genesis.File) { f.Parameters.MaxBlockBytes, f.Parameters.MaxBlockBatches = 1<<20, 64 })
	w.load(8000, 8*second, w.relays...) // blocks hold under half of that
	for range 40 {
		w.run(second)
		if sh := &w.relays[0].state.shelf; sh.backlog > sh.maxBacklog*5/4 {
			t.Fatalf("a backlog of %d", sh.backlog)
		}
	}
	submitted := len(w.transfers)
	if w.transfers = slices.DeleteFunc(w.transfers, func(t *transfer) bool { return t.refused }); len(w.transfers) == submitted {
		t.Error("nothing was refused")
	}
	w.waits(included)
	w.expectDrained()
}

// BenchmarkTwoThousand reports what the design costs at full size, in
// simulated time and without CPU or bandwidth limits, when 30% of stake pauses.
func BenchmarkTwoThousand(b *testing.B) {
	stakes, err := stake.Generate("solana", 2000, 1)
	if err != nil {
		b.Fatal(err)
	}
	for name, order := range map[string]func(*world) []stake.Index{
		"healthy":  func(*world) []stake.Index { return nil },
		"largest":  func(w *world) []stake.Index { return w.network.Table.Largest() },
		"batchers": func(w *world) []stake.Index { return w.network.Relays() },
		"region": func(w *world) []stake.Index {
			return slices.DeleteFunc(slices.Clone(w.network.Table.Largest()), func(v stake.Index) bool { return v%3 != 0 })
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w := newWorldOf(b, stakes)
				reportOutage(b, w, stakes, order(w))
			}
		})
	}
}

func reportOutage(b *testing.B, w *world, stakes []uint64, order []stake.Index) {
	var total, gone uint64
	for _, amount := range stakes {
		total += amount
	}
	victims := map[*node]bool{}
	for _, v := range order {
		if gone += stakes[v]; gone <= total/10*3 {
			victims[w.nodes[v]] = true
		}
	}
	entries := slices.DeleteFunc(slices.Clone(w.relays), func(n *node) bool { return victims[n] })
	w.load(3000, 20*second, entries[len(entries)-8:]...)
	w.run(7700 * ms)
	for n := range victims {
		n.paused = true
	}
	w.run(2300 * ms)
	for _, n := range w.nodes {
		n.sent = 0
	}
	w.run(10 * second)
	busiest := slices.MaxFunc(w.nodes, func(a, b *node) int { return a.sent - b.sent })
	b.ReportMetric(float64(busiest.sent)/10e6, "busiest-MB/s")
	w.run(6 * second)
	waits := w.waits(included)
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms-to-proposal")
	b.ReportMetric(float64(slices.Max(waits).Milliseconds()), "worst-ms-to-proposal")
	b.ReportMetric(float64(slices.Max(w.waits(batched)).Milliseconds()), "worst-ms-to-batch")
	b.ReportMetric(w.copiesReceived(), "worst-copies")
	b.ReportMetric(float64(len(w.named))/10, "batches/block")
}

func TestLeavesReturnToAFeedThatComesBack(t *testing.T) {
	w := newWorld(t, 10, 20)
	leaf := w.leaves[0]
	w.load(100, 20*second, w.leaves[1])
	w.run(2 * second)
	home := w.nodes[leaf.state.feed.home]
	home.paused = true
	w.until(2*second, "the leaf has another feed", func() bool { return leaf.state.feed.relay != home.index })
	w.run(2 * second)
	home.resume()
	w.until(12*second, "the leaf is back", func() bool { return leaf.state.feed.relay == home.index })
}

func TestABacklogIsOfferedAWindowAtATime(t *testing.T) {
	w := newWorld(t, 20, 0)
	entry := w.relays[19]
	for range 5 * leastWindow {
		w.submit(entry)
	}
	w.run(10 * ms)
	if offered := len(entry.state.entry.offered); offered != leastWindow {
		t.Fatalf("%d items were offered at once", offered)
	}
	w.run(12 * second)
	w.expectDrained()
	if e := entry.state.entry; e.inFlight != 0 || e.window <= leastWindow {
		t.Fatalf("%d items are still in flight, and the window is %d", e.inFlight, e.window)
	}
}
