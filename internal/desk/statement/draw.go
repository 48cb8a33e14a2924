package statement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A moment that has passed by this machine's clock may not have by the settlement clock. A statement waits for that, for
// as long as patience, and looks again after each pause.
const patience, pause = time.Minute, 200 * time.Millisecond

type leanKey struct{}

// OnlyToPrint has a statement drawn that keeps no proof, and has PackedWaiting in place of Waiting.
func OnlyToPrint(ctx context.Context) context.Context { return context.WithValue(ctx, leanKey{}, true) }

// Draw makes the signer's statement of the blocks from one height to another. If to is 0, it runs to the newest.
func Draw(ctx context.Context, c *client.Client, signer instruction.Signer, from, to uint64) (*AccountStatement, error) {
	if to != 0 && from > to+1 {
		return nil, fmt.Errorf("it would start at height %d and end at %d", from, to)
	}
	return draw(ctx, c, signer, Period{FirstHeight: max(from, 1), LastHeight: to})
}

// DrawBetween makes the signer's statement from one moment up to, and not including, another. Either may be zero, for no
// bound. If the end is still to come, the statement runs to the newest final block.
func DrawBetween(ctx context.Context, c *client.Client, signer instruction.Signer, from, until time.Time) (*AccountStatement, error) {
	if !until.IsZero() && until.Before(from) {
		return nil, errors.New("it would end before it starts")
	}
	s, err := draw(ctx, c, signer, Period{From: from.UTC().Truncate(time.Millisecond), Until: until.UTC().Truncate(time.Millisecond)})
	if err == nil && s.ToHeight == 0 && s.Period.bounds().until < c.Verifier().Genesis().Time {
		return nil, fmt.Errorf("the chain has no block before %s", until.UTC().Format(time.RFC3339))
	}
	return s, err
}

// draw starts again if the stake table has changed meanwhile.
func draw(ctx context.Context, c *client.Client, signer instruction.Signer, period Period) (*AccountStatement, error) {
	for {
		if s, err := drawOnce(ctx, c, signer, period); !errors.Is(err, errOlderTable) {
			return s, err
		}
	}
}

func drawOnce(ctx context.Context, c *client.Client, signer instruction.Signer, period Period) (*AccountStatement, error) {
	books, err := c.Books(ctx, signer, period.bounds().last, period.bounds().until)
	if errors.Is(err, client.ErrPruned) {
		books, err = c.Books(ctx, signer, unbounded, unbounded)
	}
	if empty, isNewcomer := booksBeforeAdmission(c.Verifier().Genesis(), signer.Member); isNewcomer && errors.Is(err, client.ErrPruned) {
		books, err = empty, nil
	}
	if err != nil {
		return nil, err
	}
	t := newTally(c.Verifier().Genesis().Calendar(), period, books)
	t.isLean = ctx.Value(leanKey{}) != nil
	now := milliseconds(time.Now())
	hasBegun, isOver := t.from <= now, t.until <= now
	for waited := time.Duration(0); ; waited += pause {
		if err := t.read(ctx, c, signer); err != nil {
			return nil, err
		} else if err := checkKept(c.Verifier().Genesis(), t.bounds, t.heightBefore); err != nil {
			return nil, err
		}
		switch newest := t.complete.Height; {
		case t.isDone():
			return t.finish()
		case period.LastHeight > newest || period.FirstHeight > newest+1:
			return nil, fmt.Errorf("height %d is not final yet: the newest is %d", max(period.LastHeight, period.FirstHeight), newest)
		case !isOver && period.LastHeight == 0 && (!hasBegun || t.complete.Clock >= t.from) && newest >= books.Height:
			t.endHere()
			return t.finish()
		case waited >= patience:
			return nil, fmt.Errorf("the books are not closed yet, since settlement has reached only %s", timeAt(t.complete.Clock).Format(time.RFC3339))
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for settlement, which has reached only %s: %w", timeAt(t.complete.Clock).Format(time.RFC3339), ctx.Err())
		}
	}
}

// read adds pages until the tally is done, or the feed has reached its head.
func (t *tally) read(ctx context.Context, c *client.Client, signer instruction.Signer) error {
	errDone := errors.New("done")
	err := c.Feed(ctx, signer, client.FeedRequest{From: t.next, OfThisChain: true, AllowGivenUp: true}, func(page *receipt.FeedPage) error {
		if t.add(page); t.isDone() {
			return errDone
		}
		return nil
	})
	if errors.Is(err, errDone) {
		return nil
	}
	return err
}
