package gateway

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestOwnSidesThatAreListedTogetherArePairedOnlyIfTheyHaveMatched(t *testing.T) {
	delivery := instruction.Instruction{Kind: instruction.DeliverFree, Ref: "D", From: instruction.Account{Member: 7}, To: instruction.Account{Member: 7}}
	receipt := delivery
	receipt.Kind, receipt.Ref = instruction.ReceiveFree, "R"
	for step, want := range map[instruction.Outcome]string{instruction.Unmatched: "", instruction.OnHold: "D"} {
		listed := sidesOf(7, []client.OpenTrade{{Instruction: delivery, Step: step}, {Instruction: receipt, Step: step}})
		if got := listed["R"].matchedWith; got != want {
			t.Errorf("%v: it is paired with %q", step, got)
		}
	}
}
