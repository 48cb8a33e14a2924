package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// behindBacklog enters more dated trades of member 3's than four cycles take, then its DVP with member 1 for one cent,
// and then some further trades. It returns the outcomes of so many blocks from the due time on, without the backlog's.
func behindBacklog(d *depository, due int64, blocks int, further ...instruction.Instruction) (got []string) {
	d.Limits.Work = 2
	top := instruction.Schedule{Wait: true, Due: due, Priority: instruction.Top}
	var trades []instruction.Instruction
	for i := range 50 {
		trades = append(trades, sale(instruction.FOP, fmt.Sprint("ahead ", i), 3, 2, 1, 0, top))
	}
	d.block(slices.Concat(trades, []instruction.Instruction{sale(instruction.DVP, "urgent", 3, 1, 1, 1, top)}, further)...)
	for len(got) == 0 {
		got = d.block()
	}
	for range blocks - 1 {
		got = append(got, d.block()...)
	}
	return slices.DeleteFunc(got, func(leaf string) bool { return strings.HasPrefix(leaf, "ahead") })
}

// Everyone has 1,000. "first" must wait for the DVP, and each further payment needs the one before it.
func TestADueTradeKeepsItsOneTryWhileItsCashIsHeldBack(t *testing.T) {
	for _, priority := range []instruction.Priority{instruction.Normal, instruction.High} {
		for _, secondWaits := range []bool{false, true} {
			d := newDepository(t)
			once := instruction.Schedule{Due: d.now + 3000, Priority: priority}
			second := once
			second.Wait = secondWaits
			got := behindBacklog(d, once.Due, 20, payment("spend", 0, 3, 1000_00, instruction.Schedule{}), payment("spend", 77, 3, 1000_00, instruction.Schedule{}),
				payment("first", 1, 0, 100_00, once), payment("second", 0, 77, 100_00, second), payment("third", 77, 2, 100_00, once),
				payment("hopeless", 2, 3, 9999_00, once))
			if !hasLeaf(got, "third settled") || !hasLeaf(got, "hopeless short of cash") {
				t.Errorf("with %v priority, and a second that waits: %v: %q", priority, secondWaits, got)
			}
		}
	}
}

// Member 0 is to get a cent, or a sum that its payer doesn't have. Neither covers "hopeless".
func TestATradeThatNoHeldBackCreditCoversHoldsUpNothing(t *testing.T) {
	for _, credit := range []uint64{1, 99_999_00} {
		for _, wait := range []bool{false, true} {
			d := newDepository(t)
			once := instruction.Schedule{Due: d.now + 3000}
			high := instruction.Schedule{Due: once.Due, Priority: instruction.High}
			hopeless := high
			hopeless.Wait = wait
			got := behindBacklog(d, once.Due, 2, payment("held back", 1, 0, credit, high),
				payment("hopeless", 0, 2, 9999_00, hopeless), payment("funded", 0, 77, 100_00, once))
			if !hasLeaf(got, "funded settled") {
				t.Errorf("with a credit of %d, and a hopeless trade that waits: %v: %q", credit, wait, got)
			}
		}
	}
}

func TestADueTradeKeepsItsOneTryThoughAShortTradeGivesWayToIt(t *testing.T) {
	d := newDepository(t)
	high := instruction.Schedule{Due: d.now + 3000, Priority: instruction.High}
	top := instruction.Schedule{Due: high.Due, Priority: instruction.Top}
	got := behindBacklog(d, high.Due, 20, payment("spend", 0, 3, 1000_00, instruction.Schedule{}), payment("old", 0, 2, 5_00, waits),
		payment("cover", 77, 0, 5_00, top), payment("held back", 1, 0, 110_00, high), payment("onward", 0, 2, 100_00, high))
	if !hasLeaf(got, "onward settled") || !hasLeaf(got, "old settled") {
		t.Errorf("%q", got)
	}
}

// The payment to member 0 is held back for "dear". The one that needs it falls due a cycle later.
func TestATradeOfTopPriorityKeepsItsOneTryWhileItsCashIsHeldBack(t *testing.T) {
	d := newDepository(t)
	due := d.now + 3000
	got := behindBacklog(d, due, 20, sale(instruction.DVP, "dear", 3, 1, 9999, 1000_00, instruction.Schedule{Due: due, Priority: instruction.Top}),
		payment("held back", 1, 0, 100_00, instruction.Schedule{Due: due, Priority: instruction.High}),
		payment("onward", 0, 77, 1100_00, instruction.Schedule{Due: due + 1000, Priority: instruction.Top}))
	if !hasLeaf(got, "onward settled") {
		t.Errorf("%q", got)
	}
}

