package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A Pledged is a quantity of one asset that another member has pledged.
type Pledged struct {
	// From is the account that it was pledged from. It lies in From.PledgedTo(the taker).
	From     instruction.Account
	Asset    string
	Quantity uint64
}

// Pledged lists what is pledged to the signer's member, on the word of credible nodes. A user that is limited to some
// accounts is refused.
func (c *Client) Pledged(ctx context.Context, signer instruction.Signer) ([]Pledged, error) {
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection, allowance int) ([]Pledged, uint64, error) {
		return n.pledged(ctx, signer, allowance)
	}, slices.Equal)
	return found.answer, err
}

func (n *Connection) pledged(ctx context.Context, signer instruction.Signer, allowance int) (all []Pledged, height uint64, err error) {
	if ctx, err = n.as(ctx, signer); err != nil {
		return nil, 0, err
	}
	height, err = readPages(allowance, func(token []byte) (page, int, error) {
		response, err := n.service().ListPositions(ctx, &v1.ListPositionsRequest{Pledged: true, PageToken: token})
		for _, held := range response.GetPositions() {
			from, taker, isPledge := instruction.Account{Member: held.GetOwner(), ID: held.Account}.Pledge()
			if !isPledge || taker != signer.Member || instruction.CheckAsset(held.Asset) != nil {
				return nil, 0, fmt.Errorf("%w: a position is not pledged to the member", ErrForged)
			}
			all = append(all, Pledged{from, held.Asset, held.Quantity})
		}
		return response, len(all), err
	})
	return all, height, err
}
