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
