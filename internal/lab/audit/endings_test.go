package audit

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

func TestAnUpsetExcusesOnlyTheEndingsThatDependOnIt(t *testing.T) {
	const rich, first, second, third = 1, 2, 3, 4
	lapsed := func(from, to uint64) *order {
		o := &order{Transfer: &workload.Transfer{Expected: instruction.Settled}, answer: &record.Answer{Outcome: record.Refused, Reason: "lapsed"}}
		o.Terms = workload.Terms{Kind: workload.Pay, From: workload.Account{Number: from}, To: workload.Account{Number: to}, Currency: "USD", Amount: 10}
		o.rival = o
		return o
	}
	for upset, befall := range map[string]func(*order){
		"a cut-off":    func(o *order) { o.answer.Reason, o.answer.BlockTime = missedCutOff, 17_000 },
		"a late entry": func(o *order) { o.Due = 1 },
	} {
		for _, c := range []struct {
			name   string
			others []*order
			failed int
		}{
			{"a chain that it was to fund", []*order{lapsed(first, second), lapsed(second, third)}, 0},
			{"another payment from its ample position", []*order{lapsed(rich, third)}, 1},
			{"a stranger", []*order{lapsed(second, third)}, 1},
		} {
			touched := lapsed(rich, first)
			befall(touched)
			r := withCutOff(touched)
			r.workload = &workload.Workload{Holdings: []workload.Holding{{Account: workload.Account{Number: rich}, Asset: "USD", Quantity: 20}}}
			r.orders = append(r.orders, c.others...)
			r.executed = r.orders
			var tally Tally
			if r.checkExpected(&tally); tally.Failed != c.failed {
				t.Errorf("after %s, %s: %d endings are wrong, and not %d", upset, c.name, tally.Failed, c.failed)
			}
		}
	}
}

func TestALateEntryExcusesNoTradeInAnotherBond(t *testing.T) {
	purchase := func(isin string) *order {
		o := &order{Transfer: &workload.Transfer{Expected: instruction.Settled}, answer: &record.Answer{Outcome: record.Refused, Reason: shortOfCash}}
		o.Terms = workload.Terms{Kind: workload.DVP, From: seller, To: buyer, ISIN: isin, Quantity: 1, Currency: "USD", Amount: 10}
		o.rival = o
		return o
	}
	late := purchase(bond)
	late.Due = 1
	r := withCutOff(late)
	r.workload, r.orders = new(workload.Workload), append(r.orders, purchase(bond), purchase("XS2027000012"))
	r.executed = r.orders
	var tally Tally
	if r.checkExpected(&tally); tally.Failed != 1 {
		t.Errorf("%d endings are wrong", tally.Failed)
	}
}

func TestATradeThatIsLeftToTheClockHasOnlyTheCreditsBeforeIt(t *testing.T) {
	terms := workload.Terms{Kind: workload.FOP, From: seller, To: buyer, ISIN: bond, Quantity: 1}
	for _, c := range []struct {
		step   string
		order  uint32
		failed int
	}{{"awaiting securities", 1, 0}, {awaitingTurn, 1, 0}, {"awaiting securities", 3, 1}, {"awaiting date", 1, 1}} {
		at := func(order uint32) record.Place {
			return record.Place{Height: 5, Order: order, BlockHash: fork, BlockTime: 9000}
		}
		p := &replay{queue: &queue{low: map[*position]units{}}, books: books{}, now: 9000}
		p.books.position(seller, bond).set(1)
		p.execute(&order{Transfer: &workload.Transfer{Terms: terms}, answer: &record.Answer{Outcome: record.Settled, Place: at(2)}}, false)
		onward := &order{Transfer: &workload.Transfer{Terms: terms}, steps: []*record.Step{{Step: c.step, Place: at(c.order)}},
			answer: &record.Answer{Outcome: record.Refused, Reason: shortOfSecurities, Place: record.Place{Height: 6, BlockTime: 9000, Clock: 9000}}}
		onward.From, onward.To, onward.Due = buyer, seller, 8000
		if p.execute(onward, false); p.outcomes.Failed != c.failed {
			t.Errorf("after %q as outcome %d, %d endings are wrong, and not %d", c.step, c.order, p.outcomes.Failed, c.failed)
		}
	}
}
