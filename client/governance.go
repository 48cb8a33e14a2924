package client

import (
	"context"
	"fmt"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// Governance returns a relay's word on the change that is under way, on who holds which role, and on the
// members that are about to be given a new key. It is never older than a block that this client has seen final.
func (c *Client) Governance(ctx context.Context) (*v1.GetGovernanceResponse, error) {
	seen, err := c.knownFinal(ctx)
	if err != nil {
		return nil, err
	}
	return firstAnswer(ctx, c, listingTimeout, func(ctx context.Context, n *Connection) (*v1.GetGovernanceResponse, error) {
		response, err := n.service.GetGovernance(ctx, &v1.GetGovernanceRequest{})
		if err == nil && response.FinalHeight < seen {
			return nil, fmt.Errorf("%s is at height %d, behind %d", n.name(), response.FinalHeight, seen)
		}
		return response, err
	})
}
