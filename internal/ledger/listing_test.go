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
	for range listingLife + 1 {
		must.Get(l.ListPositions(listing))
		l.Apply(Block{})
		l.Commit()
	}
	if _, err := l.ListPositions(listing); !errors.Is(err, ErrListingExpired) || len(l.layers) != 1 {
		t.Errorf("got %v, with %d layers kept", err, len(l.layers))
	}
}
