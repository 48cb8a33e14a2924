package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/tradepage"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A listing has no proof, so credible nodes must agree on it, and a table may need sixteen of them. A million trades from
// each would fill any desk's line and memory. So only the first page, which is small, comes from them all. That fixes the
// listing's height. For each later page they agree on a digest, and one of them sends the trades.
//
// A digest says where the next page starts. So the digests go ahead, one round trip each, while the pages follow.

const (
	// pagesAhead bounds the pages that are fetched before their turn, and with that the memory.
	pagesAhead = 2
	// pageTries is how often the nodes are asked for one page's digest.
	pageTries = 3
)

// A tradeListing is one reading of a member's open trades.
type tradeListing struct {
	client *Client
	signer instruction.Signer
	filter TradeFilter
	// failed has each *Connection that has given a page's digest, and then not that page.
	failed sync.Map
}

// A tradePage is one node's answer. It always has its digest.
type tradePage struct {
	*v1.ListOpenTradesResponse
	from *Connection
}

func (p tradePage) equals(other tradePage) bool {
	return p.Height == other.Height && bytes.Equal(p.Digest, other.Digest) && bytes.Equal(p.NextPageToken, other.NextPageToken)
}

// A fetch is a page that is on its way.
type fetch func() (tradePage, error)

func (l *tradeListing) read(ctx context.Context, each func(height uint64, _ []*v1.OpenTrade) error) error {
	first, err := agreed(ctx, l.client, func(ctx context.Context, n *Connection) (tradePage, uint64, error) {
		page, err := l.ask(ctx, n, nil, false)
		return page, page.GetHeight(), err
	}, tradePage.equals)
	if err != nil {
		return err
	}
	ahead, stop := context.WithCancel(ctx)
	defer stop()
	fetches := make(chan fetch, pagesAhead-1)
	go l.goAhead(ahead, first.answer.NextPageToken, fetches)
	height := first.answer.Height
	for page := first.answer; ; {
		if page.Height != height {
			return fmt.Errorf("%w: the pages are not of one listing", ErrForged)
		}
		if err := each(height, page.Trades); err != nil || len(page.NextPageToken) == 0 {
			return err
		}
		select {
		case next := <-fetches:
			page, err = next()
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrListingLost, err)
		}
	}
}

// goAhead agrees on the pages from a token on, and starts to fetch each.
func (l *tradeListing) goAhead(ctx context.Context, token []byte, fetches chan<- fetch) {
	for len(token) > 0 {
		start := token
		offers, err := l.agreeOn(ctx, start)
		next := sync.OnceValues(func() (tradePage, error) {
			if err != nil {
				return tradePage{}, err
			}
			return l.fetch(ctx, start, offers)
		})
		go next()
		select {
		case fetches <- next:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
		token = offers[0].NextPageToken
	}
}

// agreeOn returns the equal digests that credible nodes give of a page, the quickest first.
func (l *tradeListing) agreeOn(ctx context.Context, token []byte) (_ []tradePage, err error) {
	for range pageTries {
		var mutex sync.Mutex
		var given []tradePage
		var found agreement[tradePage]
		found, err = agreedOnce(ctx, l.client, func(ctx context.Context, n *Connection) (tradePage, error) {
			page, err := l.ask(ctx, n, token, true)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				given = append(given, page)
			}
			return page, err
		}, tradePage.equals)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			return slices.DeleteFunc(slices.Clone(given), func(p tradePage) bool { return !p.equals(found.answer) }), nil
		}
		if err := pause(ctx, err); err != nil {
			return nil, err
		}
	}
	return nil, err
}

// fetch asks one node after another for the page that they have offered. Those that have failed before come last.
func (l *tradeListing) fetch(ctx context.Context, token []byte, offers []tradePage) (_ tradePage, failure error) {
	var sound, suspect []tradePage
	for _, offer := range offers {
		if _, hasFailed := l.failed.Load(offer.from); hasFailed {
			suspect = append(suspect, offer)
		} else {
			sound = append(sound, offer)
		}
	}
	for _, offer := range append(sound, suspect...) {
		call, cancel := context.WithTimeout(ctx, listingTimeout)
		page, err := l.ask(call, offer.from, token, false)
		if cancel(); err == nil && page.equals(offer) {
			return page, nil
		} else if err == nil {
			err = fmt.Errorf("%w: a page is not the one of its digest", ErrForged)
		}
		l.failed.Store(offer.from, true)
		failure = errors.Join(failure, err)
	}
	return tradePage{}, failure
}

// ask reads one node's page. It applies the filter too, since an older node ignores that, and any wish for a digest.
func (l *tradeListing) ask(ctx context.Context, n *Connection, token []byte, digestOnly bool) (tradePage, error) {
	ctx, err := n.as(ctx, l.signer)
	if err != nil {
		return tradePage{}, err
	}
	request, service := &v1.ListOpenTradesRequest{Counterparty: l.filter.Counterparty, Refs: l.filter.Refs, PageToken: token, DigestOnly: digestOnly}, n.service
	for _, date := range l.filter.UnmatchedDueOn {
		request.UnmatchedDueOn = append(request.UnmatchedDueOn, uint32(date))
	}
	if token != nil {
		if request.PageSize = tradepage.MaxPageSize; !digestOnly {
			service = n.tradePages
		}
	}
	page, err := service().ListOpenTrades(ctx, request)
	if err != nil {
		return tradePage{}, err
	}
	if !digestOnly || len(page.Digest) == 0 {
		keeps := tradepage.Filter(request, l.client.options.Genesis.Calendar())
		page.Trades = slices.DeleteFunc(page.Trades, func(t *v1.OpenTrade) bool { return !keeps(t.GetBody(), t.GetStep()) })
		page.Digest = tradepage.Digest(page.Trades)
	}
	return tradePage{page, n}, nil
}
