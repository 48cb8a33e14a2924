package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

var urgently = instruction.Schedule{Wait: true, Priority: instruction.Top}

func payment(ref string, from, to, amount uint64, schedule instruction.Schedule) instruction.Instruction {
	return sale(instruction.Pay, ref, from, to, 0, amount, schedule)
}

// Member 0 has two payments to make, and gets enough for either but not for both. The ordinary one waits, or falls due just then.
func TestTheTradeWithPriorityGetsTheCashHoweverItArrives(t *testing.T) {
	due := newDepository(t).now + 4000
	arrivals := map[string][]instruction.Instruction{
		"a plain payment":                     {payment("cash", 1, 0, 150_00, instruction.Schedule{})},
		"a coupon":                            {{Kind: instruction.Coupon, Ref: "cash", From: accountOf(1), ISIN: bond, Quantity: 100, Currency: "EUR", Amount: 150_00}},
		"a dated payment":                     {payment("cash", 1, 0, 150_00, instruction.Schedule{Due: due})},
		"a dated payment of top priority":     {payment("cash", 1, 0, 150_00, instruction.Schedule{Due: due, Priority: instruction.Top})},
		"a dated payment past a hopeless one": {payment("cash", 1, 0, 150_00, instruction.Schedule{Due: due}), payment("hopeless", 1, 2, 9999_00, urgently)},
		"a dated payment past one that is never funded": {payment("cash", 1, 0, 150_00, instruction.Schedule{Due: due}),
			payment("unfunded", 1, 2, 9999_00, urgently), payment("stuck", 77, 1, 9999_00, waits)},
		"a dated payment behind one of top priority": {payment("cash", 77, 0, 150_00, instruction.Schedule{Due: due}),
			payment("ahead", 77, 2, 1, urgently), payment("first", 1, 77, 200_00, instruction.Schedule{Due: due})},
		"a payment that waits for a dated one": {payment("cash", 77, 0, 150_00, waits), payment("first", 1, 77, 150_00, instruction.Schedule{Due: due})},
	}
	for name, arrival := range arrivals {
		for _, ordinary := range []instruction.Schedule{waits, {Wait: true, Due: due}, {Wait: true, Due: due, Priority: instruction.High}} {
			d := newDepository(t)
			d.block(payment("all", 0, 1, 1000_00, instruction.Schedule{}), payment("all", 77, 1, 1000_00, instruction.Schedule{}),
				payment("urgent", 0, 2, 100_00, urgently), payment("ordinary", 0, 3, 150_00, ordinary))
			d.expect("")
			if got := slices.Concat(d.block(arrival...), d.block(), d.block()); !hasLeaf(got, "urgent settled") {
				t.Errorf("by %s, with a rival of %v priority that is due at %d: %q", name, ordinary.Priority, ordinary.Due, got)
			}
		}
	}
}

// One block brings the seller its bonds and the buyer its cash, and the seller's turn comes first.
func TestATradeThatWaitedForBondsLeavesTheCashToOneWithPriority(t *testing.T) {
	d := newDepository(t)
	d.block(payment("all", 1, 3, 1000_00, instruction.Schedule{}), sale(instruction.DVP, "ordinary", 0, 1, 101, 100_00, waits), payment("urgent", 1, 2, 100_00, urgently))
	d.expect("bond settled, cash settled, urgent settled 0 for 10000, ordinary awaiting cash", gift("bond", 2, 0, 1), payment("cash", 3, 1, 100_00, instruction.Schedule{}))
}

func TestATradeWithPriorityThatCannotBeCoveredHoldsUpNoCircle(t *testing.T) {
	for _, quantity := range []uint64{9999, 550} { // The circle brings 500, and takes them away again.
		d := newDepository(t)
		d.block(append(circle(5000_00), sale(instruction.FOP, "hopeless", 1, 0, quantity, 0, urgently))...)
		d.expect("a settled 500 for 500000, b settled 500 for 500000, c settled 500 for 500000")
	}
}

func TestADueTradeWaitsWhileTheCycleHasNoTimeForThoseAheadOfIt(t *testing.T) {
	d := newDepository(t)
	d.Limits.Window = 32
	due := instruction.Schedule{Due: d.now + 2000, Priority: instruction.Top}
	trades := []instruction.Instruction{payment("all", 0, 1, 1000_00, instruction.Schedule{}), payment("cash", 1, 0, 20, due)}
	for i := range 20 {
		trades = append(trades, payment(fmt.Sprint("urgent ", i), 0, 2, 1, urgently))
	}
	due.Priority = instruction.High
	got := d.block(append(trades, payment("ordinary", 0, 3, 1, due))...)
	for range 10 {
		got = append(got, d.block()...)
	}
	if !hasLeaf(got, "urgent 19 settled") || !hasLeaf(got, "ordinary short of cash") {
		t.Errorf("%q", got)
	}
}

