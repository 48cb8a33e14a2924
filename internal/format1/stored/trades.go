package stored

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
)

// A Trade is an open instruction, or two that are matched.
type Trade struct {
	// Sides has the deliverer's first.
	Sides []*format1.Instruction
	// Request is the Cancel that waits for the other side's, or nil.
	Request *format1.Instruction
	// Step is what it waits for.
	Step instruction.Outcome
	// Day is the date on which it was first due.
	Day              instruction.Date
	Total            instruction.Movement
	Held, Cancelling instruction.Sides
	// Revoked are the sides whose member has revoked its key, if the ledger had yet to get round to this trade.
	Revoked instruction.Sides

	// number orders trades by their arrival, or by their match.
	number uint64
	// revocations is how many keys the two members had revoked at the trade's last outcome.
	revocations [2]uint64
}

type name struct {
	sender uint64
	ref    string
}

func nameOf(sender uint64, ref string) name { return name{sender, ref} }

type trades struct {
	byName   map[name]*Trade
	numbered uint64
	// last is the trade of the last step that was followed.
	last *Trade
}

// followTrade notes a trade's outcome. The two sides of a matched trade have theirs together, the deliverer's first.
// That is how a match shows who was matched with whom.
func (s *State) followTrade(leaf *Leaf, now int64) {
	all, own := &s.trades, nameOf(leaf.Sender(), leaf.Ref)
	if leaf.Outcome.Ended() {
		if !leaf.First {
			delete(all.byName, own)
		}
		return
	}
	t := all.byName[own]
	if leaf.First {
		t = &Trade{Sides: []*format1.Instruction{leaf.Instruction}}
	}
	matches := leaf.Kind.Receives() && leaf.Outcome != instruction.Unmatched && len(t.Sides) == 1
	if matches {
		t = all.last
		t.Sides = append(t.Sides, leaf.Instruction)
	}
	if leaf.First || matches {
		all.numbered++
		t.number, t.Day = all.numbered, s.file.Calendar().DateAt(max(s.onBusinessDay(leaf.Schedule.Due), now))
	}
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch leaf.Outcome {
	case instruction.CancellationRequested:
	case instruction.PartlySettled:
		t.Step = instruction.AwaitingSecurities
	default:
		t.Step = leaf.Outcome
	}
	t.Total, t.Held, t.Cancelling = leaf.Progress.Total, leaf.Progress.Held, leaf.Progress.Cancelling
	if t.Cancelling == 0 {
		t.Request = nil
	}
	t.revocations = s.revocationsOf(t)
	all.byName[own], all.last = t, t
}

func (s *State) revocationsOf(t *Trade) [2]uint64 {
	return [2]uint64{s.members[t.Sides[0].From.Member].revocations, s.members[t.Sides[0].To.Member].revocations}
}

// agreed returns the sides that have signed for the trade.
func (t *Trade) agreed() instruction.Sides {
	switch kind := t.Sides[0].Kind; {
	case len(t.Sides) == 2 || kind == instruction.DVP:
		return instruction.BothSides
	case kind.Receives():
		return instruction.ToSide
	}
	return instruction.FromSide
}

// Trades returns the open trades, oldest first.
func (s *State) Trades() []Trade {
	open := make([]Trade, 0, len(s.trades.byName))
	for name, t := range s.trades.byName {
		if name == nameOf(t.Sides[0].Sender(), t.Sides[0].Ref) {
			open = append(open, *t)
		}
	}
	slices.SortFunc(open, func(a, b Trade) int { return cmp.Compare(a.number, b.number) })
	for i := range open {
		t := &open[i]
		for side, revocations := range s.revocationsOf(t) {
			if revocations != t.revocations[side] {
				t.Revoked |= instruction.FromSide << side & t.agreed()
			}
		}
		t.number, t.revocations = 0, [2]uint64{}
	}
	return open
}
