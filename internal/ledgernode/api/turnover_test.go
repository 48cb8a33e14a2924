package api

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// knock returns a new connection of the one address, or nil if that is refused.
func knock(l *limiter) *connection {
	c := &connection{openedAt: time.Now(), hangUp: func() error { return nil }}
	if c.counted = l.claim(c); !c.counted.grow(1) {
		return nil
	}
	return c
}

// keepKnocking dials 500 times a second.
func keepKnocking(l *limiter, length time.Duration, hasKey bool) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		time.Sleep(2 * time.Millisecond)
		if c := knock(l); c != nil && hasKey {
			c.prove(666)
		}
	}
}

func TestAStrangerDrivesOutNoDeskThatCameFirstOrHasProvedAMember(t *testing.T) {
	for _, hasKey := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := newConnectionLimiter(maxConnections)
			var desks []*connection
			for range 8 {
				desks = append(desks, knock(l))
			}
			keepKnocking(l, time.Minute, hasKey)
			time.Sleep(slowCaller)
			newcomer := knock(l)
			if newcomer == nil {
				t.Fatalf("a stranger with a key (%t) keeps a newcomer out", hasKey)
			}
			keepKnocking(l, slowCaller-time.Second, hasKey)
			newcomer.prove(1)
			keepKnocking(l, time.Minute, hasKey)
			if at := slices.IndexFunc(append(desks, newcomer), func(c *connection) bool { return c.counted.amount == 0 }); at >= 0 || l.free != 0 {
				t.Errorf("beside a stranger with a key (%t), desk %d was closed, and %d places are free", hasKey, at, l.free)
			}
		})
	}
}

func TestAStrangerThatKeepsDiallingShutsOutNoNewcomerAtItsAddress(t *testing.T) {
	if openbug.Fails(t, 111, "the newcomer is refused") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		l := newConnectionLimiter(maxConnections)
		if keepKnocking(l, time.Minute, false); knock(l) == nil {
			t.Error("the newcomer is refused")
		}
	})
}

// Where there are up to 16 relays, every client keeps a connection to each.
func TestARelayHasRoomForOverAThousandDesks(t *testing.T) {
	if openbug.Fails(t, 769, "desk 1025 is refused") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		l := newConnectionLimiter(maxConnections)
		for desk := 1; desk <= 1100; desk++ {
			time.Sleep(time.Second)
			c := &connection{openedAt: time.Now(), hangUp: func() error { t.Error("a desk is closed"); return nil }}
			c.address = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(desk >> 8), byte(desk)}), 32)
			if c.counted = l.claim(c); !c.counted.grow(1) {
				t.Fatalf("desk %d is refused", desk)
			}
			c.prove(uint64(1 + desk%180))
		}
	})
}
