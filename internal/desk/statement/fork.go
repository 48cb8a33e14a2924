package statement

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Both chains of a fork number a member's outcomes alike, so an export that went on from a number of the chain that was
// given up would omit movements of the other. A cursor therefore has a hash too. A plain id has none, and must never
// change. It is checked by the hashes in this machine's bookmarks, and refused if any node knows of a fork. Neither is proof.

var errFork = errors.New("the network has given up a chain after a fork: export again from the day of that fork with --cursors, and from then on give --since a cursor")

var errPlainID = errors.New("a plain id doesn't name its chain, so after a fork that the nodes were not told of, movements could be missing: export with --cursors, and give --since a cursor")

// lagTime is how long a node has to reach a bookmark, which an export through a quicker node may just have left.
const lagTime = 5 * time.Second

// A mark is the start of the root over a member's history, up to and including one block.
type mark [16]byte

// Cursor returns the id of an exported movement, with a hash that tells its chain from any other.
func (id ID) Cursor() string { return id.String() + "_" + hex.EncodeToString(id.chain[:]) }

// ParseCursor reads a cursor, or a plain id.
func ParseCursor(text string) (id ID, isCursor bool) {
	plain, hash, hasHash := strings.Cut(text, "_")
	decoded, err := hex.DecodeString(hash)
	copy(id.chain[:], decoded)
	isCursor = id.UnmarshalText([]byte(plain)) == nil && (!hasHash || err == nil && len(decoded) == len(id.chain) && !id.isPlain())
	return id, isCursor
}

func (id ID) isPlain() bool { return id.chain == mark{} }

// placesIn returns a cursor for each of a page's outcomes.
func placesIn(page *receipt.FeedPage) []ID {
	places, roots, entry := make([]ID, len(page.Outcomes)), page.Roots(), 0
	for i, outcome := range page.Outcomes {
		for page.Entries[entry].First+page.Entries[entry].Count <= outcome.Number {
			entry++
		}
		places[i] = ID{Member: page.Member, Outcome: outcome.Number, chain: mark(roots[entry][:])}
	}
	return places
}

// checkStart compares an export's first outcome with the cursor, or for a plain id with the bookmarks at it.
func checkStart(first, after ID, bookmarks []ID) error {
	if !after.isPlain() {
		bookmarks = []ID{after}
	}
	for _, known := range bookmarks {
		if known.Outcome == first.Outcome && known.chain != first.chain {
			return fmt.Errorf("the history is not the one that has been exported, so %w", errFork)
		}
	}
	return nil
}

// checkPlainID refuses an id that may be from a chain that was given up, by the node's word or by a bookmark. Even an earlier
// one counts, since another machine may have exported the rest.
func (e Export) checkPlainID(ctx context.Context, c *client.Client, signer instruction.Signer, t *trail) error {
	if e.After == nil || !e.After.isPlain() {
		return nil
	}
	if hasHadFork, err := c.HearsOfFork(ctx); err != nil {
		return err
	} else if hasHadFork {
		return fmt.Errorf("%v may name another movement than yours, since %w", e.After, errFork)
	}
	for _, bookmark := range t.earlier {
		var err error
		if bookmark.Outcome < e.After.Outcome {
			err = t.checkEarlier(ctx, c, signer, bookmark)
		} else if bookmark.Outcome > e.After.Outcome { // One at the id is for checkStart.
			err = checkBookmark(ctx, c, signer, bookmark)
		}
		if err != nil {
			return err
		}
	}
	if t.Warn != nil {
		t.Warn(errPlainID)
	}
	return nil
}

// checkEarlier only warns if it can't tell, since the bookmark may need an archive where the export needs none.
func (t *trail) checkEarlier(ctx context.Context, c *client.Client, signer instruction.Signer, bookmark ID) error {
	asking, stop := context.WithTimeout(ctx, lagTime)
	defer stop()
	err := checkBookmark(asking, c, signer, bookmark)
	isPruned := errors.Is(err, client.ErrPruned)
	if err == nil || isPruned {
		t.own = append(t.own, bookmark)
	}
	if isPruned || errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		t.Warn(fmt.Errorf("no node shows whether this machine's last export was of this chain, so use --cursors: %w", err))
		return nil
	}
	return err
}

func checkBookmark(ctx context.Context, c *client.Client, signer instruction.Signer, bookmark ID) error {
	errSame, errShort := errors.New("the chain is the same"), fmt.Errorf("this machine has exported more than the history has, so the node is behind, or %w", errFork)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	startWaiting := sync.OnceFunc(func() { time.AfterFunc(lagTime, func() { stop(errShort) }) })
	request := client.FeedRequest{From: receipt.Cursor{Number: bookmark.Outcome}, Follow: true, AllowWithheld: true, AllowGivenUp: true}
	err := c.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		if len(page.Outcomes) == 0 {
			startWaiting()
			return nil
		} else if err := checkStart(placesIn(page)[0], bookmark, nil); err != nil {
			return err
		}
		return errSame
	})
	if errors.Is(err, errSame) {
		return nil
	} else if context.Cause(ctx) == errShort {
		return errShort
	}
	return err
}
