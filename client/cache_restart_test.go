package client

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/client/internal/keycache"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Bug 1556.
func TestACacheIsCutBackToARestartsBaseAndTheEarlierFileStays(t *testing.T) {
	r := &refChecker{directory: t.TempDir(), knownRestarts: func() []*epoch.Handover {
		return []*epoch.Handover{{Header: chain.Header{Height: 2}}}
	}}
	earlier := r.cacheOf(2)
	cache := keycache.Open(earlier)
	for i := range byte(3) {
		must.Succeed(t, cache.Add(&receipt.FeedPage{
			Before: genesis.Hash{i}, After: genesis.Hash{i + 1},
			Next: receipt.Cursor{Number: uint64(i + 1)}, Entries: []receipt.FeedEntry{{Height: uint64(i + 1)}},
		}))
	}
	r.restarts = 1
	if cache = keycache.Open(r.cacheOf(2)); cache.Next().Number != 2 {
		t.Errorf("the copy has %d outcomes", cache.Next().Number)
	}
	cache.Discard()
	if left := keycache.Open(earlier).Next().Number; left != 3 {
		t.Errorf("the earlier file has %d outcomes", left)
	}
}