// A thief has agreed to a sale for member 0, which waits for bonds. The blocks have yet to pass the revocation on to
// that sale when netting brings the bonds, and it is a retry that puts the sale on hold.
func TestATradeThatIsPutOnHoldDuringACycleIsNotNetted(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 16
	var trades []instruction.Instruction
	for i := range 3 * d.Limits.Work {
		trades = append(trades, payment(fmt.Sprint("filler ", i), 0, 1, 1, instruction.Schedule{Hold: true}))
	}
	due := instruction.Schedule{Due: d.now + 3000}
	d.block(append(trades, sale(instruction.DVP, "theft", 0, 1, 101, 1, waits), sale(instruction.FOP, "bond", 2, 0, 1, 0, due),
		payment("urgent", 3, 2, 1001_00, urgently), payment("rival", 3, 2, 1, due), payment("cash", 77, 3, 2_00, due))...)
	d.block(instruction.Instruction{Kind: instruction.RevokeKey, Ref: "revoke", By: 0, Key: ledgertest.Key(0, 1)})
	if got := d.block(); !hasLeaf(got, "theft on hold") || hasLeaf(got, "theft settled") {
		t.Errorf("%q", got)
	}
}

// The circle can't settle without a rival, member 1's sale. It leaves member 3 enough for one of its two payments.
func TestTheTradeWithPriorityGetsTheCashThatACircleBrings(t *testing.T) {
	for version, d := range withEachNetting(t) {
		d.block(append(circle(5150_00), payment("all", 3, 0, 1000_00, instruction.Schedule{}), sale(instruction.FOP, "hopeless", 1, 0, 550, 0, urgently),
			payment("urgent", 3, 0, 100_00, urgently), payment("ordinary", 3, 0, 150_00, waits))...)
		if got := d.block(); !hasLeaf(got, "c settled") || !hasLeaf(got, "urgent settled") {
			t.Errorf("in version %d: %q", version, got)
		}
	}
}

// The cash comes from a trade that must itself give way, and the cycle has hardly any time.
func TestTheTradeWithPriorityGetsTheCashInAVeryLargeCycle(t *testing.T) {
	d := newDepository(t)
	d.Limits.Window = 8
	due := instruction.Schedule{Due: d.now + 2000}
	d.block(payment("all", 0, 1, 1000_00, instruction.Schedule{}), payment("all", 77, 1, 1000_00, instruction.Schedule{}),
		payment("urgent", 0, 2, 100_00, urgently), payment("ordinary", 0, 3, 150_00, waits),
		payment("ahead", 77, 2, 1, urgently), payment("cash", 77, 0, 150_00, due), payment("first", 1, 77, 200_00, due))
	if got := slices.Concat(d.block(), d.block()); !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", got)
	}
}

// crowd gives member 0 so many further accounts, each with some cash, and returns a maker of payments between them.
func crowd(t *testing.T, accounts int, cash uint64) (*depository, func(ref string, from, to int, amount uint64, schedule instruction.Schedule) instruction.Instruction) {
	numbered := func(number int) instruction.Account { return instruction.Account{ID: fmt.Sprint("c", number)} }
	var holdings []Holding
	var opened []Account
	for number := range accounts {
		holdings, opened = append(holdings, Holding{numbered(number), "EUR", cash}), append(opened, Account{Account: numbered(number), Unsolicited: true})
	}
	return foundDepository(t, holdings, opened, func(*genesis.File) {}), func(ref string, from, to int, amount uint64, schedule instruction.Schedule) instruction.Instruction {
		return instruction.Instruction{Kind: instruction.Pay, Ref: ref, From: numbered(from), To: numbered(to), Currency: "EUR", Amount: amount, Schedule: schedule}
	}
}

