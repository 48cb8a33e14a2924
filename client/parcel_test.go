package client

import (
	"slices"
	"testing"
	"time"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestWhenRoomIsShortTheOldestGoFirstAndGoOnce(t *testing.T) {
	c := &Client{options: Options{Copies: 2}, outbox: outbox{forming: map[route]*parcel{}, parcels: map[uint64]*parcel{}}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range 2 {
		c.links = append(c.links, &link{node: new(candidate), standing: trusted, outgoing: make(chan *v1.SettleRequest, windowParcels)})
	}
	leaveRoom := func(items int) {
		for _, l := range c.links {
			l.inFlight = windowItems - items
		}
	}
	submit := func() {
		c.add(&item{ctx: t.Context()}, route{})
		c.dispatch(c.forming[route{}])
	}
	expectCopies := func(want ...int) {
		t.Helper()
		var got []int
		for _, p := range c.queue {
			got = append(got, len(p.copies))
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the parcels have %v copies, want %v", got, want)
		}
	}
	now := time.Now()

	leaveRoom(0)
	submit()
	submit()
	c.reviewParcels(now)
	leaveRoom(1)
	submit()
	expectCopies(0, 0, 0)
	c.reviewParcels(now)
	expectCopies(1, 1, 0)

	leaveRoom(windowItems)
	c.reviewParcels(now)
	c.reviewParcels(now)
	submit()
	expectCopies(1, 1, 1, 1)

	// The second copy follows once the first has spread, or has had its head start.
	c.queue[0].copies[0].spread = true
	c.reviewParcels(now)
	expectCopies(2, 1, 1, 1)
	c.reviewParcels(time.Now().Add(minHedgeDelay))
	expectCopies(2, 2, 2, 2)
}
