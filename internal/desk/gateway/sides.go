package gateway

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// A side has some of the terms by which an instruction is matched.
type side struct {
	kind     instruction.Kind
	from, to instruction.Account
	isin     string
	quantity uint64
}

func sideOf(in *instruction.Instruction) side {
	return side{in.Kind, in.From, in.To, in.ISIN, in.Quantity}
}

// other returns the side that would match s.
func (s side) other() side {
	s.kind, _ = s.kind.OtherSide()
	return s
}

type sides map[side]bool

// mayMatch reports whether any of the sides could be the other side of s.
func (all sides) mayMatch(s side) bool {
	if s == (side{}) {
		return len(all) > 0
	}
	return all[s.other()] || all[side{}]
}

// isTwoSided reports whether an instruction is one side of a trade whose other side is the same member's.
func isTwoSided(in *instruction.Instruction) bool {
	return in.Kind.OneSided() && in.From.Member == in.To.Member
}

func isMatched(step instruction.Outcome) bool {
	return step != 0 && !step.IsPreliminary() && step != instruction.Unmatched
}

// advance gives an entry its next outcome, and notes which of the member's own sides have matched each other. The outcomes
// of a match follow each other directly, as its sides do in a list of open trades.
func (s *state) advance(e *entry, outcome instruction.Outcome, progress instruction.Progress) {
	in, wasMatched := e.instruction(), isMatched(e.Outcome)
	first, firstName := s.entry(s.Progress.HalfMatched), s.Progress.HalfMatched
	e.Standing, e.Held, e.Cancelling = iso20022.StandingOf(outcome, progress), progress.Held, progress.Cancelling
	e.parsed, s.Progress.HalfMatched = nil, ""
	switch {
	case outcome.Ended():
		e.Message, e.Body = nil, nil
	case wasMatched || !isMatched(outcome) || !isTwoSided(in):
	case first != nil && sideOf(first.instruction()) == sideOf(in).other():
		e.MatchedWith, first.MatchedWith = first.instruction().Ref, in.Ref
		s.Entries.set(firstName, first)
	default:
		s.Progress.HalfMatched = s.nameOf(in.Ref)
	}
}
