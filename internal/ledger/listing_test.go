package ledger

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// churn executes, undoes and commits blocks at random.
type churn struct {
	*Ledger
	source      *ledgertest.Source
	uncommitted int
}

func (c *churn) step() {
	switch choice := c.source.IntN(5); {
	case c.uncommitted == 0 || choice < 2:
		now := 1_000_000 + 2000*int64(c.tip().Height)
		c.Apply(Block{Time: now, Bodies: c.source.Block(100, now, nil)})
		c.uncommitted++
	case choice == 2:
		c.Undo()
		c.uncommitted--
	default:
		c.Commit()
		c.uncommitted--
	}
}

// readSlowly lets the ledger move on between pages.
func readSlowly[Item any](t *testing.T, c *churn, listing Listing, list func(Listing) (Page[Item], error)) (items []Item) {
	for height := c.layers[c.final].Height; ; c.step() {
		page := must.Get(list(listing))
		if page.Height != height || len(page.Items) > max(listing.Limit, 2) {
			t.Fatalf("a listing of height %d has a page of %d at height %d", height, len(page.Items), page.Height)
		}
		items, listing.Token = append(items, page.Items...), page.Next
		if page.Next == nil {
			return items
		}
	}
}

func TestPagesAddUpToTheListingAtTheFirstOnesHeight(t *testing.T) {
	for seed := range uint64(150) {
		c := &churn{Ledger: opened(), source: ledgertest.NewSource(seed)}
		c.source.Schedules, c.source.Payouts = seed%4 < 2, seed%3 == 0
		for _, member := range ledgertest.Members {
			listing := Listing{Member: member, Limit: 1 + c.source.IntN(4)}
			_, waiting := c.OpenTrades(member)
			if got := readSlowly(t, c, listing, c.ListOpenTrades); !reflect.DeepEqual(got, waiting) {
				t.Fatalf("seed %d: got %d open trades, want %d", seed, len(got), len(waiting))
			}
			_, want := c.Positions(member)
			if seed%2 == 0 {
				listing.Account = ledgertest.Accounts[c.source.IntN(len(ledgertest.Accounts))]
				want = slices.DeleteFunc(want, func(h Holding) bool { return h.Account.ID != listing.Account })
			}
			got := readSlowly(t, c, listing, c.ListPositions)
			slices.SortFunc(got, func(a, b Holding) int {
				return cmp.Or(instruction.CompareAccountIDs(a.Account.ID, b.Account.ID), strings.Compare(a.Asset, b.Asset))
			})
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d:\n got %v\nwant %v", seed, got, want)
			}
		}
	}
}

func TestAnAbandonedListingIsForgotten(t *testing.T) {
	l := opened()
	listing := Listing{Member: 1, Limit: 1}
	listing.Token = must.Get(l.ListPositions(listing)).Next
	began := l.tip().Time
	for height := range int64(4*listingLife + 1) {
		l.Apply(Block{Time: began + 250*(height+1)})
		l.Commit()
	}
	if _, err := l.ListPositions(listing); !errors.Is(err, ErrListingExpired) || len(l.layers) != 1 {
		t.Errorf("got %v, with %d layers kept", err, len(l.layers))
	}
}

func TestAListingLivesOnWhileItIsReadButNotForEver(t *testing.T) {
	l := opened()
	listing := Listing{Member: 1, Limit: 1}
	listing.Token = must.Get(l.ListPositions(listing)).Next
	began := l.tip().Time
	for height := range int64(4*longestLayerListing + 1) { // Blocks come four times as fast as by default.
		must.Get(l.ListPositions(listing))
		l.Apply(Block{Time: began + 250*(height+1)})
		l.Commit()
	}
	if _, err := l.ListPositions(listing); !errors.Is(err, ErrListingExpired) || len(l.layers) != 1 {
		t.Errorf("got %v, with %d layers kept", err, len(l.layers))
	}
}

func TestAListingByRefHasWhatTheWholeOneHasUnderThoseRefs(t *testing.T) {
	found := 0
	for seed := range uint64(20) {
		c := &churn{Ledger: opened(), source: ledgertest.NewSource(seed)}
		c.source.Schedules, c.source.Payouts, c.source.Unordered = true, true, true
		for range 40 {
			c.step()
		}
		var refs []string
		for _, member := range ledgertest.Members {
			_, all := c.OpenTrades(member)
			for i := 0; i < len(all); i += 2 {
				_, ref := instruction.NameOf(all[i].Body)
				refs = append(refs, ref)
			}
		}
		for _, member := range ledgertest.Members {
			_, want := c.OpenTrades(member)
			want = slices.DeleteFunc(want, func(t OpenTrade) bool { _, ref := instruction.NameOf(t.Body); return !slices.Contains(refs, ref) })
			got := must.Get(c.ListOpenTrades(Listing{Member: member, Refs: append(refs, "none"), Limit: 1})).Items
			if found += len(got); len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: member %d got %d open trades, want %d", seed, member, len(got), len(want))
			}
		}
	}
	if found == 0 {
		t.Error("nothing was ever open")
	}
}

func TestOpenTradesAreKeptWhileTheyAreReadAndWithinBounds(t *testing.T) {
	var listed listedRegistries
	for height := uint64(1); height <= longestListing+2; height++ {
		read := &registry{Version: state.Version{Height: height, Time: int64(1000 * height)}}
		listed.keep(read, 1, read.instant())
		for _, kept := range listed.byMember[1] {
			listed.keep(kept.registry, 1, read.instant())
		}
		if listed.expire(read.instant()); len(listed.byMember[1]) > longListings+listingLife+1 {
			t.Fatalf("it keeps %d at height %d", len(listed.byMember[1]), height)
		}
		if isKept := listed.find(1, 1) != nil; isKept != (height <= longestListing+1) || listed.find(2, 1) != nil {
			t.Fatalf("at height %d, the oldest is kept: %v", height, isKept)
		}
	}
	if listed.expire(instant{longestListing + listingLife + 3, 1000 * (longestListing + listingLife + 3)}); len(listed.byMember) > 0 {
		t.Error("it keeps what nobody reads")
	}
}
