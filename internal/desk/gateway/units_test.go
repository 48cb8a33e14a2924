package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func (n *network) Assets(_ context.Context, only string) (assets []client.Asset, _ error) {
	all := map[string]*instruction.BondTerms{bond: nil}
	for _, b := range n.blocks {
		for _, r := range b.receipts {
			if in := &r.Instruction; r.Outcome == instruction.Settled && in.Kind == instruction.Register {
				all[in.Asset] = in.BondTerms
			} else if r.Outcome == instruction.Settled && in.Kind == instruction.Issue && all[in.ISIN] == nil {
				all[in.ISIN] = nil
			}
		}
	}
	for name, terms := range all {
		if only == "" || only == name {
			assets = append(assets, client.Asset{Name: name, Terms: terms})
		}
	}
	return assets, nil
}

type registerDown struct{ *network }

func (registerDown) Assets(context.Context, string) ([]client.Asset, error) { return nil, errDown }

func (o *office) countInHundredths() {
	o.offer(instruction.Instruction{Kind: instruction.Assign, Ref: "ASSIGN", By: 0, Subject: 1, Governance: instruction.Governance{Asset: bond}}, 3)
	o.settle()
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Register, Ref: "UNIT", By: 1, Governance: instruction.Governance{Asset: bond},
		BondTerms: &instruction.BondTerms{Currency: "USD", Minimum: 1, Multiple: 1, FaceDecimals: 2}})
}

func TestFaceAmountsGoByTheRegistersUnit(t *testing.T) {
	o := inMemory(t)
	o.countInHundredths()
	o.now = o.now.Add(unitLife)
	o.sendAndSettle("a", o.delivery("A")) // Of a face amount of 1.
	o.restart()
	o.offerAndSettle(o.gift("G", 25))
	o.now = midnight
	o.settle()
	if moved := o.useOf(1, "A").Instruction.Quantity; moved != 100 {
		t.Errorf("%d hundredths have moved", moved)
	}
	o.expectIn(2, "<FaceAmt>1.00<")
	o.expectIn(3, "<FaceAmt>0.25<")
	o.expectIn(4, "<FaceAmt>10.00<", "<FaceAmt>9.25<")
	o.expectIn(5, "<FaceAmt>9.25<")
	o.validate()
}

// The bond may have been opened in hundredths, before an opening state could say so.
func TestAFaceAmountIsNotGuessedForABondWhoseUnitNobodyHasDeclared(t *testing.T) {
	if openbug.Fails(t, 1464, "has moved, in no declared unit") {
		return
	}
	o := inMemory(t)
	o.sendAndSettle("a", o.delivery("A"))
	if used := o.useOf(1, "A"); used != nil {
		t.Errorf("%d has moved, in no declared unit", used.Instruction.Quantity)
	}
}

func TestNothingMovesOrIsReportedInAUnitThatIsNotKnown(t *testing.T) {
	o := inMemory(t)
	o.countInHundredths()
	o.restart()
	o.gateway.Network = registerDown{o.network}
	o.send("a", o.delivery("A"))
	o.offer(o.gift("G", 25))
	for range 5 {
		o.gateway.turn(t.Context())
		o.step()
	}
	if o.useOf(1, "A") != nil || o.gateway.Progress.Written > 0 {
		t.Errorf("the ledger has %v, and %d replies are written", o.useOf(1, "A"), o.gateway.Progress.Written)
	}
	o.gateway.Network = o.network
	o.run(5)
	o.settle()
	o.expectIn(1, "<FaceAmt>0.25<")
	o.expectIn(3, "<FaceAmt>1.00<")
}

func TestALinkThatComesTooLateIsRefusedAndLeavesItsTxIdFree(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.delivery("A"))
	o.now = o.now.Add(time.Minute)
	o.settle()
	o.sendAndSettle("late", messagetest.Change(t, o.delivery("B"), linked("AFTE", "A")...))
	o.sendAndSettle("again", o.delivery("B"))
	o.expect("sese.024.a Mtchd\nsese.025.a 1\nsese.024.late INVL\nsese.024.again Mtchd\nsese.025.again 1")
}
