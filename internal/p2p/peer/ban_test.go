package peer_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func TestNothingShortensABanBelowItsLeast(t *testing.T) {
	var ban peer.Ban
	start := time.Unix(1e9, 0)
	if ban.Begin(start, peer.ShedTime); ban.Recall(start.Add(health.BanTime-1)) || ban.Left(start) != peer.ShedTime {
		t.Errorf("an early recall leaves %v", ban.Left(start))
	}
	if !ban.Shorten(start) || ban.Left(start) != health.BanTime {
		t.Errorf("a start leaves %v", ban.Left(start))
	}
	again := start.Add(health.BanTime)
	if !ban.Begin(again, peer.ShedTime) || ban.Left(again) != peer.ShedTime {
		t.Errorf("a second ban leaves %v", ban.Left(again))
	}
	if later := again.Add(health.BanTime); !ban.Recall(later) || ban.Left(later) > 0 {
		t.Errorf("a recall leaves %v", ban.Left(later))
	}
}

// shedBehindProxy has 0 shed 1, which keeps wanting its link. That has been running for long, unless it is new.
func shedBehindProxy(t *testing.T, isNew bool) (*recorded, *proxy) {
	r, p := behindProxy(t)
	if !isNew {
		r.Transports[1].Age()
	}
	r.Transports[1].Keep([]stake.Index{0})
	next(t, r.events[0])
	r.Transports[0].Shed(1, "test")
	next(t, r.events[0])
	return r, p
}

func TestAShedPeerWaitsOnOneCallUntilItIsRecalled(t *testing.T) {
	r, p := shedBehindProxy(t, false)
	select {
	case <-r.events[0]:
		t.Fatal("it is back")
	case <-time.After(health.BanTime + time.Second):
	}
	if calls := p.calls.Load() - 1; calls > 2 { // One may time out while this test is starved.
		t.Errorf("it has called %d times", calls)
	}
	r.Transports[0].Recall()
	expectBackEarly(t, r)
}

func expectBackEarly(t *testing.T, r *recorded) {
	t.Helper()
	select {
	case <-r.events[0]:
		r.exchange(t, 1, 0, "repaired")
	case <-time.After(peer.ShedTime * 2 / 3):
		t.Error("it stays out")
	}
}

func TestAShedPeerThatHasJustStartedIsBackEarly(t *testing.T) {
	r, _ := shedBehindProxy(t, true)
	expectBackEarly(t, r)
}

func TestAShedPeerWithANewKeyIsBackEarly(t *testing.T) {
	r, _ := shedBehindProxy(t, false)
	r.update(0, func(d *peer.Directory) {
		d.Peers = slices.Clone(d.Peers)
		d.Peers[1].Keys = append(slices.Clone(d.Peers[1].Keys), genesis.Key(make([]byte, ed25519.PublicKeySize)))
	})
	expectBackEarly(t, r)
}

func TestAShedPeerThatHasJustStartedIsBackEarlyHoweverOftenItHasSaidSo(t *testing.T) {
	r, _ := shedBehindProxy(t, true)
	expectBackEarly(t, r)
	r.Transports[0].Shed(1, "test")
	next(t, r.events[0])
	expectBackEarly(t, r)
}
