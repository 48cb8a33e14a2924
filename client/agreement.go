package client

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// An agreement is an answer, and the nodes that have given it.
type agreement[Answer any] struct {
	answer Answer
	nodes  stake.Set
}

// agreed returns a listing that credible nodes all give, the same in every field. Nodes list only their newest final
// block, so honest nodes differ if a block becomes final between their answers. More nodes are then asked, or the same
// nodes again.
//
// The listing is fresh, and never older than a block that the client has seen final. For one of many pages, see pages.go.
func agreed[Listing any](ctx context.Context, c *Client, ask func(context.Context, *Connection) (_ Listing, height uint64, _ error),
	same func(a, b Listing) bool) (agreement[Listing], error) {
	if err := c.awaitFresh(ctx); err != nil {
		return agreement[Listing]{}, err
	}
	return untilAnswered(ctx, func() (found agreement[Listing], _ error) {
		seen, err := c.knownFinal(ctx)
		if err != nil {
			return found, err
		}
		return agreedOnce(ctx, c, func(ctx context.Context, n *Connection) (Listing, error) {
			listing, height, err := ask(ctx, n)
			if err == nil && height < seen {
				err = errBehind(n, height, seen)
			}
			return listing, err
		}, same)
	})
}

// agreedOnce asks each node at most once.
func agreedOnce[Answer any](ctx context.Context, c *Client, ask func(context.Context, *Connection) (Answer, error), same func(a, b Answer) bool) (found agreement[Answer], _ error) {
	var given []agreement[Answer]
	hear := func(from stake.Index, answer Answer) need {
		at := slices.IndexFunc(given, func(a agreement[Answer]) bool { return same(a.answer, answer) })
		if at < 0 {
			at, given = len(given), append(given, agreement[Answer]{answer: answer})
		}
		if given[at].nodes.Add(from); !c.believes(given[at].nodes) {
			return needWitnesses
		}
		found = given[at]
		return needNothing
	}
	err := (&canvass[Answer]{timeout: listingTimeout, patience: listingPatience, ask: ask, hear: hear}).run(ctx, c)
	return found, err
}

// orPruned is a node's answer, or its word that it no longer has the block that the answer is in.
type orPruned[Answer any] struct {
	answer Answer
	pruned error
}

func unlessPruned[Answer any](ask func(context.Context, *Connection) (Answer, error)) func(context.Context, *Connection) (orPruned[Answer], error) {
	return func(ctx context.Context, n *Connection) (orPruned[Answer], error) {
		answer, err := ask(ctx, n)
		if connect.CodeOf(err) == connect.CodeNotFound {
			return orPruned[Answer]{pruned: err}, nil
		}
		return orPruned[Answer]{answer: answer}, err
	}
}

// A pruning is the set of nodes that say that they have pruned the block that was asked about.
type pruning struct {
	nodes stake.Set
	said  error
}

func (p *pruning) add(node stake.Index, said error) {
	p.nodes.Add(node)
	p.said = said
}

// need says what a canvass still lacks while it has no credible answer. If credible nodes have pruned the
// block, more witnesses would say the same. So only the connected nodes are asked, in case one is an archive.
func (p *pruning) need(c *Client) need {
	if c.believes(p.nodes) {
		return needConnected
	}
	return needWitnesses
}

func (p *pruning) failure() error {
	return fmt.Errorf("%w, as your own (%w)", ErrPruned, p.said)
}
