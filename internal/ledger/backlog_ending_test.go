package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// ownPayments returns a member's payments of a cent to itself, which only take up its turns.
func ownPayments(member uint64, count int, schedule instruction.Schedule) (trades []instruction.Instruction) {
	for i := range count {
		trades = append(trades, payment(fmt.Sprint("own ", i), member, member, 1, schedule))
	}
	return trades
}

// Member 1 buys from very many accounts: with priority a bond that never comes, and without one that comes during a
// stranger's backlog. Each of those that is held back leaves a position credited, so there are too many to look at.
func holdEachOtherBack(t *testing.T) (d *depository, accounts []Account, trades []instruction.Instruction) {
	const sellers, work = mostLooks + 10, 128
	for i := range sellers {
		accounts = append(accounts, Account{instruction.Account{Member: 0, ID: fmt.Sprint(i)}, true})
	}
	d = foundDepository(t, []Holding{{accountOf(2), ledgertest.Bonds[1], sellers}}, accounts, func(*genesis.File) {})
	d.Limits.Work = work
	dated := instruction.Schedule{Due: d.now + 2000}
	trades = ownPayments(3, timetableWork*work, dated)
	for i, seller := range accounts {
		never, cheap := sale(instruction.DVP, fmt.Sprint("never ", i), 0, 1, 1, 100_00, urgently), sale(instruction.DVP, fmt.Sprint("cheap ", i), 0, 1, 1, 1, waits)
		bonds := sale(instruction.FOP, fmt.Sprint("bonds ", i), 2, 0, 1, 0, dated)
		never.From, cheap.From, bonds.To = seller.Account, seller.Account, seller.Account
		cheap.ISIN, bonds.ISIN = ledgertest.Bonds[1], ledgertest.Bonds[1]
		trades = append(trades, never, cheap, bonds)
	}
	return d, accounts, trades
}

func TestHeldBackTradesDoNotKeepEachOtherHeldBack(t *testing.T) {
	d, accounts, trades := holdEachOtherBack(t)
	d.block(trades...)
	got := d.idle(2)
	// The seller's one other retry in each block of instructions is no backlog either.
	for i := range 16 {
		out, in := payment(fmt.Sprint("out ", i), 0, 2, 100, waits), payment(fmt.Sprint("in ", i), 2, 0, 100, instruction.Schedule{})
		out.From, in.To = accounts[0].Account, accounts[0].Account
		got = slices.Concat(got, d.block(out, in), d.block())
	}
	for i := range accounts {
		if !hasLeaf(got, fmt.Sprint("cheap ", i, " settled")) {
			t.Fatalf("trade %d is still held back", i)
		}
	}
}

// expectCashFromAHeldBackSale has one of those sellers pay on its cent. Some hopeless payments to it come before the sale.
func expectCashFromAHeldBackSale(t *testing.T, hopeless int) {
	d, accounts, trades := holdEachOtherBack(t)
	onward, stuck := payment("onward", 0, 77, 1, instruction.Schedule{Due: d.now + 2000}), payment("", 77, 0, 99_999_00, waits)
	onward.From, stuck.To = accounts[0].Account, accounts[0].Account
	for i := range hopeless {
		stuck.Ref = fmt.Sprint("stuck ", i)
		trades = slices.Insert(trades, 0, stuck)
	}
	d.block(append(trades, onward)...)
	if !hasLeaf(d.idle(20), "onward settled") {
		t.Error("the payment has not settled")
	}
}

func TestATradeWaitsForASourceThatIsHeldBackAfterABacklog(t *testing.T) {
	expectCashFromAHeldBackSale(t, 0)
}

func TestATradeWithTooManySourcesToSearchWaitsForOneThatIsHeldBack(t *testing.T) {
	if openbug.Fails(t, 221, "the payment has not settled") {
		return
	}
	expectCashFromAHeldBackSale(t, mostLooks)
}

