package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxListSize is what the most positions that a member can have would take. A node that goes on beyond it is lying.
const maxListSize = maxListedItems * (instruction.MaxAccountIDLength + 18)

var errNoStatementYet = errors.New("no block proves the positions at so late a height yet")

// Statement returns the signer's positions with their proof, at the newest height that has one. It waits until that
// is at least the given height. Only checkpoints have proofs, so this takes up to one and a half of their intervals.
// With a height of 0 the statement is at least as new as the newest block that the client has seen final.
func (c *Client) Statement(ctx context.Context, signer instruction.Signer, atLeast uint64) (_ *receipt.Statement, err error) {
	if atLeast == 0 {
		if atLeast, err = c.knownFinal(ctx); err != nil {
			return nil, err
		}
	}
	// Each round starts at another node, since one that says "not yet" may be behind, or lying.
	for turn, refusals := 0, 0; ; turn++ {
		links, err := c.working(ctx)
		if err != nil {
			return nil, err
		}
		statement, err := c.statementFrom(ctx, links[turn%len(links)], signer, atLeast)
		if err == nil {
			return statement, nil
		}
		if isRefusal(err) && refusals+1 < len(links) {
			refusals++
			continue
		}
		if err := pause(ctx, err); err != nil {
			return nil, err
		}
		refusals = 0
	}
}

func (c *Client) statementFrom(ctx context.Context, l *link, signer instruction.Signer, atLeast uint64) (*receipt.Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	go c.cancelOnFailure(ctx, l, cancel)
	n := l.connection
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
