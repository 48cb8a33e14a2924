package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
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

func TestABuyerMayCancelWithEitherAmountAndIsToldTheSellers(t *testing.T) {
	for amount, isRight := range map[string]bool{"200000.00": true, "200020.00": true, "200010.00": false} {
		o := newOffice(t, disk.NewMemory(), "gateway", genesis.Tolerance{Currency: "USD", Small: 25_00, Large: 25_00})
		buy := o.purchase("BUY", 5)
		buy.From, buy.To, buy.Amount = buy.To, buy.From, 200_000_00
		sell := buy
		sell.Kind, sell.Ref, sell.Amount = instruction.Deliver, "SELL", 200_020_00
		o.offer(buy)
		o.offerAndSettle(sell)
		o.offerAndSettle(instruction.Instruction{Kind: instruction.Cancel, Ref: "C", By: 2, Target: "SELL"})
		o.loseState()
		o.settle()
		o.restart()
		o.sendAndSettle("a", o.request(cancel, "BUY", "DELI", "RECE", "</SctiesTxCxlReq>",
			`<TxDtls><SttlmAmt><Amt Ccy="USD">`+amount+`</Amt><CdtDbtInd>DBIT</CdtDbtInd></SttlmAmt></TxDtls>$0`))
		if !isRight {
			o.expectIn(len(o.received), "SttlmAmt does not agree")
			continue
		}
		o.expectLast("sese.024 CANI\nsese.027.a CANI")
		o.expectIn(len(o.received)-1, ">200020.00<")
	}
}

func TestABuyerMayCancelWithTheSellersAmountBeforeTheMatchIsReported(t *testing.T) {
	for _, one := range []struct {
		amount         string
		unlisted, held bool
		want           instruction.Outcome
	}{
		{"101.00", false, false, instruction.CancellationRequested},
		{"101.00", true, false, instruction.CancellationRequested},
		{"100.50", false, false, instruction.AwaitingSecurities},
		{"100.50", true, false, instruction.AwaitingSecurities},
		{"101.00", true, true, instruction.OnHold},
	} {
		o := newOffice(t, disk.NewMemory(), "gateway", genesis.Tolerance{Currency: "USD", Small: 25_00, Large: 25_00})
		buy := o.purchase("BUY", 5000)
		buy.From, buy.To, buy.Amount, buy.Schedule.Partial = buy.To, buy.From, 100_00, false
		o.offerAndSettle(buy)
		sell := buy
		sell.Kind, sell.Ref, sell.Amount, o.feedIsDown = instruction.Deliver, "SELL", 101_00, true
		if o.offer(sell); one.unlisted {
			o.gateway.Network = noListings{o.network}
		}
		o.send("a", o.request(cancel, "BUY", "DELI", "RECE", "</SctiesTxCxlReq>", `<TxDtls><SttlmAmt><Amt Ccy="USD">`+one.amount+`</Amt></SttlmAmt></TxDtls>$0`))
		if one.held {
			o.send("b", o.request(hold, "BUY"))
		}
		if o.run(3); one.held || !one.unlisted {
			o.expectOnLedger("BUY", one.want)
		}
		o.feedIsDown, o.gateway.Network = false, o.network
		o.settle()
		o.expectOnLedger("BUY", one.want)
	}
}

type noListings struct{ *network }

func (noListings) ReadOpenTrades(context.Context, instruction.Signer, client.TradeFilter, func(client.OpenTrades) error) error {
	return errDown
}
