package observer_test

import (
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestAnObserverSpeaksOfThePresentInAStallButNotWhileItIsCutOff(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t, 3)
	var isCut atomic.Bool
	stalled := append(w.makeChain(forgery{}), &v1.FollowResponse{FinalHeight: length})
	relay := feed(func() []*v1.FollowResponse {
		if isCut.Load() {
			return nil
		}
		return stalled
	})
	o := w.start(relay, relay, relay)
	o.observer.FindNonceAt(length)
	for _, cut := range []bool{false, true, false} {
		isCut.Store(cut)
		w.await(o, func(status ledgernode.Status) bool {
			return status.Condition == condition.Stalled && status.Unsure == cut
		})
	}
}

func TestAnObserverThatIsCutOffTogetherWithOneRelaySaysNothingOfThePresent(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 719, "it speaks of the present") {
		return
	}
	w := newWorld(t, 4)
	o := w.start(sending(append(w.makeChain(forgery{}), &v1.FollowResponse{FinalHeight: length, StakePresent: 1})...), sending(), sending(), sending())
	o.observer.FindNonceAt(length)
	silences := 0
	w.await(o, func(status ledgernode.Status) bool {
		if status.Condition == condition.Stalled {
			if silences++; !status.Unsure {
				t.Fatal("it speaks of the present, on the word of a quarter of stake")
			}
		}
		return silences > 2000
	})
}
