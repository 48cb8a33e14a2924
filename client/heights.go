package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

var errTooFarBack = errors.New("the nodes have pruned the blocks of that time: ask one that keeps the archive")

// LastHeightBefore returns the last final block whose time is before a moment, or 0 if there is none. Blocks' times
// never fall, so it bisects, and verifies each block that it reads. If the chain has not reached the moment, that is the newest block.
func (c *Client) LastHeightBefore(ctx context.Context, moment time.Time) (uint64, error) {
	if err := c.Ready(ctx); err != nil {
		return 0, err
	}
	if newest := c.newestBlock(); newest == nil || int64(newest.Time) < moment.UnixMilli() {
		if err := c.awaitFresh(ctx); err != nil {
			return 0, err
		}
	}
	newest, err := c.knownFinal(ctx)
	if err != nil {
		return 0, err
	}
	// A pruned block is assumed to be before the moment. But only a block that we have verified can be the answer.
	before, after, verified := uint64(0), newest+1, true
	for before+1 < after {
		middle := before + (after-before)/2
		at, err := firstAnswer(ctx, c, queryTimeout, func(ctx context.Context, n *Connection) (int64, error) { return n.timeOf(ctx, middle) })
		switch pruned := connect.CodeOf(err) == connect.CodeNotFound; {
		case err != nil && !pruned:
			return 0, err
		case pruned || at < moment.UnixMilli():
			before, verified = middle, !pruned
		default:
			after = middle
		}
	}
	if !verified {
		return 0, errTooFarBack
	}
	return before, nil
}

func (n *Connection) timeOf(ctx context.Context, height uint64) (unixMilli int64, _ error) {
	response, err := n.service().ListBlocks(ctx, &v1.ListBlocksRequest{FromHeight: height})
	if err != nil {
		return 0, err
	}
	if len(response.Blocks) == 0 {
		return 0, fmt.Errorf("%s has not reached height %d", n.name(), height)
	}
	block, err := proven(ctx, n, n.client.receipts.VerifyBlock, response.Blocks[0].GetFinality())
	if err != nil {
		return 0, err
	}
	if block.Height != height {
		return 0, fmt.Errorf("%w: the block is of another height", ErrForged)
	}
	return int64(block.Time), nil
}
