package client

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Bug 1596.
func TestAHoldPassesItsSendersBacklogButNothingAboutItsOwnTrade(t *testing.T) {
	for name, test := range map[string]struct {
		earlier instruction.Instruction
		passes  bool
	}{
		"another trade's release": {instruction.Instruction{Kind: instruction.Release, By: 1, Ref: "R", Target: "U"}, true},
		"its trade's release":     {instruction.Instruction{Kind: instruction.Release, By: 1, Ref: "R", Target: "T"}, false},
		"its trade's ref":         {instruction.Instruction{Kind: instruction.Void, By: 1, Ref: "T"}, false},
	} {
		for _, isSealed := range []bool{false, true} {
			c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
			var timers []func()
			c.ctx, c.simulation = t.Context(), &Simulation{Now: func() time.Time { return now }, After: func(_ time.Duration, do func()) { timers = append(timers, do) }}
			c.network, c.backlogged = c.table.network, true
			c.senders.count(1, quietLimit)
			submit := func(in instruction.Instruction) {
				must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, SignWith(payer)))
			}
			tick := func() {
				due := timers
				timers, now = nil, now.Add(time.Second)
				for _, do := range due {
					do()
				}
			}
			if submit(test.earlier); isSealed {
				tick()
			}
			before := len(c.queue)
			c.heldUp[1] = math.MaxInt64
			submit(instruction.Instruction{Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"})
			tick()
			left := c.queue[before:]
			if len(left) > 0 != test.passes || test.passes && (len(left[0].items) != 1 || !left[0].express) || before > 0 != isSealed {
				t.Errorf("behind %s, sealed %t: %d submissions have left, after %d", name, isSealed, len(left), before)
			}
		}
	}
}

// Bug 1596. The payment's envelope may be the first that finds no room.
func TestAHoldIsNotSealedWithItsSendersPayments(t *testing.T) {
	c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
	var timers []func()
	c.ctx, c.simulation = t.Context(), &Simulation{Now: func() time.Time { return now }, After: func(_ time.Duration, do func()) { timers = append(timers, do) }}
	c.network, c.backlogged = c.table.network, true
	pay := instruction.Instruction{Kind: instruction.Pay, Ref: "P", From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "0"}, Currency: "EUR", Amount: 1}
	for _, in := range []instruction.Instruction{pay, {Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"}} {
		must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, SignWith(payer)))
	}
	for range 3 {
		due := timers
		timers, now = nil, now.Add(time.Second)
		for _, do := range due {
			do()
		}
	}
	if len(c.queue) != 2 {
		t.Errorf("they have left in %d submissions", len(c.queue))
	}
}
