package main

import (
	"context"
	"errors"
	"math"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// searchedOutcomes is about 10 MB of a member's history.
const searchedOutcomes = 1 << 16

// recentOutcomes returns the wanted ones among a member's last outcomes, as far back as nodes keep those, and the number
// from which it has seen them all.
func recentOutcomes(ctx context.Context, c *client.Client, signer instruction.Signer, isWanted func(*instruction.Instruction) bool) (found []*receipt.Receipt, first uint64, _ error) {
	var end, afterWithheld uint64
	errEnough := errors.New("enough")
	readBefore := func(from receipt.Cursor, before uint64) error {
		var earlier []*receipt.Receipt
		err := c.Feed(ctx, signer, client.FeedRequest{From: from, AllowWithheld: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
			for _, o := range page.Outcomes {
				if o.Receipt == nil {
					afterWithheld = max(afterWithheld, o.Number+1)
				} else if o.Number < before && isWanted(&o.Instruction) {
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
	if err := readBefore(receipt.Cursor{Height: math.MaxInt64}, 0); err != nil {
		return nil, 0, err
	}
	first = end
	least := first - min(first, searchedOutcomes)
	for from := least; least < first; from = (least + first) / 2 {
		switch err := readBefore(receipt.Cursor{Number: from}, first); {
		case errors.Is(err, client.ErrPruned):
			least = from + 1
		case err != nil:
			return nil, 0, err
		default:
			first = from
		}
	}
	return found, max(first, afterWithheld), nil
}
