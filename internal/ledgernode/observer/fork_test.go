package observer_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

// The observer is catching up to a handover of its chain. Then its relays are those of another, which can't show it the
// headers that lead there.
func TestAnObserverThatIsBehindAHandoverProvesAForkWithAnotherChain(t *testing.T) {
	for name, c := range map[string]struct {
		reached    int
		otherChain func(*world, *archive)
	}{
		"that has kept its table":       {falseHeight - 2, func(w *world, other *archive) { w.outlast(other, chain.Alone(0)) }},
		"that has another table":        {falseHeight - 2, func(*world, *archive) {}},
		"that has stopped short of it":  {falseHeight, func(_ *world, other *archive) { other.handovers = nil }},
		"that has made the same change": {falseHeight - 2, func(w *world, other *archive) { w.outlast(other, chain.Jointly(2)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w, met := newWorld(t, 2), new(atomic.Bool)
			other, own := w.archiveOf(w.makeChain(atAnotherTime), "rival-", 1), w.archiveOf(w.makeChain(forgery{}), "successor-", 1)
			c.otherChain(w, &other)
			own.feed = sending(own.feed()[:c.reached]...)
			relay := changing{own, other, met.Load}
			o := w.start(relay, relay)
			w.await(o, func(status ledgernode.Status) bool { return status.Final.Height == uint64(c.reached) })
			met.Store(true)
			if status := w.await(o, hasHalted); status.Fork == nil || status.Final.Height > uint64(c.reached) {
				t.Errorf("it has no proof to pass on, or has followed the other chain: %+v", status)
			}
		})
	}
}

// outlast takes an archive's handover away, and has an electorate seal a block at that height.
func (w *world) outlast(a *archive, electorate chain.Electorate) {
	header := a.handovers[0].Header
	header.Electorate = electorate
	a.headers, a.seal, a.handovers = append(a.headers, header), w.Certify(header.Statement(chain.Seal)), nil
}

// A longLived archive never finishes listing all its handovers, as after some years. It notes whether the observer itself
// has asked for them, which it does on a connection for one call. The client that forwards the observer's instructions
// keeps its connections, and may ask when it finds no relay.
type longLived struct {
	archive
	askedForAll *atomic.Bool
}

func (l longLived) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	if request.AfterEpoch == 0 {
		if call, _ := connect.CallInfoForHandlerContext(ctx); call.RequestHeader().Get("Connection") == "close" {
			l.askedForAll.Store(true)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return l.archive.ListHandovers(ctx, request)
}

// The chains share ten handovers. Then the other makes one more, and the observer's makes three.
func TestAnObserverFindsARivalHandoverWithoutListingAllThatCameBefore(t *testing.T) {
	w := newWorld(t, 2)
	other := longLived{w.archiveOf(w.makeChain(forgery{}), "unused-", 1), new(atomic.Bool)}
	for i := range uint64(13) {
		if i == 10 {
			other.handovers = append(w.History.Handovers(0, 10), w.Handover(w.Propose(w.Rotate(0, "rival")), 100))
		}
		w.Change(20+2*i, w.Rotate(0, fmt.Sprint("successor-", i)))
	}
	if status := w.await(w.start(other, other), hasHalted); status.Fork == nil || other.askedForAll.Load() {
		t.Errorf("it has asked for all handovers: %t; %s", other.askedForAll.Load(), status.Reason())
	}
}

// A distant archive takes 2 s over each list of handovers.
type distant struct{ longLived }

func (d distant) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	select {
	case <-time.After(2 * time.Second):
	case <-ctx.Done():
	}
	return d.longLived.ListHandovers(ctx, request)
}

// The chains share some handovers. Then the other makes one more, and the observer's makes five, so the search takes three
// calls. If they share only two, the last of those is for all handovers.
func TestAnObserverFindsARivalHandoverThoughEachCallIsSlow(t *testing.T) {
	for shared, mayAskForAll := range map[uint32]bool{2: true, 9: false} {
		t.Run(fmt.Sprint(shared, " shared"), func(t *testing.T) {
			w := newWorld(t, 2)
			other := distant{longLived{w.archiveOf(w.makeChain(forgery{}), "unused-", 1), new(atomic.Bool)}}
			for i := range shared + 5 {
				if i == shared {
					other.handovers = append(w.History.Handovers(0, int(shared)), w.Handover(w.Propose(w.Rotate(0, "rival")), 100))
				}
				w.Change(20+2*uint64(i), w.Rotate(0, fmt.Sprint("successor-", i)))
			}
			if status := w.await(w.start(other, other), hasHalted); status.Fork == nil || other.askedForAll.Load() && !mayAskForAll {
				t.Errorf("it has asked for all handovers: %t; %s", other.askedForAll.Load(), status.Reason())
			}
		})
	}
}