// Each circle needs a rival, and leaves enough for one of two payments.
func TestTheTradesWithPriorityGetTheCashThatManyCirclesBring(t *testing.T) {
	const circles = 200
	d, pay := crowd(t, 2*circles+1, 200)
	var trades []instruction.Instruction
	for a := 1; a < 2*circles; a += 2 {
		trades = append(trades, pay(fmt.Sprint("urgent ", a), a, 0, 300, urgently), pay(fmt.Sprint("ordinary ", a), a, 0, 350, waits),
			pay(fmt.Sprint("there ", a), a, a+1, 5000, waits), pay(fmt.Sprint("back ", a), a+1, a, 5150, waits))
	}
	d.block(trades...)
	got := d.block()
	if urgent := slices.DeleteFunc(got, func(leaf string) bool { return !strings.HasPrefix(leaf, "urgent") }); len(urgent) != circles {
		t.Errorf("%d of %d urgent payments have settled", len(urgent), circles)
	}
}

// Any one circle brings account 0 enough for its urgent payment, and takes it away again.
func TestATradeWithPriorityThatCannotBeCoveredHoldsUpNoneOfManyCircles(t *testing.T) {
	const circles = 20
	for _, back := range []uint64{4999, 5000, 5001} {
		d, pay := crowd(t, circles+1, 100)
		trades := []instruction.Instruction{pay("hopeless", 0, 1, 1000, urgently)}
		for a := 1; a <= circles; a++ {
			trades = append(trades, pay(fmt.Sprint("there ", a), 0, a, 5000, waits), pay(fmt.Sprint("back ", a), a, 0, back, waits))
		}
		d.block(trades...)
		if got := d.block(); len(got) != 2*circles {
			t.Errorf("with %d coming back, %d of %d payments have settled", back, len(got), 2*circles)
		}
	}
}

// Each payment of the circle is a rival, and it takes the whole circle to find out that nothing is gained without it.
func TestTradesWithPriorityThatCannotBeCoveredHoldUpNoVeryLongCircle(t *testing.T) {
	const length = 1700
	d, pay := crowd(t, length, 1)
	var trades []instruction.Instruction
	for a := range length {
		trades = append(trades, pay(fmt.Sprint("hopeless ", a), a, (a+2)%length, 1000+uint64(a), urgently), pay(fmt.Sprint("onward ", a), a, (a+1)%length, 5000, waits))
	}
	d.block(trades...)
	if !hasLeaf(slices.Concat(d.block(), d.block(), d.block()), "onward 0 settled") {
		t.Error("the circle has not settled")
	}
}

// "back" needs two of the three payments. With the 110 and a 200 account 0 keeps 190, but with both 200s only 100.
func TestNettingKeepsTheRivalsThatLeaveEnoughForTheTradeWithPriority(t *testing.T) {
	d, pay := crowd(t, 3, 100)
	d.block(pay("urgent", 0, 2, 150, urgently), pay("a", 0, 1, 200, waits), pay("b", 0, 1, 200, waits), pay("c", 0, 1, 110, waits), pay("back", 1, 0, 400, waits))
	if got := slices.Concat(d.block(), d.block(), d.block()); !hasLeaf(got, "urgent settled") {
		t.Errorf("the urgent payment has not settled: %q", got)
	}
}

// Every account of the circle also has a payment that is larger than all it could get.
func TestLargerPaymentsThatCannotBeCoveredHideNoVeryLongCircle(t *testing.T) {
	const length = 1700
	d, pay := crowd(t, length+1, 100)
	var trades []instruction.Instruction
	for a := range length {
		trades = append(trades, pay(fmt.Sprint("hopeless ", a), a, length, 6000, waits), pay(fmt.Sprint("onward ", a), a, (a+1)%length, 5000, waits))
	}
	d.block(trades...)
	if !hasLeaf(d.block(), "onward 0 settled") {
		t.Error("the circle has not settled")
	}
}

func TestALargerPaymentThatCannotBeCoveredHidesNoCircleOfPayments(t *testing.T) {
	d, pay := crowd(t, 3, 100)
	d.block(pay("hopeless", 0, 2, 6000, waits), pay("there", 0, 1, 5000, waits), pay("back", 1, 0, 5000, waits))
	if !hasLeaf(slices.Concat(d.block(), d.block(), d.block()), "there settled") {
		t.Error("the circle has not settled")
	}
}

