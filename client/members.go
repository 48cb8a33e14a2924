package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// ErrNotAdmitted means that no node that was asked knows of such an admission.
// That is their word: only an admission has a proof.
var ErrNotAdmitted = errors.New("no such member has been admitted")

// Admission returns the verified receipt that admitted a member, which proves its BIC
// for ever. The founders have none: their BICs are in the genesis file.
func (c *Client) Admission(ctx context.Context, signer instruction.Signer, member uint64) (*receipt.Receipt, error) {
	return c.admission(ctx, signer, &v1.GetAdmissionRequest{Member: member})
}

// AdmissionOfBIC is Admission for the member that has a BIC.
func (c *Client) AdmissionOfBIC(ctx context.Context, signer instruction.Signer, bic string) (*receipt.Receipt, error) {
	return c.admission(ctx, signer, &v1.GetAdmissionRequest{Bic: instruction.FullBIC(bic)})
}

// admission asks every connected node, so that no single one can deny a member.
func (c *Client) admission(ctx context.Context, signer instruction.Signer, request *v1.GetAdmissionRequest) (*receipt.Receipt, error) {
	links, err := c.working(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	replies := askAll(links, func(n *Connection) (*receipt.Receipt, error) { return n.admission(ctx, signer, request) })
	denials := 0
	for range links {
		next := <-replies
		switch {
		case next.err == nil:
			return next.answer, nil
		case errors.Is(next.err, ErrNotAdmitted):
			denials++
		default:
			err = next.err
		}
	}
	if 2*denials > len(links) {
		return nil, ErrNotAdmitted
	}
	return nil, err
}

func (n *Connection) admission(ctx context.Context, signer instruction.Signer, request *v1.GetAdmissionRequest) (*receipt.Receipt, error) {
	ctx, err := n.as(ctx, signer)
	if err != nil {
		return nil, err
	}
	response, err := n.service.GetAdmission(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Receipt) == 0 {
		return nil, ErrNotAdmitted
	}
	r, err := proven(ctx, n, n.client.receipts.Verify, response.Receipt)
	if err != nil {
		return nil, err
	}
	in := &r.Instruction
	asked := request.Bic == "" && in.Subject == request.Member || request.Bic != "" && in.BIC == request.Bic
	if in.Kind != instruction.Admit || r.Outcome != instruction.Settled || !asked {
		return nil, fmt.Errorf("%w: the receipt is not of that member's admission", ErrForged)
	}
	return r, nil
}
