package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

func TestARefusalIsNewsOnceAndOnlyAfterAStall(t *testing.T) {
	c := newTestCore(t, aRelay)
	h := c.newHeight(1)
	if h.untimely = 0; h.noteOwnRefusal() {
		t.Error("it tells of a refusal while the chain moves")
	}
	if c.wait(time.Minute); !h.noteOwnRefusal() || h.noteOwnRefusal() {
		t.Error("it doesn't tell of it just once in a stall")
	}
}

func TestAStallIsRememberedForOneMoreBlockOfTransfers(t *testing.T) {
	c := newTestCore(t, aRelay)
	left := c.newHeight(1)
	for _, want := range []bool{true, true, false, false} {
		h := c.newHeight(left.number + 1)
		if h.inherit(&left, left.number == 1); h.mustJump() != want {
			t.Errorf("candidates of height %d must jump: %t", h.number, !want)
		}
		left = h
	}
}

// The tip is dated 0, and blocks are 10 s apart. Readers take it to be the newest until then.
func TestNoHeightOpensWhileALateBlockCountsAsFresh(t *testing.T) {
	for name, test := range map[string]struct{ wasDue, ratified, want time.Duration }{
		"on time":                         {0, 300 * ms, 10_000 * ms},
		"after a stall":                   {-time.Minute, 2300 * ms, 10_000 * ms},
		"dated ahead by its proposer":     {-2000 * ms, -1700 * ms, 10_000 * ms},
		"late, and dated ahead of all":    {-time.Minute, -1700 * ms, 10_000 * ms},
		"late, and dated as a day starts": {-1500 * ms, 100 * ms, 10_000 * ms},
		"seen by a clock that is slow":    {-60_300 * ms, -60_000 * ms, -50_150 * ms},
	} {
		c := newTestCore(t, aRelay, func(p *genesis.Parameters) { p.BlockInterval = 10_000 })
		dated := c.clock.Now
		c.wait(test.ratified)
		h := c.newHeight(1)
		h.lastSlot = dated.Add(test.wasDue)
		if got := h.nextSlot().Sub(dated); got != test.want {
			t.Errorf("%s: the next height opens at %v, not %v", name, got, test.want)
		}
	}
}
