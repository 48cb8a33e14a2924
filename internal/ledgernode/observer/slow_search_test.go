package observer_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// slowOnce takes 5 s over the first list that has any handover, and no time over all others.
type slowOnce struct {
	archive
	wasSlow *atomic.Bool
}

func (s slowOnce) ListHandovers(ctx context.Context, request *v1.ListHandoversRequest) (*v1.ListHandoversResponse, error) {
	page, err := s.archive.ListHandovers(ctx, request)
	if len(page.GetHandovers()) > 0 && !s.wasSlow.Swap(true) {
		time.Sleep(5 * time.Second)
	}
	return page, err
}

func TestAnObserverFindsARivalHandoverThoughOneSearchRanOutOfTime(t *testing.T) {
	w := newWorld(t, 2)
	other := slowOnce{w.archiveOf(w.makeChain(forgery{}), "unused-", 1), new(atomic.Bool)}
	const shared = 2
	for i := range uint32(shared + 5) {
		if i == shared {
			other.handovers = append(w.History.Handovers(0, shared), w.Handover(w.Propose(w.Rotate(0, "rival")), 100))
		}
		w.Change(20+2*uint64(i), w.Rotate(0, fmt.Sprint("successor-", i)))
	}
	if status := w.await(w.start(other, other), hasHalted); status.Fork == nil {
		t.Error(status.Reason())
	}
}
