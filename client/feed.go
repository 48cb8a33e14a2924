package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An honest page that does not reach the head has at least so many entries or bytes. A node that sends less is
// left, or it could drag a read out for ever.
const leastPageEntries, leastPageBytes = 16, 128 << 10

// A FeedRequest says what to read of a member's history.
type FeedRequest struct {
	From receipt.Cursor
	// OfThisChain vouches that From was chosen since the network's last restart, so that its Restarts is not checked. Never
	// set it for a cursor that was stored, unless you compare the pages' roots with what you have read.
	OfThisChain bool
	// Detail is receipt.Outcomes unless it is set.
	Detail receipt.Detail
	// Follow goes on as blocks become final, with a page for each, even if that has no outcomes.
	Follow bool
	// AllowWithheld is for a user that may be limited to some accounts. If nodes with a third of stake say that it is, the
	// feed goes on, and the other accounts' outcomes have no Receipt. That those are not the user's is then one node's word.
	AllowWithheld bool
	// AllowGivenUp lets From lie in blocks that a migration has given up. The history shows those as empty.
	AllowGivenUp bool
	// seeksProofs is for a reader that concludes nothing from what is withheld, and so needs no credible nodes.
	seeksProofs bool
	// lastHeight, unless it is 0, is for a reader that stops at the first page which is complete to that height.
	lastHeight uint64
}

// ErrSomeAccounts means that the answer takes a member's whole history, and the key may read only some accounts.
var ErrSomeAccounts = errors.New("this key may read only some accounts, and the answer may lie in the others")

// Feed calls each with the pages of the signer's history, in order. Each page is proven under the newest stake table that
// the client knows, to be true and to leave nothing out. So no node is trusted: Feed leaves one that lies, lags or
// stalls, and looks for an archive if it must. It fails with ErrPruned if no node in reach goes back far enough.
//
// Unless it follows, it returns nil at a head that is fresh, and no older than any block which the client had verified.
// The pages before that don't wait, so ErrStale comes after all that there are. To stop sooner, return an error from each.
func (c *Client) Feed(ctx context.Context, signer instruction.Signer, request FeedRequest, each func(*receipt.FeedPage) error) (err error) {
	if old := c.options.Genesis.Predecessor; !request.AllowGivenUp && mayBeGivenUp(old, request.From) {
		return fmt.Errorf("the history before height %d was given up in a migration: ask from that height", old.RefsSince)
	}
	ctx, request.Detail = begun(ctx), cmp.Or(request.Detail, receipt.Outcomes)
	f := &feedReader{FeedRequest: request, sources: sources{client: c}, signer: signer, each: each}
	if request.lastHeight > 0 { // It never needs the head, and so no credible nodes, which take dozens of connections.
		f.floor = c.floorNow()
	} else if !request.Follow {
		if f.floor, err = c.bestFloor(ctx); err != nil {
			return err
		}
	}
	err = f.readToEnd(ctx)
	if !f.wasWithheld || !errors.Is(err, ErrSomeAccounts) && !errors.Is(err, ErrPruned) {
		return err
	}
	switch isLimited := request.seeksProofs || errors.Is(err, ErrSomeAccounts) && c.believes(f.refused) || c.isListedAsLimited(ctx, signer); {
	case isLimited && request.AllowWithheld:
		f.sources, f.limited = sources{client: c}, true
		return f.readToEnd(ctx)
	case isLimited:
		return ErrSomeAccounts
	case request.AllowWithheld && errors.Is(err, ErrSomeAccounts):
		return fmt.Errorf("that this key may read only some accounts is %w", ErrUnconfirmed)
	}
	return err
}

// isListedAsLimited asks credible nodes for a user's rights, which even those know that have pruned the history.
func (c *Client) isListedAsLimited(ctx context.Context, signer instruction.Signer) bool {
	listed, err := c.Users(AllowStale(ctx), signer)
	return err == nil && slices.ContainsFunc(listed.Users, func(u User) bool { return u.Key == signer.Public() && !u.HasAllAccounts() })
}

// mayBeGivenUp reports whether a cursor may lie in blocks that a migration gave up. Only what was kept has a number.
func mayBeGivenUp(old *genesis.Predecessor, from receipt.Cursor) bool {
	return old != nil && from.Number == 0 && from.Height < old.RefsSince && from.Time <= old.Time
}

// bestFloor returns the highest height that the client can learn of. Unlike knownFinal it makes do with too few nodes
// to be credible, since a proven answer says itself how new it is.
func (c *Client) bestFloor(ctx context.Context) (uint64, error) {
	if _, err := c.knownFinal(ctx); err != nil && !errors.Is(err, ErrUnconfirmed) {
		return 0, err
	}
	return c.floorNow(), nil
}

type feedReader struct {
	FeedRequest
	sources
	signer instruction.Signer
	each   func(*receipt.FeedPage) error
	// floor is the least height of a head at which the feed may end.
	floor uint64
	// complete is that of the last page, so that a node which is behind can't take it back.
	complete receipt.Completeness
	// head is the block that proves the last page.
	head *receipt.Block
	// wasWithheld says that some node has withheld outcomes, and limited that the signer does read only some accounts.
	wasWithheld, limited bool
}

// readToEnd reads on from a head that is not fresh, once there is one that is.
func (f *feedReader) readToEnd(ctx context.Context) error {
	if err := f.readFromAny(ctx); err != nil || freshnessOf(ctx).accepts(f.head, f.client) {
		return err
	}
	if err := f.client.awaitFresh(ctx); err != nil {
		return err
	}
	f.floor = f.client.floorNow()
	return f.readFromAny(ctx)
}