// The seller has 50 bonds. "onward" makes a candidate for netting of the trade in parts, while that is in the backlog.
func TestADueTradeInPartsKeepsItsBuyersCashWhenItIsNetted(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 2
	once := instruction.Schedule{Due: d.now + 2000}
	top := instruction.Schedule{Due: once.Due, Priority: instruction.Top, Wait: true}
	inParts := top
	inParts.Partial = true
	d.block(append(ownPayments(3, 20, top), gift("half", 3, 2, 50), sale(instruction.DVP, "parts", 3, 1, 100, 2000_00, inParts),
		payment("ordinary", 1, 2, 1000_00, once), sale(instruction.FOP, "onward", 1, 77, 150, 0, once))...)
	if got := d.idle(16); !hasLeaf(got, "parts partly settled") || !hasLeaf(got, "onward settled") {
		t.Errorf("%q", got)
	}
}

// Member 0 has 100 bonds. Its trade in parts is held back for a cycle by "all", which the backlog then fails to cover.
func TestAPostponedTradeInPartsKeepsItsSellersBonds(t *testing.T) {
	for kind, amount := range map[instruction.Kind]uint64{instruction.DVP: 200, instruction.FOP: 0} {
		d := newDepository(t)
		d.Limits.Work = 2
		once := instruction.Schedule{Due: d.now + 2000}
		top := instruction.Schedule{Due: once.Due, Priority: instruction.Top}
		inParts := instruction.Schedule{Due: once.Due, Priority: instruction.High, Wait: true, Partial: true}
		d.block(append(ownPayments(3, 12, top), gift("elsewhere", 3, 77, 99), sale(instruction.FOP, "sooner", 3, 77, 1, 0, top), sale(instruction.FOP, "source", 3, 0, 1, 0, once),
			sale(instruction.FOP, "all", 0, 77, 101, 0, top), sale(kind, "parts", 0, 1, 200, amount, inParts), sale(instruction.FOP, "ordinary", 0, 2, 100, 0, once))...)
		if got := d.idle(16); !hasLeaf(got, "parts partly settled 100") {
			t.Errorf("%v: %q", kind, got)
		}
	}
}

// The DVP is too large to be netted, and "onward" makes it a candidate.
func TestATradeThatNettingLeavesOutKeepsItsReserve(t *testing.T) {
	const price = maxNetted + 1
	d := foundDepository(t, []Holding{{accountOf(1), "USD", price}}, nil, func(*genesis.File) {})
	d.Limits.Work = 2
	once := instruction.Schedule{Due: d.now + 2000}
	top := instruction.Schedule{Due: once.Due, Priority: instruction.Top}
	huge, ordinary := sale(instruction.DVP, "huge", 3, 1, 1, price, top), payment("ordinary", 1, 2, 1, once)
	huge.Currency, ordinary.Currency = "USD", "USD"
	d.block(append(ownPayments(3, 20, top), huge, ordinary, sale(instruction.FOP, "onward", 1, 77, 101, 0, once))...)
	if got := d.idle(16); !hasLeaf(got, "huge settled") {
		t.Errorf("%q", got)
	}
}

// Member 3 has 1,000, and gets 100 more by the last trade of its backlog.
func TestAPostponedTradeDoesNotSettleAfterItsGiveUpTime(t *testing.T) {
	for allowed, want := range map[int64]string{1000: "onward lapsed", 60_000: "onward settled"} {
		d := newDepository(t)
		d.Limits.Work = 2
		once := instruction.Schedule{Due: d.now + 2000}
		d.block(append(ownPayments(3, 50, once), sale(instruction.DVP, "cash", 3, 0, 1, 100_00, once),
			payment("onward", 3, 77, 1100_00, instruction.Schedule{Due: once.Due, GiveUp: once.Due + allowed, Priority: instruction.Top}))...)
		if got := d.idle(16); !hasLeaf(got, want) {
			t.Errorf("want %s: %q", want, got)
		}
	}
}

