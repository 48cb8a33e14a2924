package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

type unread struct {
	message
	size int
}

// readSlowly has a node read its sockets in turn, once each gap and only so much.
func (n *node) readSlowly(bytesPerSecond int, gap time.Duration) {
	n.sockets = make([][]unread, len(n.nodes))
	from, budget := 0, 0
	var read func()
	read = func() {
		budget = min(budget, 0) + bytesPerSecond*int(gap/ms)/1000
		for ; budget > 0 && slices.ContainsFunc(n.sockets, func(socket []unread) bool { return len(socket) > 0 }); from = (from + 1) % len(n.nodes) {
			if socket := n.sockets[from]; len(socket) > 0 {
				n.sockets[from], budget = socket[1:], budget-socket[0].size
				n.do(func(s *state) { s.receive(stake.Index(from), socket[0].message) })
			}
		}
		n.after(gap, read)
	}
	read()
}

func TestASlowLeafDoesNotDrownInItsOwnRequests(t *testing.T) {
	for _, gap := range []time.Duration{10 * ms, 500 * ms} {
		for _, needed := range []time.Duration{2 * second, 5 * second, 10 * second} {
			w := newWorld(t, 20, 1)
			leaf := w.leaves[0]
			w.stalled = true
			w.lose = func(_, to stake.Index, m message) bool { return to == leaf.index && m.kind == kindBatch }
			w.load(200, 12*second, w.relays[19])
			w.run(13 * second)
			var block []chain.Hash
			size := 0
			for _, h := range w.relays[0].state.shelf.pending {
				block, size = append(block, h.Digest), size+len(h.Data)
			}
			w.lose = func(_, to stake.Index, m message) bool { return to == leaf.index && m.kind == kindInventory }
			leaf.readSlowly(size/int(needed/second), gap)
			leaf.show(block, w.relays[0].index)
			took := w.until(time.Minute, "the leaf holds the block", func() bool { return leaf.has(block...) })
			w.run(2 * needed)
			copies := float64(leaf.state.stats().ReceivedBytes) / float64(size)
			t.Logf("reading every %v, %d batches that need %v took %v and came %.1f times", gap, len(block), needed, took, copies)
			if took > 2*needed || copies > 2 {
				t.Fail()
			}
		}
	}
}

// offerBatch has a relay receive a batch of one new instruction from its batcher.
func (n *node) offerBatch(from *node, verdict byte) chain.Hash {
	item, _ := n.item(verdict)
	m, _ := decodeBatchMessage(batchPayload(Encode(from.index, 1, [][]byte{item})))
	n.do(func(s *state) { s.receiveBatch(from.index, m) })
	return m.digest
}

func TestWaitingBatchesAreCheckedTogetherAndJudgedApart(t *testing.T) {
	w := newWorld(t, 3, 0)
	slow, honest, forger := w.relays[0], w.relays[1], w.relays[2]
	waiting, catchUp := starve(slow)
	first, next := slow.offerBatch(honest, sound), slow.offerBatch(forger, sound)
	slow.do(func(*state) { (*waiting)[0]()() })
	if *waiting = (*waiting)[1:]; !slow.has(first, next) {
		t.Error("the first job left a batch waiting")
	}
	before, bad, after := slow.offerBatch(honest, sound), slow.offerBatch(forger, forged), slow.offerBatch(honest, sound)
	catchUp()
	if !slow.has(before, after) || slow.has(bad) || !slices.Equal(slow.banned, []stake.Index{forger.index}) {
		t.Errorf("the sound batches are held: %t; the forged one: %t; banned: %v", slow.has(before, after), slow.has(bad), slow.banned)
	}
}

func TestTheBatchesThatABlockNamesAreCheckedFirst(t *testing.T) {
	w := newWorld(t, 2, 0)
	slow, other := w.relays[0], w.relays[1]
	waiting, _ := starve(slow)
	var items [][]byte
	for range maxLot {
		item, _ := w.item(sound)
		items = append(items, item)
	}
	bulk, _ := decodeBatchMessage(batchPayload(Encode(other.index, 0, items)))
	slow.do(func(s *state) { s.receiveBatch(other.index, bulk) })
	named := slow.offerBatch(other, sound)
	slow.show([]chain.Hash{named}, other.index)
	if slow.do(func(*state) { (*waiting)[0]()() }); !slow.has(named) || slow.has(bulk.digest) {
		t.Error("the named batch waited behind an older one")
	}
}

func TestARelayChecksNoBatchThatAQuorumHasRatified(t *testing.T) {
	w := newWorld(t, 2, 0)
	slow, other := w.relays[0], w.relays[1]
	_, catchUp := starve(slow)
	ratified, proposed := slow.offerBatch(other, sound), slow.offerBatch(other, forged)
	slow.do(func(s *state) {
		s.fetchRatified([]chain.Hash{ratified})
		s.fetch([]chain.Hash{proposed}, other.index)
	})
	catchUp()
	if !slow.has(ratified) || slow.has(proposed) {
		t.Errorf("the ratified batch is held: %t; the forged one: %t", slow.has(ratified), slow.has(proposed))
	}
	checked, late := slow.checked, slow.offerBatch(other, sound)
	slow.do(func(s *state) { s.fetchRatified([]chain.Hash{late}) })
	if catchUp(); !slow.has(late) || slow.checked != checked {
		t.Error("a ratified batch was checked")
	}
}
