package main

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// searchedOutcomes is about 10 MB of a member's history.
const searchedOutcomes = 1 << 16

// searchTime keeps a slow line or a hung archive from holding a command up.
const searchTime = 5 * time.Second

// recentOutcomes returns the wanted ones among a member's last outcomes, as far back as nodes give those in time, and the number
// from which it has seen all that the key may read.
func recentOutcomes(ctx context.Context, c *client.Client, signer instruction.Signer, isWanted func(*instruction.Instruction) bool) (found []*receipt.Receipt, first uint64, _ error) {
	var end uint64
	errEnough := errors.New("enough")
	readBefore := func(ctx context.Context, from receipt.Cursor, before uint64) error {
		var earlier []*receipt.Receipt
		err := c.Feed(ctx, signer, client.FeedRequest{From: from, AllowWithheld: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				if o.Receipt != nil && o.Number < before && isWanted(&o.Instruction) {
					earlier = append(earlier, o.Receipt)
				}
			}
			if end = page.Next.Number; end >= before {
				return errEnough
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			return err
		}
		found = append(earlier, found...)
		return nil
	}
	if err := readBefore(ctx, receipt.Cursor{Height: math.MaxInt64}, 0); err != nil {
		return nil, 0, err
	}
	first = end
	least := first - min(first, searchedOutcomes)
	deadline := time.Now().Add(searchTime)
	for isPruned := false; least < first && time.Now().Before(deadline); {
		from := first - min(first-least, max(end-first, 1)) // The newest come first.
		if isPruned {
			from = (least + first) / 2
		}
		// What only a hung archive has must leave time for what the relays have.
		step, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		err := readBefore(step, receipt.Cursor{Number: from}, first)
		isLate := err != nil && step.Err() != nil && ctx.Err() == nil
		switch cancel(); {
		case isLate || errors.Is(err, client.ErrPruned):
			least, isPruned = from+1, true
		case err != nil:
			return nil, 0, err
		default:
			first = from
		}
	}
	return found, first, nil
}
