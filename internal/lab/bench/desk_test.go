package bench

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestAMatchedRowEndsThoughItsBuyerCameFirstAndWasAtItsQuota(t *testing.T) {
	chain := apitest.Start(t, 1, func(file *genesis.File) { file.Settlement.MaxOpen = 1 })
	chain.Run(20 * time.Millisecond)
	c := must.Get(client.New(client.Options{Genesis: chain.Genesis, Nodes: []client.Node{{Address: chain.Nodes[0].Address, Name: chain.Genesis.Validators[0].Name}}}))
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	seller, buyer := ledgertest.Signer(1, 0), ledgertest.Signer(2, 0)
	sale := *chain.Transfer("sale", 1)
	sale.Kind, sale.Currency, sale.Amount, sale.Signatures = instruction.Deliver, "EUR", 1, nil
	var sending workload.Sending
	purchase, filler := sending.BuyersSide(sale), sending.BuyersSide(sale)
	filler.Ref, filler.Quantity = "filler", 2
	must.Get(c.Instruct(ctx, &filler, buyer))
	if first := must.Get(c.Transfer(ctx, &purchase, buyer)); first.Outcome != instruction.TooManyOpen {
		t.Fatalf("the buyer's side is %v", first.Outcome)
	}
	d := &desk{signers: map[uint64]instruction.Signer{buyer.Member: buyer}, awaited: newAwaited(1)}
	d.buy(ctx, c, sending, sale, func(*receipt.Ending, error) {})
	if ending, err := c.Transfer(ctx, &sale, seller); err != nil || ending.Outcome != instruction.ShortOfCash {
		t.Errorf("the seller's side is not matched and tried: %+v, %v", ending, err)
	}
}
