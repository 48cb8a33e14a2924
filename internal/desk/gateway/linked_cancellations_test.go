package gateway

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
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
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S", linked("WITH", "D")...))
	o.needArchive = []string{"D"}
	o.send("b", o.delivery("D"))
	o.send("c", o.request(cancel, "S"))
	o.run(4)
	o.restart()
	o.send("d", o.release("S"))
	o.run(4)
	o.expectLast("sese.024.a CMIS PREA\nsese.031.d Dnd OTHR")
	o.offer(o.purchase("P", 500))
	o.run(2)
	o.needArchive = nil
	o.settle()
	o.expectOnLedger("D", instruction.AwaitingLink)
	o.expectLast("sese.027.c CONF\nsese.024.a CONF Mtchd PREA")
	o.validate()
}

func TestACancellationPassesAStuckPartnerThatNamesItInReturn(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S", linked("WITH", "D")...))
	o.needArchive = []string{"D"}
	o.send("b", messagetest.Change(t, o.delivery("D"), linked("WITH", "S")...))
	o.send("c", o.request(cancel, "S"))
	o.run(4)
	o.expectOnLedger("S", instruction.Cancelled)
	o.needArchive = nil
	o.settle()
	o.expectOnLedger("D", instruction.LinkNotOpen)
}

func TestAWaitingCancellationHoldsAnAgreedTradeOnlyOnceTheOtherMemberHasAskedToo(t *testing.T) {
	for haveAsked, want := range map[bool]instruction.Outcome{false: instruction.Settled, true: instruction.Cancelled} {
		o := inMemory(t)
		o.offer(o.purchase("P", 500))
		o.sendAndSettle("a", o.sale("S", linked("WITH", "D")...))
		o.needArchive = []string{"D"}
		o.send("b", o.delivery("D"))
		o.send("c", o.request(cancel, "S"))
		if o.run(4); haveAsked {
			o.offer(instruction.Instruction{Kind: instruction.Cancel, Ref: "C", By: 2, Target: "P"})
		}
		o.run(4)
		o.needArchive = nil
		o.settle()
		o.expectOnLedger("S", want)
	}
}

func TestACancellationAndAReleaseKeepTheirOrderThroughAnAFTELink(t *testing.T) {
	for release, answer := range map[string]string{"e": "sese.031.e Cmpltd", "g": "sese.031.g Dnd"} { // Bug 1590: g too came before the link failed.
		o := inMemory(t)
		o.offer(o.purchase("P", 500))
		o.send("a", o.sale("OLD", onHold...))
		o.sendAndSettle("b", o.sale("NEW", "500.00", "7"))
		o.sendAndSettle("c", o.sale("MID", append(linked("WITH", "OLD"), linked("AFTE", "NEW")...)...))
		o.send("d", o.sale("SLOW", linked("AFTE", "OLD")...))
		o.send(release, o.release("OLD"))
		o.sendAndSettle("f", o.request(cancel, "NEW"))
		o.expectOnLedger("NEW", instruction.Cancelled)
		if o.expectOnLedger("OLD", instruction.OnHold); !strings.Contains(o.summary(), answer) {
			t.Errorf("want %s in\n%s", answer, o.summary())
		}
		if release == "g" {
			o.sendAndSettle("h", o.release("OLD"))
			o.expectOnLedger("OLD", instruction.Settled)
		}
	}
}

func TestACancellationBetweenOwnAccountsDoesNotWaitForUnrelatedInstructionsInTheQueue(t *testing.T) {
	o := inMemory(t)
	deliver, receive := o.ownTrade("false")
	o.sendAndSettle("a", deliver)
	o.calendarIsDown = true
	o.send("b", o.sale("PLAIN"))
	o.send("c", o.sale("FIXED", fixed...))
	o.send("d", messagetest.Change(t, receive, append(fixed, "500.00", "7")...))
	o.send("e", o.request(cancel, "D", "APMT", "FREE"))
	o.run(5)
	o.expectOnLedger("D", instruction.Cancelled)
}

func TestAHoldPassesACancellationThatAFixedSideMayForbid(t *testing.T) {
	for isHeld, want := range map[bool]instruction.Outcome{false: instruction.Settled, true: instruction.OnHold} {
		o := inMemory(t)
		deliver, receive := o.ownTrade("false")
		o.sendAndSettle("a", deliver)
		o.calendarIsDown = true
		o.send("b", messagetest.Change(t, receive, fixed...))
		if o.send("c", o.request(cancel, "D", "APMT", "FREE")); isHeld {
			o.send("d", o.request(hold, "D"))
		}
		if o.run(4); isHeld {
			o.expectLast("sese.031.d Cmpltd")
		}
		o.calendarIsDown = false
		o.settle()
		o.expectOnLedger("D", want)
	}
}

func TestAWaitingCancellationHoldsARepoOnlyIfItNamesThePresentLeg(t *testing.T) {
	for direction, want := range map[string]instruction.Sides{"DELI": 0, "RECE": instruction.FromSide} {
		o := inMemory(t)
		o.sendAndSettle("a", o.offerRepo(false))
		o.offerAndSettle(instruction.Instruction{Kind: instruction.Cancel, Ref: "C", By: 2, Target: "P", ClosingLeg: true})
		o.needArchive = []string{"STUCK"}
		o.send("b", o.sale("STUCK", append(linked("WITH", "S"), linked("AFTE", "X")...)...))
		o.send("c", o.request(cancel, "S", "DELI", direction))
		if o.run(5); o.useOf(1, "S").Progress.Held != want {
			t.Errorf("a cancellation of the leg %s leaves it held by %v", direction, o.useOf(1, "S").Progress.Held)
		}
	}
}

func TestAWaitingCancellationHoldsNoTradeThatItCouldNotEnd(t *testing.T) {
	for name, agree := range map[string]func(*office){
		"that matched as it came": func(o *office) {
			o.offerAndSettle(o.purchase("P", 5000))
			o.feedIsDown = true
			o.send("a", o.sale("S", "500.00", "5000"))
		},
		"that has opened unseen": func(o *office) {
			message, theirs := o.offerRepo(false), o.pool
			o.pool = nil
			o.sendAndSettle("a", message)
			o.pool, o.feedIsDown = theirs, true
		},
		"that the member has asked to cancel before": func(o *office) {
			o.offer(o.purchase("P", 5000))
			o.sendAndSettle("a", o.sale("S", "500.00", "5000"))
			o.sendAndSettle("a", o.request(cancel, "S"))
		},
		"that is cosigned": func(o *office) {
			transfer := o.purchase("S", 5000)
			transfer.Kind = instruction.DVP
			o.offer(transfer, 2)
		},
	} {
		o := inMemory(t)
		agree(o)
		o.run(3)
		o.needArchive = []string{"STUCK"}
		o.send("b", o.sale("STUCK", append(linked("WITH", "S"), linked("AFTE", "X")...)...))
		o.send("c", o.request(cancel, "S"))
		if o.run(6); o.useOf(1, "S").Progress.Held != 0 || o.useOf(1, "S").Outcome.Ended() || repliesTo("c", o.received) != nil {
			t.Errorf("a trade %s is held, or its cancellation doesn't wait:\n%s", name, o.summary())
		}
	}
}
