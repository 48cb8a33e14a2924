package client

import (
	"cmp"
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A Cursor is a place in a member's outcomes. The zero Cursor is the block after
// the newest that the client has seen final.
type Cursor struct {
	Height uint64
	// Order is the least receipt.Receipt.Order still to come in that block. A count
	// would not do: a node could repeat a true receipt, and be counted twice.
	Order uint32
}

// Outcomes passes each the verified receipt of every instruction that the
// signer is a party to, in the ledger's order, with the cursor from which to
// resume after it. It moves from node to node until ctx ends or each fails.
// A node can't invent or repeat an outcome, but nothing proves that it left none out.
func (c *Client) Outcomes(ctx context.Context, signer instruction.Signer, from Cursor, each func(*receipt.Receipt, Cursor) error) error {
	return c.History(ctx, signer, from, math.MaxUint64, each)
}

// History is Outcomes up to and including the block at height last.
func (c *Client) History(ctx context.Context, signer instruction.Signer, from Cursor, last uint64, each func(*receipt.Receipt, Cursor) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for from.Height == 0 {
		if known, err := c.knownFinal(ctx); err == nil {
			from = Cursor{Height: known + 1}
		} else if err = pause(ctx, err); err != nil {
			return err
		}
	}
	for turn, refusals := 0, 0; from.Height <= last; turn++ {
		links, err := c.working(ctx)
		if err == nil {
			err = c.follow(ctx, links[turn%len(links)], signer, &from, last, func(r *receipt.Receipt) {
				if err := each(r, from); err != nil {
					stop(err)
				}
			})
		}
		if err == nil {
			break
		}
		// Any one node's refusal may be a lie, so it takes a whole round of them.
		if !isRefusal(err) && connect.CodeOf(err) != connect.CodeNotFound {
			refusals = 0
		} else {
			refusals++
			if refusals >= len(links) {
				return err
			}
			continue
		}
		if err = pause(ctx, err); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return context.Cause(ctx)
}

// follow streams outcomes from one node for as long as it keeps up. It
// returns nil only once the cursor has passed the last height.
func (c *Client) follow(ctx context.Context, l *link, signer instruction.Signer, cursor *Cursor, last uint64, each func(*receipt.Receipt)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.cancelOnFailure(ctx, l, cancel)
	call, err := l.connection.as(ctx, signer)
	if err != nil {
		return err
	}
	stream, err := l.connection.service.WatchOutcomes(call, &v1.WatchOutcomesRequest{FromHeight: cursor.Height})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if err := c.passOn(ctx, l.connection, stream.Msg(), signer.Member, cursor, each); err != nil || cursor.Height > last {
			return err
		}
	}
	return ended(stream.Err())
}

func (c *Client) passOn(ctx context.Context, n *Connection, page *v1.WatchOutcomesResponse, member uint64, cursor *Cursor, each func(*receipt.Receipt)) error {
	block, err := proven(ctx, n, c.receipts.VerifyBlock, page.Finality)
	if err != nil {
		return err
	}
	if block.Height != cursor.Height {
		return ErrForged
	}
	for _, inclusion := range page.Inclusions {
		r, err := block.Open(inclusion)
		if err != nil || !r.Instruction.Concerns(member) {
			return errors.Join(ErrForged, err)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if r.Order >= cursor.Order {
			cursor.Order = r.Order + 1
			each(r)
		}
	}
	if page.NextHeight > block.Height {
		*cursor = Cursor{Height: block.Height + 1}
	}
	return nil
}

func (c *Client) cancelOnFailure(ctx context.Context, l *link, cancel context.CancelFunc) {
	for pause(ctx, nil) == nil {
		c.mutex.Lock()
		if !l.working {
			cancel()
		}
		c.mutex.Unlock()
	}
}