// Member 0 has 1,000, and gets 100 more from the backlog.
func TestAShortTradeWithPriorityKeepsItsCashWhileTheRestIsInABacklog(t *testing.T) {
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 3000}
	if got := behindBacklog(d, once.Due, 20, payment("urgent", 0, 2, 1100_00, urgently), payment("ordinary", 0, 2, 1, once),
		payment("cash", 3, 0, 100_00, once)); !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", got)
	}
}

func TestATradeThatTheBacklogCouldNotCoverHoldsUpNothing(t *testing.T) {
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 3000}
	if got := behindBacklog(d, once.Due, 1, payment("hopeless", 0, 2, 1100_01, urgently), payment("funded", 0, 2, 1, once),
		payment("cash", 3, 0, 100_00, once)); !hasLeaf(got, "funded settled") {
		t.Errorf("%q", got)
	}
}

func TestASellersBacklogDelaysNoTradeBetweenOthers(t *testing.T) {
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 3000}
	if got := behindBacklog(d, once.Due, 2, payment("other", 1, 0, 100_00, once)); !hasLeaf(got, "other settled") {
		t.Errorf("the payment has not settled: %q", got)
	}
}

func TestADueTradeKeepsItsOneTryWhileItsCashIsInThePayersBacklog(t *testing.T) {
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 3000}
	if got := behindBacklog(d, once.Due, 20, payment("cash", 3, 0, 100_00, once), payment("onward", 0, 77, 1100_00, once)); !hasLeaf(got, "onward settled") {
		t.Errorf("%q", got)
	}
}

// The buyer has 1,000, and its DVP in the backlog is for a cent.
func TestALesserTradeTakesOnlyWhatTheBacklogLeaves(t *testing.T) {
	for amount, want := range map[uint64]bool{999_99: true, 1000_00: false} {
		d := newDepository(t)
		once := instruction.Schedule{Due: d.now + 3000}
		if got := behindBacklog(d, once.Due, 2, payment("other", 1, 0, amount, once)); hasLeaf(got, "other") != want {
			t.Errorf("of %d: %q", amount, got)
		}
	}
}

func TestABuyerThatCanPayForAllItsTradesInABacklogIsNotDelayed(t *testing.T) {
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 3000}
	trades := []instruction.Instruction{payment("other", 1, 0, 100_00, once)}
	for i := range 2 * mostLooks {
		trades = append(trades, sale(instruction.DVP, fmt.Sprint("ahead too ", i), 3, 1, 1, 1, instruction.Schedule{Due: once.Due, Priority: instruction.Top}))
	}
	if got := behindBacklog(d, once.Due, 1, trades...); !hasLeaf(got, "other settled") {
		t.Errorf("%q", got)
	}
}

// More of member 0's deliveries wait for bonds than a cycle takes, and the loan that would bring those is behind them.
func TestPostponedTradesDoNotKeepOutTheOneThatTheyWaitFor(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 2
	top := instruction.Schedule{Due: d.now + 3000, Priority: instruction.Top}
	trades := []instruction.Instruction{gift("all", 0, 3, 100), payment("spend", 2, 3, 1000_00, instruction.Schedule{}),
		payment("loan", 0, 2, 1, instruction.Schedule{Due: top.Due}), sale(instruction.DVP, "buy", 3, 2, 1, 1, waits), sale(instruction.FOP, "bonds", 2, 0, 101, 0, waits)}
	for i := range 40 {
		trades = append(trades, sale(instruction.FOP, fmt.Sprint("onward ", i), 0, 1, 1, 0, top))
	}
	d.block(trades...)
	got := d.idle(20)
	for i := range 40 {
		if !hasLeaf(got, fmt.Sprint("onward ", i, " settled")) {
			t.Fatalf("%q", got)
		}
	}
}

// The seller keeps its DVP of high priority from ever having a turn, and the DVP is for all that its buyer has.
func TestABacklogThatNeverEndsHoldsUpOthersOnlyForSoLong(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 1
	once := instruction.Schedule{Due: d.now + 2000}
	entering := []instruction.Instruction{sale(instruction.DVP, "starved", 3, 1, 1, 1000_00, instruction.Schedule{Due: once.Due, Priority: instruction.High}),
		payment("held back", 1, 2, 1, once)}
	var got []string
	for range mostPostponements + 1 {
		for i := range timetableWork {
			entering = append(entering, payment(fmt.Sprint("ahead ", d.now, i), 3, 3, 1, instruction.Schedule{Due: d.now + 2000, Priority: instruction.Top}))
		}
		d.block(entering...)
		got, entering = slices.DeleteFunc(append(got, d.block()...), func(leaf string) bool { return strings.HasPrefix(leaf, "ahead") }), nil
	}
	if !slices.Equal(got, []string{"held back settled 0 for 1"}) {
		t.Errorf("%q", got)
	}
}

