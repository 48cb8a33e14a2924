package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxListSize is the most bytes that the list of one member's positions can take. A node that sends more is lying.
const maxListSize = maxListedItems * (instruction.MaxAccountIDLength + 18)

var errNoStatementYet = errors.New("no block proves the positions at so late a height yet")

// Statement returns the signer's positions with their proof, at the newest height that has a proof. It waits until that
// height is atLeast or more. Only checkpoints have proofs, so the wait is up to one and a half checkpoint intervals. If
// atLeast is 0, the statement is at least as new as the newest block that the client has seen final.
func (c *Client) Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (_ *receipt.Statement, err error) {
	if atLeast == 0 {
		if atLeast, err = untilAnswered(ctx, func() (uint64, error) { return c.knownFinal(ctx) }); err != nil {
			return nil, err
		}
	}
	return inTurn(ctx, c, listingTimeout, func(ctx context.Context, n *Connection) (*receipt.Statement, error) {
		return c.statementFrom(ctx, n, signer, atLeast)
	})
}

func (c *Client) statementFrom(ctx context.Context, n *Connection, signer instruction.Signer, atLeast uint64) (*receipt.Statement, error) {
	proof, list, err := n.readStatement(ctx, signer, atLeast)
	if err != nil {
		return nil, err
	}
	statement, err := proven(ctx, n, func(proof []byte) (*receipt.Statement, error) { return c.receipts.OpenStatement(proof, list) }, proof)
	if err == nil && (statement.Member != signer.Member || statement.Height < atLeast) {
		return nil, fmt.Errorf("%w: the statement is another member's, or older than was asked for", ErrForged)
	}
	return statement, err
}

func (n *Connection) readStatement(ctx context.Context, signer instruction.Signer, atLeast uint64) (proof, list []byte, err error) {
	ctx, err = n.as(ctx, signer)
	if err != nil {
		return nil, nil, err
	}
	for request := (&v1.GetStatementRequest{Height: atLeast}); len(list) <= maxListSize; {
		page, err := n.service.GetStatement(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		if page.Height == 0 {
			return nil, nil, errNoStatementYet
		}
		if request.Skip == 0 {
			proof = page.Proof
		}
		list = append(list, page.Positions...)
		if page.NextSkip == 0 {
			return proof, list, nil
		}
		request = &v1.GetStatementRequest{Height: page.Height, Skip: page.NextSkip}
	}
	return nil, nil, fmt.Errorf("%w: the statement has no end", ErrForged)
}
