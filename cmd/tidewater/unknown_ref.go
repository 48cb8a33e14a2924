package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// presentPatience is how long a block that is due may take, and presentPoll is how often the client is asked for its newest.
const presentPatience, presentPoll = 10 * time.Second, 50 * time.Millisecond

// presentStatus is Client.Status, but calls a ref unknown only as of a block whose successor was not yet due when it was asked.
// A node that has been paused or cut off for a moment is behind without knowing it, and only the blocks' dates show that.
func presentStatus(ctx context.Context, c *client.Client, signer instruction.Signer, ref string) (client.Status, error) {
	asked := time.Now()
	status, err := c.Status(ctx, signer, ref)
	if err != nil || status.Stage != v1.Stage_STAGE_UNKNOWN {
		return status, err
	}
	if err := awaitBlockOf(ctx, c, asked); err != nil {
		return client.Status{}, fmt.Errorf("%w: nodes don't know the ref, but %w", client.ErrUnconfirmed, err)
	}
	return c.Status(ctx, signer, ref) // No answer from below that block counts.
}

func awaitBlockOf(ctx context.Context, c *client.Client, moment time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, presentPatience)
	defer cancel()
	for {
		newest, err := c.Final(ctx)
		if err != nil {
			return fmt.Errorf("they show no newest block: %w", err)
		}
		dated := time.UnixMilli(int64(newest.Time))
		if dated.Add(c.Verifier().History().Current().Parameters.BlockInterval.Duration()).After(moment) {
			return nil
		}
		select {
		case <-time.After(presentPoll):
		case <-ctx.Done():
			return fmt.Errorf("their newest block, %d, is dated %v ago: the chain has stalled, they are cut off, or a clock is wrong", newest.Height, time.Since(dated).Round(time.Second))
		}
	}
}
