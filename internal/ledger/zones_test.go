package ledger

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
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

func cutOffsIn(zone string, date instruction.Date, dvp genesis.TimeOfDay) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.SetCutOffs, Date: date, CutOffs: instruction.CutOffs{DvP: dvp, FoP: 18 * 60}, CutOffZone: zone}
}

func TestCutOffsOfANetworkInUTCCanFollowSummerTime(t *testing.T) {
	brussels := must.Get(genesis.LoadZone("Europe/Brussels")).String()
	friday := time.Date(2027, 3, 26, 0, 0, 0, 0, time.UTC)
	d := foundDepository(t, nil, nil, func(file *genesis.File) { file.Settlement = genesis.Settlement{DvPCutOff: 16 * 60} })
	d.now = friday.UnixMilli()
	change := cutOffsIn(brussels, instruction.Date(friday.Unix()/86400)+1, 16*60)
	change.Ref, change.Expiry = "summer", math.MaxInt64
	d.block(payment("short", 0, 2, 9999_00, waits))
	d.Apply(Block{Time: d.now, Bodies: [][]byte{ledgertest.Body(change, nil, 3)}})
	d.Commit()
	p := newPlay(d)
	p.upset(true) // The zone must be in the checkpoint.
	var told string
	for isBehind := true; isBehind; p.Commit() {
		effects := p.Apply(Block{Time: friday.Add(2*24*time.Hour + 17*time.Hour).UnixMilli()})
		for _, leaf := range effects.Leaves {
			if leaf.Outcome == instruction.FailingForCash {
				told += time.UnixMilli(leaf.Said().Clock).UTC().Format("Mon 15:04; ")
			}
		}
		isBehind = effects.Behind
	}
	if told != "Fri 16:00; Sat 15:00; Sun 14:00; " {
		t.Errorf("in UTC it has failed at %s", told)
	}
}

func TestAZoneIsRefusedIfACutOffWouldLeaveItsDate(t *testing.T) {
	zone := func(name string) string { return must.Get(genesis.LoadZone(name)).String() }
	d := foundDepository(t, nil, nil, func(file *genesis.File) { file.Settlement = genesis.Settlement{} })
	for want, changes := range map[instruction.Outcome][]instruction.Instruction{
		instruction.Settled: {cutOffsIn(zone("Asia/Tokyo"), 20830, 15*60), cutOffsIn(zone("Europe/Brussels"), 20830, 2*60+1)},
		instruction.NotPermitted: {cutOffsIn(zone("Asia/Tokyo"), 20830, 9*60), cutOffsIn(zone("Europe/Brussels"), 20830, 90), // Only in summer.
			cutOffsIn(zone("America/Los_Angeles"), 20830, 15*60), cutOffsIn("Europe/Brussels", 20830, 15*60), cutOffsIn("Here noon", 20830, 15*60)},
	} {
		for i, change := range changes {
			change.Ref, change.Expiry = fmt.Sprint("Z-", uint8(want), "-", i), math.MaxInt64
			if got := d.Apply(Block{Time: 1, Bodies: [][]byte{ledgertest.Body(change, nil, 3)}}).Leaves[0].Outcome; got != want {
				t.Errorf("%v in %.20s: %v", change.CutOffs, change.CutOffZone, got)
			}
			d.Commit()
		}
	}
}

func TestAZoneForCutOffsNeedsVersion4(t *testing.T) {
	c, change := newCouncilIn(t, 1, genesis.Version3), cutOffsIn("UTC 2027-01-01T00:00+00:00", 20830, 15*60)
	change.Ref, change.Expiry = "Z", math.MaxInt64
	if got := c.run(Block{Bodies: [][]byte{ledgertest.Body(change, nil, 1, 3)}}); len(got) > 0 || c.Membership().CheckParties(&change) == nil {
		t.Errorf("a relay takes it, or the ledger gives it %v", got)
	}
}
