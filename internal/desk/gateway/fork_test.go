package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// onFork gives every page the root of one chain.
type onFork struct {
	*network
	root genesis.Hash
}

func (n onFork) Feed(ctx context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	return n.network.Feed(ctx, signer, request, func(page *receipt.FeedPage) error {
		page.Before, page.After = n.root, n.root
		return each(page)
	})
}

func TestAGatewayDoesNotGoOnWithTheHistoryOfAnotherFork(t *testing.T) {
	o := inMemory(t)
	o.gateway.Network = onFork{o.network, genesis.Hash{1}}
	o.offer(o.gift("given up", 100))
	o.step()
	o.settle()
	o.restart()
	o.gateway.Network = onFork{o.network, genesis.Hash{2}}
	o.offer(o.gift("kept", 100))
	o.step()
	before := o.gateway.Progress.Cursor
	if err := errors.Join(o.gateway.findFinal(t.Context()), o.gateway.follow(t.Context())); !errors.Is(err, errOtherHistory) || o.gateway.Progress.Cursor != before {
		t.Errorf("it has gone from %+v to %+v, and says %v", before, o.gateway.Progress.Cursor, err)
	}
}
