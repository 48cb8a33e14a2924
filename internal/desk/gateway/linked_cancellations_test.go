package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestAnEarlierReleaseDoesNotLiftTheHoldThatALinkedTradesCancellationBrings(t *testing.T) {
	o := inMemory(t)
	o.offer(o.purchase("P", 500))
	o.sendAndSettle("a", o.sale("OLD", onHold...))
	o.sendAndSettle("b", o.sale("NEW", linked("WITH", "OLD")...))
	o.needArchive = []string{"SLOW"}
	o.send("c", o.sale("SLOW", linked("AFTE", "OLD")...))
	o.send("d", o.release("OLD"))
	o.send("e", o.request(cancel, "NEW"))
	o.run(4)
	o.needArchive = nil
	o.settle()
	o.expectOnLedger("OLD", instruction.OnHold)
}

func TestACancellationIsNotLostToAMatchWhileALinkedInstructionIsStuck(t *testing.T) {
	if openbug.Fails(t, 577, "is not 'cancelled'") {
		return
	}
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S", linked("WITH", "D")...))
	o.needArchive = []string{"D"}
	o.send("b", o.delivery("D"))
	o.send("c", o.request(cancel, "S"))
	o.run(4)
	o.offer(o.purchase("P", 500))
	o.run(2)
	o.needArchive = nil
	o.settle()
	o.expectOnLedger("S", instruction.Cancelled)
}
