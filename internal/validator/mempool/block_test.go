package mempool

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// newQuietWorld has no blocks and no gossip, so a batch goes only where a test sends it.
func newQuietWorld(t *testing.T, relays, leaves int, adjustments ...func(*genesis.File)) *world {
	w := newWorld(t, relays, leaves, adjustments...)
	w.stalled = true
	w.lose = func(_, _ stake.Index, m message) bool { return m.kind == kindInventory }
	w.run(second)
	return w
}

func (n *node) holds(digests ...chain.Hash) (holding chain.Holding) {
	n.do(func(s *state) { holding = s.holds(digests) })
	return holding
}

func (n *node) fetch(from *node, digests ...chain.Hash) {
	n.do(func(s *state) { s.fetch(digests, from.index) })
}

// pass makes so many empty blocks final at a node.
func (n *node) pass(blocks int) {
	for range blocks {
		n.run(n.interval())
		n.finalize(n.finalHeight+1, nil)
	}
}

func TestHolds(t *testing.T) {
	w := newQuietWorld(t, 4, 0, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 3 })
	n, liar := w.relays[0], w.relays[1]
	good, bad := w.plant(w.relays[2], sound, n), w.plant(liar, forged, n)
	w.run(second)
	for name, c := range map[string]struct {
		digests []chain.Hash
		want    chain.Holding
	}{
		"empty":    {nil, chain.Held},
		"good":     {[]chain.Hash{good}, chain.Held},
		"unknown":  {[]chain.Hash{good, {1}}, chain.Missing},
		"forged":   {[]chain.Hash{{1}, bad}, chain.Invalid},
		"repeated": {[]chain.Hash{good, good}, chain.Invalid},
		"too many": {[]chain.Hash{good, {1}, {2}, {3}}, chain.Invalid},
	} {
		if got := n.holds(c.digests...); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
	if !slices.Equal(n.banned, []stake.Index{liar.index}) || n.disk[bad] != nil {
		t.Errorf("banned %v, and stored %x", n.banned, n.disk[bad])
	}
}

func TestUnknownKeyIsNobodysFault(t *testing.T) {
	w := newQuietWorld(t, 4, 0)
	behind, ahead := w.relays[0], w.relays[1]
	ahead.knowsNewKey = true
	digest := w.plant(w.relays[2], newKey, behind, ahead)
	behind.fetch(ahead, digest)
	w.run(3 * second)
	if behind.holds(digest) != chain.Missing || len(behind.banned) > 0 {
		t.Fatalf("holds says %d, and %v are banned", behind.holds(digest), behind.banned)
	}
	behind.knowsNewKey = true
	w.until(10*second, "it is fetched again", func() bool { return behind.has(digest) })
}

func TestForgedOfferBansTheSenderAndIsNotBatched(t *testing.T) {
	w := newQuietWorld(t, 4, 1)
	for _, liar := range []*node{w.relays[1], w.leaves[0]} {
		item, _ := w.item(forged)
		liar.Send(w.relays[0].index, peer.Batch, message{kind: kindOffer, items: [][]byte{item}}.encode())
		w.run(second)
		if n := w.relays[0]; !slices.Contains(n.banned, liar.index) || len(n.disk) > 0 {
			t.Errorf("banned %v, with %d batches", n.banned, len(n.disk))
		}
	}
}

func TestLeafChecksBeforeItProposes(t *testing.T) {
	w := newQuietWorld(t, 4, 1)
	leaf := w.leaves[0]
	feed := w.nodes[leaf.state.feed.relay]
	good := w.plant(feed, sound, leaf)
	w.plant(feed, forged, leaf)
	w.run(second)
	leaf.do(func(s *state) { s.setProposing(true, nil) })
	w.plant(feed, forged, leaf)
	w.run(second)
	if got := leaf.state.selectBatches(nil); !slices.Equal(got, []chain.Hash{good}) || !slices.Contains(leaf.banned, feed.index) {
		t.Errorf("proposes %d batches, and banned %v", len(got), leaf.banned)
	}
}

func TestFetchHedgesPastSilentPeers(t *testing.T) {
	w := newQuietWorld(t, 6, 0)
	n := w.relays[0]
	digest := w.plant(w.relays[1], sound, w.relays[2:]...)
	w.relays[1].paused, w.relays[2].paused = true, true
	w.run(second)
	n.holds(digest)
	n.fetch(w.relays[1], digest)
	w.until(450*ms, "it is fetched", func() bool { return n.has(digest) })
	if !n.state.changed {
		t.Error("the core was not told")
	}
}

func TestLeafsBatchIsFetchedThroughItsUplink(t *testing.T) {
	w := newQuietWorld(t, 12, 1)
	leaf := w.leaves[0]
	uplink := w.nodes[leaf.state.feed.candidates[1]]
	far := w.nodes[leaf.state.feed.candidates[11]]
	digest := w.plant(w.nodes[leaf.state.feed.relay], sound, leaf)
	w.run(second)
	wants := 0
	w.lose = func(from, _ stake.Index, m message) bool { // only the first request gets through
		if from == far.index && m.kind == kindWant {
			wants++
			return wants > 1
		}
		return m.kind == kindInventory
	}
	far.fetch(uplink, digest)
	w.run(100 * ms)
	uplink.fetch(leaf, digest)
	w.until(300*ms, "the parked request is answered", func() bool { return far.has(digest) })
}