// As above, but other cash comes between two cycles, just in time.
func TestAPostponedTradeWhoseCashComesInTimeDoesNotLapse(t *testing.T) {
	if openbug.Fails(t, 246, "onward lapsed") {
		return
	}
	d := newDepository(t)
	d.Limits.Work = 2
	once := instruction.Schedule{Due: d.now + 2000}
	giveUp := once.Due + 3000
	got := d.block(append(ownPayments(3, 50, once), sale(instruction.DVP, "cash", 3, 0, 1, 100_00, once),
		payment("onward", 3, 77, 1100_00, instruction.Schedule{Due: once.Due, GiveUp: giveUp, Priority: instruction.Top}))...)
	for d.now+1000 < giveUp {
		got = append(got, d.block()...)
	}
	got = slices.Concat(got, d.block(payment("in time", 1, 3, 100_00, instruction.Schedule{})), d.idle(16))
	if !hasLeaf(got, "in time settled") {
		t.Fatal("no cash came")
	}
	if !hasLeaf(got, "onward settled") {
		t.Errorf("%q", got)
	}
}

// expectATryAfterBeingHeldBack holds back a payment past its give-up time, for a DVP that then lacks its bonds.
func expectATryAfterBeingHeldBack(t *testing.T, wait bool) {
	d := newDepository(t)
	d.Limits.Work = 2
	top := instruction.Schedule{Due: d.now + 2000, Priority: instruction.Top}
	d.block(append(ownPayments(3, 50, top), sale(instruction.DVP, "hopeless", 3, 0, 1_000_000, 1000_00, top),
		payment("funded", 0, 77, 100_00, instruction.Schedule{Due: top.Due, GiveUp: top.Due + 1000, Wait: wait}))...)
	if got := d.idle(30); !hasLeaf(got, "funded settled") {
		t.Errorf("it has had no try: %q", got)
	}
}

func TestAWaitingTradeThatIsHeldBackPastItsGiveUpTimeStillGetsItsFirstTry(t *testing.T) {
	expectATryAfterBeingHeldBack(t, true)
}

func TestATradeThatDoesNotWaitAndIsHeldBackPastItsGiveUpTimeStillGetsItsTry(t *testing.T) {
	expectATryAfterBeingHeldBack(t, false)
}

// Member 0's payment is held back while it has its 1,000. At its second turn it is short, and waits for a source.
func TestATradeThatWasCoveredWhenItWasPostponedKeepsItsFirstTry(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 2
	top := instruction.Schedule{Due: d.now + 2000, Priority: instruction.Top}
	d.block(append(ownPayments(3, 80, top), sale(instruction.DVP, "hopeless", 3, 0, 1_000_000, 1000_00, top), payment("held back", 3, 0, 1000_00, instruction.Schedule{Due: top.Due}),
		payment("funded", 0, 77, 100_00, instruction.Schedule{Due: top.Due, GiveUp: top.Due + 2000}))...)
	d.block()
	d.expect("spend settled", payment("spend", 0, 2, 1000_00, instruction.Schedule{}))
	d.block()
	d.expect("refund settled", payment("refund", 2, 0, 1000_00, instruction.Schedule{}))
	if got := d.idle(30); !hasLeaf(got, "funded settled") {
		t.Errorf("it has had no try: %q", got)
	}
}

func TestACheckpointRemembersThatAPostponedTradeWasShort(t *testing.T) {
	d := newDepository(t)
	d.Limits.Work = 2
	once := instruction.Schedule{Due: d.now + 2000}
	d.block(append(ownPayments(3, 50, once), sale(instruction.DVP, "cash", 3, 0, 1, 100_00, once),
		payment("onward", 3, 77, 1100_00, instruction.Schedule{Due: once.Due, GiveUp: once.Due, Priority: instruction.Top}))...)
	d.block()
	d.Ledger = must.Get(restore(d.file, 2, encode(d.Snapshot())))
	d.expect("too late settled", payment("too late", 2, 3, 100_00, instruction.Schedule{}))
	if got := d.idle(16); !hasLeaf(got, "onward lapsed") {
		t.Errorf("%q", got)
	}
}

