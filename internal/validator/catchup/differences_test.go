package catchup

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

func TestAnArchiveReturnsByDifferencesAndFillsInTheBlocksLater(t *testing.T) {
	c := newCluster(t, 4, archive)
	returning := c.nodes[3]
	returning.Archive = true
	c.follow(2, c.nodes...)
	c.extend(nil)
	c.extend(transfers(60_000)) // in several pieces
	c.follow(19, c.nodes[:3]...)
	must.Succeed(t, c.catchUp(returning))
	if !slices.Equal(returning.applied, []uint64{8, 16, 19}) || served(askBatches, c.nodes) > 0 {
		t.Fatalf("applied %v, after %d requests for batches", returning.applied, served(askBatches, c.nodes))
	}
	c.crash(3)
	if _, err := returning.Replica.Outcomes(4); !errors.Is(err, store.ErrUnfilled) || returning.height() != 19 {
		t.Fatalf("at height %d: %v", returning.height(), err)
	}
	go returning.Fill(t.Context())
	eventually(func() bool { return returning.Store.UnfilledFrom() == 0 })
	for height := uint64(1); height <= 19; height++ {
		got, want := must.Get(returning.Replica.Outcomes(height)), must.Get(c.author.Replica.Outcomes(height))
		if got.Len() != want.Len() || got.Final.Header != want.Final.Header {
			t.Fatalf("height %d differs", height)
		}
	}
	c.follow(30, c.nodes...)
}
