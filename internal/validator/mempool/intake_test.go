package mempool

import "testing"

// starve leaves a node's jobs waiting until the returned function runs them all.
func starve(n *node) (waiting *[]job, catchUp func()) {
	waiting = new([]job)
	n.state.start = func(_ lane, j job) bool {
		*waiting = append(*waiting, j)
		return true
	}
	return waiting, func() {
		for ; len(*waiting) > 0; *waiting = (*waiting)[1:] {
			n.do(func(*state) { (*waiting)[0]()() })
		}
	}
}

func TestOffersDoNotCrowdOutBatchesOnARelayThatIsBehind(t *testing.T) {
	w := newWorld(t, 2, 0)
	slow, other := w.relays[0], w.relays[1]
	waiting, catchUp := starve(slow)
	var offered [][]byte
	for range 1000 {
		item, _ := w.item(sound)
		offered = append(offered, item)
		slow.do(func(s *state) { s.receiveOffer(other.index, [][]byte{item}) })
	}
	item, _ := w.item(sound)
	m, _ := decodeBatchMessage(batchPayload(Encode(other.index, 1, [][]byte{item})))
	slow.do(func(s *state) { s.receiveBatch(other.index, m) })
	if len(*waiting) != 2 || slow.state.vouches(item) {
		t.Fatalf("%d jobs wait, and the unchecked batch is vouched for: %t", len(*waiting), slow.state.vouches(item))
	}
	catchUp()
	if !slow.state.vouches(item) {
		t.Error("the batch is not held")
	}
	for i, item := range offered {
		if !slow.state.vouches(item) && !slow.state.cutter.keys[slow.state.key(item)] {
			t.Fatalf("offer %d was lost", i)
		}
	}
}

func TestACopyIsNotBatchedWhileTheFirstWaitsToBeStored(t *testing.T) {
	w := newWorld(t, 2, 0)
	slow := w.relays[0]
	_, catchUp := starve(slow)
	item, _ := w.item(sound)
	slow.do(func(s *state) {
		s.collect(item)
		s.cut()
		s.collect(item)
	})
	catchUp()
	if c := slow.state.cutter; len(c.items)+len(c.keys) > 0 {
		t.Errorf("%d items and %d keys are left for the next batch", len(c.items), len(c.keys))
	}
}
