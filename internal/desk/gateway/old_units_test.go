package gateway

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// nearMiss sends member 2's side of a sale of 500, in another bond.
func (o *office) nearMiss() {
	in := o.purchase("P", 500)
	in.ISIN = "XS2027000020"
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Issue, Ref: "I", By: 1, ISIN: in.ISIN, Quantity: 1, To: in.From})
	o.offerAndSettle(in)
	o.expectLast("sese.024.a DSEC")
}

func TestAContradictoryFaceAmountIsRefusedWhateverIsKnownOfTheUnit(t *testing.T) {
	troubles := map[string]func(*office){
		"near miss":     (*office).nearMiss,
		"register down": func(o *office) { o.gateway.Network = registerDown{o.network} },
		"failed read": func(o *office) {
			o.gateway.Network = registerDown{o.network}
			o.offerAndSettle(o.gift("G", 25))
		},
	}
	for name, trouble := range troubles {
		for _, face := range []int{500, 999} {
			o := inMemory(t)
			o.sendAndSettle("a", o.sale("S"))
			o.now = o.now.Add(unitLife)
			trouble(o)
			o.sendAndSettle("hold", o.request(hold, "S", "</ReqDtls>", fmt.Sprintf("$0<AddtlInf><Qty><FaceAmt>%d</FaceAmt></Qty></AddtlInf>", face)))
			if isHeld := o.useOf(1, "S").Progress.Held != 0; isHeld != (face == 500) {
				t.Errorf("%s: a hold for %d has had\n%s", name, face, o.summary())
			}
			o.validate()
		}
	}
}

func TestAHoldsFaceAmountMustFitSomeUnitIfNoneWasEverRead(t *testing.T) {
	for _, face := range []int{500, 999} {
		o := inMemory(t)
		o.sendAndSettle("a", o.sale("S"))
		o.restart()
		o.gateway.Network = registerDown{o.network}
		o.send("hold", o.request(hold, "S", "</ReqDtls>", fmt.Sprintf("$0<AddtlInf><Qty><FaceAmt>%d</FaceAmt></Qty></AddtlInf>", face)))
		o.run(3)
		o.gateway.Network = o.network
		if o.settle(); (o.useOf(1, "S").Progress.Held != 0) != (face == 500) {
			t.Errorf("a hold for %d has had\n%s", face, o.summary())
		}
	}
}

func TestAReleaseWithAFaceAmountWaitsForAUnitThatWasNeverRead(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S", onHold...))
	o.restart()
	o.gateway.Network = registerDown{o.network}
	o.send("b", o.release("S", "</ReqDtls>", "$0<AddtlInf><Qty><FaceAmt>5</FaceAmt></Qty></AddtlInf>")) // It would fit a bond in hundredths.
	o.run(3)
	o.gateway.Network = o.network
	if o.settle(); o.useOf(1, "S").Progress.Held == 0 {
		t.Errorf("a release for 5 has had\n%s", o.summary())
	}
}

func TestANearMissInAnotherBondIsAdvisedWithTheFaceAmount(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.now = o.now.Add(unitLife)
	o.nearMiss()
	o.expectIn(len(o.received), "<FaceAmt>500<")
}
