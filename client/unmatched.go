package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// Waiting lists the one-sided instructions that a final block left unmatched.
// Like an AccountStatement it is one node's word: check the terms against your own
// record of the trade before you instruct the other side.
type Waiting struct {
	Height uint64
	// Instructions are oldest first.
	Instructions []instruction.Instruction
}

// Unmatched returns the instructions that the signer has waiting or is asked to
// match: all of them, or if counterparty is not nil, those with that member.
// They are never older than a block that this client has already seen final.
func (c *Client) Unmatched(ctx context.Context, signer instruction.Signer, counterparty *uint64) (Waiting, error) {
	seen, err := c.knownFinal(ctx)
	if err != nil {
		return Waiting{}, err
	}
	return firstAnswer(ctx, c, listingTimeout, func(ctx context.Context, n *Connection) (Waiting, error) {
		waiting, err := n.unmatched(ctx, signer, counterparty)
		if err == nil && waiting.Height < seen {
			return Waiting{}, fmt.Errorf("the node is at height %d, behind %d", waiting.Height, seen)
		}
		return waiting, err
	})
}

func (n *Connection) unmatched(ctx context.Context, signer instruction.Signer, counterparty *uint64) (Waiting, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return Waiting{}, err
	}
	var bodies [][]byte
	height, err := readPages(func(token []byte) (page, int, error) {
		response, err := n.service.ListUnmatched(ctx, &v1.ListUnmatchedRequest{Counterparty: counterparty, PageToken: token})
		bodies = append(bodies, response.GetInstructions()...)
		return response, len(bodies), err
	})
	if err != nil {
		return Waiting{}, err
	}
	waiting := Waiting{Height: height}
	for _, body := range bodies {
		in, err := instruction.DecodeBody(body)
		if err != nil || !in.Concerns(signer.Member) {
			return Waiting{}, errors.Join(ErrForged, err)
		}
		waiting.Instructions = append(waiting.Instructions, in)
	}
	return waiting, nil
}
