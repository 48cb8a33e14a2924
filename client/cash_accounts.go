package client

import (
	"context"
	"errors"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// CashAccount returns the account in which one of the signer's pays and is paid, on the word of credible nodes. That is the
// account itself unless it shares another's cash, and "" if it has not been opened.
func (c *Client) CashAccount(ctx context.Context, signer instruction.Signer, account string) (string, error) {
	page, err := agreedPage(ctx, c, func(ctx context.Context, n *Connection) (*v1.ListPositionsResponse, error) {
		ctx, err := n.as(ctx, signer)
		if err != nil {
			return nil, err
		}
		said, err := n.service().ListPositions(ctx, &v1.ListPositionsRequest{Account: account})
		if err != nil {
			return nil, err
		}
		if said.CashAccount == nil {
			return nil, errors.New("the node's build is too old to name a cash account")
		}
		return &v1.ListPositionsResponse{Height: said.Height, CashAccount: said.CashAccount}, nil
	})
	return page.GetCashAccount(), err
}