// The circle needs a rival, and leaves 60 bonds over. A part of the urgent delivery would take them, or the ordinary one.
func TestATradeWithPriorityGetsThePartThatACircleBrings(t *testing.T) {
	d := newDepository(t)
	inParts := urgently
	inParts.Partial = true
	d.block(gift("all", 0, 3, 100), sale(instruction.FOP, "urgent", 0, 2, 1000, 0, inParts), sale(instruction.FOP, "ordinary", 0, 3, 60, 0, waits),
		sale(instruction.FOP, "there", 0, 1, 500, 0, waits), sale(instruction.FOP, "back", 1, 0, 560, 0, waits))
	if got := d.block(); !hasLeaf(got, "back settled") || !hasLeaf(got, "urgent partly settled 60") {
		t.Errorf("%q", got)
	}
}

// Either circle needs the 100 that account 0 has.
func TestTheCircleWithPriorityGetsTheCashThatTwoNeed(t *testing.T) {
	d, pay := crowd(t, 3, 100)
	d.block(pay("urgent", 0, 1, 1000, urgently), pay("back", 1, 0, 900, waits), pay("ordinary", 0, 2, 5000, waits), pay("return", 2, 0, 4900, waits))
	if got := d.block(); !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", got)
	}
}

// settlesSubsetSum reports whether an urgent payment settles that needs some of count others to add up to an exact sum,
// as every second one does. With less, "back" is not covered, and with more, the urgent payment isn't.
func settlesSubsetSum(t *testing.T, count int) bool {
	const cash = 1 << 36
	d, pay := crowd(t, 3, cash)
	random, sum := rand.New(rand.NewPCG(1, 1)), uint64(0)
	var trades []instruction.Instruction
	for i := range count {
		amount := cash + 1 + random.Uint64N(cash)
		trades, sum = append(trades, pay(fmt.Sprint("ordinary ", i), 0, 1, amount, waits)), sum+amount*uint64(i%2)
	}
	d.block(append(trades, pay("urgent", 0, 2, 2*cash, urgently), pay("back", 1, 0, sum+cash, waits))...)
	return hasLeaf(d.block(), "urgent settled")
}

func TestNettingFindsTheOneSetOfAFewRivalsThatLeavesEnough(t *testing.T) {
	if !settlesSubsetSum(t, 15) {
		t.Error("the urgent payment has not settled")
	}
}

func TestNettingFindsTheOneSetOfManyRivalsThatLeavesEnough(t *testing.T) {
	if openbug.Fails(t, 35, "the urgent payment has not settled") {
		return
	}
	if !settlesSubsetSum(t, 40) {
		t.Error("the urgent payment has not settled")
	}
}

// Member 77 can't pay "cash" before it is paid "first", which comes later in the order and is a rival.
func TestADueTradeThatNettingPutsOffKeepsItsOneTry(t *testing.T) {
	d := newDepository(t)
	due := instruction.Schedule{Due: d.now + 2000}
	d.block(payment("all", 0, 1, 1000_00, instruction.Schedule{}), payment("urgent", 0, 2, 1, urgently),
		payment("funds", 1, 0, 200_00, due), payment("first", 0, 77, 100_00, due), payment("cash", 77, 3, 1100_00, due))
	if got := slices.Concat(d.block(), d.block()); !hasLeaf(got, "urgent settled") || !hasLeaf(got, "cash settled") {
		t.Errorf("%q", got)
	}
}

// In version 3 the first netting puts "out" and "back" off for the urgent trades. Neither can settle alone afterwards.
func TestADueCircleThatNettingPutsOffIsNettedAgain(t *testing.T) {
	for version, d := range withEachNetting(t) {
		now, due := instruction.Schedule{}, instruction.Schedule{Due: d.now + 2000}
		d.block(payment("all", 0, 1, 1000_00, now), payment("all", 2, 1, 1000_00, now), payment("all", 3, 1, 1000_00, now),
			payment("urgent", 2, 3, 400_00, urgently), payment("first", 3, 2, 600_00, due), payment("hopeless", 0, 3, 500_00, urgently),
			payment("out", 0, 2, 200_00, due), payment("funds", 1, 3, 600_00, instruction.Schedule{Due: due.Due, Priority: instruction.Top}),
			payment("back", 2, 0, 600_00, due), payment("second", 3, 2, 300_00, due))
		if got := slices.Concat(d.block(), d.block()); !hasLeaf(got, "urgent settled") || !hasLeaf(got, "back settled") {
			t.Errorf("in version %d: %q", version, got)
		}
	}
}