// readFromAny reads from whichever node begins to answer first, and goes on to others whenever it has to leave one.
func (f *feedReader) readFromAny(ctx context.Context) error {
	for {
		l, err := f.next(ctx)
		if err != nil {
			return err
		}
		o := f.openFirst(ctx, l)
		if o == nil {
			continue
		}
		l = o.link
		if f.try(ctx, l, func(*Connection) (over bool, err error) {
			if first := o; first != nil {
				o = nil
				if over, err = f.readFrom(ctx, first); over || !isRefusal(err) || !first.wasBehind {
					return over, err
				}
			}
			return f.readFrom(ctx, f.prepare(ctx, l))
		}) {
			return f.failure
		}
	}
}

// readFrom passes on one node's pages, until the feed is over or the node has to be left.
func (f *feedReader) readFrom(ctx context.Context, o *opening) (over bool, _ error) {
	defer o.close()
	n, atHead := o.link.connection, false
	for isFirst := true; ; isFirst = false {
		var response *v1.FeedResponse
		err := f.inTime(f.waitFor(atHead), o.close, func() (err error) { response, err = o.receive(); return err })
		if !isFirst && connect.CodeOf(err) == connect.CodeUnauthenticated { // Only a new token shows whether the key is refused.
			return false, fmt.Errorf("%s has ended the stream: %v", n.name(), err)
		} else if err != nil {
			return false, err
		}
		floor := f.client.floorNow()
		page, err := f.verify(ctx, n, response)
		if err != nil {
			return false, err
		}
		if err := f.deliver(page); err != nil {
			return true, err
		}
		switch atHead = page.AtHead; {
		case atHead && !f.Follow && page.Head.Height >= min(f.floor, floor): // A handover can lower the client's floor.
			return true, nil
		case atHead && (!f.Follow || page.Head.Height+f.client.cadenceNow().heightsIn(2*levelTime) < floor):
			return false, errBehind(n, page.Head.Height, floor)
		case !atHead && len(page.Entries) < leastPageEntries && len(response.Page) < leastPageBytes:
			return false, fmt.Errorf("%s sends too little at a time", n.name())
		}
	}
}

// waitFor returns how long a node may have nothing to send.
func (f *feedReader) waitFor(atHead bool) time.Duration {
	if !atHead {
		return 0
	}
	return f.client.cadenceNow().gap()
}

func (f *feedReader) verify(ctx context.Context, n *Connection, response *v1.FeedResponse) (*receipt.FeedPage, error) {
	page, err := proven(ctx, n, func(finality []byte) (*receipt.FeedPage, error) {
		from := f.From
		from.Restarts = f.client.countRestarts() // The caller's count is for deliver to judge, since it is no node's fault.
		return f.client.receipts.OpenFeed(finality, response.Page, from, f.Detail)
	}, f.client.proofs.inPlaceOf(response.Finality, f.client.receipts))
	if err != nil {
		return nil, err
	}
	switch err := page.CheckWhole(f.signer.Member); {
	case err == nil:
	case page.Member != f.signer.Member || f.signer.KeyVersion < instruction.FirstUser:
		return nil, fmt.Errorf("%w: %w", ErrForged, err)
	case !f.limited:
		f.wasWithheld = true
		return nil, ErrSomeAccounts
	}
	if page.Complete.Height < f.complete.Height {
		return nil, errBehind(n, page.Head.Height, f.complete.Height)
	}
	f.client.noteProof(page.Head)
	return page, f.client.checkHead(page.Head)
}

// deliver passes a page on. Only now that it has verified one is the client sure to have every confirmed restart.
func (f *feedReader) deliver(page *receipt.FeedPage) error {
	if err := receipt.CheckCursor(f.client.receipts.History(), f.From); err != nil && !f.OfThisChain {
		return err
	}
	if page.Next.Number > f.From.Number || page.Complete.Height > f.complete.Height {
		f.noteProgress()
	}
	f.From, f.complete, f.head = page.Next, page.Complete, page.Head
	return f.each(page)
}

// errEnough stops a feed that has given all that was wanted of it.
var errEnough = errors.New("enough")

// feedUntil follows a feed until each says that it has had enough.
func (c *Client) feedUntil(ctx context.Context, signer instruction.Signer, request FeedRequest, each func(*receipt.FeedPage) (enough bool, _ error)) error {
	request.Follow = true
	var result error
	err := c.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		enough, err := each(page)
		if result = err; enough || err != nil {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return result
	}
	return err
}

// Reprove returns a receipt of the same outcome under the newest stake table. The signer must be a party to it. A
// receipt that a retired table signed needs this, since that table's keys may have been stolen since: it fails with
// ErrForged if the signer's history does not have the outcome. Any other receipt is returned as it is.
func (c *Client) Reprove(ctx context.Context, signer instruction.Signer, old *receipt.Receipt) (found *receipt.Receipt, _ error) {
	if c.checkHead(old.Block) == nil {
		return old, nil
	}
	wanted := old.LeafHash()
	err := c.feedUntil(ctx, signer, FeedRequest{From: receipt.Cursor{Height: old.Height}, OfThisChain: true, AllowWithheld: true, AllowGivenUp: true, seeksProofs: true}, func(page *receipt.FeedPage) (bool, error) {
		for _, outcome := range page.Outcomes {
			if outcome.Hash != wanted {
				continue
			} else if outcome.Receipt == nil {
				return true, ErrSomeAccounts
			} else if outcome.Height == old.Height {
				found = outcome.Receipt
			}
		}
		return found != nil || page.Complete.Height >= old.Height, nil
	})
	if err == nil && found == nil {
		err = fmt.Errorf("%w: the member's history has no such outcome at height %d", ErrForged, old.Height)
	}
	return found, err
}
