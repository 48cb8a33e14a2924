package consensus

import (
	"testing"
	"time"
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
