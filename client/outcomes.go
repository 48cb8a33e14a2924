package client

import (
	"context"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Cursor is a place in a member's outcomes. The zero Cursor is the block after
// the newest that the client has seen final.
type Cursor struct {
	Height uint64
	// Order is the least receipt.Receipt.Order still to come in that block.
	Order uint32
	// Restarts counts those that the network had had when the cursor was made, as in receipt.Cursor. Store it with the rest.
	Restarts int
}

// before reports whether a receipt is still to come.
func (c Cursor) before(r *receipt.Receipt) bool {
	return r.Height > c.Height || r.Height == c.Height && r.Order >= c.Order
}

// Outcomes calls the function each with every verified receipt that the signer is a party to, in the ledger's order,
// and with the cursor from which to resume after that receipt. It goes on until ctx ends or each returns an error.
// It is a view of Feed, so none is left out.
func (c *Client) Outcomes(ctx context.Context, signer instruction.Signer, from Cursor, each func(*receipt.Receipt, Cursor) error) error {
	return c.History(ctx, signer, from, math.MaxUint64, each)
}

// History is like Outcomes, but stops after the block at height last.
func (c *Client) History(ctx context.Context, signer instruction.Signer, from Cursor, last uint64, each func(*receipt.Receipt, Cursor) error) error {
	past := receipt.Cursor{Height: from.Height + uint64(min(from.Order, 1)), Restarts: from.Restarts} // To be within a block is to rest on it.
	if from.Height == 0 {
		known, err := c.freshHeight(AllowStale(ctx)) // To start too early loses nothing.
		if err != nil {
			return err
		}
		from = Cursor{Height: known + 1}
	}
	if from.Height > last {
		return nil
	}
	var next Cursor
	request := FeedRequest{From: receipt.Cursor{Height: from.Height}, OfThisChain: true, Detail: receipt.Receipts}
	return c.feedUntil(ctx, signer, request, func(page *receipt.FeedPage) (bool, error) {
		if err := receipt.CheckCursor(c.receipts.History(), past); err != nil {
			return true, err
		}
		for _, outcome := range page.Outcomes {
			r := outcome.Receipt
			if r.IsByHistory() && r.Height == next.Height { // Its block has no tree, so we count instead.
				r.Order = next.Order
			}
			if next = (Cursor{r.Height, r.Order + 1, page.Next.Restarts}); r.Height > last || ctx.Err() != nil {
				return true, ctx.Err()
			}
			if from.before(r) {
				if err := each(r, next); err != nil {
					return true, err
				}
			}
		}
		return page.Complete.Height >= last, nil
	})
}

// awaitFinal returns the newest height that the client has seen final, once that is at least the given one.
func (c *Client) awaitFinal(ctx context.Context, height uint64) (uint64, error) {
	for {
		if err := c.Ready(ctx); err != nil {
			return 0, err
		}
		c.mutex.Lock()
		final := c.final
		c.mutex.Unlock()
		if final >= height {
			return final, nil
		}
		select {
		case <-time.After(reviewInterval):
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-c.ctx.Done():
			return 0, c.Err()
		}
	}
}
