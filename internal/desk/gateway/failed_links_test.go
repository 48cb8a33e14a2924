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
