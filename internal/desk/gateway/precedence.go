package gateway

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A subject says what an entry does, and to which trade.
type subject struct {
	txID string
	// stops means that the entry is a hold or a cancellation. Any other may set a trade free to settle.
	stops bool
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

func (s *state) subjectOf(e *entry) subject {
	in := e.instruction()
	about := subject{txID: cmp.Or(e.Target, s.nameOf(in.Ref)), stops: in.Kind == instruction.Hold || in.Kind == instruction.Cancel, twoSided: true}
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
// Only the ledger knows which two sides match, so any with the same terms are taken for one trade. That may take in many
// trades, so only what could set one free waits, and only for what would stop it. A hold that comes early frees nothing,
// and one that waited for other trades might come too late.
type precedence struct {
	txIDs map[string]bool
	// stopping has the terms of the trades that may be two-sided, and have a hold or a cancellation on its way.
	stopping map[matchingTerms]bool
}

func newPrecedence() *precedence {
	return &precedence{txIDs: map[string]bool{}, stopping: map[matchingTerms]bool{}}
}

func (p *precedence) add(s subject) {
	p.txIDs[s.txID] = true
	if s.twoSided && s.stops {
		p.stopping[s.terms] = true
	}
}

func (p *precedence) holdsUp(s subject) bool {
	var unknown matchingTerms
	otherSideStops := p.stopping[s.terms] || p.stopping[unknown] || s.terms == unknown && len(p.stopping) > 0
	return p.txIDs[s.txID] || s.twoSided && !s.stops && otherSideStops
}
