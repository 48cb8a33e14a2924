package observer_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestAMessageOfEmptyBatchesIsNotDecoded(t *testing.T) {
	w := newWorld(t, 1)
	o := w.start(sending(&v1.FollowResponse{Batches: make([][]byte, 1<<20)}))
	// On a busy machine a try may end for being late, which shows nothing either way.
	w.await(o, func(status ledgernode.Status) bool {
		return strings.Contains(status.Reason(), frugal.ErrTooManyElements.Error())
	})
}

// A babbler sends small batches that are in no block, each a new one. It ends each stream before that holds too many.
type babbler struct {
	instruction     []byte
	serial, streams atomic.Uint64
}

func (b *babbler) Follow(_ context.Context, _ *v1.FollowRequest, stream *connect.ServerStream[v1.FollowResponse]) error {
	b.streams.Add(1)
	for range 20 {
		message := new(v1.FollowResponse)
		for range 1000 {
			message.Batches = append(message.Batches, mempool.Encode(0, b.serial.Add(1), [][]byte{b.instruction}))
		}
		if err := stream.Send(message); err != nil {
			return err
		}
	}
	return nil
}

func TestAnObserversMemoryDoesNotGrowThroughAStall(t *testing.T) {
	w := newWorld(t, 1)
	liar := &babbler{instruction: w.instructionAt(2).Encode()}
	o := w.start(liar)
	w.await(o, func(ledgernode.Status) bool { return liar.streams.Load() > 3 })
	if checks := o.observer.Checks(); checks == 0 || checks > 32<<10 {
		t.Errorf("it remembers the checks of %d batches", checks)
	}
}
