package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A member may have 16 million positions, which take gigabytes of memory. If the client kept each node's listing until it
// could compare them, one liar could fill its memory at every query. But equal requests get equal pages and tokens from all
// nodes at one height. So credible nodes agree on each page before the next is asked for, and one copy is kept.

// maxListedItems is the most positions that a member can have. A node that goes
// on beyond it is lying.
const maxListedItems = 1 << 24

// listingTries is how often a listing is begun, if it keeps breaking off.
const listingTries = 3

// LongListings lets a listing outlast its context, once credible nodes have given its first page. Each later page has
// its own time.
type LongListings struct {
	// Until ends the listing in the context's place.
	Until context.Context
	// Progress is told how many rows have come, before each later page.
	Progress func(rows int)
}

type longListingsKey struct{}

// WithLongListings applies to Positions, Pledged, Forecast, HoldersByMember and Frozen.
func WithLongListings(ctx context.Context, long LongListings) context.Context {
	return context.WithValue(ctx, longListingsKey{}, long)
}

// A page is one answer of a listing.
type page[Row comparable] struct {
	height uint64
	rows   []Row
	next   []byte
	// from names the node that gave it.
	from string
}

// equals leaves out the height, which is in the tokens. A page that is the whole listing is true of both heights.
func (p page[Row]) equals(other page[Row]) bool {
	return bytes.Equal(p.next, other.next) && slices.Equal(p.rows, other.rows)
}

// A pagedListing reads the rows of all pages.
type pagedListing[Row comparable] struct {
	ask func(_ context.Context, _ *Connection, token []byte) (page[Row], error)
	// showsHeight says that the caller is given the height, so that nodes must agree on that too.
	showsHeight bool
}

func (l pagedListing[Row]) same(a, b page[Row]) bool {
	return a.equals(b) && (!l.showsHeight || a.height == b.height)
}

// from reads one node's word.
func (l pagedListing[Row]) from(ctx context.Context, n *Connection) (page[Row], error) {
	first, err := l.ask(ctx, n, nil)
	if err != nil {
		return first, err
	}
	return readOn(first, func(token []byte, _ int) (page[Row], error) { return l.ask(ctx, n, token) })
}

// readOn returns a page that has the rows of the first and of all that follow it.
func readOn[Row comparable](first page[Row], after func(token []byte, rows int) (page[Row], error)) (page[Row], error) {
	parts, rows := [][]Row{first.rows}, len(first.rows)
	for token := first.next; len(token) > 0; {
		next, err := after(token, rows)
		if err != nil {
			return page[Row]{}, err
		} else if rows += len(next.rows); next.height != first.height || rows > maxListedItems {
			return page[Row]{}, fmt.Errorf("%w: the pages are not of one listing", ErrForged)
		}
		parts, token = append(parts, next.rows), next.next
	}
	return page[Row]{height: first.height, rows: slices.Concat(parts...), from: first.from}, nil
}

// agreed reads the word of credible nodes, and says which of them gave the first page.
func (l pagedListing[Row]) agreed(ctx context.Context, c *Client) (page[Row], stake.Set, error) {
	long, isLong := ctx.Value(longListingsKey{}).(LongListings)
	later, progress := ctx, func(int) {}
	deadline, _ := ctx.Deadline()
	if isLong {
		later, progress = context.WithoutCancel(ctx), long.Progress
	}
	later, cancel := context.WithCancel(later)
	defer cancel()
	if isLong {
		defer context.AfterFunc(long.Until, cancel)()
	}
	for try := 1; ; try++ {
		// Only a node that is asked for the pages keeps their height. So after a break all are asked, and any can take
		// the place of one that fails again.
		askTheRest := func(token []byte) {
			if try > 1 {
				ctx, cancel := context.WithTimeout(later, listingTimeout)
				time.AfterFunc(listingTimeout, cancel) // The calls may outlast this one.
				links, _ := c.working(ctx)
				askAll(links, func(n *Connection) (page[Row], error) { return l.ask(ctx, n, token) })
			}
		}
		askTheRest(nil)
		first, err := agreed(ctx, c, func(ctx context.Context, n *Connection) (page[Row], uint64, error) {
			said, err := l.ask(ctx, n, nil)
			return said, said.height, err
		}, l.same)
		if err != nil {
			return page[Row]{}, nil, err
		}
		all, err := readOn(first.answer, func(token []byte, rows int) (page[Row], error) {
			progress(rows)
			askTheRest(token)
			ctx := later
			if isLong { // Otherwise it has the caller's deadline.
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(later, max(listingTimeout, time.Until(deadline)))
				defer cancel()
			}
			found, err := agreedOnce(ctx, c, func(ctx context.Context, n *Connection) (page[Row], error) { return l.ask(ctx, n, token) },
				func(a, b page[Row]) bool { return a.height == b.height && a.equals(b) })
			return found.answer, err
		})
		if err == nil {
			return all, first.nodes, nil
		} else if stop := pause(later, err); stop != nil || try == listingTries {
			return all, nil, errors.Join(later.Err(), fmt.Errorf("the listing broke off: %w", err))
		}
		again, cancel := context.WithTimeout(later, max(listingTimeout, time.Until(deadline)))
		defer cancel()
		ctx = again
	}
}

// positionPages is the listing of a ListPositionsRequest. take checks a node's row, and returns the client's.
func positionPages[Row comparable](signer instruction.Signer, request func(token []byte) *v1.ListPositionsRequest, take func(*v1.Position) (Row, error)) pagedListing[Row] {
	return pagedListing[Row]{ask: func(ctx context.Context, n *Connection, token []byte) (none page[Row], _ error) {
		ctx, err := n.as(ctx, signer)
		if err != nil {
			return none, err
		}
		said, err := n.service().ListPositions(ctx, request(token))
		if err != nil {
			return none, err
		}
		rows := make([]Row, len(said.Positions))
		for i, position := range said.Positions {
			if rows[i], err = take(position); err != nil {
				return none, fmt.Errorf("%s: %w", n.name(), err)
			}
		}
		return page[Row]{said.Height, rows, said.NextPageToken, n.name()}, nil
	}}
}