// Member 0 has 100 bonds. The part that would bring it 50 more is behind its seller's retries, in an account of its own.
// Before that part come some hopeless deliveries to member 0.
func expectBondsFromBehindRetries(t *testing.T, hopeless int, priority instruction.Priority) {
	parts := instruction.Account{Member: 3, ID: "parts"}
	d := foundDepository(t, nil, []Account{{parts, true}}, func(*genesis.File) {})
	source, bonds := sale(instruction.FOP, "source", 3, 0, 100, 0, instruction.Schedule{Wait: true, Partial: true}), gift("bonds", 2, 3, 50)
	source.From, bonds.To = parts, parts
	var trades []instruction.Instruction
	for i := range hopeless {
		trades = append(trades, sale(instruction.FOP, fmt.Sprint("stuck ", i), 77, 0, 9999, 0, waits))
	}
	trades = append(trades, payment("all", 3, 2, 1000_00, instruction.Schedule{}), source)
	for i := range 400 {
		trades = append(trades, payment(fmt.Sprint("ahead ", i), 3, 77, 1, waits))
	}
	d.block(trades...)
	d.Limits.Work = 8
	once := instruction.Schedule{Due: d.now + 2000}
	entering := []instruction.Instruction{payment("cash", 2, 3, 400, instruction.Schedule{}), bonds}
	if priority > instruction.Normal {
		entering = append(entering, sale(instruction.FOP, "ordinary", 0, 2, 10, 0, once))
	}
	d.block(append(entering, sale(instruction.FOP, "urgent", 0, 2, 150, 0, instruction.Schedule{Due: once.Due, Priority: priority}))...)
	if got := d.idle(80); !hasLeaf(got, "urgent settled") {
		t.Errorf("%q", slices.DeleteFunc(got, func(leaf string) bool { return hasLeaf([]string{leaf}, "ahead") }))
	}
}

func TestATradeThatIsPostponedForRetriesKeepsItsReserve(t *testing.T) {
	expectBondsFromBehindRetries(t, 0, instruction.Top)
}

func TestATradeWithTooManySourcesToSearchWaitsForRetries(t *testing.T) {
	expectBondsFromBehindRetries(t, mostLooks, instruction.Normal)
}

func TestATradeWithPriorityAndTooManySourcesToSearchWaitsForRetries(t *testing.T) {
	if openbug.Fails(t, 220, "urgent short of securities") {
		return
	}
	expectBondsFromBehindRetries(t, mostLooks, instruction.Top)
}

// Member 0's funded payments are held back while due trades are left over, and about fill a cycle. It adds a trade now and then.
func TestAFewNewTradesBehindPostponedOnesKeepNoBacklogGoing(t *testing.T) {
	for funded := 2*timetableWork - 1; funded <= 2*timetableWork+1; funded++ {
		for _, gap := range []int64{500, 1000, 2000, 3000} {
			d := newDepository(t)
			d.Limits.Work = 2
			once := instruction.Schedule{Due: d.now + 2000}
			trades := []instruction.Instruction{payment("hopeless", 0, 77, 9999_00, urgently)}
			for i := range mostLooks {
				trades = append(trades, payment(fmt.Sprint("stuck ", i), 77, 0, 99_999_00, waits))
			}
			for i := range funded {
				trades = append(trades, payment(fmt.Sprint("funded ", i), 0, 77, 1, once))
			}
			for i := range 45_000 / gap {
				trades = append(trades, sale(instruction.FOP, fmt.Sprint("new ", i), 0, 2, 1, 0, instruction.Schedule{Due: once.Due + gap*i}))
			}
			d.block(trades...)
			if got := d.idle(40); !hasLeaf(got, "funded") {
				t.Errorf("of %d payments, with a new trade every %d ms, none has settled", funded, gap)
			}
		}
	}
}

