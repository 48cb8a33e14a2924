package trades

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
)

func TestARunInheritsOnlyADecisionOnTheSameInput(t *testing.T) {
	runOf := func(held, least int64) *nettingRun {
		unit := netting.Unit{Trade: netting.Trade{Securities: netting.Leg{To: 1, Quantity: 9}}, Parts: &netting.Parts{Least: least}}
		return &nettingRun{stage: deciding, input: input{Problem: netting.Problem{Units: []netting.Unit{unit}, Positions: []netting.Position{{Held: held}, {}}}}}
	}
	earlier := runOf(5, 1)
	earlier.decision = netting.Decide(netting.Problem{}, 0)
	for later, isSame := range map[*nettingRun]bool{runOf(5, 1): true, runOf(6, 1): false, runOf(5, 2): false} {
		if later.inherit(earlier); (later.decision != nil) != isSame {
			t.Errorf("%+v has the decision %v", later.input, later.decision)
		}
	}
}

func TestAFigureListForgetsWhatAnUndoneBlockHasAdded(t *testing.T) {
	parent := newFigureList(4)
	parent.add(7)
	undone, next := parent, parent
	undone.add(8)
	if _, found := next.find(8); found {
		t.Fatal("the undone block's figure is found")
	}
	next.add(9)
	if index, isNew := next.add(8); index != 2 || !isNew {
		t.Fatalf("it has come back as number %d", index)
	}
}
