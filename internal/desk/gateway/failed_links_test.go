package gateway

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestAReleaseThatCameBeforeALinkFailedDoesNotLiftItsHold(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 500))
	o.sendAndSettle("a", o.sale("SALE", onHold...))
	o.sendAndSettle("b", o.sale("COVER", linked("WITH", "SALE")...))
	o.turnAway = errDown
	o.send("c", o.release("SALE"))
	o.run(2)
	o.offer(instruction.Instruction{Kind: instruction.Cancel, Ref: "X", By: 1, Target: "COVER"})
	o.run(2)
	o.expectOnLedger("COVER", instruction.Cancelled)
	o.restart()
	o.turnAway, o.now = nil, o.now.Add(time.Minute)
	if o.settle(); o.outcomeOf("SALE") == instruction.Settled {
		t.Errorf("the sale has settled alone:\n%s", o.summary())
	}
	o.sendAndSettle("d", o.release("SALE"))
	o.expectOnLedger("SALE", instruction.Settled)
}

// Bug 1590. No cancellation that came before the release lets it lift the hold of a link that failed after it.
func TestNoEarlierCancellationLetsAReleaseLiftALaterLinksHold(t *testing.T) {
	for _, cancelled := range [][]string{nil, {"OTHER"}, {"COVER"}, {"OTHER", "COVER"}} {
		for _, isRestarted := range []bool{false, true} {
			o := inMemory(t)
			o.offer(o.purchase("P", 500))
			o.sendAndSettle("a", o.sale("SALE", onHold...))
			o.sendAndSettle("b", o.sale("COVER", linked("WITH", "SALE")...))
			o.sendAndSettle("c", o.sale("OTHER", linked("WITH", "SALE")...))
			o.turnAway = errDown
			for _, id := range cancelled {
				o.send("d"+id, o.request(cancel, id))
			}
			o.send("e", o.release("SALE"))
			o.run(2)
			o.now = o.now.Add(time.Second)
			o.offer(instruction.Instruction{Kind: instruction.Cancel, Ref: "X", By: 1, Target: "COVER"})
			if o.run(2); isRestarted {
				o.restart()
			}
			o.turnAway, o.now = nil, o.now.Add(time.Minute)
			if o.settle(); o.outcomeOf("SALE") != instruction.OnHold {
				t.Errorf("behind cancellations of %v the sale is %q", cancelled, o.outcomeOf("SALE"))
			}
		}
	}
}

// Bug 1850.
func TestAReleaseInTheInboxLiftsTheHoldBeforeItButNoLaterOne(t *testing.T) {
	for _, isHeldLater := range []bool{false, true} {
		o := inMemory(t)
		o.offer(o.purchase("P", 500))
		o.sendAndSettle("a", o.sale("SALE", onHold...))
		o.turnAway = errDown
		o.send("b", o.request(hold, "SALE"))
		o.send("c", o.release("SALE"))
		o.run(2)
		if o.now = o.now.Add(time.Minute); isHeldLater {
			o.offer(instruction.Instruction{Kind: instruction.Hold, Ref: "H", By: 1, Target: "SALE"})
		}
		o.run(2)
		o.turnAway = nil
		if o.settle(); (o.outcomeOf("SALE") == instruction.Settled) == isHeldLater {
			t.Errorf("held later: %t\n%s", isHeldLater, o.summary())
		}
	}
}
