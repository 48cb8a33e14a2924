package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// working waits for nodes that are fit to ask, and returns the best first.
func (c *Client) working(ctx context.Context) ([]*link, error) {
	for {
		if err := c.Ready(ctx); err != nil {
			return nil, err
		}
		c.mutex.Lock()
		links := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return !l.working })
		slices.SortFunc(links, func(a, b *link) int {
			return cmp.Or(a.node.faults.setAt.Compare(b.node.faults.setAt), cmp.Compare(a.shortestTrip, b.shortestTrip))
		})
		c.mutex.Unlock()
		if len(links) > 0 {
			return links, nil
		}
	}
}

type reply[Answer any] struct {
	answer Answer
	err    error
}

// askAll asks every node at once. Each gives one reply.
func askAll[Answer any](links []*link, ask func(*Connection) (Answer, error)) <-chan reply[Answer] {
	replies := make(chan reply[Answer], len(links))
	for _, l := range links {
		go func() {
			answer, err := ask(l.connection)
			replies <- reply[Answer]{answer, err}
		}()
	}
	return replies
}

// firstAnswer asks one node after another until one answers.
func firstAnswer[Answer any](ctx context.Context, c *Client, timeout time.Duration, ask func(context.Context, *Connection) (Answer, error)) (Answer, error) {
	links, err := c.working(ctx)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	last, floor := reply[Answer]{err: err}, c.floorNow()
	replies := make(chan reply[Answer], len(links))
	for asked, failed := 0, 0; failed < len(links); {
		if asked < len(links) {
			l := links[asked]
			asked++
			go func() {
				answer, err := refusingNotBelow(floor, l, ask)(ctx, l.connection)
				replies <- reply[Answer]{answer, err}
			}()
		}
		select {
		case last = <-replies:
			if last.err == nil {
				return last.answer, nil
			}
			failed++
		case <-time.After(queryStagger):
		}
	}
	return last.answer, last.err
}

// inTurn asks another node after each queryStagger, round and round, until one answers or all have refused. It doesn't
// stop at a node that says "not yet", which may be behind or lying. Nor does a silent node keep the others from being
// asked.
func inTurn[Answer any](ctx context.Context, c *Client, timeout time.Duration, ask func(context.Context, *Connection) (Answer, error)) (none Answer, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	words, floor := make(chan word[Answer]), c.floorNow()
	var awaited, refused stake.Set
	var failure error
	for turn := 0; ; turn++ {
		links, err := c.working(ctx)
		if err != nil {
			return none, errors.Join(err, failure)
		}
		if !slices.ContainsFunc(links, func(l *link) bool { return !refused.Has(l.validator) }) {
			return none, failure
		}
		if l := links[turn%len(links)]; !awaited.Has(l.validator) {
			awaited.Add(l.validator)
			go askFor(ctx, l, words, func(ctx context.Context, n *Connection) (Answer, error) {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				return refusingNotBelow(floor, l, ask)(ctx, n)
			})
		}
		select {
		case next := <-words:
			if failure, awaited = next.err, without(awaited, stake.SetOf(next.from)); failure == nil {
				return next.answer, nil
			}
			if isRefusal(failure) && !refused.Has(next.from) {
				refused.Add(next.from)
			} else if pause(ctx, nil) != nil {
				return none, errors.Join(ctx.Err(), failure)
			}
		case <-time.After(queryStagger):
		case <-ctx.Done():
			return none, errors.Join(ctx.Err(), failure)
		}
	}
}

