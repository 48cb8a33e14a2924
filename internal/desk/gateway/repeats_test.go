package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (o *office) release(ref string, changes ...string) []byte {
	return o.request(hold, ref, append([]string{"true<", "false<"}, changes...)...)
}

// replay starts a new gateway, which reads the day again.
func (o *office) replay() {
	o.replayFrom = must.Get(instruction.ParseDate("2026-12-31"))
	o.loseState()
}

// holdTwice enters the sale S on hold, releases it and holds it again. It returns the sale.
func (o *office) holdTwice(release []byte) []byte {
	sale := o.sale("S", "<Ind>false", "<Ind>true")
	o.send("a", sale)
	o.send("b", release)
	o.sendAndSettle("c", o.request(hold, "S"))
	return sale
}

func (o *office) expectStillHeld() {
	o.Helper()
	o.offer(o.purchase("P", 500))
	o.settle()
	o.expectLast("Mtchd PREA")
}

func TestARepeatedReleaseWithoutAHeaderLiftsNoLaterHold(t *testing.T) {
	for _, mishap := range []func(*office){(*office).restart, (*office).loseState, (*office).replay} {
		o := inMemory(t)
		o.holdTwice(o.release("S"))
		mishap(o)
		o.sendAndSettle("d", o.release("S"))
		o.expectLast("sese.031.d REFE")
		o.expectIn(len(o.received), "give it a header")
		o.expectStillHeld()
		o.sendAndSettle("e", o.release("S", withID("NEW")...))
		o.expectLast(" 500\nsese.031.e Cmpltd")
	}
}

// A repeated instruction looks new at first, and so its trade looks as if it had never been released.
func TestAPossibleDuplicateBehindARepeatedInstructionLiftsNoLaterHold(t *testing.T) {
	for name, mishap := range map[string]func(*office){
		"during a replay":         func(o *office) { o.feedIsDown = true; o.replay() },
		"of a trade not heard of": func(o *office) { o.unlisted = []string{"S"}; o.loseState() },
	} {
		t.Run(name, func(t *testing.T) {
			o := inMemory(t)
			sale := o.holdTwice(o.release("S", withID("R")...))
			mishap(o)
			o.send("d", sale)
			o.send("e", o.release("S", "<Document", "<AppHdr><BizMsgIdr>N</BizMsgIdr><PssblDplct>true</PssblDplct></AppHdr>$0"))
			o.run(6)
			o.feedIsDown = false
			o.settle()
			o.expectStillHeld()
		})
	}
}

func TestARepeatedHoldIsRefusedThoughTheStateWasLost(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.sale("S"))
	o.send("b", o.request(hold, "S", withID("H")...))
	o.sendAndSettle("c", o.release("S", withID("R")...))
	o.loseState()
	o.sendAndSettle("d", o.request(hold, "S", withID("H")...))
	o.expectLast("sese.031.d REFE")
}

func TestAHoldDoesNotWaitForAReleaseThatNeedsAnArchive(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.noArchive = true
	o.send("b", o.release("S", withID("R")...))
	o.send("c", o.request(hold, "S"))
	o.run(6)
	o.offer(o.purchase("P", 500))
	o.run(6)
	o.expectLast("Mtchd PREA")
}