// "probe" has the cycle look at member 0's queue. Then "urgent" gets its bonds, and joins that queue for want of cash.
func TestADueTradeGivesWayToOneThatHasJustBecomeShort(t *testing.T) {
	d := newDepository(t)
	due := instruction.Schedule{Due: d.now + 2000, Priority: instruction.High}
	d.block(payment("all", 0, 1, 1000_00, instruction.Schedule{}), payment("hopeless", 0, 2, 9999_00, urgently),
		sale(instruction.DVP, "urgent", 2, 0, 101, 100_00, urgently), payment("probe", 0, 3, 500_00, due),
		sale(instruction.DVP, "bond", 3, 2, 1, 400_00, due), sale(instruction.DVP, "onward", 2, 3, 200, 300_00, due),
		payment("cash", 1, 0, 150_00, due), payment("ordinary", 0, 3, 120_00, due))
	if got := d.block(); !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", got)
	}
}

// The sale waits for its bonds, so the queue for the buyer's cash doesn't show it. The buyer's turn comes before the seller's.
func TestATradeWithPriorityThatLackedBothLegsGetsTheCash(t *testing.T) {
	due := newDepository(t).now + 3000
	cash, dated := payment("cash", 77, 1, 100_00, instruction.Schedule{}), instruction.Schedule{Due: due, Priority: instruction.Top}
	for _, ordinary := range []instruction.Schedule{waits, {Wait: true, Priority: instruction.High}, {Due: due, Priority: instruction.High}} {
		for name, arrival := range map[string][]instruction.Instruction{
			"in one block":                         {gift("bond", 77, 3, 1), cash},
			"by the retry just before the rival's": {sale(instruction.DVP, "bond", 0, 3, 101, 200_00, instruction.Schedule{Wait: true, Priority: ordinary.Priority}), gift("first", 77, 0, 1), cash},
			"by trades that fall due":              {sale(instruction.FOP, "bond", 77, 3, 1, 0, dated), payment("cash", 77, 1, 100_00, dated)},
		} {
			d := newDepository(t)
			d.block(payment("all", 1, 2, 1000_00, instruction.Schedule{}), sale(instruction.DVP, "urgent", 3, 1, 101, 100_00, urgently), payment("ordinary", 1, 2, 100_00, ordinary))
			if got := slices.Concat(d.block(arrival...), d.block(), d.block()); !hasLeaf(got, "urgent settled") {
				t.Errorf("%s, with a rival of %v priority that is due at %d: %q", name, ordinary.Priority, ordinary.Due, got)
			}
		}
	}
}

// The same, but the seller has more deliveries of top priority ahead of that sale than one block can try.
func TestATradeWithPriorityThatLackedBothLegsGetsTheCashBehindItsSellersBacklog(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 16
	trades := []instruction.Instruction{payment("all", 1, 2, 1000_00, instruction.Schedule{}), gift("all bonds", 3, 2, 100)}
	for i := range 20 {
		trades = append(trades, sale(instruction.FOP, fmt.Sprint("ahead ", i), 3, 2, 2, 0, urgently))
	}
	d.block(append(trades, sale(instruction.DVP, "urgent", 3, 1, 1, 100_00, urgently), payment("ordinary", 1, 2, 100_00, waits))...)
	if got := slices.Concat(d.block(gift("bonds", 2, 3, 41), payment("cash", 2, 1, 100_00, instruction.Schedule{})), d.block(), d.block()); !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", got)
	}
}

var urgentlyInParts = instruction.Schedule{Wait: true, Partial: true, Priority: instruction.Top}

// withoutEitherLeg returns a depository in which member 0 has no bonds, and member 1 no cash.
func withoutEitherLeg(t *testing.T) *depository {
	d := newDepository(t)
	d.block(payment("all", 1, 2, 1000_00, instruction.Schedule{}), gift("all bonds", 0, 2, 100))
	return d
}

func TestAPartWithPriorityKeepsOneLegWhenNettingBringsTheOther(t *testing.T) {
	dated := instruction.Schedule{Wait: true, Due: newDepository(t).now + 5000}
	urgent, cash := sale(instruction.DVP, "urgent", 0, 1, 100, 1000_00, urgentlyInParts), payment("cash", 2, 1, 400_00, dated)
	for name, trades := range map[string][]instruction.Instruction{
		"a rival for the cash":  {urgent, cash, sale(instruction.FOP, "bonds", 2, 0, 40, 0, dated), payment("ordinary", 1, 3, 400_00, waits)},
		"a rival for most cash": {urgent, cash, sale(instruction.FOP, "bonds", 2, 0, 40, 0, dated), payment("ordinary", 1, 3, 390_00, waits)},
		"a rival for the bonds": {gift("bonds", 2, 0, 40), urgent, cash, sale(instruction.FOP, "ordinary", 0, 3, 40, 0, dated)},
		"a rival for one bond":  {gift("bonds", 2, 0, 40), urgent, cash, sale(instruction.FOP, "ordinary", 0, 3, 1, 0, dated)},
	} {
		d := withoutEitherLeg(t)
		if got := append(d.block(trades...), d.idle(8)...); !hasLeaf(got, "urgent partly settled 40 for 40000") {
			t.Errorf("with %s: %q", name, got)
		}
	}
}

