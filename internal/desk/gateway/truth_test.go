package gateway

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func (o *office) offerAndSettle(in instruction.Instruction) {
	o.offer(in)
	o.settle()
}

// An unfoundClaims is a network whose search of the history for a market claim fails.
type unfoundClaims struct {
	*network
	err error
}

func (n unfoundClaims) Status(context.Context, instruction.Signer, string) (client.Status, error) {
	return client.Status{}, n.err
}

func TestARequestAboutAMistypedClaimIsAnswered(t *testing.T) {
	for _, err := range []error{client.ErrNoSuchClaim, client.ErrPruned, context.DeadlineExceeded} {
		o := inMemory(t)
		o.gateway.Network = unfoundClaims{o.network, err}
		o.send("a", o.request(cancel, "~claim-0123"))
		o.sendAndSettle("b", o.request(hold, "~claim-0123"))
		o.expect("sese.027.a NRGN\nsese.031.b NRGN")
	}
}

// offerRepo sends member 2's side of the documented repo, and returns member 1's message.
func (o *office) offerRepo(held bool) []byte {
	purchase := o.purchase("P", 500)
	purchase.Schedule.Partial, purchase.Schedule.Hold = false, held
	purchase.Schedule.Repo = instruction.Repo{Due: midnight.UnixMilli(), Amount: 501_30}
	o.offer(purchase)
	return messagetest.Example(o, "repo.sese.033.xml", "REPO-1", "S", "501.30", "501.300")
}

func TestWhatHasMovedIsNeverSaidToHaveEndedWithoutSettling(t *testing.T) {
	for truth, instruct := range map[string]func(*office) []byte{
		"the repo opened": func(o *office) []byte { return o.offerRepo(false) },
		"partly settled": func(o *office) []byte {
			o.offer(o.purchase("P", 1500))
			return o.sale("S", "500.00", "1500", "NPAR", "PART")
		},
	} {
		o := inMemory(t)
		message := instruct(o)
		o.sendAndSettle("a", message)
		isRepo, cancellation := truth == "the repo opened", o.request(cancel, "S")
		if isRepo {
			cancellation = bytes.Replace(cancellation, []byte("DELI"), []byte("RECE"), 1)
		}
		o.offerAndSettle(instruction.Instruction{Kind: instruction.Cancel, Ref: "X", By: 2, Target: "P", ClosingLeg: isRepo})
		o.send("b", cancellation)
		for _, late := range [][]byte{o.request(hold, "S"), o.release("S"), message} {
			o.sendAndSettle("c", late)
			o.expectIn(len(o.received), truth+".*'cancelled'")
		}
		o.validate()
	}
}

func TestACancellationThatLosesToAReposOpeningIsToldSo(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.offerRepo(true))
	o.sendAndSettle("b", o.request(cancel, "S"))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Release, Ref: "R", By: 2, Target: "P"})
	o.expectLast("sese.035.a 500\nsese.027.b Dnd DSET")
}

func TestOnlyACancellationWithTheClosingLegsDirectionEndsThatLeg(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.offerRepo(false))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Cancel, Ref: "C", By: 2, Target: "P", ClosingLeg: true})
	o.sendAndSettle("b", o.request(cancel, "S"))
	o.expectLast("sese.027.b Dnd DSET")
	o.sendAndSettle("c", bytes.Replace(o.request(cancel, "S"), []byte("DELI"), []byte("RECE"), 1))
	o.expectLast("sese.027.c CANI")
}

// An inVersion2 is a network that turns away a cancellation which names a closing leg.
type inVersion2 struct{ *network }

func (inVersion2) ProtocolVersion() uint32 { return 2 }

func (n inVersion2) SubmitForFirst(ctx context.Context, in *instruction.Instruction, done func(*receipt.Receipt, error), _ ...client.SubmitOption) error {
	if in.ClosingLeg {
		return &client.UndecidedError{Field: "closing_leg"}
	}
	return n.network.SubmitForFirst(ctx, in, done)
}

func TestInVersion2AClosingLegsCancellationIsSentAndKeepsNoHoldWaiting(t *testing.T) {
	o := inMemory(t)
	o.gateway.Network = inVersion2{o.network}
	o.feedIsDown = true // So the gateway has not seen the repo open.
	o.send("a", o.offerRepo(false))
	o.run(3)
	o.send("b", o.request(cancel, "S", "DELI", "RECE"))
	o.run(3)
	o.feedIsDown = false
	o.sendAndSettle("c", o.request(hold, "S"))
	if o.expectLast("sese.031.c Cmpltd"); o.newest(func(in *instruction.Instruction) bool { return in.Kind == instruction.Cancel }) == nil {
		t.Error("the cancellation was not sent")
	}
}

func TestAClosingLegsCancellationLeavesARepoThatHasYetToOpenAndSaysSo(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		o := inMemory(t)
		if isOld {
			o.gateway.Network = inVersion2{o.network}
		}
		o.sendAndSettle("a", o.offerRepo(true))
		o.sendAndSettle("b", o.request(cancel, "S", "DELI", "RECE"))
		o.expectLast("sese.027.b Dnd OTHR")
		o.expectOnLedger("S", instruction.OnHold)
	}
}

// A shortPages is a network that gives each outcome a page of its own.
type shortPages struct{ *network }

