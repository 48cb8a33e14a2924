package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// Credible nodes include an honest one, but that one may have been cut off for an hour. What it says was true an hour
// ago: the ref was unknown, the member not yet admitted, the key not yet in force. With liars to make up the third, a
// desk would be told that of a payment whose receipt it holds. So every answer without a proof carries the final height
// at which it was true, and counts only if that is at least the floor: the highest height that the client had verified
// when it was asked.
//
// A client that has just started, or has been cut off, has too low a floor. It finds that out when its final height
// leaps, and then asks again whatever it has been told meanwhile.

// timeless is the height of an answer that has a proof, and can't go out of date.
const timeless = math.MaxUint64

// floor returns the highest height that the client has verified. The mutex is held.
func (p *nodePool) floor() uint64 { return max(p.final, p.shown) }

// floorNow is the same as floor, but takes the mutex itself.
func (c *Client) floorNow() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.floor()
}

// noteProof raises the floor to the height of something that the client has verified.
func (c *Client) noteProof(proof any) {
	var block *receipt.Block
	switch proof := proof.(type) {
	case *receipt.Block:
		block = proof
	case *receipt.Receipt:
		block = proof.Block
	case *receipt.Authorisation:
		block = proof.Receipt.Block
	case *receipt.Statement:
		block = &receipt.Block{Height: proof.Height, Electorate: c.receipts.History().Current().Electorate}
	default:
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if block.Height > c.shown && !c.table.disowns(block) {
		c.shown, c.shownEpoch = block.Height, block.Electorate.Epoch()
	}
	if c.newest != nil && block.Height == c.final+1 && block.Time == c.newest.Time { // See onlyCloses.
		c.advance(block, c.now())
	}
}

// withFloor runs a query with the floor for its answers. It runs it again if the client finds meanwhile that it was behind.
func withFloor[Answer any](c *Client, query func(floor uint64) (Answer, error)) (Answer, error) {
	for {
		floor := c.floorNow()
		answer, err := query(floor)
		c.mutex.Lock()
		wasBehind := c.leapedTo > floor
		c.mutex.Unlock()
		if !wasBehind {
			return answer, err
		}
	}
}

// notBelow makes a question fail if a node's answer is from below a floor. Honest nodes learn of a block at slightly
// different times, so the node is first asked again for a little while.
func notBelow[Answer any](floor uint64, ask func(context.Context, *Connection) (_ Answer, height uint64, _ error)) func(context.Context, *Connection) (Answer, error) {
	return func(ctx context.Context, n *Connection) (none Answer, _ error) {
		for tries := 1; ; tries++ {
			answer, height, err := ask(ctx, n)
			if err != nil || height >= floor {
				return answer, err
			}
			if tries == staleTries {
				return none, errBehind(n, height, floor)
			}
			select {
			case <-time.After(lagMargin):
			case <-ctx.Done():
				return none, errBehind(n, height, floor)
			}
		}
	}
}

// refusingNotBelow is like notBelow, but for a refusal, as of a key that the node has yet to hear of. An error names no
// height, so the node counts as being at the last block that it had sent on its link before it was asked.
func refusingNotBelow[Answer any](floor uint64, l *link, ask func(context.Context, *Connection) (Answer, error)) func(context.Context, *Connection) (Answer, error) {
	return func(ctx context.Context, n *Connection) (Answer, error) {
		got, err := notBelow(floor, func(ctx context.Context, n *Connection) (got reply[Answer], height uint64, _ error) {
			n.client.mutex.Lock()
			height = l.height
			n.client.mutex.Unlock()
			if got.answer, got.err = ask(ctx, n); !isRefusal(got.err) || errors.Is(got.err, ErrPruned) {
				height = timeless
			}
			return got, height, nil
		})(ctx, n)
		return got.answer, cmp.Or(err, got.err)
	}
}

// staleTries is how often notBelow asks a node that is behind.
const staleTries = 4

func errBehind(n *Connection, height, floor uint64) error {
	return fmt.Errorf("%s is at height %d, behind %d", n.name(), height, floor)
}