// The same, but two sales share the bonds that come, and only the second has a rival.
func TestTwoPartsWithPriorityBothKeepTheirCashWhenNettingBringsTheirBonds(t *testing.T) {
	d := withoutEitherLeg(t)
	dated := instruction.Schedule{Wait: true, Due: d.now + 3000}
	got := d.block(sale(instruction.DVP, "first", 0, 3, 100, 1000_00, urgentlyInParts), sale(instruction.DVP, "second", 0, 1, 100, 1000_00, urgentlyInParts),
		payment("ordinary", 1, 2, 400_00, waits), payment("dear", 3, 2, 1000_00, dated), payment("cash", 2, 1, 400_00, dated), sale(instruction.FOP, "bonds", 2, 0, 140, 0, dated))
	if got = append(got, d.idle(8)...); !hasLeaf(got, "second partly settled 40 for 40000") {
		t.Errorf("%q", got)
	}
}

// Sales in parts share sellers and buyers, who have nothing until dated trades bring it. Their normal trades go to member 77.
func TestNoNormalTradeTakesALegThatAPartWithPriorityCouldHaveHad(t *testing.T) {
	for seed := range uint64(700) {
		d, random := newDepository(t), rand.New(rand.NewPCG(seed, 0))
		dated := instruction.Schedule{Wait: true, Due: d.now + 3000}
		trades := []instruction.Instruction{gift("all 0", 0, 77, 100), gift("all 1", 1, 77, 100),
			payment("all 2", 2, 77, 1000_00, instruction.Schedule{}), payment("all 3", 3, 77, 1000_00, instruction.Schedule{})}
		for i := range 2 + random.IntN(3) {
			inParts, quantity := urgentlyInParts, 10*(1+random.Uint64N(9))
			inParts.Priority -= instruction.Priority(random.IntN(2))
			trades = append(trades, sale(instruction.DVP, fmt.Sprint("part ", i), random.Uint64N(2), 2+random.Uint64N(2), quantity, quantity, inParts))
		}
		for member := range uint64(2) {
			trades = append(trades, sale(instruction.FOP, fmt.Sprint("bonds ", member), 77, member, 10*(1+random.Uint64N(12)), 0, dated),
				payment(fmt.Sprint("cash ", member), 77, 2+member, 10*(1+random.Uint64N(12)), dated),
				sale(instruction.FOP, fmt.Sprint("delivery ", member), member, 77, 10*(1+random.Uint64N(9)), 0, waits),
				payment(fmt.Sprint("payment ", member), 2+member, 77, 10*(1+random.Uint64N(9)), waits))
		}
		got := append(d.block(trades...), d.idle(6)...)
		if robbed := d.partRobbedBy(trades, got); robbed != "" {
			t.Errorf("seed %d: %s: %q", seed, robbed, got[len(trades):])
		}
	}
}

// partRobbedBy names a short trade, if it could settle a part but for one normal trade that has settled. Bonds cost a
// cent each. A part is all that the seller holds, so a trade doesn't count if its seller's other deliveries made it cheaper.
func (d *depository) partRobbedBy(trades []instruction.Instruction, leaves []string) string {
	_, ofOne := d.OpenTrades(2)
	_, ofOther := d.OpenTrades(3)
	for _, short := range append(ofOne, ofOther...) {
		part := must.Get(instruction.DecodeBody(short.Body))
		tooDear := slices.Index(leaves, part.Ref+" awaiting cash")
		if !part.Schedule.Partial || tooDear >= 0 && slices.ContainsFunc(trades, func(in instruction.Instruction) bool {
			return in.From == part.From && (hasLeaf(leaves[tooDear:], in.Ref+" settled") || hasLeaf(leaves[tooDear:], in.Ref+" partly"))
		}) {
			continue
		}
		for _, in := range trades {
			bonds, cash := d.holding(part.From, bond), d.holding(part.To, "EUR")
			switch {
			case in.Schedule != waits || !hasLeaf(leaves, in.Ref+" settled"):
			case in.From == part.From:
				bonds += in.Quantity
			case in.From == part.To:
				cash += in.Amount
			}
			if bonds > 0 && min(bonds, part.Quantity-short.Progress.Total.Quantity) <= cash {
				return part.Ref + " lost to " + in.Ref
			}
		}
	}
	return ""
}

