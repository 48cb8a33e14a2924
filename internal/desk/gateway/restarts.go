package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A restart of the network uses the heights above its base again, and may undo what the gateway has reported. So before a
// state does anything after one, it is compared with the kept chain. It goes on if the member's history is the same as far as
// it has read, whichever chain it read that from. Otherwise the gateway stops, since its back office has booked what is undone.

// comparisonTimeout allows for a page of a busy member's history, from an archive.
const comparisonTimeout = 2 * time.Minute

// passRestarts makes that comparison, once for each restart. err says that the state is of no more use.
func (g *Gateway) passRestarts(ctx context.Context) (trouble, err error) {
	p := g.Progress
	restarts := slices.DeleteFunc(g.Network.Restarts(), func(r receipt.Restart) bool { return r.Epoch <= p.Restarted })
	mayDiffer := false
	for _, restart := range restarts {
		mayDiffer = mayDiffer || p.Cursor.Height > restart.Common|1 || p.RootAt > p.Cursor.Number
		p.Cursor.Height, p.ReplayEnd, p.Restarted = min(p.Cursor.Height, restart.Base+1), min(p.ReplayEnd, restart.Base+1), restart.Epoch
	}
	if mayDiffer {
		trouble = g.checkReported(ctx, p)
	}
	if errors.Is(trouble, errOtherHistory) {
		return nil, fmt.Errorf("the gateway in %s has reported from a chain that the restart %v has given up. Give its receipts to `tidewater restart lost`, "+
			"and start it in a new directory, with the --replay-from that this names", g.Directory, restarts[0].ID)
	} else if trouble == nil {
		g.Progress = p
	}
	return trouble, nil
}

// checkReported fails with errOtherHistory unless the history up to a cursor has its root. The read is fresh, since a node
// that is behind would make any history look short.
func (g *Gateway) checkReported(ctx context.Context, p progress) error {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	from := p.Cursor
	if p.RootAt > from.Number {
		from = receipt.Cursor{Number: p.RootAt}
	}
	err := g.Network.Feed(ctx, g.Signer, client.FeedRequest{From: from, OfThisChain: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
		if page.Before == p.Root {
			return errFarEnough
		} else if len(page.Outcomes) > 0 {
			return errOtherHistory
		}
		return nil
	})
	switch {
	case errors.Is(err, errFarEnough):
		return nil
	case err == nil:
		return errOtherHistory
	}
	return fmt.Errorf("comparing what has been reported with the chain that a restart has kept: %w", err)
}
