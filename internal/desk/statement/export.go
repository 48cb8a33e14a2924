package statement

import (
	"context"
	"fmt"
	"slices"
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
	// Show, unless it is nil, gives each receipt the desk's own names.
	Show func(*receipt.Receipt) *receipt.Receipt
}

// A Sink takes exported movements. A Table is one.
type Sink interface {
	AddMovement(entry string, m *Movement)
	// Flush is called after each page of the feed.
	Flush() error
}

// An Event is one outcome in a member's history, with what it moved in the member's accounts, or created or destroyed in
// another's.
type Event struct {
	*receipt.Receipt
	// End is the place after the outcome's movements.
	End               ID
	Movements, Supply []Movement
}

// Run passes on the movements, each of which is proven, as it is that none is missing. A key that reads only
// some accounts gets theirs, without that second proof.
func (e Export) Run(ctx context.Context, c *client.Client, signer instruction.Signer, to Sink) error {
	return e.Events(ctx, c, signer, func(event Event) {
		for i := range event.Movements {
			to.AddMovement("movement", &event.Movements[i])
		}
		for i := range event.Supply {
			to.AddMovement("supply", &event.Supply[i])
		}
	}, func(*receipt.FeedPage) error { return to.Flush() })
}

// Events is Run for every outcome, whether or not it has moved anything. It calls flush after each page of the feed.
func (e Export) Events(ctx context.Context, c *client.Client, signer instruction.Signer, each func(Event), flush func(*receipt.FeedPage) error) error {
	request, after := client.FeedRequest{From: receipt.Cursor{Time: e.Since}, OfThisChain: true, Follow: e.Follow, AllowWithheld: true, AllowGivenUp: true}, ID{Member: signer.Member}
	if e.After != nil {
		after, request.From.Number = *e.After, e.After.Outcome
	}
	if after.endsOutcome() { // Its block may have been pruned.
		request.From.Number++
	}
	if after.Member != signer.Member {
		return fmt.Errorf("movement %v is member %d's, and the key is member %d's", after, after.Member, signer.Member)
	}
	calendar := c.Verifier().Genesis().Calendar()
	unread := func(movements []Movement, chain mark) []Movement {
		for i := range movements {
			movements[i].ID.chain = chain
		}
		return slices.DeleteFunc(movements, func(m Movement) bool {
			return m.ID.Outcome <= after.Outcome && m.ID.Leg <= after.Leg || milliseconds(m.Time) < e.Since
		})
	}
	found, isKept := e.After == nil, e.After != nil
	var last *receipt.FeedPage // with entries
	errShort := fmt.Errorf("the history does not reach movement %v: %w", after, ErrGivenUp)
	began := milliseconds(time.Now())
	var head *receipt.Block
	var repayments begunRepayments
	if after.isOf03 {
		repayments.later = map[string]bool{}
	}
	err := c.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		head = page.Head
		if last != nil && page.Before != last.After {
			return fmt.Errorf("the history no longer goes on from the last row printed: %w", ErrGivenUp)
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
		case after.endsOutcome() && mark(page.Before[:]) == after.chain:
			found = true
		case len(marks) > 0 && marks[0] != after.chain:
			return fmt.Errorf("the history up to movement %v is not the one that was exported: %w", after, ErrGivenUp)
		case len(marks) > 0:
			found = true
		case page.Head.Time > began: // No movement that was exported before can be still to come.
			return errShort
		default: // The caller must not hear of progress on a chain that may not have its cursor.
			return nil
		}
		beganEarlier, unsure := repayments.judge(page, signer.Member)
		for i, outcome := range page.Outcomes {
			if outcome.Receipt == nil {
				continue
			} else if e.Show != nil {
				outcome.Receipt = e.Show(outcome.Receipt)
			}
			moved, supplied := Describe(outcome, signer.Member, calendar)
			isOf03 := beganEarlier[i] || i < unsure
			if beganEarlier[i] {
				supplied = nil
			}
			for _, rows := range [][]Movement{moved, supplied} {
				for row := range rows {
					rows[row].ID.isOf03 = isOf03
				}
			}
			if len(supplied) > 0 {
				supplied[len(supplied)-1].ID.isLast = true
			} else if len(moved) > 0 {
				moved[len(moved)-1].ID.isLast = true
			}
			end := ID{Member: signer.Member, Outcome: outcome.Number, Leg: maxLegs, chain: marks[i], isOf03: isOf03}
			event := Event{outcome.Receipt, end, unread(moved, marks[i]), unread(supplied, marks[i])}
			if isNew := e.After == nil || outcome.Number > after.Outcome; isNew && outcome.AsOf() >= e.Since || len(event.Movements)+len(event.Supply) > 0 {
				each(event)
			}
		}
		return flush(page)
	})
	switch {
	case err != nil || found:
		return err
	case head == nil || !c.IsFresh(head, time.UnixMilli(int64(began))): // The rest may be in blocks that the node has yet to get.
		return fmt.Errorf("%w: the newest block in reach comes before movement %v, so nothing can be said of what follows that", client.ErrStale, after)
	}
	return errShort
}