// Nothing in the backlog concerns member 0, but it takes too long to find that out.
func TestABacklogDelaysNoStrangerThatManyTradesWouldPay(t *testing.T) {
	if openbug.Fails(t, 169, "the payment has not settled") {
		return
	}
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 3000}
	trades := []instruction.Instruction{payment("hopeless", 0, 77, 9999_00, urgently), payment("funded", 0, 77, 1, once)}
	for i := range mostLooks {
		trades = append(trades, payment(fmt.Sprint("stuck ", i), 77, 0, 99_999_00, waits))
	}
	if got := behindBacklog(d, once.Due, 2, trades...); !hasLeaf(got, "funded settled") {
		t.Errorf("the payment has not settled: %q", got)
	}
}

// amongShortTrades enters 100 payments that can never settle, with some further trades, and returns the outcomes of the next blocks.
func amongShortTrades(d *depository, further ...instruction.Instruction) []string {
	for i := range 100 {
		further = append(further, payment(fmt.Sprint("stuck ", i), 77, 2, 9999_00, waits))
	}
	d.block(further...)
	d.block()
	// As after a sweep of many thousands.
	d.tip().register.nextSweep = d.now + 60_000
	return slices.Concat(d.block(), d.block(), d.block())
}

// Neither of the dated payments covers "there" by itself.
func TestDueTradesAreNettedWithAllShortTradesBetweenSweeps(t *testing.T) {
	d := newDepository(t)
	once := instruction.Schedule{Due: d.now + 4000}
	got := amongShortTrades(d, payment("there", 0, 1, 6000_00, waits), payment("half", 1, 0, 3000_00, once), payment("rest", 1, 0, 3000_00, once))
	if !hasLeaf(got, "half settled") || !hasLeaf(got, "rest settled") {
		t.Errorf("%q", got)
	}
}

func TestACircleThatACreditMakesPossibleIsNettedBetweenSweeps(t *testing.T) {
	d := newDepository(t)
	amongShortTrades(d, payment("there", 0, 1, 6000_00, waits), payment("back", 1, 0, 4000_00, waits))
	d.tip().register.nextSweep = d.now + 60_000
	if got := append(d.block(payment("loan", 3, 0, 1000_00, instruction.Schedule{})), d.block()...); !hasLeaf(got, "there settled") {
		t.Errorf("%q", got)
	}
}

// bothLegsFallDue checks that a DVP of top priority gets the cash, when two deliveries bring its bonds in the same cycle.
func bothLegsFallDue(t *testing.T, d *depository) {
	dated := instruction.Schedule{Wait: true, Due: d.now + 4000}
	got := amongShortTrades(d, payment("all", 1, 2, 1000_00, instruction.Schedule{}),
		sale(instruction.DVP, "urgent", 3, 1, 110, 100_00, urgently), payment("ordinary", 1, 2, 100_00, waits),
		sale(instruction.FOP, "half", 0, 3, 5, 0, dated), sale(instruction.FOP, "rest", 0, 3, 5, 0, dated), payment("cash", 0, 1, 100_00, dated))
	if !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", got)
	}
}

func TestATradeWithPriorityGetsBothLegsFromNettingBetweenSweeps(t *testing.T) {
	bothLegsFallDue(t, newDepository(t))
}

func TestATradeWithPriorityGetsBothLegsFromNettingAmongMoreShortTradesThanItTakes(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 12
	bothLegsFallDue(t, d)
}

// The seller has so many deliveries ahead of the DVP that there is no room for it among the candidates.
func TestATradeWithPriorityThatIsNoCandidateKeepsItsOtherLeg(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 4
	dated := instruction.Schedule{Wait: true, Due: d.now + 4000}
	trades := []instruction.Instruction{payment("all", 1, 2, 1000_00, instruction.Schedule{}), gift("all bonds", 3, 2, 100), payment("ordinary", 1, 2, 100_00, waits),
		sale(instruction.FOP, "bonds", 2, 3, 200, 0, dated), payment("cash", 0, 1, 100_00, dated)}
	for i := range 2 * maxFollowWork {
		trades = append(trades, sale(instruction.DVP, fmt.Sprint("ahead ", i), 3, 77, 2, 9999_00, urgently))
	}
	got := amongShortTrades(d, append(trades, sale(instruction.DVP, "urgent", 3, 1, 1, 100_00, urgently))...)
	if got = append(got, d.idle(200)...); !hasLeaf(got, "urgent settled") {
		t.Errorf("the normal payment has settled: %t", hasLeaf(got, "ordinary settled"))
	}
}
