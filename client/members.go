package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// ErrNotAdmitted means that credible nodes know of no such member's admission. We have only their word for that: an
// admission has a proof, but its absence has none.
var ErrNotAdmitted = errors.New("no such member has been admitted")

// Admission returns the verified receipt that admitted a member, which proves its BIC
// for ever. The founders have none: their BICs are in the genesis file.
func (c *Client) Admission(ctx context.Context, signer instruction.Signer, member uint64) (*receipt.Receipt, error) {
	return c.admission(ctx, signer, &v1.GetAdmissionRequest{Member: member})
}

// AdmissionOfBIC is like Admission, but finds the member by its BIC.
func (c *Client) AdmissionOfBIC(ctx context.Context, signer instruction.Signer, bic string) (*receipt.Receipt, error) {
	return c.admission(ctx, signer, &v1.GetAdmissionRequest{Bic: instruction.FullBIC(bic)})
}

// admission asks nodes for the receipt of an admission. It accepts a receipt from any one node. It believes that there
// is no such member, or that the receipt has been pruned, only from credible nodes.
func (c *Client) admission(ctx context.Context, signer instruction.Signer, request *v1.GetAdmissionRequest) (*receipt.Receipt, error) {
	ask := func(ctx context.Context, n *Connection) (*receipt.Receipt, uint64, error) {
		return n.admission(ctx, signer, request)
	}
	return provenOrFresh(ctx, c, func(*receipt.Receipt) bool { return true }, func(ctx context.Context) (*receipt.Receipt, error) {
		return withFloor(c, func(floor uint64) (*receipt.Receipt, error) { return c.canvassForAdmission(ctx, notBelow(floor, ask)) })
	})
}

func (c *Client) canvassForAdmission(ctx context.Context, ask func(context.Context, *Connection) (*receipt.Receipt, error)) (found *receipt.Receipt, _ error) {
	var deniers stake.Set
	var pruned pruning
	hear := func(from stake.Index, said orPruned[*receipt.Receipt]) need {
		if found = said.answer; said.pruned != nil {
			pruned.add(from, said.pruned)
		} else {
			deniers.Add(from)
		}
		if found != nil || c.believes(deniers) {
			return needNothing
		}
		return pruned.need(c)
	}
	err := (&canvass[orPruned[*receipt.Receipt]]{timeout: queryTimeout, ask: unlessPruned(ask), hear: hear}).run(ctx, c)
	switch {
	case err != nil || found != nil:
		return found, err
	case c.believes(deniers):
		return nil, ErrNotAdmitted
	}
	return nil, pruned.failure()
}

// admission asks this node for the receipt, and verifies it. It returns nil if the node knows of no such admission,
// and the height up to which it has looked.
func (n *Connection) admission(ctx context.Context, signer instruction.Signer, request *v1.GetAdmissionRequest) (_ *receipt.Receipt, height uint64, _ error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, 0, err
	}
	response, err := n.service().GetAdmission(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	if len(response.Receipt) == 0 {
		return nil, response.FinalHeight, nil
	}
	r, err := proven(ctx, n, n.client.receipts.VerifyProvisionally, response.Receipt)
	if err != nil {
		return nil, 0, err
	}
	in := &r.Instruction
	asked := request.Bic == "" && in.Subject == request.Member || request.Bic != "" && in.BIC == request.Bic
	if in.Kind != instruction.Admit || r.Outcome != instruction.Settled || !asked {
		return nil, 0, fmt.Errorf("%w: the receipt is not of that member's admission", ErrForged)
	}
	return r, timeless, nil
}