// Final returns the newest block that the client has verified, once that is fresh, and as new as credible nodes have. The first
// node to connect may be far behind, or may choose which block to show.
func (c *Client) Final(ctx context.Context) (*receipt.Block, error) {
	known, err := c.freshHeight(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := c.awaitFinal(ctx, known); err != nil {
		return nil, err
	}
	return c.Newest(ctx)
}

// freshHeight is knownFinal for a read of the present.
func (c *Client) freshHeight(ctx context.Context) (uint64, error) {
	if err := c.awaitFresh(ctx); err != nil {
		return 0, err
	}
	return untilAnswered(ctx, func() (uint64, error) { return c.knownFinal(ctx) })
}

// knownFinal returns the height of the newest block that the client has seen final. A proof doesn't show that there is
// no later final block, and the client's user may hold a receipt from a moment ago. So unless credible nodes have been
// sending the client their blocks, knownFinal first asks credible nodes for their newest. A desk may have two
// nodes of its own in case one is cut off, and that one can't know how far behind it is. So all that are in reach count.
func (c *Client) knownFinal(ctx context.Context) (uint64, error) {
	var heard stake.Set
	c.mutex.Lock()
	for _, l := range c.links {
		if l.height > 0 {
			heard.Add(l.validator)
		}
	}
	height, known := c.floor(), c.credible(heard) && !c.ownIsUnheard(heard)
	c.mutex.Unlock()
	if known {
		return height, nil
	}
	hear := func(from stake.Index, proven uint64) need {
		height = max(height, proven)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch heard.Add(from); {
		case !c.credible(heard):
			return needWitnesses
		case c.ownIsUnheard(heard):
			return needConnected
		}
		return needNothing
	}
	ask := func(ctx context.Context, n *Connection) (uint64, error) { return n.provenHeight(ctx) }
	err := (&canvass[uint64]{timeout: queryTimeout, ask: ask, hear: hear}).run(ctx, c)
	return height, err
}

// ownIsUnheard reports whether a node of the desk's own is connected, or about to be, and is not among those heard.
func (p *nodePool) ownIsUnheard(heard stake.Set) bool {
	return p.awaitsOwn() || slices.ContainsFunc(p.links, func(l *link) bool { return l.node.Own && l.serving && !heard.Has(l.validator) })
}

// provenHeight returns the height of the node's newest final block, whose proof it verifies. It is 0 if the node says
// that no block is final yet.
func (n *Connection) provenHeight(ctx context.Context) (uint64, error) {
	response, err := n.service().ListBlocks(ctx, &v1.ListBlocksRequest{})
	if err != nil || len(response.Blocks) == 0 {
		return 0, err
	}
	block, err := proven(ctx, n, n.client.receipts.VerifyBlock, response.Blocks[0].GetFinality())
	if err != nil {
		return 0, err
	}
	return block.Height, nil
}

// Network returns what one working node says of the network. That is unverified, so it is for people to read, and not
// for programs to act on.
func (c *Client) Network(ctx context.Context) (*v1.GetNetworkResponse, error) {
	return firstAnswer(ctx, c, queryTimeout, func(ctx context.Context, n *Connection) (*v1.GetNetworkResponse, error) {
		return n.Status(ctx)
	})
}

// A Position is how much of an asset, in minor units, one account holds.
type Position = receipt.Position

// An AccountStatement lists a member's positions as a final block left them. Unlike a
// receipt.Statement it comes with no proof: it is the word of the nodes that it names.
type AccountStatement struct {
	Height    uint64     `json:"final_height"`
	Validator string     `json:"validator"`
	Positions []Position `json:"positions"`
}

// Positions returns the signer's positions as credible nodes give them. Like every read that has no proof, it
// is fresh or fails with ErrStale.
func (c *Client) Positions(ctx context.Context, signer instruction.Signer) (AccountStatement, error) {
	return c.PositionsIn(ctx, signer, "")
}

// PositionsIn is Positions for one account, and nodes read no other. The empty name stands for all.
func (c *Client) PositionsIn(ctx context.Context, signer instruction.Signer, account string) (AccountStatement, error) {
	all, nodes, err := listingOfPositions(signer, account).agreed(ctx, c)
	if err != nil {
		return AccountStatement{}, err
	}
	statement := statementOf(all)
	if others := nodes.Len() - 1; others > 0 {
		statement.Validator += fmt.Sprintf(" and %d more", others)
	}
	return statement, nil
}

// Positions returns the signer's positions according to this node. That they are fresh is its word too.
func (n *Connection) Positions(ctx context.Context, signer instruction.Signer) (AccountStatement, error) {
	all, err := listingOfPositions(signer, "").from(context.WithValue(ctx, nodeJudgesKey{}, freshnessOf(ctx).asked), n)
	return statementOf(all), err
}

func listingOfPositions(signer instruction.Signer, account string) pagedListing[Position] {
	listing := positionPages(signer, func(token []byte) *v1.ListPositionsRequest {
		return &v1.ListPositionsRequest{Account: account, PageToken: token}
	}, func(held *v1.Position) (Position, error) {
		if held.Account == "" || held.Asset == "" {
			return Position{}, fmt.Errorf("%w: a position of nothing", ErrForged)
		}
		return Position{Account: held.Account, Asset: held.Asset, Quantity: held.Quantity}, nil
	})
	listing.showsHeight = true
	return listing
}

func statementOf(all page[Position]) AccountStatement {
	if all.rows == nil {
		all.rows = []Position{}
	}
	slices.SortFunc(all.rows, func(a, b Position) int {
		return cmp.Or(instruction.CompareAccountIDs(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset))
	})
	return AccountStatement{all.height, all.from, all.rows}
}

// isRefusal reports whether a failure says that asking again is no use.
func isRefusal(failure error) bool {
	code := connect.CodeOf(failure)
	return errors.Is(failure, ErrPruned) || errors.Is(failure, errTooFewNodes) || code == connect.CodeUnauthenticated || code == connect.CodeInvalidArgument ||
		errors.Is(failure, ErrSomeAccounts) || code == connect.CodePermissionDenied
}

// pause waits before another try, unless no try could overcome the failure.
func pause(ctx context.Context, failure error) error {
	if errors.Is(failure, ErrClosed) || isRefusal(failure) {
		return failure
	}
	select {
	case <-time.After(queryStagger):
		return nil
	case <-ctx.Done():
		return errors.Join(ctx.Err(), failure)
	}
}

// untilAnswered tries a query again and again, for as long as another try could succeed.
func untilAnswered[Answer any](ctx context.Context, query func() (Answer, error)) (Answer, error) {
	for {
		answer, err := query()
		if err == nil {
			return answer, nil
		}
		if err := pause(ctx, err); err != nil {
			return answer, err
		}
	}
}
