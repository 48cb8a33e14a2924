package observer_test

import (
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledgernode"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// The observer follows a chain through a handover. Then its relays are those of another chain.
func TestAnObserverWhoseChainHasHandedOverProvesAForkWithAnother(t *testing.T) {
	for name, otherChain := range map[string]func(*world) archive{
		"that has kept its table": func(w *world) archive { return archive{feed: sending(w.makeChain(forgery{})...)} },
		"that has another table":  (*world).archiveOfRivalTable,
	} {
		t.Run(name, func(t *testing.T) {
			w, met := newWorld(t, 2), new(atomic.Bool)
			unaware := w.History.Fork().First()
			other, own := otherChain(w), w.makeChange()
			relay := changing{archive{feed: sending(own...)}, other, met.Load}
			o := w.start(relay, relay)
			w.await(o, func(status ledgernode.Status) bool { return status.Final.Height == uint64(len(own)) })
			met.Store(true)
			status := w.await(o, hasHalted)
			if status.Fork == nil {
				t.Fatalf("it has no proof to pass on: %s", status.Reason())
			}
			proof := must.Get(chain.DecodeFork(status.Fork.Append(nil)))
			if err := proof.Verify(unaware); err != nil {
				t.Errorf("the other chain can't check its proof: %v", err)
			}
			if proof.Higher = chain.ReadFinalBlock(wire.NewReader(own[0].Block)).Seal(); proof.Verify(unaware) == nil {
				t.Error("a handover and an earlier seal of its own chain pass for a fork")
			}
		})
	}
}

// archiveOfRivalTable returns a chain of empty blocks, which all the while replaces the first validator's keys.
func (w *world) archiveOfRivalTable() archive {
	change := w.Propose(w.Rotate(0, "rival"))
	parent, results := w.Child(w.Origin.Block, chain.Results{}), chain.Results{}
	var messages []*v1.FollowResponse
	for range length {
		child := w.Child(parent, results)
		child.Next = chain.Jointly(change.Number)
		child.Validation = w.Certify(w.ValidationFor(&child.Header))
		messages, parent = append(messages, &v1.FollowResponse{Block: w.Finalize(parent, child).Append(nil)}), child
	}
	a := archive{feed: sending(messages...)}
	a.handovers = append(a.handovers, w.Handover(change, 3))
	return a
}
