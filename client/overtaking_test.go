package client

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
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

// tickingClient sends nothing. tick lets a second pass.
func tickingClient(t *testing.T) (c *Client, tick func()) {
	c, now := offlineClient(), time.UnixMilli(1_800_000_000_000)
	var timers []func()
	c.ctx, c.simulation = t.Context(), &Simulation{Now: func() time.Time { return now }, After: func(_ time.Duration, do func()) { timers = append(timers, do) }}
	c.network, c.backlogged = c.table.network, true
	return c, func() {
		due := timers
		timers, now = nil, now.Add(time.Second)
		for _, do := range due {
			do()
		}
	}
}

// sendAroundAHold submits a payment, a hold, and the hold's release.
func sendAroundAHold(t *testing.T, sign SubmitOption) (c *Client, tick func()) {
	c, tick = tickingClient(t)
	pay := instruction.Instruction{Kind: instruction.Pay, Ref: "P", From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "0"}, Currency: "EUR", Amount: 1}
	for _, in := range []instruction.Instruction{pay, {Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"}, {Kind: instruction.Release, By: 1, Ref: "R", Target: "T"}} {
		must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, sign))
	}
	return c, tick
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

// Bug 1596. An observer says at once that it has passed an envelope on, and keeps it while relays refuse it.
func TestAHoldLeavesAnEnvelopeThatABlockHasMissed(t *testing.T) {
	c, tick := sendAroundAHold(t, SignWith(payer))
	tick()
	c.queue[0].isReplicated, c.queue[0].misses = true, 1
	for range 3 {
		c.reviewSubmissions(c.now())
		tick()
	}
	if refs := refsInQueue(c); refs != "PHR;H;" {
		t.Errorf("they have left as %s", refs)
	}
}

func TestAHoldDoesNotWaitForAFullClient(t *testing.T) {
	c, _ := sendAroundAHold(t, SignWith(payer))
	c.slots.TryAcquire(maxOutstanding - c.slotsTaken())
	must.Succeed(t, c.Submit(testContext(t), &instruction.Instruction{Kind: instruction.Hold, By: 1, Ref: "H2", Target: "U"}, nil, SignWith(payer)))
}

// rationedClient has a member whose payments from the account PAYS are rationed. sent submits more, and returns what has left.
func rationedClient(t *testing.T) (c *Client, sent func(...instruction.Instruction) string) {
	c, tick := tickingClient(t)
	sent = func(all ...instruction.Instruction) string {
		for _, in := range all {
			must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, SignWith(payer)))
		}
		for range 3 {
			tick()
		}
		return refsInQueue(c)
	}
	sent(paying("P", "PAYS", "ELSEWHERE"))
	c.noteRation(&v1.Ration{Member: 1, Indexes: []uint32{0}}, c.queue[0], true, c.now())
	c.findHeldUp(c.now())
	return c, sent
}

func paying(ref, from, to string) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Pay, Ref: ref, From: instruction.Account{Member: 1, ID: from}, To: instruction.Account{Member: 1, ID: to}, Currency: "EUR", Amount: 1}
}

// Bug 1596.
func TestATransferPassesARationedAccountUnlessItMayNeedSomethingThatStays(t *testing.T) {
	linked := paying("L", "PAYS", "B")
	linked.Schedule.With, linked.Schedule.GiveUp = "a", 1_900_000_000_000
	request := func(kind instruction.Kind, ref, target string) instruction.Instruction {
		return instruction.Instruction{Kind: kind, By: 1, Ref: ref, Target: target}
	}
	for want, rows := range map[string][]instruction.Instruction{
		"P;ab;": {paying("a", "A", "B"), paying("p", "PAYS", "C"), paying("b", "B", "PAYS")},
		"P;c;":  {paying("p", "PAYS", "A"), paying("a", "A", "B"), paying("b", "B", "D"), paying("c", "C", "B")},
		"P;b;":  {linked, paying("a", "A", "B"), paying("b", "C", "D")},
		"P;C;":  {request(instruction.Hold, "H", "P"), request(instruction.Cancel, "C", "T"), request(instruction.Release, "R", "T")},
	} {
		if _, sent := rationedClient(t); sent(rows...) != want {
			t.Errorf("%s have left, want %s", sent(), want)
		}
	}
}

// Bug 1596. The release would otherwise be sent alone, and could arrive first.
func TestWhatGoesAheadLeavesACopyBeforeALaterRowAboutItsTrade(t *testing.T) {
	c, tick := sendAroundAHold(t, SignWith(payer))
	c.heldUp[1] = math.MaxInt64
	tick()
	tick()
	clear(c.heldUp)
	if tick(); refsInQueue(c) != "H;PHR;" {
		t.Errorf("they have left as %s", refsInQueue(c))
	}
}

// Relays refuse the whole envelope, and the observer that has forwarded it has no key to cut it with.
func TestADeliveryLeavesAnObserversEnvelopeOfRationedPayments(t *testing.T) {
	if openbug.Fails(t, 1596, "they have left as Pa;") {
		return
	}
	c, tick := tickingClient(t)
	for _, in := range []instruction.Instruction{paying("P", "PAYS", "B"), paying("a", "A", "B")} {
		must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, SignWith(payer)))
	}
	tick()
	c.queue[0].isReplicated, c.queue[0].misses = true, 2
	for range 3 {
		c.reviewSubmissions(c.now())
		tick()
	}
	if refs := refsInQueue(c); refs != "Pa;a;" {
		t.Errorf("they have left as %s", refs)
	}
}

func TestAHoldThatHasGoneAheadStillComesBeforeALaterRelease(t *testing.T) {
	c, sent := rationedClient(t)
	sent(instruction.Instruction{Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"})
	sent(instruction.Instruction{Kind: instruction.Release, By: 1, Ref: "R", Target: "T"})
	if clear(c.heldUp); sent() != "P;H;HR;" {
		t.Errorf("they have left as %s", sent())
	}
}

// Bug 1966.
func TestAnAccountsOpeningThatHasGoneAheadStillComesBeforeAPaymentToIt(t *testing.T) {
	c, sent := rationedClient(t)
	sent(instruction.Instruction{Kind: instruction.Open, Ref: "O", To: instruction.Account{Member: 1, ID: "NEW"}})
	sent(paying("p", "PAYS", "NEW"))
	if clear(c.heldUp); sent() != "P;O;Op;" {
		t.Errorf("they have left as %s", sent())
	}
}

func TestAHoldThatGoesAheadIsNotDatedAfterTheReleaseBehindIt(t *testing.T) {
	if openbug.Fails(t, 1983, "ms after the release") {
		return
	}
	c, sent := rationedClient(t)
	givenAt, clock := c.now(), c.simulation.Now
	for _, in := range []instruction.Instruction{{Kind: instruction.Hold, By: 1, Ref: "H", Target: "T"}, {Kind: instruction.Release, By: 1, Ref: "R", Target: "T"}} {
		must.Succeed(t, c.Submit(t.Context(), &in, func(*receipt.Ending, error) {}, SignWith(payer)))
	}
	c.simulation.Now = func() time.Time { return clock().Add(200 * time.Millisecond) }
	sent(instruction.Instruction{Kind: instruction.Hold, By: 1, Ref: "G", Target: "U"})
	if hold := c.queue[1].items[0].instruction(); hold.Ref != "H" || hold.SignedAt() > givenAt.UnixMilli() {
		t.Errorf("%s is dated %d ms after the release", hold.Ref, hold.SignedAt()-givenAt.UnixMilli())
	}
}