// The buyer's 1,000 would just pay for the whole, but only one bond comes in each cycle.
func TestAPartWithPriorityKeepsOnlyItsPriceFromItsBuyersPayments(t *testing.T) {
	d := newDepository(t)
	due := d.now + 3000
	d.block(gift("all bonds", 0, 2, 100), sale(instruction.DVP, "urgent", 0, 1, 100, 1000_00, urgentlyInParts),
		sale(instruction.FOP, "bond", 2, 0, 1, 0, instruction.Schedule{Wait: true, Due: due}), payment("ordinary", 1, 3, 990_00, instruction.Schedule{Due: due}))
	var got []string
	for i := 0; i < 8 && len(got) == 0; i++ {
		got = d.block()
	}
	if !hasLeaf(got, "ordinary settled") || !hasLeaf(got, "urgent partly settled 1 for 1000") {
		t.Errorf("in the cycle that brings the bond: %q", got)
	}
}

func TestAPartWhoseBondsNeverComeKeepsNoCashOutOfNetting(t *testing.T) {
	d := withoutEitherLeg(t)
	got := d.block(payment("some", 2, 1, 50_00, instruction.Schedule{}), sale(instruction.DVP, "urgent", 0, 1, 100, 1000_00, urgentlyInParts),
		payment("there", 1, 3, 5000_00, waits), payment("back", 3, 1, 4950_00, waits))
	if got = append(got, d.idle(2)...); !slices.ContainsFunc(got, func(leaf string) bool { return strings.HasPrefix(leaf, "there settled") }) {
		t.Errorf("%q", got)
	}
}

func TestAPartKeepsItsPriorityAfterItsSellerHasRunOut(t *testing.T) {
	bonds, cash := gift("bonds", 2, 0, 40), payment("cash", 2, 1, 400_00, instruction.Schedule{})
	for name, c := range map[string]struct{ before, arrival []instruction.Instruction }{
		"cash":  {[]instruction.Instruction{payment("ordinary", 1, 3, 400_00, waits)}, []instruction.Instruction{bonds, cash}},
		"bonds": {[]instruction.Instruction{cash, sale(instruction.FOP, "ordinary", 0, 3, 40, 0, waits)}, []instruction.Instruction{bonds}},
	} {
		d := newDepository(t)
		d.block(payment("all", 1, 2, 1000_00, instruction.Schedule{}), sale(instruction.DVP, "urgent", 0, 1, 100, 1000_00, urgentlyInParts), gift("away", 0, 2, 100))
		got := slices.Concat(d.block(c.before...), d.idle(2), d.block(c.arrival...))
		if !hasLeaf(got, "urgent awaiting securities") || !hasLeaf(got, "urgent partly settled 40 for 40000") {
			t.Errorf("with a rival for the %s: %q", name, got)
		}
	}
}

// withEachNetting returns a depository of version 3, which nets in windows, and one of the newest.
func withEachNetting(t *testing.T) map[genesis.Version]*depository {
	return map[genesis.Version]*depository{
		genesis.Version3:      foundDepository(t, nil, nil, func(file *genesis.File) { file.Version = genesis.Version3 }),
		genesis.NewestVersion: newDepository(t),
	}
}

// idle executes some blocks without instructions.
func (d *depository) idle(blocks int) (leaves []string) {
	for range blocks {
		leaves = append(leaves, d.block()...)
	}
	return leaves
}

