package gateway

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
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
