package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Authorisation fetches and verifies the proof of who signed the final instruction that used a sender's ref. The signer
// must be a party to that instruction. Only an archive is sure to have the proof: if the client's usual nodes lack it,
// ask an archive through Connect.
func (c *Client) Authorisation(ctx context.Context, signer instruction.Signer, sender uint64, ref string) (*receipt.Authorisation, error) {
	return provenOrFresh(ctx, c, func(*receipt.Authorisation) bool { return true }, func(ctx context.Context) (*receipt.Authorisation, error) {
		var unsure atomic.Pointer[error] // A node that can't tell may be the only one that has the proof.
		proof, err := firstAnswer(ctx, c, queryTimeout, func(ctx context.Context, n *Connection) (*receipt.Authorisation, error) {
			proof, err := n.Authorisation(ctx, signer, sender, ref)
			if connect.CodeOf(err) == connect.CodeUnavailable {
				unsure.Store(&err)
			}
			if err != nil {
				return nil, err
			}
			// If no node has that much history, the proof still shows who signed, and says that its table has retired.
			if _, err := c.Reprove(ctx, signer, proof.Receipt); errors.Is(err, ErrForged) {
				return nil, err
			}
			return proof, nil
		})
		if failure := unsure.Load(); failure != nil && connect.CodeOf(err) == connect.CodeNotFound {
			return nil, *failure
		}
		return proof, err
	})
}

// Authorisation is like Client.Authorisation, but asks only this node.
func (n *Connection) Authorisation(ctx context.Context, signer instruction.Signer, sender uint64, ref string) (*receipt.Authorisation, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	response, err := n.bulk().GetAuthorisation(ctx, &v1.GetAuthorisationRequest{Sender: sender, Ref: ref})
	if err != nil {
		return nil, err
	}
	a, err := proven(ctx, n, n.client.receipts.VerifyAuthorisationProvisionally, response.Authorisation)
	if err != nil {
		return nil, err
	}
	if !n.client.isOfRef(a.Receipt, sender, ref) {
		return nil, fmt.Errorf("%w: the authorisation is of another instruction", ErrForged)
	}
	return a, nil
}
