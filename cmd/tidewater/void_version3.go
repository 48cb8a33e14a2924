package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// Before protocol version 4 a cosigner has no ref, and knows a draft only by its sender's. Nothing on the network shows
// that it has signed one. So nothing can tell a void of a member's own ref from one that was meant to stop such a draft.

// checkNoOlderCosignatures fails for as long as anything that was cosigned before version 4 can enter the ledger.
func checkNoOlderCosignatures(ctx context.Context, c *client.Client) error {
	history := c.Verifier().History()
	began, hasBegun := history.StartOf(genesis.Version4)
	if !hasBegun {
		return errors.New("a draft of that ref that you have cosigned for another member can still settle. Before protocol version 4, only its sender can void it")
	}
	if began == 0 {
		return nil
	}
	end := began + instruction.CosignatureLife.Milliseconds() + int64(history.Latest().Parameters.ClockTolerance)
	switch final, err := c.Final(ctx); {
	case err != nil:
		return err
	case int64(final.Time) <= end:
		return fmt.Errorf("a draft of that ref that you cosigned for another member before protocol version 4 can still settle until %s, unless its sender voids it", formatTime(end))
	}
	return nil
}
