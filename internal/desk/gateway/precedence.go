package gateway

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A subject says what an entry does, and to which trade.
type subject struct {
	txID   string
	action actions
	// twoSided means that the member may have instructed the trade's other side too, under another TxId. That side has
	// the same terms. They are zero if the trade has no entry to give them, as when it is older than the gateway.
	twoSided bool
	terms    matchingTerms
}

// matchingTerms are some of those on which the two sides of a trade must agree.
type matchingTerms struct {
	from, to instruction.Account
	isin     string
	quantity uint64
}

// actions is a set of the things that a message can do to a trade.
type actions uint8

const (
	instructing actions = 1 << iota
	holding
	releasing
	cancelling
)

var actionOfRequest = map[instruction.Kind]actions{instruction.Hold: holding, instruction.Release: releasing, instruction.Cancel: cancelling}

func (s *state) subjectOf(e *entry) subject {
	in := e.instruction()
	about := subject{txID: cmp.Or(e.Target, s.nameOf(in.Ref)), action: cmp.Or(actionOfRequest[in.Kind], instructing), twoSided: true}
	if trade := s.Entries.rows[about.txID]; trade != nil && trade.Signed != nil {
		t := trade.instruction()
		about.twoSided = t.Kind.OneSided() && t.From.Member == t.To.Member
		about.terms = matchingTerms{t.From, t.To, t.ISIN, t.Quantity}
	}
	return about
}

// A precedence has the subjects of the entries that have no receipt yet, and says which later ones must wait for them.
//
// Those about the same TxId must. But a trade between the member's own accounts may have two TxIds, D and R. If the back
// office instructs D, holds D and instructs R, then R must wait too, or the trade would settle before its hold came.
// Only the ledger knows which two sides match, so any with the same terms are taken for one trade. The same action on
// both sides has the same effect in either order, so a burst of instructions, or of releases, is still sent at once.
type precedence struct {
	txIDs map[string]bool
	// byTerms and all have the actions on trades that may be two-sided.
	byTerms map[matchingTerms]actions
	all     actions
}

func newPrecedence() *precedence {
	return &precedence{txIDs: map[string]bool{}, byTerms: map[matchingTerms]actions{}}
}

func (p *precedence) add(s subject) {
	p.txIDs[s.txID] = true
	if s.twoSided {
		p.byTerms[s.terms] |= s.action
		p.all |= s.action
	}
}

func (p *precedence) holdsUp(s subject) bool {
	var unknown matchingTerms
	onOtherSide := p.byTerms[s.terms] | p.byTerms[unknown]
	if s.terms == unknown {
		onOtherSide = p.all
	}
	return p.txIDs[s.txID] || s.twoSided && onOtherSide&^s.action != 0
}