// Member 1 has the cash for one of two trades. More trades fall due than a cycle takes, and the urgent one comes last.
func TestTheTradeWithPriorityGetsTheCashThoughManyFallDueAtOnce(t *testing.T) {
	normal := instruction.Schedule{Wait: true, Due: newDepository(t).now + 3000}
	top := instruction.Schedule{Wait: true, Due: normal.Due, Priority: instruction.Top}
	for name, c := range map[string]struct {
		backlog           uint64
		ahead, ordinarily instruction.Schedule
	}{
		"behind its member's normal trades":            {1, normal, normal},
		"behind its seller's urgent trades":            {3, top, normal},
		"behind those, against a trade that was short": {3, top, waits},
	} {
		d := newDepository(t)
		d.Limits.Window = 16
		trades := []instruction.Instruction{payment("all", 1, 2, 1000_00, instruction.Schedule{}), payment("ordinary", 1, 2, 100_00, c.ordinarily),
			payment("cash", 0, 1, 100_00, top)}
		for i := range 50 {
			trades = append(trades, sale(instruction.FOP, fmt.Sprint("ahead ", i), c.backlog, 2, 1, 0, c.ahead))
		}
		urgent := payment("urgent", 1, 2, 100_00, top)
		if c.backlog != 1 {
			urgent = sale(instruction.DVP, "urgent", c.backlog, 1, 1, 100_00, top)
		}
		got := d.block(append(trades, urgent)...)
		for range 20 {
			got = append(got, d.block()...)
		}
		if !hasLeaf(got, "urgent settled") || !hasLeaf(got, "ordinary awaiting cash") || !hasLeaf(got, "ahead 49 settled") {
			t.Errorf("%s: %q", name, slices.DeleteFunc(got, func(leaf string) bool { return strings.HasPrefix(leaf, "ahead") }))
		}
	}
}

func (d *depository) holding(account instruction.Account, asset string) uint64 {
	_, holdings := d.Positions(account.Member)
	for _, held := range holdings {
		if held.Account == account && held.Asset == asset {
			return held.Quantity
		}
	}
	return 0
}

// Once its seller has only 40 bonds left, the part costs 80 and not 200. The buyer then gets 100, and the rival wants that too.
func TestAPartThatHasBecomeCheaperIsRetriedAtItsNewPrice(t *testing.T) {
	for version, d := range withEachNetting(t) {
		d.block(payment("all", 3, 1, 1000_00, instruction.Schedule{}),
			sale(instruction.DVP, "part", 2, 3, 200, 400_00, urgentlyInParts), payment("rival", 3, 1, 100_00, waits))
		d.block(gift("most", 2, 0, 60))
		d.idle(2)
		if got := slices.Concat(d.block(payment("cash", 1, 3, 100_00, instruction.Schedule{})), d.block()); !hasLeaf(got, "part partly") {
			t.Errorf("in version %d: %q", version, got)
		}
	}
}

func scriptOfVersion3(t *testing.T, holdings []Holding, accounts []Account) *script {
	d := foundDepository(t, holdings, accounts, func(file *genesis.File) { file.Version = genesis.Version3 })
	return &script{T: t, play: newPlay(d), sent: map[string]sent{}}
}

// A last call doesn't sweep, and no search from its two trades leads to the circle.
func TestInVersion3ACycleNetsAllShortTradesIfTheyAreFew(t *testing.T) {
	s := scriptOfVersion3(t, nil, nil)
	s.block("1s", "there PAY 0>2 EUR=6000_00 wait\nback PAY 2>0 EUR=4000_00 wait\n2x hopeless# PAY 3>77 EUR=9999_00 due=1500ms give-up=1500ms wait")
	s.block("1200ms", "loan PAY 1>0 EUR=1000_00")
	if s.block("1600ms", "other PAY 3>77 EUR=1"); !strings.HasPrefix(s.play.fates["there"], "settled") {
		t.Errorf("%q", s.play.fates)
	}
}

// The older group's claim puts "out" and "home" off. Once the drain has settled that group, they are covered after all.
func TestInVersion3ACircleThatASeniorPutsOffIsNettedAfterTheDrain(t *testing.T) {
	s := scriptOfVersion3(t, nil, nil)
	s.block("1s", `old DVP 2>77 bond=200 EUR=500_00 wait with=fee
fee PAY 2>77 EUR=1000_00 wait with=old
rival FOP 2>3 bond=100 due=Mon0:00
sale DVP 77>0 bond=100 EUR=500_00 due=Mon0:00
cover FOP 77>2 bond=100 due=Mon0:00
out FOP 77>1 bond=600 due=Mon0:00
home FOP 1>77 bond=500 due=Mon0:00
there PAY 1>2 EUR=6000_00 due=Mon0:00
back PAY 2>1 EUR=5000_00 due=Mon0:00`)
	if s.block("Mon0:00", ""); !strings.HasPrefix(s.play.fates["old"], "settled") || !strings.HasPrefix(s.play.fates["out"], "settled") {
		t.Errorf("%q", s.play.fates)
	}
}
