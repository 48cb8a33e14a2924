package gateway

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

func TestATradeIsFailingFromItsCutOffAndSettlesOnTheNextBusinessDate(t *testing.T) {
	o := newOffice(t, disk.NewMemory(), "gateway")
	o.network.file.Settlement = genesis.Settlement{DvPCutOff: 16 * 60, DayChange: 18*60 + 45}
	o.offer(o.purchase("P", 1100))
	o.sendAndSettle("a", o.sale("S", "500.00", "1100"))
	o.now = morning.Add(7 * time.Hour)
	o.settle()
	o.offer(o.gift("G", 600))
	o.offer(o.purchase("LATE", 500))
	o.sendAndSettle("b", o.sale("T"))
	o.now = morning.Add(10 * time.Hour)
	o.settle()
	o.expect(`
		sese.028
		sese.024.a Mtchd LACK
		sese.024.a Mtchd LACK
		sese.028
		sese.025 600
		sese.024.b Mtchd CYCL
		sese.025.a 1100
		sese.025.b 500
		semt.017 1000 1600 600
		semt.002 1600`)
	o.expectIn(2, "<Pdg>")
	o.expectIn(3, "<Flng>")
	o.expectIn(7, "<FctvSttlmDt><Dt><Dt>2027-01-01<")
	o.validate()
}

func TestPendingAndFailingGoByTheCutOffsThatTheOperatorsHaveSet(t *testing.T) {
	for cutOff, want := range map[genesis.TimeOfDay]string{14 * 60: "<Flng>", 18 * 60: "<Pdg>"} {
		o := newOffice(t, disk.NewMemory(), "gateway")
		o.network.file.Settlement = genesis.Settlement{DvPCutOff: 32*60 - cutOff}
		tomorrow := o.network.file.Calendar().DateAt(morning.UnixMilli()) + 1
		change := instruction.Instruction{Kind: instruction.SetCutOffs, Ref: "hours"}
		change.Date, change.CutOffs = tomorrow, instruction.CutOffs{DvP: cutOff, FoP: cutOff}
		o.offer(change, 1)
		o.settle()
		o.now = morning.Add(31 * time.Hour)
		o.settle()
		purchase := o.purchase("P", 1100)
		purchase.Schedule.Due = o.network.file.Calendar().Start(tomorrow)
		o.offer(purchase)
		o.sendAndSettle("a", o.sale("S", "500.00", "1100", "2026-12-31", "2027-01-01"))
		o.expectIn(len(o.received), want)
	}
}
