package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A slowHistory takes a minute to read, and its first 100 blocks are pruned.
type slowHistory struct {
	historySource
	scans atomic.Int64
}

func (h *slowHistory) Feed(ctx context.Context, _ instruction.Signer, request FeedRequest, _ func(*receipt.FeedPage) error) error {
	if request.From.Height < 100 {
		return ErrPruned
	}
	h.scans.Add(1)
	select {
	case <-time.After(time.Minute):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Bug 1854.
func TestSearchesForEndingsShareTheirScansButNotTheirFailures(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		history := new(slowHistory)
		s := search{&refChecker{network: history, scans: map[keyName]*sharedScans{}}, payer}
		var searches sync.WaitGroup
		for i := range 200 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			q, want := &inquiry{found: &receipt.Receipt{Block: &receipt.Block{Height: uint64(100 + i)}, Outcome: instruction.AwaitingDate}}, error(nil)
			if i == 50 {
				q.found.Height, want = 1, ErrPruned
			} else if i%10 == 1 {
				time.AfterFunc(90*time.Second*time.Duration(min(i-1, 1)), cancel)
				want = context.Canceled
			}
			searches.Go(func() {
				defer cancel()
				if s.findEndings(ctx, []*inquiry{q}); !errors.Is(q.failure, want) {
					t.Errorf("search %d ends with %v", i, q.failure)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if searches.Wait(); history.scans.Load() > 20 {
			t.Errorf("there were %d scans", history.scans.Load())
		}
	})
}
