package client

import (
	"context"
	"fmt"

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
	all, _, err := positionPages(signer, func(token []byte) *v1.ListPositionsRequest {
		return &v1.ListPositionsRequest{Pledged: true, PageToken: token}
	}, func(held *v1.Position) (Pledged, error) {
		from, taker, isPledge := instruction.Account{Member: held.GetOwner(), ID: held.Account}.Pledge()
		if !isPledge || taker != signer.Member || instruction.CheckAsset(held.Asset) != nil {
			return Pledged{}, fmt.Errorf("%w: a position is not pledged to the member", ErrForged)
		}
		return Pledged{from, held.Asset, held.Quantity}, nil
	}).agreed(ctx, c)
	return all.rows, err
}