// besideFedRetries returns the outcomes of member 0's trades in so many cycles. It has 100 bonds, an urgent delivery of
// 150, and a funded one. Member 3 has a delivery in parts that would bring the other 50, but never gets its turn.
// Ahead of that are DVPs that never have both legs, which two transfers in each block have tried again.
func besideFedRetries(t *testing.T, cycles int, allowed int64) (got []string) {
	own := func(id string) instruction.Account { return instruction.Account{Member: 3, ID: id} }
	seller, buyer, parts, home := own("a"), own("b"), own("parts"), accountOf(3)
	between := func(from, to instruction.Account, in instruction.Instruction) instruction.Instruction {
		in.From, in.To = from, to
		return in
	}
	d := foundDepository(t, []Holding{{buyer, "EUR", 1}}, []Account{{seller, true}, {buyer, true}, {parts, true}}, func(*genesis.File) {})
	trades := []instruction.Instruction{between(parts, accountOf(0), sale(instruction.FOP, "source", 3, 0, 100, 0, instruction.Schedule{Wait: true, Partial: true}))}
	for i := range 100 {
		trades = append(trades, between(seller, buyer, sale(instruction.DVP, fmt.Sprint("flip ", i), 3, 3, 1, 1, waits)))
	}
	d.block(trades...)
	d.Limits.Work = 8
	once := instruction.Schedule{Due: d.now + 2000, GiveUp: d.now + 2000 + allowed}
	entering := []instruction.Instruction{between(home, parts, gift("bonds", 3, 3, 50)), sale(instruction.FOP, "funded", 0, 2, 10, 0, once),
		sale(instruction.FOP, "urgent", 0, 2, 150, 0, instruction.Schedule{Due: once.Due, Priority: instruction.High})}
	for i := range cycles {
		bond, cent := gift(fmt.Sprint("bond ", i), 3, 3, 1), payment(fmt.Sprint("cent ", i), 3, 3, 1, instruction.Schedule{})
		if i%2 == 0 {
			entering = append(entering, between(home, seller, bond), between(buyer, home, cent))
		} else {
			entering = append(entering, between(seller, home, bond), between(home, buyer, cent))
		}
		got, entering = slices.Concat(got, d.block(entering...), d.block()), nil
	}
	return slices.DeleteFunc(got, func(leaf string) bool {
		return !strings.HasPrefix(leaf, "urgent") && !strings.HasPrefix(leaf, "funded") && !strings.HasPrefix(leaf, "source")
	})
}

func TestRetriesThatNeverEndHoldUpAStrangerOnlyForSoLong(t *testing.T) {
	if got := besideFedRetries(t, 70, 600_000); !hasLeaf(got, "urgent short") || !hasLeaf(got, "funded settled") {
		t.Errorf("still held up: %q", got)
	}
}

func TestRetriesThatNeverEndHoldUpNoFundedTradeOfAStrangersForTenCycles(t *testing.T) {
	if openbug.Fails(t, 213, "still held up") {
		return
	}
	if got := besideFedRetries(t, 10, 600_000); !hasLeaf(got, "funded settled") {
		t.Errorf("still held up: %q", got)
	}
}

func TestRetriesThatNeverEndLetNoFundedTradeOfAStrangersLapse(t *testing.T) {
	if got := besideFedRetries(t, 70, 20_000); !hasLeaf(got, "funded settled") {
		t.Errorf("%q", got)
	}
}

