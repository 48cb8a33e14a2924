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

// sendAroundAHold submits a payment, a hold, and the hold's release. tick lets a second pass.
func sendAroundAHold(t *testing.T, sign SubmitOption) (c *Client, tick func()) {
	c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
	var timers []func()
	c.ctx, c.simulation = t.Context(), &Simulation{Now: func() time.Time { return now }, After: func(_ time.Duration, do func()) { timers = append(timers, do) }}
	c.network, c.backlogged = c.table.network, true
	pay := instruction.Instruction{Kind: instruction.Pay, Ref: "P", From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "0"}, Currency: "EUR", Amount: 1}
	for _, in := range []instruction.Instruction{pay, {Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"}, {Kind: instruction.Release, By: 1, Ref: "R", Target: "T"}} {
		must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, sign))
	}
	return c, func() {
		due := timers
		timers, now = nil, now.Add(time.Second)
		for _, do := range due {
			do()
		}
	}
}

func refsInQueue(c *Client) (refs string) {
	for _, s := range c.queue {
		for _, it := range s.items {
			refs += it.instruction().Ref
		}
		refs += ";"
	}
	return refs
}

// Bug 1775.
func TestWithoutABacklogAHoldStaysWithTheRowsAroundIt(t *testing.T) {
	c, tick := sendAroundAHold(t, SignWith(payer))
	for range 3 {
		tick()
	}
	if refs := refsInQueue(c); refs != "PHR;" {
		t.Errorf("they have left as %s", refs)
	}
}

// Bug 1596. The ration may begin while they are gathered, or with their own envelope.
func TestAHoldIsNotSealedWithItsSendersPayments(t *testing.T) {
	for _, sign := range []SubmitOption{SignWith(payer), SignAlone(payer)} {
		for isSealed, want := range map[bool]string{false: "H;", true: "PHR;H;"} {
			c, tick := sendAroundAHold(t, sign)
			if c.senders.count(1, quietLimit); isSealed {
				tick()
				c.queue[0].foundNoRoom = true
			}
			for range 4 {
				c.reviewSubmissions(c.now())
				c.heldUp[1] = math.MaxInt64
				tick()
			}
			if refs := refsInQueue(c); refs != want || !c.queue[len(c.queue)-1].express {
				t.Errorf("sealed %t: they have left as %s", isSealed, refs)
			}
		}
	}
}
