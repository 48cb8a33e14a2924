package statement

import (
	"context"
	"fmt"
	"sync"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An Export says which of a member's movements to pass on, in the ledger's order.
type Export struct {
	// After, unless it is nil, is the last movement that the caller already has.
	After *ID
	// Bookmarks remember how far earlier exports came, and on which chain.
	Bookmarks Bookmarks
	// Since leaves out the movements that count as of an earlier time, in Unix milliseconds.
	Since uint64
	// Follow goes on as blocks become final.
	Follow bool
}

// A Sink takes exported movements. A Table is one.
type Sink interface {
	AddMovement(entry string, m *Movement)
	// Flush is called after each page of the feed.
	Flush() error
}

// Run passes on the movements, each of which is proven, as it is that none is missing. A key that reads only
// some accounts gets theirs, without that second proof.
func (e Export) Run(ctx context.Context, c *client.Client, signer instruction.Signer, to Sink) error {
	request, after := client.FeedRequest{From: receipt.Cursor{Time: e.Since}, Follow: e.Follow, AllowWithheld: true, AllowGivenUp: true}, ID{Member: signer.Member}
	if e.After != nil {
		after, request.From.Number = *e.After, e.After.Outcome
	}
	if after.Member != signer.Member {
		return fmt.Errorf("movement %v is member %d's, and the key is member %d's", after, after.Member, signer.Member)
	}
	calendar := c.Verifier().Genesis().Calendar()
	add := func(entry string, movements []Movement, chain mark) {
		for i := range movements {
			if m := &movements[i]; (m.ID.Outcome > after.Outcome || m.ID.Leg > after.Leg) && milliseconds(m.Time) >= e.Since {
				m.ID.chain = chain
				to.AddMovement(entry, m)
			}
		}
	}
	found, isKept := e.After == nil, e.After != nil
	var last *receipt.FeedPage // with entries
	trail := e.Bookmarks.open(c.ChainID(), signer.Member)
	checkForks := sync.OnceValue(func() error { return e.checkPlainID(ctx, c, signer, trail) })
	err := c.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		if err := checkForks(); err != nil { // Not before the first page, which may have waited for a fork to be resolved.
			return err
		} else if last != nil && page.Before != last.After {
			return fmt.Errorf("the history no longer goes on from what has been printed, so %w", errFork)
		} else if len(page.Entries) > 0 {
			last = page
		}
		if err := checkKept(c.Verifier().Genesis(), bounds{from: e.Since, until: unbounded, last: unbounded}, page.PreviousHeight); err != nil && !isKept {
			return err
		}
		isKept = true
		places := placesIn(page)
		if !found && len(places) > 0 {
			if err := checkStart(places[0], after, trail.earlier); err != nil {
				return err
			}
			found = true
		}
		trail.pass(places)
		for i, outcome := range page.Outcomes {
			if outcome.Receipt == nil {
				continue
			}
			moved, supplied := Describe(outcome, signer.Member, calendar)
			add("movement", moved, places[i].chain)
			add("supply", supplied, places[i].chain)
		}
		return to.Flush()
	})
	if err == nil && !found {
		return fmt.Errorf("the history does not reach movement %v: is that of another network, or of a chain that was given up after a fork?", after)
	}
	return err
}