// behindAHeldBackSale returns the outcomes in 70 cycles of fed retries. Member 0 has sold member 1 a bond, with priority.
// It then gets 1,000, and has a dated delivery of 5. But the sale is held back, for member 1 buys from too many accounts
// to look at, as in holdEachOtherBack. Member 3 feeds the retries, as in besideFedRetries.
func behindAHeldBackSale(t *testing.T, others ...instruction.Instruction) (got []string) {
	const sellers = mostLooks + 10
	seller, buyer, home := instruction.Account{Member: 3, ID: "a"}, instruction.Account{Member: 3, ID: "b"}, accountOf(3)
	between := func(from, to instruction.Account, in instruction.Instruction) instruction.Instruction {
		in.From, in.To = from, to
		return in
	}
	accounts := []Account{{seller, true}, {buyer, true}}
	trades := append(others, inSecondBond(sale(instruction.DVP, "sale", 0, 1, 1, 1, instruction.Schedule{Wait: true, Priority: instruction.High})))
	var entering []instruction.Instruction
	for i := range sellers {
		account := instruction.Account{Member: 2, ID: fmt.Sprint(i)}
		accounts = append(accounts, Account{account, true})
		trades = append(trades, between(seller, buyer, sale(instruction.DVP, fmt.Sprint("flip ", i), 3, 3, 1, 1, waits)),
			between(account, accountOf(1), sale(instruction.DVP, fmt.Sprint("never ", i), 2, 1, 1, 100_00, instruction.Schedule{Wait: true, Priority: instruction.Top})),
			between(account, accountOf(1), inSecondBond(sale(instruction.DVP, fmt.Sprint("cheap ", i), 2, 1, 1, 1, waits))))
		entering = append(entering, between(accountOf(2), account, inSecondBond(gift(fmt.Sprint("bonds ", i), 2, 2, 1))))
	}
	d := foundDepository(t, []Holding{{buyer, "EUR", 1}, {accountOf(2), ledgertest.Bonds[1], sellers + 1000}}, accounts, func(*genesis.File) {})
	d.block(trades...)
	d.Limits.Work = 8
	for i := range 70 {
		bond, cent := gift(fmt.Sprint("bond ", i), 3, 3, 1), payment(fmt.Sprint("cent ", i), 3, 3, 1, instruction.Schedule{})
		if i%2 == 0 {
			entering = append(entering, between(home, seller, bond), between(buyer, home, cent))
		} else {
			entering = append(entering, between(seller, home, bond), between(home, buyer, cent))
		}
		if i == 1 {
			entering = append(entering, inSecondBond(gift("plenty", 2, 0, 1000)), inSecondBond(sale(instruction.FOP, "funded", 0, 77, 5, 0, instruction.Schedule{Due: d.now + 2000})))
		}
		got, entering = slices.Concat(got, d.block(entering...), d.block()), nil
	}
	if !hasLeaf(got, "plenty settled") || hasLeaf(got, "sale settled") {
		t.Fatal("the sale was not held back")
	}
	return got
}

func inSecondBond(in instruction.Instruction) instruction.Instruction {
	in.ISIN = ledgertest.Bonds[1]
	return in
}

func TestRetriesThatNeverEndHoldUpATradeBehindAHeldBackOneOnlyForSoLong(t *testing.T) {
	if !hasLeaf(behindAHeldBackSale(t), "funded settled") {
		t.Error("still held up")
	}
}

func TestATradeGoesAheadOnlyOnceItsPostponementsHaveRunOut(t *testing.T) {
	got := behindAHeldBackSale(t)
	sixtiethCycle := slices.IndexFunc(got, func(leaf string) bool { return hasLeaf([]string{leaf}, "bond 60 settled") })
	if hasLeaf(got[:sixtiethCycle], "funded settled") {
		t.Error("it went ahead within 60 cycles")
	}
}

func TestATradeWhosePostponementsHaveRunOutTakesNothingThatHeldBackOnesNeed(t *testing.T) {
	for quantity, enough := range map[uint64]bool{994: true, 995: false} {
		second := sale(instruction.DVP, "second", 0, 1, quantity, 1, instruction.Schedule{Wait: true, Priority: instruction.High})
		if settled := hasLeaf(behindAHeldBackSale(t, inSecondBond(second)), "funded settled"); settled != enough {
			t.Errorf("beside a second sale of %d, settled is %t", quantity, settled)
		}
	}
}

// Each decoy needs all the bonds, so it can never go ahead. Together they use up every cycle's allowance for giving way.
func TestTradesThatKeepGivingWayKeepNoOtherFromGoingAhead(t *testing.T) {
	var decoys []instruction.Instruction
	for i := range 4 {
		due := instruction.Schedule{Due: newDepository(t).now + 10_000, Wait: true}
		decoys = append(decoys, inSecondBond(sale(instruction.FOP, fmt.Sprint("decoy ", i), 0, 77, 1000, 0, due)))
	}
	if !hasLeaf(behindAHeldBackSale(t, decoys...), "funded settled") {
		t.Error("still held up")
	}
}

func TestTomorrowsTradeDoesNotKeepATradeBehindAHeldBackOne(t *testing.T) {
	if openbug.Fails(t, 232, "still held up") {
		return
	}
	tomorrow := sale(instruction.FOP, "tomorrow", 0, 2, 1000, 0, instruction.Schedule{Due: newDepository(t).now + 24*3600_000, Priority: instruction.High})
	if !hasLeaf(behindAHeldBackSale(t, inSecondBond(tomorrow)), "funded settled") {
		t.Error("still held up")
	}
}
