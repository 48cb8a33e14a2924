package mempool

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

func (n *node) propose(proposing bool, ordered ...chain.Hash) {
	set := map[chain.Hash]bool{}
	for _, digest := range ordered {
		set[digest] = true
	}
	n.do(func(s *state) { s.setProposing(proposing, set) })
}

func (n *node) selection() (digests []chain.Hash) {
	n.do(func(s *state) { digests = s.selectBatches(s.proposal.ordered) })
	return digests
}

func TestALeafTakesSignaturesOnlyForWhatItMayPropose(t *testing.T) {
	w := newQuietWorld(t, 4, 1)
	leaf := w.leaves[0]
	plant := func(wait bool) chain.Hash {
		digest := w.plant(w.nodes[leaf.state.feed.candidates[3]], sound, w.nodes[leaf.state.feed.relay])
		if wait {
			w.run(second)
		}
		return digest
	}
	ordered, before, crossing := plant(true), plant(true), plant(false)
	leaf.propose(true, ordered)
	w.run(second)
	during := plant(true)
	if got := leaf.selection(); !slices.Equal(got, []chain.Hash{before, crossing, during}) || leaf.checked != 3 {
		t.Errorf("proposes %d batches, and checked %d", len(got), leaf.checked)
	}
	leaf.propose(false)
	w.run(second)
	after := plant(true)
	for _, digest := range []chain.Hash{ordered, after} {
		if leaf.state.shelf.held[digest].signed() {
			t.Errorf("%s came signed", digest)
		}
	}
	for digest, data := range leaf.disk {
		if !bytes.Equal(data, Bare(data)) {
			t.Errorf("%s was stored signed", digest)
		}
	}
}

func TestALeafLeavesOutABatchWhoseSignaturesItsFeedWithholds(t *testing.T) {
	w := newQuietWorld(t, 4, 1)
	leaf := w.leaves[0]
	feed := w.nodes[leaf.state.feed.relay]
	good := w.plant(w.nodes[leaf.state.feed.candidates[3]], sound, feed)
	w.run(second)
	item, _ := w.item(forged)
	feed.Send(leaf.index, peer.Batch, batchPayload(Bare(Encode(feed.index, 0, [][]byte{item}))))
	w.run(second)
	if leaf.propose(true); len(leaf.selection()) != 2 {
		t.Error("at short notice it should propose on trust")
	}
	if w.run(second); !slices.Equal(leaf.selection(), []chain.Hash{good}) {
		t.Errorf("proposes %d batches", len(leaf.selection()))
	}
}

func TestALeafGetsSignaturesFromItsNextFeed(t *testing.T) {
	w := newQuietWorld(t, 4, 1)
	leaf := w.leaves[0]
	digest := w.plant(w.nodes[leaf.state.feed.candidates[3]], sound, w.relays...)
	w.run(second)
	w.nodes[leaf.state.feed.relay].kill()
	leaf.propose(true)
	if w.run(second); !slices.Equal(leaf.selection(), []chain.Hash{digest}) {
		t.Error("it would leave the batch out")
	}
}

func TestARelayHoldsNothingBare(t *testing.T) {
	w := newQuietWorld(t, 3, 0)
	n, liar := w.relays[0], w.relays[1]
	item, _ := w.item(forged)
	payload := batchPayload(Bare(Encode(liar.index, 0, [][]byte{item})))
	n.fetch(liar, digestOf(payload))
	liar.Send(n.index, peer.Batch, payload)
	if w.run(second); n.holds(digestOf(payload)) != chain.Missing || len(n.disk) > 0 {
		t.Error("it took a batch that it could not check")
	}
}

// Or anyone could get a sound batch condemned, by sending it on with other signatures.
func TestWrongSignaturesAreTheSendersFaultAlone(t *testing.T) {
	item, _ := newWorld(t, 1, 0).item(sound)
	payload := batchPayload(Encode(stake.Index(0), 0, [][]byte{item}))
	changed := slices.Clone(payload)
	changed[len(changed)-1]++
	for _, spoiled := range [][]byte{changed, payload[:len(payload)-1], append(slices.Clone(payload), 0)} {
		if _, err := decodeMessage(spoiled); !errors.Is(err, errWrongSignatures) {
			t.Errorf("got %v", err)
		}
	}
}

func TestOnlyTheSignaturesThatWereCheckedAreVouchedFor(t *testing.T) {
	w := newQuietWorld(t, 2, 0)
	entry, other := w.relays[0], w.relays[1]
	item, _ := w.item(sound)
	entry.do(func(s *state) { s.submit([][]byte{item}, nil) })
	w.run(second)
	forgery := append(slices.Clone(item[:len(item)-1]), forged)
	for _, n := range []*node{entry, other} {
		if !n.state.vouches(item) || n.state.vouches(forgery) {
			t.Errorf("validator %d vouches for the item: %t, and the forgery: %t", n.index, n.state.vouches(item), n.state.vouches(forgery))
		}
	}
	payload := batchPayload(Encode(other.index, 0, [][]byte{forgery}))
	other.Send(entry.index, peer.Batch, payload)
	if w.run(second); entry.holds(digestOf(payload)) != chain.Invalid {
		t.Error("a forgery passed as the copy that had entered there")
	}
}
