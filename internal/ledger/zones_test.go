package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestCutOffsAndDueDatesKeepToLocalTimeWhenTheClocksChange(t *testing.T) {
	zone, brussels := must.Get(genesis.LoadZone("Europe/Brussels")), must.Get(time.LoadLocation("Europe/Brussels"))
	for _, saturday := range []time.Time{time.Date(2027, 3, 27, 0, 0, 0, 0, brussels), time.Date(2027, 10, 30, 0, 0, 0, 0, brussels)} {
		for _, budget := range []int{1, math.MaxInt} {
			d := foundDepository(t, nil, nil, func(file *genesis.File) { file.Settlement = genesis.Settlement{Zone: zone, DvPCutOff: 16 * 60} })
			monday := saturday.AddDate(0, 0, 2).UnixMilli()
			d.now, d.Limits.Budget = saturday.UnixMilli(), budget
			d.block(payment("short", 0, 2, 9999_00, waits), sale(instruction.DVP, "repo", 3, 2, 10, 5, instruction.Schedule{Repo: instruction.Repo{Due: monday, Amount: 6}}),
				instruction.Instruction{Kind: instruction.Coupon, Ref: "coupon", From: accountOf(1), ISIN: bond, Quantity: 1, Currency: "EUR", Amount: 1, Record: monday})
			told := ""
			for isBehind := true; isBehind; d.Commit() {
				effects := d.Apply(Block{Time: monday + 17*time.Hour.Milliseconds()})
				for _, leaf := range effects.Leaves {
					if name, _ := describeLeaf(leaf); leaf.Outcome == instruction.FailingForCash || leaf.Outcome == instruction.Settled && !instruction.Kind(leaf.Body[0]).IsProceeds() {
						told += name + time.UnixMilli(leaf.Said().Clock).In(brussels).Format(" Mon 15:04; ")
					}
				}
				isBehind = effects.Behind
			}
			if told != "short Sat 16:00; short Sun 16:00; repo Mon 00:00; coupon Mon 00:00; claim 2/A>3/A on repo Mon 00:00; short Mon 16:00; " {
				t.Errorf("from %v, at the budget %d: %s", saturday, budget, told)
			}
		}
	}
}
