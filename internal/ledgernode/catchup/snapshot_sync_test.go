package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// These are the figures of 38 relays among 198. Those that fetched were back in 45 s, and those that replayed in up to 105.
func TestAnEmptyRelayFetchesTheDeepBookAndDoesNotReplayIt(t *testing.T) {
	s := &syncSession{Service: newCluster(t, 4, keeping).nodes[0].Service}
	s.fetcher.all = nil
	for i := range 198 {
		has := holdings{oldest: 1}
		if i >= 38 {
			has.newest, has.checkpoint = 365, 360
		}
		s.fetcher.all = append(s.fetcher.all, &source{holdings: has})
	}
	manifest, errand := &replica.Manifest{Height: 360}, replica.Errand{Whole: true, Fetched: 529e6, Loaded: 529e6, SkippedRefs: 2_100_000}
	if replaying, fetching := s.costOfReplay(manifest, errand), s.costOfSnapshotSync(manifest, errand); replaying < 2*fetching {
		t.Errorf("it expects %v of replaying, and %v of fetching", replaying, fetching)
	}
}

func TestABulkRequestCostsTheBudgetLess(t *testing.T) {
	now := time.Now()
	for bulk, want := range map[bool]time.Duration{false: 2 * time.Second, true: time.Second} {
		s := newServer(new(Config))
		if s.charge(now, queued{1, message{kind: askState, bulk: bulk}}, 2*mostRate); (s.budget.freeAt.Sub(now) + burstTime).Truncate(time.Second) != want {
			t.Errorf("with bulk %v the budget is spent for %v", bulk, s.budget.freeAt.Sub(now))
		}
	}
}

// newNight has so many trades fall due at height 12, and a chain of 20.
func newNight(t *testing.T, trades int) *cluster {
	var holdings []ledger.Holding
	for number := range trades {
		account := instruction.Account{Member: uint64(number % 4), ID: fmt.Sprint("night", number)}
		holdings = append(holdings, ledger.Holding{Account: account, Asset: "USD", Quantity: 1 << 40}, ledger.Holding{Account: account, Asset: ledgertest.Bonds[0], Quantity: 1 << 40})
	}
	c := foundCluster(t, 4, keeping, 8, holdings...)
	c.extend(nil)
	now, step := int64(c.finals[0].Time), c.network.Parameters.BlockInterval.Duration().Milliseconds()
	var night [][]byte
	for number := range trades {
		night = append(night, append(ledgertest.Body(instruction.Instruction{Kind: instruction.DVP, Ref: fmt.Sprint("night", number), Expiry: now + 60_000,
			From: holdings[2*number].Account, To: holdings[(number+4)%trades*2].Account, ISIN: ledgertest.Bonds[0], Quantity: uint64(1 + number), Currency: "USD",
			Amount: uint64(1 + number), Schedule: instruction.Schedule{Due: now + 11*step}}, nil), make([]byte, 64)...))
	}
	c.extend(nil)
	for some := range slices.Chunk(night, 25_000) {
		c.extend(some)
	}
	for len(c.finals) < 20 {
		c.extend(nil)
	}
	return c
}

// The night's blocks have no instructions, and its checkpoint is less than an interval ahead.
func TestARelayThatReturnsInANightSkipsToItsCheckpointUnlessItIsNearlyThere(t *testing.T) {
	testkit.Slow(t)
	c := newNight(t, 40_000)
	server, near, far := c.nodes[0], c.nodes[2], c.nodes[3]
	c.follow(9, far)
	c.follow(13, near)
	c.follow(20, server)
	must.Succeed(t, c.catchUp(near, far))
	if !slices.Equal(far.applied, heights(16, 20)) || !slices.Equal(near.applied, heights(14, 20)) {
		t.Errorf("they applied %v and %v", far.applied, near.applied)
	}
}

func TestARelayThatRestartsInANightReplaysItsOwnBlocksOnlyIfNoPeerIsAhead(t *testing.T) {
	testkit.Slow(t)
	c := newNight(t, 100_000)
	alone, returning := c.nodes[0], c.nodes[3]
	c.follow(15, alone, returning)
	returning.stop()
	if alone.restart(); alone.height() >= 15 || alone.Replica.PutOff() != 15 {
		t.Fatalf("it has opened at height %d", alone.height())
	}
	alone.post(c.now, func(now time.Time) { alone.Reach(now, 15) })
	if !c.runUntil(time.Minute, func() bool { return alone.height() == 15 && !alone.Active() }) {
		t.Fatalf("alone it stays at height %d", alone.height())
	}
	c.follow(20, alone)
	returning.open()
	returning.connect()
	must.Succeed(t, c.catchUp(returning))
	if slices.Contains(returning.applied, 15) {
		t.Errorf("it applied %v", returning.applied)
	}
}

func TestANodeThatHasOnlyFallenBehindKeepsItsPriority(t *testing.T) {
	c := newCluster(t, 4, keeping)
	c.follow(5, c.nodes...)
	dated := time.UnixMilli(int64(c.finals[4].Time))
	for i, behind := range []time.Duration{2 * time.Second, 12 * time.Second, 25 * time.Second} {
		if c.nodes[i].Reach(dated.Add(behind), 7); c.nodes[i].IsPressing() != (i < 2) {
			t.Errorf("%v behind, it is pressing: %v", behind, i >= 2)
		}
	}
}

// Its replay holds the lane in which the next checkpoint is staged.
func TestARelayHasItsPriorityBackOnceACheckpointHasBroughtItNear(t *testing.T) {
	c := newCluster(t, 4, keeping)
	returning := c.nodes[3]
	c.follow(21, returning)
	c.follow(70, c.nodes[0])
	c.now = time.UnixMilli(int64(c.finals[69].Time))
	c.reach(returning)
	if !c.runUntil(time.Minute, returning.Active) || returning.session.wasNear {
		t.Fatal("it is not far behind")
	}
	if !c.runUntil(usualReturn, func() bool { return returning.height() > 21 }) || !returning.IsPressing() {
		t.Errorf("at height %d it is in the background", returning.height())
	}
}
