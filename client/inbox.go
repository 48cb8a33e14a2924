package client

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// An inbox reads a relay's messages ahead, so that the next page arrives while the last is verified.
//
// It also drops the bare news of a block if a later block's has come. Each proof takes milliseconds, and a client that is
// short of cores would otherwise fall ever further behind, verifying old news while its receipts wait.
type inbox struct {
	letters chan letter
	room    *semaphore.Weighted
	// blocks counts the letters that complete a block.
	blocks atomic.Int32
	// err is set before letters is closed.
	err error
}

type letter struct {
	*v1.SettleResponse
	size int64
}

func newInbox() *inbox {
	const letters = 64
	return &inbox{letters: make(chan letter, letters), room: semaphore.NewWeighted(maxAnswerBytes)}
}

// fill returns once receive has failed, or ctx has ended.
func (b *inbox) fill(ctx context.Context, receive func() (*v1.SettleResponse, error)) {
	defer close(b.letters)
	for b.err == nil {
		var next letter
		if next.SettleResponse, b.err = receive(); b.err == nil {
			b.err = b.put(ctx, next)
		}
	}
}

func (b *inbox) put(ctx context.Context, next letter) error {
	next.size = int64(min(proto.Size(next.SettleResponse), maxAnswerBytes))
	if err := b.room.Acquire(ctx, next.size); err != nil {
		return err
	}
	if next.GetFinal().GetComplete() {
		b.blocks.Add(1)
	}
	select {
	case b.letters <- next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *inbox) take() (*v1.SettleResponse, error) {
	for next := range b.letters {
		b.room.Release(next.size)
		if final := next.GetFinal(); !final.GetComplete() || b.blocks.Add(-1) == 0 || final.Shared != nil {
			return next.SettleResponse, nil
		}
	}
	return nil, b.err
}
