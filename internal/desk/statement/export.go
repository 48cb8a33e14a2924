package statement

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An Export says which of a member's movements to pass on, in the ledger's order.
type Export struct {
	// After, unless it is nil, is the last movement that the caller already has, from an export or from ParseCursor.
	After *ID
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
	request, after := client.FeedRequest{From: receipt.Cursor{Time: e.Since}, OfThisChain: true, Follow: e.Follow, AllowWithheld: true, AllowGivenUp: true}, ID{Member: signer.Member}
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
	errShort := fmt.Errorf("the history does not reach movement %v: %w", after, errGivenUp)
	began := milliseconds(time.Now())
	err := c.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		if last != nil && page.Before != last.After {
			return fmt.Errorf("the history no longer goes on from the last row printed: %w", errGivenUp)
		} else if len(page.Entries) > 0 {
			last = page
		}
		if err := checkKept(c.Verifier().Genesis(), bounds{from: e.Since, until: unbounded, last: unbounded}, page.PreviousHeight); err != nil && !isKept {
			return err
		}
		isKept = true
		marks := marksIn(page)
		switch {
		case found:
		case len(marks) > 0 && marks[0] != after.chain:
			return fmt.Errorf("the history up to movement %v is not the one that was exported: %w", after, errGivenUp)
		case len(marks) > 0:
			found = true
		case page.Head.Time > began: // No movement that was exported before can be still to come.
			return errShort
		}
		for i, outcome := range page.Outcomes {
			if outcome.Receipt == nil {
				continue
			}
			moved, supplied := Describe(outcome, signer.Member, calendar)
			add("movement", moved, marks[i])
			add("supply", supplied, marks[i])
		}
		return to.Flush()
	})
	if err == nil && !found {
		return errShort
	}
	return err
}
