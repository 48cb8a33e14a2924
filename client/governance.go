package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Governance returns what credible nodes say of the change that is under way, of who holds which role, and of the
// members that are about to be given a new key. The sentences that describe the amendments are left out.
func (c *Client) Governance(ctx context.Context) (*v1.GetGovernanceResponse, error) {
	found, err := agreed(ctx, c, func(ctx context.Context, n *Connection) (*v1.GetGovernanceResponse, uint64, error) {
		response, err := n.service().GetGovernance(ctx, &v1.GetGovernanceRequest{})
		if err == nil { // Nodes that run different releases may word these sentences differently.
			response.ChangeInWords, response.WaitingInWords = nil, nil
		}
		return response, response.GetFinalHeight(), err
	}, func(a, b *v1.GetGovernanceResponse) bool { return proto.Equal(a, b) })
	return found.answer, err
}

// GlanceAtGovernance is like Governance, but takes one node's word, which may be stale. It is for a caller that polls, to learn when
// Governance is worth calling.
func (c *Client) GlanceAtGovernance(ctx context.Context) (*v1.GetGovernanceResponse, error) {
	seen := c.floorNow()
	return firstAnswer(ctx, c, listingTimeout, func(ctx context.Context, n *Connection) (*v1.GetGovernanceResponse, error) {
		response, err := n.service().GetGovernance(ctx, &v1.GetGovernanceRequest{})
		if err == nil && response.FinalHeight < seen {
			return nil, errBehind(n, response.FinalHeight, seen)
		}
		return response, err
	})
}

// Evidence returns the pairs of votes that the connected relays hold against a validator, unverified.
func (c *Client) Evidence(ctx context.Context, validator uint32) (pairs [][]byte, err error) {
	links, err := c.working(ctx)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	replies := askAll(links, func(n *Connection) ([]byte, error) { return n.evidence(ctx, validator) })
	for range links {
		if next := <-replies; next.answer != nil {
			pairs = append(pairs, next.answer)
		}
	}
	return pairs, err
}

func (n *Connection) evidence(ctx context.Context, validator uint32) ([]byte, error) {
	for request := new(v1.ListEvidenceRequest); ; {
		page, err := n.service().ListEvidence(ctx, request)
		for _, evidence := range page.GetEvidence() {
			if evidence.Validator == validator {
				return evidence.Votes, nil
			}
		}
		if !page.GetMore() {
			return nil, err
		}
		request.Skip += uint32(len(page.Evidence))
	}
}

// Blocks returns some verified final blocks in order, starting at a height. It returns none if that is not final yet.
func (c *Client) Blocks(ctx context.Context, from uint64) ([]*receipt.Block, error) {
	return provenOrFresh(ctx, c, func(blocks []*receipt.Block) bool { return len(blocks) > 0 }, func(ctx context.Context) ([]*receipt.Block, error) { return c.blocks(ctx, from) })
}

func (c *Client) blocks(ctx context.Context, from uint64) ([]*receipt.Block, error) {
	seen := c.floorNow()
	return firstAnswer(ctx, c, listingTimeout, func(ctx context.Context, n *Connection) (blocks []*receipt.Block, _ error) {
		page, err := n.service().ListBlocks(ctx, &v1.ListBlocksRequest{FromHeight: from, Limit: blocksAtOnce})
		if err == nil && len(page.Blocks) == 0 && from <= seen {
			return nil, fmt.Errorf("%s has not reached height %d", n.name(), from)
		}
		for i, listed := range page.GetBlocks() {
			block, err := proven(ctx, n, c.receipts.VerifyBlock, listed.GetFinality())
			if err != nil {
				return nil, err
			}
			if block.Height != from+uint64(i) {
				return nil, fmt.Errorf("%s does not give the block of height %d", n.name(), from+uint64(i))
			}
			blocks = append(blocks, block)
		}
		return blocks, err
	})
}

// blocksAtOnce is how many blocks Blocks asks for. So many are verified in well under a second.
const blocksAtOnce = 64
