package ledger

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// enterLikeThis has a block enter so many trades, which stay open.
func (d *depository) enterLikeThis(count int, kind instruction.Kind, schedule instruction.Schedule) {
	d.now += 1000
	block := Block{Time: d.now}
	for i := range count {
		in := sale(kind, fmt.Sprint(d.now, "-", i), 0, 1, uint64(1000+i), 1, schedule)
		in.Expiry = d.now
		block.Bodies = append(block.Bodies, ledgertest.Body(in, nil))
	}
	if leaves := d.Apply(block).Leaves; leaves[count-1].Outcome.Ended() {
		d.Fatalf("the last trade is %v", leaves[count-1].Outcome)
	}
	d.Commit()
}

func TestTheClockDoesLessAfterSlowPairsOfBlocks(t *testing.T) {
	d := newDepository(t)
	d.enterLikeThis(2000, instruction.DVP, instruction.Schedule{Hold: true, GiveUp: d.now + 10_000})
	d.Limits.Budget = 400_000
	lapsedAfter := func(gap int64) int {
		d.now += gap
		d.Apply(Block{Time: d.now, Hurried: true})
		return len(d.Apply(Block{Time: d.now}).Leaves)
	}
	first, second, quick, slow, least := lapsedAfter(60_000), lapsedAfter(600), lapsedAfter(600), lapsedAfter(2800), lapsedAfter(60_000)
	if got, want := [...]int{first, second, quick, slow, least}, [...]int{15, 15, 29, 22, 15}; got != want {
		t.Errorf("the closing blocks lapsed %d trades, and not %d", got, want)
	}
}

// No block's time shows how slow the machines are until the first two closing blocks have been executed.
func TestABacklogBeginsWithSmallBlocks(t *testing.T) {
	d := newDepository(t)
	d.enterLikeThis(2000, instruction.DVP, instruction.Schedule{Hold: true, GiveUp: d.now + 10_000})
	d.Limits.Budget = 400_000
	var lapsed []int
	for _, gap := range []int64{60_000, 2000, 7000, 7000, 7000} {
		d.now += gap
		d.Apply(Block{Time: d.now, Hurried: true})
		lapsed = append(lapsed, len(d.Apply(Block{Time: d.now}).Leaves))
	}
	if max(lapsed[0], lapsed[1]) > 2*lapsed[4] {
		t.Errorf("the first closing blocks lapsed over twice what a slow network can bear: %d", lapsed)
	}
}

// The overdraft fails whatever the dated trades bring, so it can take nothing from the transfer after it.
func TestATransferWhoseEndingIsCertainDoesNotWait(t *testing.T) {
	s := newScript(t, 1)
	s.block("1s", "20x dated# FOP 2>0 bond=1 due=2s")
	s.block("2s", "")
	s.block("3s", "overdraft FOP 0>3 bond=1000000\ncovered FOP 0>3 bond=10")
	for ref, ending := range map[string]string{"overdraft": "short of securities", "covered": "settled"} {
		if !strings.HasPrefix(s.play.fates[ref], ending) {
			t.Errorf("the %s transfer still waits, or is %q", ref, s.play.fates[ref])
		}
	}
}

// The memory that a block allocates stands for its work. A Friday begins at 10 s, and the decoy must not keep that from being prepared.
func TestANightsFirstTransferDoesNotAddUpTheNight(t *testing.T) {
	allocatedBeside := func(trades int) uint64 {
		s := newScript(t, math.MaxInt)
		s.play.Limits.Window, s.play.Limits.Open = 4096, math.MaxInt
		s.block("1s", fmt.Sprintf("600x decoy# PAY 1>1 EUR=1 due=9999ms\n%dx night# PAY 0>0 EUR=1 due=10s", trades))
		for range 5 {
			s.block("2s", "")
		}
		s.play.Limits.Budget = 1
		s.block("10s", "")
		block := Block{Time: parseTime("10s"), Bodies: [][]byte{s.parseInstruction(strings.Fields("it PAY 2>3 EUR=1"), parseTime("10s"))}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.play.Apply(block)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := allocatedBeside(1000), allocatedBeside(20_000); large > small+32<<10 {
		t.Errorf("it allocates %d bytes in a large night, and %d in a small one", large, small)
	}
}

// The same after a restart, just before the night or in it. What has been added up as the trades were loaded must be right too.
// Both nights are so large that the clock is still judging them, which allocates too.
func TestTheFirstTransferAfterARestartDoesNotAddUpTheNight(t *testing.T) {
	allocatedBeside := func(trades int, restart string) uint64 {
		s := newScript(t, math.MaxInt)
		s.play.Limits.Open, s.play.Limits.Owed = math.MaxInt, 0
		s.block("1s", fmt.Sprintf("%dx night# PAY 0>0 EUR=1 due=10s", trades))
		s.play.Limits.Budget = 1
		s.block(restart, "")
		s.play.upset(true)
		s.block("10s", "")
		block := Block{Time: parseTime("10s"), Bodies: [][]byte{s.parseInstruction(strings.Fields("it PAY 2>3 EUR=1"), parseTime("10s"))}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.play.apply(block)
		runtime.ReadMemStats(&after)
		s.block("10s", fmt.Sprintf("spare PAY 0>1 EUR=%d\nneeded PAY 0>1 EUR=1", 1000_00-trades))
		if s.play.fates["spare"] == "" || s.play.fates["needed"] != "" {
			t.Errorf("beside %d trades, what they leave is %q, and a cent more %q", trades, s.play.fates["spare"], s.play.fates["needed"])
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	for _, restart := range []string{"9s", "10s"} {
		if small, large := allocatedBeside(6000, restart), allocatedBeside(24_000, restart); large > small+32<<10 {
			t.Errorf("after a restart at %s it allocates %d bytes in a large night, and %d in a small one", restart, large, small)
		}
	}
}

func TestOnlyTradesThatAreDueOrShortMakeACycleLong(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 100
	d.enterLikeThis(200, instruction.Deliver, instruction.Schedule{Wait: true})
	d.enterLikeThis(200, instruction.DVP, instruction.Schedule{Due: d.now + 2000})
	if d.Outlook().IsCycleLong {
		t.Error("unmatched and later trades hold a closing block back")
	}
	if d.block(gift("G", 0, 1, 1)); !d.Outlook().IsCycleLong {
		t.Error("trades that are due don't")
	}
}

// The newest trades' alarms are not filed, and older ones' are, though none has rung.
func TestEachOfVeryManyTradesLapsesAtItsTime(t *testing.T) {
	testkit.Slow(t)
	const each = 50_000
	d := newDepository(t)
	d.Limits.Open, d.Limits.Unagreed, d.Limits.Budget = math.MaxInt, math.MaxInt, math.MaxInt
	start := d.now + 60_000
	for _, later := range []int64{2000, 0, 1000} {
		d.enterLikeThis(each, instruction.Deliver, instruction.Schedule{GiveUp: start + later})
	}
	for later := int64(0); later <= 2000; later += 1000 {
		if early, lapsed := d.Apply(Block{Time: start + later}).Leaves, d.Apply(Block{Time: start + later + 1}).Leaves; len(early) > 0 || len(lapsed) != each {
			t.Fatalf("after %d ms, %d trades lapsed early and %d in time", later, len(early), len(lapsed))
		}
	}
}
