package client

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func TestRetriesAndQueries(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 3)
		chain.Run(testInterval)
		c, ctx, sender := warmClient(t, chain, nodesOf(chain)), testContext(t), ledgertest.Signer(1, 0)
		transfer := func(quantity uint64) *receipt.Receipt {
			r, err := c.Transfer(ctx, chain.Transfer("ref", quantity))
			if err != nil {
				t.Fatal(err)
			}
			return r.AsReceipt()
		}
		first, retry := transfer(5), transfer(5)
		_, reuse := c.Transfer(ctx, chain.Transfer("ref", 6), sender)
		if first.Outcome != instruction.Settled || retry.BlockHash != first.BlockHash || !errors.As(reuse, new(*RefUsedError)) {
			t.Errorf("first %+v, retry %+v, reuse %+v", first, retry, reuse)
		}

		chain.Nodes[1].Fail(apitest.Paused)
		chain.Nodes[2].Fail(apitest.CutOff)
		if awaited, err := c.Await(ctx, sender, "ref"); err != nil || awaited.BlockHash != first.BlockHash {
			t.Errorf("awaiting gave %+v, %v", awaited, err)
		}
		if status, err := c.Status(ctx, sender, "never sent"); err != nil || status.Stage != v1.Stage_STAGE_UNKNOWN {
			t.Errorf("an unused ref is %+v, %v", status, err)
		}
		if _, err := c.Transfer(ctx, chain.Transfer("later", 2)); err != nil {
			t.Fatal(err)
		}
		for range 5 {
			statement, err := c.Positions(ctx, sender)
			if want := []Position{{Account: "0", Asset: apitest.Bond, Quantity: apitest.Holding - 7}}; err != nil || !slices.Equal(statement.Positions, want) {
				t.Errorf("positions are %+v, %v", statement, err)
			}
		}
	})
}

func TestOutcomesResumeAtAnotherNodeWithoutGapOrRepeat(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const transfers = 600 // more than one message holds
		chain := startChain(t, 3)
		for i := range transfers {
			chain.Offer(chain.Transfer(i, uint64(i+1)).Encode())
		}
		chain.Run(testInterval)
		c, enough := warmClient(t, chain, nodesOf(chain)), errors.New("enough")
		seen, cursor := uint64(0), Cursor{Height: 1}
		for _, stop := range []uint64{100, transfers, transfers + 1} {
			err := c.Outcomes(testContext(t), ledgertest.Signer(2, 0), cursor, func(r *receipt.Receipt, next Cursor) error {
				seen, cursor = seen+1, next
				if r.Instruction.Quantity != seen {
					t.Errorf("outcome %d is of transfer %d", seen, r.Instruction.Quantity)
				}
				if seen == stop {
					return enough
				}
				return nil
			})
			if !errors.Is(err, enough) {
				t.Fatal(err)
			}
			if stop == transfers {
				chain.Nodes[1].Fail(apitest.Paused)
				chain.Nodes[2].Fail(apitest.Paused)
				chain.Offer(chain.Transfer("last", transfers+1).Encode())
			}
		}
	})
}
