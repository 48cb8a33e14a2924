package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// wishes are what each side has asked for, and may change. The From side's priority comes first.
type wishes struct {
	priorities [2]instruction.Priority
	parts      instruction.Sides
}

func (w *wishes) set(sides instruction.Sides, change instruction.Change) {
	for i, side := range [...]instruction.Sides{instruction.FromSide, instruction.ToSide} {
		if sides&side != 0 && change.Priority != nil {
			w.priorities[i] = *change.Priority
		}
	}
	if change.Partial != nil && *change.Partial {
		w.parts |= sides
	} else if change.Partial != nil {
		w.parts &^= sides
	}
}

func (t *trade) mayHaveParts() bool {
	return t.wait && t.whole.Quantity > 0 && !t.isRepo() && !t.isGrouped() && !t.hasLock()
}

// grantWishes gives a trade the higher priority, and parts if both sides allow them.
func (t *trade) grantWishes() {
	t.priority = max(t.wishes.priorities[0], t.wishes.priorities[1])
	t.partial = t.wishes.parts == instruction.BothSides && t.seller != t.buyer && t.mayHaveParts()
}

// modify changes one side's priority, or whether it allows parts.
func (x *Run) modify(p *state.Prepared, lot state.Lot) instruction.Outcome {
	old, sides := x.targetSide(p)
	switch {
	case sides == 0:
		return instruction.NotOpen
	case p.Change.Partial != nil && *p.Change.Partial && !old.mayHaveParts():
		return instruction.NotPermitted
	}
	marked, answer := old.extra().marks.after(&p.Instruction, sides)
	if answer != instruction.Settled {
		return answer
	}
	t := new(*old)
	if t.setMarks(marked); sides == t.agreed {
		sides = instruction.BothSides
	}
	t.wishes.set(sides, p.Change)
	if t.grantWishes(); t.priority == old.priority && t.partial == old.partial {
		x.replace(old, t)
		return instruction.Settled
	}
	t.keepTo(lot)
	outcome, progress := x.advanceOnRequest(t)
	if outcome == old.step && outcome == instruction.AwaitingDate && rule.AModifiedTradeStillFails.HoldsIn(x.Protocol) {
		t.shown = old.shown
	}
	x.reportIfNew(old, t, outcome, progress)
	return instruction.Settled
}
