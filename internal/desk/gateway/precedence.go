package gateway

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A subject says what an entry does, and to which trade.
type subject struct {
	txID string
	kind instruction.Kind
	// twoSided means that the member may have instructed the trade's other side too, under another TxId.
	twoSided bool
	// side is zero if the trade's terms are not known, as when it has no entry.
	side side
	// target is the ref of the side that a request is about. matchedWith is that of the other side, if it is known.
	target, matchedWith string
	links               instruction.Links
}

// stops reports whether a kind is a hold or a cancellation. Any other may set a trade free to settle.
func stops(kind instruction.Kind) bool { return kind == instruction.Hold || kind == instruction.Cancel }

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

func (s *state) subjectOf(e *entry) subject {
	in := e.instruction()
	about := subject{txID: cmp.Or(e.Target, s.nameOf(in.Ref)), kind: in.Kind, twoSided: true, target: in.Target, links: in.Schedule.Links}
	if trade := s.Entries.rows[about.txID]; trade != nil && trade.Body != nil {
		about.twoSided, about.side, about.matchedWith = isTwoSided(trade.instruction()), sideOf(trade.instruction()), trade.MatchedWith
	}
	return about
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
func (s *state) advance(e *entry, outcome instruction.Outcome) {
	in, wasMatched := e.instruction(), isMatched(e.Outcome)
	first, firstName := s.Entries.rows[s.Progress.HalfMatched], s.Progress.HalfMatched
	e.Outcome, e.parsed, s.Progress.HalfMatched = outcome, nil, ""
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

// A precedence has the subjects of the entries that have no receipt yet, and says which later ones must wait for them.
//
// Those about the same TxId must, and so must one that an earlier link names, or it could settle alone.
// A trade between the member's own accounts may have two TxIds, D and R. If the back
// office instructs D, holds D and instructs R, then R must wait too, or the trade would settle before its hold came.
// Until it is known which two sides have matched, any two that could are taken for one trade. That may take in many
// trades, so what could set one free waits only for what would stop it. A hold that comes early frees nothing, and one
// that waited for other trades might come too late. A cancellation does wait for the other side's instruction, which
// would otherwise match some other trade. A match is for good, so once it is known, no third side matters.
type precedence struct {
	txIDs map[string]bool
	// stopped are the refs that have a hold or a cancellation on its way.
	stopped map[string]bool
	// Of the trades that may be two-sided, these have a hold or a cancellation on its way, or their instruction.
	stopping, entering sides
}

func newPrecedence() *precedence {
	return &precedence{txIDs: map[string]bool{}, stopped: map[string]bool{}, stopping: sides{}, entering: sides{}}
}

func (p *precedence) add(s subject) {
	p.txIDs[s.txID], p.txIDs[s.links.With], p.txIDs[s.links.After] = true, true, true
	switch {
	case s.twoSided && stops(s.kind):
		p.stopping[s.side], p.stopped[s.target] = true, true
	case s.twoSided && s.kind.IsTrade():
		p.entering[s.side] = true
	}
}

func (p *precedence) holdsUp(s subject) bool { return p.txIDs[s.txID] || p.otherSideHoldsUp(s) }

func (p *precedence) otherSideHoldsUp(s subject) bool {
	switch {
	case !s.twoSided, s.kind == instruction.Hold:
		return false
	case s.matchedWith != "":
		return s.kind != instruction.Cancel && p.stopped[s.matchedWith]
	case s.kind == instruction.Cancel:
		return p.entering.mayMatch(s.side)
	}
	return p.stopping.mayMatch(s.side)
}
