package gateway

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

func TestABuyersStatusHasTheAmountThatSettlesWhereverATurnEnds(t *testing.T) {
	for _, before := range []int{0, turnSize - 2, turnSize - 1} {
		o := newOffice(t, disk.NewMemory(), "gateway", genesis.Tolerance{Currency: "USD", Small: 25_00, Large: 25_00})
		o.ownTrade("false")
		buy := o.purchase("BUY", 5)
		buy.To, buy.Amount = instruction.Account{Member: 1, ID: "B"}, 200_000_00
		o.offerAndSettle(buy)
		o.expectIn(1, ">200000.00<")
		sell := buy
		sell.Kind, sell.Ref, sell.Amount = instruction.Deliver, "SELL", 200_020_00
		o.offer(sell)
		for i := range before {
			o.offer(o.gift(fmt.Sprint(i), 1))
		}
		o.run(1)
		o.restart()
		o.settle()
		o.expectIn(len(o.received), ">BUY<")
		o.expectIn(len(o.received), ">200020.00<")
	}
}
