package mempool

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// pushBulk gives a relay batches of about 120 KB for another's bulk lane.
func (n *node) pushBulk(batcher *node, round uint64, count int) (digests []chain.Hash) {
	for range count {
		slot := NewSlot(round, batcher.index, true, batcher.made)
		batcher.made++
		batch := n.signedBatch(slot, n.dispatched(n.enclose(n.makeUpMany(uint64(batcher.index), 1400)...), batcher.index))
		n.do(func() { n.pool.Receive(n.now, batcher.index, PushOf(nil, batch)) })
		digests = append(digests, sha256.Sum256(Unsigned(batch)))
	}
	return digests
}

func countAmong(selected, digests []chain.Hash) int {
	return len(slices.DeleteFunc(slices.Clone(digests), func(digest chain.Hash) bool { return !slices.Contains(selected, digest) }))
}

// reopen has a relay start again, on a chain that has stood still for a minute.
func (n *node) reopen() {
	n.run(time.Minute)
	n.finalHeight = 4
	n.boot()
}

func TestInABacklogNewLanesPassNoOldOneAndAnOldOneShutsOutNoOther(t *testing.T) {
	w := newStalledWorld(t, 24, smallBlocks)
	n := w.relays[0]
	old := slices.Concat(n.pushBulk(w.relays[1], 0, 8), n.pushBulk(w.relays[2], 0, 8), n.pushBulk(w.relays[3], 0, 8), n.pushBulk(w.relays[4], 0, 8))
	var fresh []chain.Hash
	for _, batcher := range w.relays[5:] {
		w.run(10 * ms)
		fresh = append(fresh, n.pushBulk(batcher, 0, 2)...)
	}
	w.run(second)
	selected := n.pool.Select(w.now, nil)
	if byAge, byDepth := countAmong(selected, old), countAmong(selected, fresh); 3*(byAge+1) < 2*len(selected) || 5*byDepth < len(selected) {
		t.Errorf("a block has %d of %d old batches, and %d of %d new ones", byAge, len(old), byDepth, len(fresh))
	}
}

func TestABatchIsNoOlderForClaimingAnEarlierRound(t *testing.T) {
	taken := func(claimed uint64) int {
		w := newStalledWorld(t, 12, smallBlocks)
		n := w.relays[0]
		n.finalHeight = 20
		n.boot()
		for _, batcher := range w.relays[1:11] {
			n.pushBulk(batcher, 10, 5)
		}
		last := n.pushBulk(w.relays[11], claimed, 5)
		w.run(second)
		return countAmong(n.pool.Select(w.now, nil), last)
	}
	if honest, lying := taken(10), taken(0); lying > honest || honest == 5 {
		t.Errorf("a block takes %d of the newest batches, and %d if they lie", honest, lying)
	}
}

func TestARelayThatHasJustOpenedItsLedgerProposesOnlyOnceItHasSomethingOrAfterABoundedWait(t *testing.T) {
	for name, test := range map[string]struct {
		batches        int
		checksAt, want time.Duration
	}{
		"nothing waits":        {0, 0, idleWarming},
		"a backlog":            {5, 0, leastWarming},
		"checks that are slow": {5, 1500 * ms, 1500 * ms},
		"checks that hang":     {5, time.Hour, mostWarming},
	} {
		w := newStalledWorld(t, 4, smallBlocks)
		n := w.relays[0]
		n.reopen()
		began := w.now
		n.busyUntil = began.Add(test.checksAt)
		n.pushBulk(w.relays[1], 2, test.batches)
		var ended time.Time
		n.pool.Changed = func(now time.Time) { ended = now }
		n.do(func() { n.pool.AwaitsChecks(w.now) })
		if w.run(10 * second); ended.Sub(began) < test.want || ended.Sub(began) > test.want+100*ms {
			t.Errorf("%s: it waits %v, not %v", name, ended.Sub(began), test.want)
		}
	}
}

func TestOnlyTheBlockThatEndsAStallIsSmall(t *testing.T) {
	w := newStalledWorld(t, 8, smallBlocks)
	n := w.relays[0]
	n.reopen()
	for _, batcher := range w.relays[1:] {
		n.pushBulk(batcher, 2, 6)
	}
	w.run(second)
	first := &chain.Block{Header: chain.Header{Height: 5}, Batches: n.pool.Select(w.now, nil)}
	if load := n.pool.shelf.knownLoad(first); load == 0 || load > 2*n.pool.limits.block/firstShare || !n.pool.Full(first) {
		t.Errorf("the first block has %d bytes, and counts as full: %t", load, n.pool.Full(first))
	}
	if second := n.pool.Select(w.now, []*chain.Block{first}); len(second) < 3*len(first.Batches) {
		t.Errorf("blocks have %d batches, and then %d", len(first.Batches), len(second))
	}
}

func TestARelayWhoseChecksHaveLongLaggedProposesNoEmptyBlockButAFreshFloodDelaysNone(t *testing.T) {
	for lag, want := range map[time.Duration]bool{500 * ms: false, 2500 * ms: true} {
		w := newStalledWorld(t, 4, smallBlocks)
		n := w.relays[0]
		w.run(time.Minute)
		n.busyUntil = w.now.Add(time.Hour)
		n.pushBulk(w.relays[1], 0, 5)
		w.run(lag)
		n.pool.Ratified(w.now, []*chain.Block{{Header: chain.Header{Height: 1}}})
		if waits := n.pool.AwaitsChecks(w.now); waits != want || n.pool.AwaitsChecks(w.now.Add(mostWarming)) {
			t.Errorf("after a lag of %v it waits: %t, or it does for too long", lag, waits)
		}
	}
}