func (n shortPages) Feed(ctx context.Context, signer instruction.Signer, request client.FeedRequest, each func(*receipt.FeedPage) error) error {
	return n.network.Feed(ctx, signer, request, func(rest *receipt.FeedPage) error {
		for ; len(rest.Outcomes) > 1; rest.Outcomes = rest.Outcomes[1:] {
			if err := each(&receipt.FeedPage{Outcomes: rest.Outcomes[:1], Complete: receipt.Completeness{Height: rest.Outcomes[1].Height - 1}}); err != nil {
				return err
			}
		}
		return each(rest)
	})
}

func TestNoStatusRepeatsWhatAModificationHasChanged(t *testing.T) {
	for _, modify := range []func(*office){
		func(o *office) { o.send("b", o.requests("1", "S", "<PrtlSttlmInd>PART</PrtlSttlmInd>")) },
		func(o *office) {
			byCommand := instruction.Instruction{Kind: instruction.Modify, Ref: "M", By: 1, Target: "S"}
			byCommand.Change.Partial = new(true)
			o.offer(byCommand)
		},
	} {
		o := inMemory(t)
		o.offer(o.purchase("P", 1200))
		o.sendAndSettle("a", o.sale("S", "500.00", "1200"))
		o.expectIn(2, "NPAR")
		o.gateway.Network = shortPages{o.network}
		modify(o)
		o.settle()
		o.restart()
		o.offerAndSettle(o.gift("G", 200))
		o.expectLast("sese.025.a 200")
		for _, reply := range o.received[2:] {
			if strings.Contains(string(reply.data), "NPAR") {
				t.Errorf("%s says NPAR", reply.name)
			}
		}
	}
}

func TestATradeThatEndsWithItsKeyWasNotCancelledAsAsked(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.RevokeKey, Ref: "K", By: 1, Key: ledgertest.Key(1, 1)})
	o.expect("sese.024.a CMIS\nsese.024.a CANS")
}

func TestACosignedTradeGetsItsStatuses(t *testing.T) {
	o := inMemory(t)
	dear := o.gift("T", 5)
	dear.Kind, dear.Currency, dear.Amount, dear.Schedule.Wait = instruction.DVP, "USD", 10_001_00, true
	o.offer(dear, 1)
	o.settle()
	o.restart()
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Hold, Ref: "H", By: 2, Target: "T"})
	o.offerAndSettle(funding("F", 1_00))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Release, Ref: "R", By: 2, Target: "T"})
	o.expect("sese.024 Mtchd MONY\nsese.024 Mtchd PRCY\nsese.025 5")
	o.expectIn(1, "NONREF.*AckdAccptd.*<PrcgId>T<")
	if strings.Contains(string(o.received[1].data), "AckdAccptd") || len(o.gateway.Cosigned.rows) > 0 {
		t.Error("it is accepted twice, or is remembered after its end")
	}
	o.validate()
}

func TestTheRejectionOfARequestThatRepeatsAnElementMeetsItsSchema(t *testing.T) {
	o := inMemory(t)
	o.send("a", o.request(hold, "S", "<Ind>true</Ind>", "$0$0"))
	o.sendAndSettle("b", o.request(cancel, "S", "<Pmt>APMT</Pmt>", "$0$0"))
	o.expect("sese.031.a OTHR\nsese.027.b OTHR")
	o.expectIn(1, "<HldInd><Ind>true</Ind></HldInd>")
	o.expectIn(2, "</SctiesMvmntTp><Pmt>APMT</Pmt></")
	o.validate()
}

func TestADeniedReleaseWithoutAnIDDoesNotBlockTheFirstTrueOne(t *testing.T) {
	o := inMemory(t)
	key := ledgertest.Key(9, 0)
	o.offerAndSettle(instruction.Instruction{Kind: instruction.AddUser, Ref: "U", By: 1, Key: key, Rights: &instruction.Rights{Name: "office", Role: instruction.Instructor}})
	o.keyVersion, o.gateway.Signer.KeyVersion = key.UserNumber(), key.UserNumber()
	o.sendAndSettle("a", o.sale("S", onHold...))
	o.sendAndSettle("early", o.release("S"))
	o.expectLast("sese.031.early Dnd OTHR")
	o.offerAndSettle(o.useOf(1, "S").Instruction.Approval(o.useOf(1, "S").Height, ledgertest.Signer(1, 0)))
	o.sendAndSettle("true", o.release("S"))
	o.sendAndSettle("again", o.release("S"))
	o.expectLast("sese.031.true Cmpltd\nsese.031.again REFE")
}

func TestAnAcceptanceAheadOfTheFirstPartHasTheWholeTrade(t *testing.T) {
	o := inMemory(t)
	o.offerAndSettle(o.purchase("P", 1500))
	o.sendAndSettle("a", o.sale("S", "500.00", "1500", "NPAR", "PART"))
	o.expect("sese.028\nsese.024.a Mtchd\nsese.025.a 1000\nsese.024.a Mtchd PART LACK")
	o.expectIn(2, "AckdAccptd.*<FaceAmt>1500<.*>501.25<")
	o.expectIn(4, "<FaceAmt>500<")
}

func TestAnAllegementGivesNoSettlementDateThatItsSideLacks(t *testing.T) {
	o := inMemory(t)
	undated := o.purchase("P", 500)
	undated.Schedule.Due = 0
	o.offerAndSettle(undated)
	o.sendAndSettle("a", o.sale("S"))
	o.expectIn(1, "<SttlmDt><DtCd><Prtry><Id>NONE<")
	o.expectIn(2, "DDAT.*has no settlement date")
	o.validate()
}