func TestLeafFetchesFromBeyondItsUplinksInTheEnd(t *testing.T) {
	w := newQuietWorld(t, 8, 1)
	leaf := w.leaves[0]
	candidates := leaf.state.feed.candidates
	digest := w.plant(w.nodes[candidates[7]], sound, w.nodes[candidates[6]])
	leaf.fetch(w.nodes[candidates[0]], digest)
	w.until(120*second, "it is fetched", func() bool { return leaf.has(digest) })
}

func TestRestartedNodeHoldsAndServesWhatItStored(t *testing.T) {
	w := newQuietWorld(t, 3, 0)
	n, asker := w.relays[0], w.relays[2]
	pending, final := w.plant(w.relays[1], sound, n), w.plant(w.relays[1], sound, n)
	w.run(second)
	n.finalize(1, []chain.Hash{final})
	n.boot()
	if got := n.state.selectBatches(nil); !slices.Equal(got, []chain.Hash{pending}) {
		t.Errorf("proposes %d batches", len(got))
	}
	asker.fetch(n, pending, final)
	w.until(200*ms, "both are served", func() bool { return asker.has(pending, final) })
}

func TestOnlyUnnamedBatchesExpire(t *testing.T) {
	w := newQuietWorld(t, 2, 0)
	n := w.relays[0]
	named, orphan := w.plant(w.relays[1], sound, n), w.plant(w.relays[1], sound, n)
	w.run(second)
	n.holds(named)
	for height := range uint64(200) { // a burst, as when catching up, ages nothing
		n.finalize(height+1, nil)
	}
	if !n.has(named, orphan) {
		t.Fatal("a burst of blocks expired a batch")
	}
	if n.pass(2 * pendingRounds); !n.has(named) || n.has(orphan) {
		t.Errorf("named: %v, orphan: %v", n.has(named), n.has(orphan))
	}
}

func TestFloodingRelayDisplacesNothing(t *testing.T) {
	w := newQuietWorld(t, 8, 0, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 16 })
	n := w.relays[0]
	for range 500 {
		w.plant(w.relays[1], sound, n)
		w.run(5 * ms)
	}
	honest, named := w.plant(w.relays[2], sound, n), w.plant(w.relays[1], sound, n)
	n.fetch(w.relays[1], named)
	w.run(second)
	if held := len(n.state.shelf.held); held > 32 || !n.has(honest, named) || n.state.shelf.congested() {
		t.Errorf("%d held; honest: %v, named: %v", held, n.has(honest), n.has(named))
	}
}

func TestFinalBatchIsNotProposedAgain(t *testing.T) {
	w := newQuietWorld(t, 3, 0)
	n, laggard := w.relays[0], w.relays[2]
	late := w.plant(w.relays[1], sound, n, laggard)
	n.finalize(1, []chain.Hash{late}) // before the batch arrives
	w.lose = nil
	w.run(5 * second)
	n.finalize(2, nil)
	n.boot() // and now it remembers nothing
	w.run(5 * second)
	if got := n.state.selectBatches(nil); len(got) > 0 {
		t.Fatal("it would be proposed again")
	}
	n.fetch(laggard, late)
	w.until(second, "a block that names it again can still be had", func() bool { return n.holds(late) == chain.Held })
}

func TestCheckpointDropsWhatItMayHaveCovered(t *testing.T) {
	w := newQuietWorld(t, 2, 0)
	n := w.relays[0]
	inPlay := w.plant(w.relays[1], sound, n)
	w.plant(w.relays[1], sound, n)
	w.run(second)
	n.holds(inPlay)
	n.finalize(100, nil)
	if got := n.state.selectBatches(nil); !slices.Equal(got, []chain.Hash{inPlay}) {
		t.Errorf("%d batches are left", len(got))
	}
}

func TestCensors(t *testing.T) {
	w := newQuietWorld(t, 20, 1, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 40 })
	relay, leaf := w.relays[19], w.leaves[0]
	var honest, tokens, all []chain.Hash
	for rank, batcher := range w.relays[:19] {
		for i := range 3 {
			digest := w.plant(batcher, sound, relay, w.nodes[leaf.state.feed.relay])
			all = append(all, digest)
			if rank >= 3 && rank < 8 { // the others show their batches to the committee alone
				honest = append(honest, digest)
			}
			if i == 0 {
				tokens = append(tokens, digest)
			}
		}
	}
	planted := w.now
	w.run(2 * second)
	inParent := map[chain.Hash]bool{}
	for _, digest := range all {
		inParent[digest] = true
	}
	for name, c := range map[string]struct{ got, want bool }{
		"empty":                    {relay.state.censors(nil, nil, w.now), true},
		"one batch a batcher":      {relay.state.censors(tokens, nil, w.now), true},
		"all that was shown to it": {relay.state.censors(honest, nil, w.now), false},
		"full":                     {relay.state.censors(all[17:], nil, w.now), false},
		"batches are too new":      {relay.state.censors(nil, nil, planted), false},
		"the parent has them":      {relay.state.censors(nil, inParent, w.now), false},
		"empty, at a leaf":         {leaf.state.censors(nil, nil, w.now), true},
		"partial, at a leaf":       {leaf.state.censors(tokens, nil, w.now), false},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %v", name, c.got)
		}
	}
}
