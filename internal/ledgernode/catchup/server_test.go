package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// hammer has each of the other nodes put a request to the first at its own interval,
// for five seconds, while the first takes itself for one of so many relays. It returns the MiB that each got.
func hammer(t *testing.T, relays int, intervals []time.Duration, patient stake.Set) (got []int) {
	c := newCluster(t, 1+len(intervals), keeping)
	c.extend(transfers(30_000))
	c.follow(1, c.nodes[0])
	c.nodes[0].Follow(c.now, c.network.Network, slices.Repeat([]stake.Index{1}, relays))
	c.run(time.Second)
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 10 * time.Millisecond {
		for i, n := range c.nodes[1:] {
			if elapsed%intervals[i] == 0 {
				n.Send(0, message{kind: askBatches, id: 1, height: 1, count: 100, patient: patient.Has(n.index)}.encode())
			}
		}
		c.run(10 * time.Millisecond)
	}
	c.run(2 * time.Second)
	for _, n := range c.nodes[1:] {
		got = append(got, n.received>>20)
	}
	return got
}

func TestTheBudgetHoldsAndFloodersStarveNobody(t *testing.T) {
	const flood = 10 * time.Millisecond
	got := hammer(t, 4, []time.Duration{flood, flood, flood, 500 * time.Millisecond}, stake.Set{})
	if total := got[0] + got[1] + got[2] + got[3]; total < 5*mostRate>>20 || total > 6*mostRate>>20 || got[3] != 10 {
		t.Fatalf("served %v MiB", got)
	}
}

// With many relays the budget is smaller, and only one or two requests may wait. So a peer that has had no more than
// the flooders can be told "busy" too. It asks again after its rest, and must get at least half of an equal share.
func TestASmallBudgetHoldsAndFloodersStarveNobody(t *testing.T) {
	const flood = 10 * time.Millisecond
	for relays, mebibytes := range map[int]int{160: 4, 320: 2} {
		got := hammer(t, relays, []time.Duration{flood, flood, flood, busyRest}, stake.Set{})
		if total := got[0] + got[1] + got[2] + got[3]; total < 5*mebibytes || total > 6*mebibytes+1 || 2*len(got)*got[3] < total {
			t.Errorf("with %d relays it served %v MiB", relays, got)
		}
	}
}

func TestALeafIsServedNothingUntilItIsToBeARelay(t *testing.T) {
	c := newCluster(t, 4, keeping)
	server, leaf := c.nodes[0], c.nodes[3]
	c.follow(70, server)
	c.leaves.Add(leaf.index)
	c.run(time.Second)
	for kind := askHoldings; kind.isRequest(); kind++ {
		before := server.sent
		server.Receive(c.now, leaf.index, message{kind: kind, id: 1, height: 64, count: 1}.encode())
		c.run(time.Second)
		if sent := server.sent - before; sent != len(message{kind: unavailable}.encode()) {
			t.Errorf("a request of kind %d got %d bytes", kind, sent)
		}
	}
	c.reach(leaf) // It has heard of the change before the others.
	c.run(2 * stuckAfter)
	if leaf.height() > 0 || server.banned.Len()+leaf.banned.Len() > 0 {
		t.Fatalf("it is at height %d, or someone is banned", leaf.height())
	}
	c.leaves = stake.Set{}
	must.Succeed(t, c.catchUp(leaf))
}

func TestRequestsAreRefusedRatherThanQueued(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.follow(1, c.nodes[0])
	server := c.nodes[0].server
	for id := range 100 {
		server.receive(c.now, 1, message{kind: askBlocks, id: uint64(id), height: 1, count: 1})
	}
	if len(server.waiting) != mostRate/rateForEachWaiting {
		t.Errorf("%d requests wait", len(server.waiting))
	}
}

func TestTheMoreRelaysThereAreTheLessEachServes(t *testing.T) {
	s := newServer(new(Config))
	for relays, want := range map[int]int{4: 16 << 20, 160: 4 << 20, 1500: 1 << 20} {
		now := time.Now()
		s.shareWith(relays)
		if s.charge(now, queued{by: 1}, want-requestCost); s.budget.freeAt.Sub(now) != time.Second-burstTime {
			t.Errorf("with %d relays, %d bytes take %v", relays, want, s.budget.freeAt.Sub(now)+burstTime)
		}
	}
}

func TestRepairsWaitForThoseWhoCatchUp(t *testing.T) {
	const flood = 10 * time.Millisecond
	if got := hammer(t, 4, []time.Duration{flood, flood, flood}, stake.SetOf(1, 2)); got[0]+got[1] > got[2]/8 {
		t.Fatalf("served %v MiB", got)
	}
}

func TestNonsenseIsRefusedAndHarmless(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.follow(20, c.nodes[0])
	for kind := askHoldings; kind.isRequest(); kind++ {
		for _, height := range []uint64{0, 16, 21, 1<<64 - 1} {
			for _, number := range []uint32{0, 1, 1<<32 - 1} {
				c.nodes[0].server.reply(message{kind: kind, height: height, index: number, count: 1})
				c.nodes[0].server.reply(message{kind: kind, height: height, count: number})
			}
		}
	}
	if gaps := c.nodes[0].Store.Gaps(); len(gaps) > 0 || c.catchUp(c.nodes[1]) != nil {
		t.Fatalf("the server has suffered; its gaps are %v", gaps)
	}
}
