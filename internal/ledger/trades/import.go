package trades

import (
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An ImportedTrade is an open instruction, or two that are matched.
type ImportedTrade struct {
	Sides []*instruction.Instruction
	// Request is the Cancel that waits for the other side's, or nil.
	Request *instruction.Instruction
	Step    instruction.Outcome
	// Day is the date on which it was first due.
	Day   instruction.Date
	Total instruction.Movement
	// Revoked are the sides whose revocation of a key has yet to be applied to it.
	Held, Cancelling, Revoked instruction.Sides
}

// Import adds the next open trade. If it is short, the first block tries it again.
func (r *Register) Import(open ImportedTrade, from state.Origin, calendar genesis.Calendar) {
	t := importSide(open.Sides[0], from, calendar)
	if len(open.Sides) == 2 {
		t = joined(&t, new(importSide(open.Sides[1], from, calendar)))
	}
	r.numbered++
	t.number, t.step, t.total, t.held, t.cancelling = r.numbered, open.Step, open.Total, open.Held, open.Cancelling
	t.setDay(open.Day, calendar)
	if open.Request != nil {
		t.request = new(from.OpenInstruction(open.Request))
	}
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch t.step {
	case instruction.AwaitingDate:
		t.awaitDate()
	case instruction.AwaitingSecurities:
		t.lack(t.step, t.leastPart())
	case instruction.AwaitingCash:
		t.lack(t.step, min(t.remaining().Amount, 1)) // A part may need less than the whole. The first try finds out.
	}
	if t.step == instruction.AwaitingSecurities || t.step == instruction.AwaitingCash {
		t.fresh = true
		r.stir(t.lacks(), t.priority)
	}
	r.noteRevocations(&t, open.Revoked)
	r.replace(nil, &t)
}

// noteRevocations has a trade's count of revocations differ from its member's, which is how the ledger knows of one.
func (r *Register) noteRevocations(t *trade, revoked instruction.Sides) {
	for i, member := range t.members {
		if revoked&t.sidesOf(member) != 0 {
			t.revocations[i], r.ownShare(member).revoking = math.MaxUint32, 1
		}
	}
}

func importSide(in *instruction.Instruction, from state.Origin, calendar genesis.Calendar) trade {
	open := from.OpenInstruction(in)
	return tradeOf(in, open.Body, open.Newest, from.Party(in.From), from.Party(in.To), calendar)
}
