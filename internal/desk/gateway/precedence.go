package gateway

import (
	"cmp"
	"context"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A subject says what an entry does, and to which trade.
type subject struct {
	txID string
	kind instruction.Kind
	// twoSided means that the member may have instructed the trade's other side too, under another TxId.
	twoSided bool
	// side is zero if the trade's terms are not known, as at first when it is older than the gateway.
	side side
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

type sides map[side]bool

// mayMatch reports whether any of the sides could be the other side of s.
func (all sides) mayMatch(s side) bool {
	if s == (side{}) {
		return len(all) > 0
	}
	s.kind, _ = s.kind.OtherSide()
	return all[s] || all[side{}]
}

func (s *state) subjectOf(e *entry) subject {
	in := e.instruction()
	about := subject{txID: cmp.Or(e.Target, s.nameOf(in.Ref)), kind: in.Kind, twoSided: true}
	t := e.listed.Load()
	if trade := s.Entries.rows[about.txID]; trade != nil && trade.Signed != nil {
		t = trade.instruction()
	}
	if t != nil && t.Kind.IsTrade() {
		about.twoSided = t.Kind.OneSided() && t.From.Member == t.To.Member
		about.side = side{t.Kind, t.From, t.To, t.ISIN, t.Quantity}
	}
	return about
}

// A precedence has the subjects of the entries that have no receipt yet, and says which later ones must wait for them.
//
// Those about the same TxId must. But a trade between the member's own accounts may have two TxIds, D and R. If the back
// office instructs D, holds D and instructs R, then R must wait too, or the trade would settle before its hold came.
// Only the ledger knows which two sides match, so any two that could are taken for one trade. That may take in many
// trades, so what could set one free waits only for what would stop it. A hold that comes early frees nothing, and one
// that waited for other trades might come too late. A cancellation does wait for the other side's instruction, which
// would otherwise match some other trade.
type precedence struct {
	txIDs map[string]bool
	// Of the trades that may be two-sided, these have a hold or a cancellation on its way, or their instruction.
	stopping, entering sides
}

func newPrecedence() *precedence {
	return &precedence{txIDs: map[string]bool{}, stopping: sides{}, entering: sides{}}
}

func (p *precedence) add(s subject) {
	p.txIDs[s.txID] = true
	switch {
	case s.twoSided && stops(s.kind):
		p.stopping[s.side] = true
	case s.twoSided && s.kind.IsTrade():
		p.entering[s.side] = true
	}
}

func (p *precedence) holdsUp(s subject) bool { return p.txIDs[s.txID] || p.otherSideHoldsUp(s) }

func (p *precedence) otherSideHoldsUp(s subject) bool {
	switch {
	case !s.twoSided, s.kind == instruction.Hold:
		return false
	case s.kind == instruction.Cancel:
		return p.entering.mayMatch(s.side)
	}
	return p.stopping.mayMatch(s.side)
}

// lookUpOldTrades finds the terms of the trades that requests are about, where no entry gives them. Until then each
// such trade may be the other side of any other, so that releasing and then holding each of a hundred would take two
// hundred receipts, one after the other. It runs beside the turns, since no hold may wait for it.
func (g *Gateway) lookUpOldTrades(ctx context.Context) {
	targets := map[*entry]string{}
	for _, e := range g.unanswered {
		if e.listed.Load() == nil && g.subjectOf(e).side == (side{}) {
			targets[e] = e.instruction().Target
		}
	}
	if len(targets) == 0 || g.listing.Swap(true) {
		return
	}
	g.start(func() {
		defer g.listing.Store(false)
		open, err := g.Network.OpenTrades(ctx, g.Signer, nil)
		if err != nil {
			pause(ctx, listingRetry)
			return
		}
		own := map[string]instruction.Instruction{}
		for _, trade := range open.Trades {
			if trade.Instruction.Sender() == g.Signer.Member {
				own[trade.Instruction.Ref] = trade.Instruction
			}
		}
		for e, ref := range targets {
			e.listed.Store(new(own[ref]))
		}
	})
}
