package statement

import (
	"context"
	"errors"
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
	// AfterFork says that After is from an export that was made once the forks up to this height had been resolved.
	AfterFork uint64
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
	add := func(entry string, movements []Movement) {
		for i := range movements {
			if m := &movements[i]; (m.ID.Outcome > after.Outcome || m.ID.Leg > after.Leg) && milliseconds(m.Time) >= e.Since {
				to.AddMovement(entry, m)
			}
		}
	}
	found, isKept := e.After == nil, e.After != nil
	var last *receipt.FeedPage // with entries
	checkForks := sync.OnceValue(func() error { return e.checkForks(ctx, c) })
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
		found = found || len(page.Outcomes) > 0
		for _, outcome := range page.Outcomes {
			if outcome.Receipt == nil {
				continue
			}
			moved, supplied := Describe(outcome, signer.Member, calendar)
			add("movement", moved)
			add("supply", supplied)
		}
		return to.Flush()
	})
	if err == nil && !found {
		return fmt.Errorf("the history does not reach movement %v: is that of another network?", after)
	}
	return err
}

var errFork = errors.New("the network has given up a chain after a fork: export again from the day of that fork")

// checkForks refuses an id that may be from a chain that was given up. An id is only a number, so nothing else can show that.
func (e Export) checkForks(ctx context.Context, c *client.Client) error {
	if e.After == nil {
		return nil
	}
	network, err := c.Network(ctx)
	if err == nil && network.ForksResolvedTo > e.AfterFork {
		return fmt.Errorf("%v may name another movement than yours, since %w. From then on, give --after-fork %d with each id", e.After, errFork, network.ForksResolvedTo)
	}
	return err
}
