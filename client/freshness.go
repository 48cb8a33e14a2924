package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A read is fresh, or it fails. Before it asks the nodes, it waits until the client has verified a final block that
// covers the moment at which it began: see access.Moment. That block raises the floor, so no older answer counts.

// ErrStale is what a *StaleError is.
var ErrStale = errors.New("stale")

// A StaleError means that no node in reach has shown a block of the present, so any answer might be out of date. The
// chain has stalled, the nodes are cut off, or a clock is fast. AllowStale gives the old answer.
type StaleError struct {
	// Height and Time are those of the newest final block that the client has verified. Height is 0 if there is none.
	Height uint64
	Time   time.Time
	// Age is how long before the read that was.
	Age time.Duration
}

func (e *StaleError) Error() string {
	newest := "the nodes show no final block"
	if e.Height > 0 && e.Age <= 0 {
		newest = fmt.Sprintf("the newest final block in reach, %d, is old by the nodes' clocks, which are ahead of this machine's", e.Height)
	} else if e.Height > 0 {
		newest = fmt.Sprintf("the newest final block in reach, %d, is dated %v before the read", e.Height, e.Age.Round(100*time.Millisecond))
	}
	return "stale: " + newest + ", so the chain has stalled, the nodes are cut off, or a clock is wrong"
}

func (e *StaleError) Unwrap() error { return ErrStale }

type momentKey struct{}

// AllowStale returns a context whose reads answer as of the newest block in reach, however old that is. To learn how
// old, call Newest first.
func AllowStale(ctx context.Context) context.Context {
	return context.WithValue(ctx, momentKey{}, access.Whenever)
}

// AsOf returns a context whose reads all count as having begun at some time, so that together they wait for at most one block.
func AsOf(ctx context.Context, asked time.Time) context.Context {
	return context.WithValue(ctx, momentKey{}, access.MomentOf(asked))
}

// IsFresh reports whether a verified block has all that had been confirmed at some time, within the clocks' error.
func (c *Client) IsFresh(block *receipt.Block, asked time.Time) bool {
	return freshness{access.MomentOf(asked)}.accepts(block, c)
}

// Newest returns the newest block that the client has verified, however old, once there is one. No later answer is older.
func (c *Client) Newest(ctx context.Context) (*receipt.Block, error) {
	for height := uint64(1); ; {
		final, err := c.awaitFinal(ctx, height)
		if newest := c.newestBlock(); err != nil || newest != nil {
			return newest, err
		}
		height = final + 1 // A handover has disowned the newest block.
	}
}

// begun fixes the moment of a read that takes several calls, unless its context has one.
func begun(ctx context.Context) context.Context {
	return context.WithValue(ctx, momentKey{}, freshnessOf(ctx).asked)
}

// freshness judges the blocks that one read may be true of.
type freshness struct{ asked access.Moment }

func freshnessOf(ctx context.Context) freshness {
	if asked, isSet := ctx.Value(momentKey{}).(access.Moment); isSet {
		return freshness{asked}
	}
	return freshness{access.MomentOf(time.Now())}
}

// accepts reports whether a verified block, which may be nil, is fresh. If a few nodes' clocks stand against that, it calls
// witnesses, whose clocks count the next time.
func (f freshness) accepts(block *receipt.Block, c *Client) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFresh, isDisputed := c.weighClocks(block, f.asked)
	if isDisputed && c.ctx.Err() == nil {
		c.callWitnesses(c.now())
	}
	return isFresh
}

func (f freshness) refusal(newest *receipt.Block) error {
	if newest == nil {
		return new(StaleError)
	}
	dated := time.UnixMilli(int64(newest.Time))
	return &StaleError{newest.Height, dated, time.UnixMilli(int64(f.asked)).Sub(dated)}
}

// newestBlock returns nil if the client has verified none, or a handover has disowned it.
func (c *Client) newestBlock() *receipt.Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followTable(c.now())
	return c.newest
}

// awaitFresh returns nil once the floor is fresh for a read. It gives the nodes access.Patience.
func (c *Client) awaitFresh(ctx context.Context) error {
	read := freshnessOf(ctx)
	if err := c.Ready(ctx); err != nil {
		return err
	}
	for late := time.After(access.Patience); ; {
		newest := c.newestBlock()
		if read.accepts(newest, c) {
			return nil
		}
		select {
		case <-time.After(freshnessPoll):
		case <-late:
			return read.refusal(newest)
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", read.refusal(newest), ctx.Err())
		case <-c.ctx.Done():
			return c.Err()
		}
	}
}

// provenOrFresh is for a read that may find an answer which no later block can change, such as a receipt. That never waits.
func provenOrFresh[Answer any](ctx context.Context, c *Client, isProven func(Answer) bool, query func(context.Context) (Answer, error)) (none Answer, _ error) {
	ctx = begun(ctx)
	if err := c.Ready(ctx); err != nil {
		return none, err
	}
	wasFresh := freshnessOf(ctx).accepts(c.newestBlock(), c)
	if answer, err := query(AllowStale(ctx)); wasFresh || err == nil && isProven(answer) || err != nil && (ctx.Err() != nil || errors.Is(err, ErrPruned)) {
		return answer, err
	}
	if err := c.awaitFresh(ctx); err != nil {
		return none, err
	}
	return query(AllowStale(ctx))
}
