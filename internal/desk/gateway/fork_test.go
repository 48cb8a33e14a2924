package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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

// inPages gives true roots, and ends a page after each block. It breaks off after some pages.
type inPages struct {
	*network
	most int
}

func (n inPages) Feed(ctx context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	rootBelow := func(height uint64) (root genesis.Hash) {
		for _, o := range n.histories[signer.Member] {
			if o.Height < height {
				root = sha256.Sum256(o.Instruction.AppendBody(root[:]))
			}
		}
		return root
	}
	return n.network.Feed(ctx, signer, request, func(rest *receipt.FeedPage) error {
		for range n.most {
			if len(rest.Outcomes) == 0 {
				rest.Before, rest.After = rootBelow(rest.Complete.Height+1), rootBelow(rest.Complete.Height+1)
				return each(rest)
			}
			height := rest.Outcomes[0].Height
			page := &receipt.FeedPage{Before: rootBelow(height), After: rootBelow(height + 1), Complete: receipt.Completeness{Height: height - 1}}
			for len(rest.Outcomes) > 0 && rest.Outcomes[0].Height == height {
				page.Outcomes, rest.Outcomes = append(page.Outcomes, rest.Outcomes[0]), rest.Outcomes[1:]
			}
			if err := each(page); err != nil {
				return err
			}
		}
		return errDown
	})
}

func TestAGatewayThatWasStoppedWithinAPageGoesOnOnlyWithTheSameHistory(t *testing.T) {
	const gifts = turnSize + 5
	for name, fork := range map[string]func(history []receipt.FeedOutcome) []receipt.FeedOutcome{
		"the same": nil,
		"another":  func(h []receipt.FeedOutcome) []receipt.FeedOutcome { h[0].Instruction.Ref = "kept"; return h },
		"shorter":  func(h []receipt.FeedOutcome) []receipt.FeedOutcome { return h[:1] },
	} {
		o := inMemory(t)
		o.gateway.Network = inPages{o.network, 9}
		for i := range gifts {
			o.offer(o.gift(fmt.Sprint(i), 1))
		}
		if o.run(1); len(o.received) != turnSize {
			t.Fatalf("it was stopped after %d confirmations", len(o.received))
		}
		o.restart()
		o.gateway.Network = inPages{o.network, 9}
		want, wantErr := gifts, error(nil)
		if fork != nil {
			o.histories[1], want, wantErr = fork(o.histories[1]), turnSize, errOtherHistory
		}
		if o.run(3); len(o.received) != want || !errors.Is(o.gateway.Health(), wantErr) {
			t.Errorf("with %s history it has %d confirmations, and says %v", name, len(o.received), o.gateway.Health())
		}
	}
}

func TestAReadThatBreaksOffBetweenPagesIsNotTakenForAFork(t *testing.T) {
	o := inMemory(t)
	for i := range 5 {
		o.offer(o.gift(fmt.Sprint(i), 1))
		o.step()
	}
	o.gateway.Network = inPages{o.network, 2}
	if o.run(12); len(o.received) != 5 || o.gateway.Health() != nil {
		t.Errorf("it has %d confirmations of 5, and says %v", len(o.received), o.gateway.Health())
	}
}
