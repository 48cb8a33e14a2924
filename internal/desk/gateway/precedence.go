package gateway

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Two instructions that are on their way at once may reach the ledger in either order, and to send one in each block would
// be too slow. Two rules keep anything from settling that the order of the messages forbids.
//
//  1. What could let a trade settle waits for every earlier message about that trade, and about any that could settle
//     through it: its other side, those that it settles with, and those that settle after it.
//  2. What stops a trade waits only for that trade's own earlier messages. It passes those that wait for another trade.
//     But a cancellation waits for an earlier instruction without which its trade can't settle.
//
// A trade between the member's own accounts has two TxIds. Until it is known which two sides have matched, any two that
// could are taken for one trade.

// A subject says what a message or an entry does, and to which trade.
type subject struct {
	txID string
	// kind is zero for an instruction that is still in the queue.
	kind  instruction.Kind
	links instruction.Links
	// side is set for an instruction in the queue whose terms have been read.
	side side
}

// stops reports whether a kind is a hold or a cancellation. Any other may set a trade free to settle.
func stops(kind instruction.Kind) bool { return kind == instruction.Hold || kind == instruction.Cancel }

func isRequest(kind instruction.Kind) bool {
	return stops(kind) || kind == instruction.Release || kind == instruction.Modify
}

func (s *state) subjectOf(e *entry) subject {
	in := e.instruction()
	return subject{txID: cmp.Or(e.Target, s.nameOf(in.Ref)), kind: in.Kind}
}

// A pairing says which of the member's instructions may be a trade's other side.
type pairing struct {
	// with is its TxId, if that is known. Otherwise isOpen says that it may be any that fits side, which is zero if the
	// trade's own terms are not known.
	with              string
	isOpen, isMatched bool
	side              side
}

// A precedence is given, in order, the subjects of all that has yet to reach the ledger. It says what must wait for them.
type precedence struct {
	state *state
	// busy are the trades that have anything on its way, and changing those that have more than releases.
	busy, changing map[string]bool
	// ahead are those that have something on its way which a hold or a cancellation may not pass.
	// releasing are those for which that is a release.
	ahead, releasing map[string]bool
	// frees gives the trades that links may let settle when one does, and tied has the linked ones whose pairing is open.
	// needs is the reverse of frees.
	frees, needs map[string][]string
	tied         map[side][]string
	// Of the trades whose pairing is open, these have their instruction on its way, or a request other than a release.
	entering, restricting sides
	// groups joins the trades that settle together, and with has the one that each names. arriving have yet to enter.
	groups   map[string][]string
	with     map[string]string
	arriving map[string]bool
	// queued has the terms of the instructions in the queue, where they are known.
	queued map[string]side
}

func newPrecedence(s *state) *precedence {
	p := &precedence{state: s, busy: map[string]bool{}, changing: map[string]bool{}, ahead: map[string]bool{}, releasing: map[string]bool{},
		frees: map[string][]string{}, needs: map[string][]string{}, tied: map[side][]string{}, entering: sides{}, restricting: sides{}, queued: map[string]side{},
		groups: map[string][]string{}, with: map[string]string{}, arriving: map[string]bool{}}
	for id, links := range s.linked {
		p.link(id, links)
	}
	return p
}

func (p *precedence) pairingOf(id string) pairing {
	switch trade, terms := p.state.Entries.rows[id], p.queued[id]; {
	case trade == nil:
		return pairing{isOpen: terms.from.Member == terms.to.Member, side: terms}
	case trade.Outcome.Ended():
		return pairing{}
	case trade.MatchedWith != "":
		return pairing{with: p.state.nameOf(trade.MatchedWith)}
	default:
		return pairing{isOpen: isTwoSided(trade.instruction()), isMatched: isMatched(trade.Outcome), side: sideOf(trade.instruction())}
	}
}

func (p *precedence) link(id string, links instruction.Links) {
	if named := links.With; named != "" {
		p.with[id], p.groups[id], p.groups[named] = named, append(p.groups[id], named), append(p.groups[named], id)
	}
	for _, tie := range [][2]string{{id, links.With}, {links.With, id}, {links.After, id}} {
		from, to := tie[0], tie[1]
		if from == "" || to == "" {
			continue
		}
		for _, end := range tie {
			if pair := p.pairingOf(end); pair.isOpen && pair.side != (side{}) && p.frees[end] == nil && p.needs[end] == nil {
				p.tied[pair.side] = append(p.tied[pair.side], end)
			}
		}
		p.frees[from], p.needs[to] = append(p.frees[from], to), append(p.needs[to], from)
	}
}

// add notes something that has yet to reach the ledger. mayBePassed lets its trade's holds and cancellations go first.
func (p *precedence) add(s subject, mayBePassed bool) {
	if s.side != (side{}) {
		p.queued[s.txID] = s.side
	}
	p.link(s.txID, s.links)
	if p.busy[s.txID] = true; !mayBePassed {
		p.ahead[s.txID] = true
	}
	if s.kind == instruction.Release {
		p.releasing[s.txID] = p.releasing[s.txID] || !mayBePassed
		return
	}
	p.changing[s.txID] = true
	if e := p.state.Entries.rows[s.txID]; !isRequest(s.kind) && (e == nil || !e.answered()) {
		p.arriving[s.txID] = true
	}
	if pair := p.pairingOf(s.txID); pair.isOpen && isRequest(s.kind) {
		p.restricting[pair.side] = true
	} else if pair.isOpen {
		p.entering[pair.side] = true
	}
}

// ownTradeHoldsUp reports whether s must wait for something under its own TxId.
func (p *precedence) ownTradeHoldsUp(s subject) bool {
	return p.ahead[s.txID] || p.busy[s.txID] && !stops(s.kind)
}

// othersHoldUp reports whether s must wait for something under another TxId.
func (p *precedence) othersHoldUp(s subject) bool {
	if stops(s.kind) {
		return s.kind == instruction.Cancel && p.awaitsPartner(s.txID)
	}
	// A trade that joins another is refused if that has settled. So it also waits for all that could bring that about.
	joins := !isRequest(s.kind) && p.state.linked[s.txID].With != ""
	return p.meetsEarlier(s, p.frees) || joins && p.meetsEarlier(s, p.needs)
}

// awaitsPartner reports whether a trade's group lacks a side, or a trade that it names, whose instruction is on its way. The
// group can't settle before that comes. Were it cancelled first, the newcomer could match another side, or settle alone.
//
// A cancellation may also put the group's other trades on hold, so it waits for their releases, unless it can withdraw those.
func (p *precedence) awaitsPartner(trade string) bool {
	return slices.ContainsFunc(p.groupOf(trade), func(id string) bool {
		pair, named := p.pairingOf(id), p.with[id]
		return named != "" && p.arriving[named] || pair.lacksSide() && p.entering.mayMatch(pair.side) || p.groups[id] != nil && p.releasing[id]
	})
}

func (pair pairing) lacksSide() bool { return pair.isOpen && !pair.isMatched && pair.side != (side{}) }

// groupOf returns the trades on the ledger that may settle together with one, and that itself.
func (p *precedence) groupOf(trade string) (group []string) {
	seen := map[string]bool{"": true}
	for next := []string{trade}; len(next) > 0; next = next[1:] {
		id := next[0]
		if seen[id] || p.arriving[id] {
			continue
		}
		seen[id], group = true, append(group, id)
		pair := p.pairingOf(id)
		if next = append(append(next, pair.with), p.groups[id]...); pair.lacksSide() {
			next = append(next, p.tied[pair.side.other()]...)
		}
	}
	return group
}

// heldBy returns the trades that s may put on hold.
func (p *precedence) heldBy(s subject) []string {
	switch s.kind {
	case instruction.Hold:
		return []string{s.txID}
	case instruction.Cancel:
		return slices.DeleteFunc(p.groupOf(s.txID), func(id string) bool { return id == s.txID || p.groups[id] == nil })
	}
	return nil
}

// meetsEarlier follows links and pairings from s, and reports whether they lead to something that it must wait for.
func (p *precedence) meetsEarlier(s subject, links map[string][]string) bool {
	seen := map[string]bool{"": true}
	for next := []string{s.txID}; len(next) > 0; next = next[1:] {
		id := next[0]
		if seen[id] {
			continue
		}
		seen[id] = true
		// Two releases come to the same in either order, and so do the instructions of a trade's two sides.
		if id != s.txID && (p.changing[id] || p.busy[id] && s.kind != instruction.Release) {
			return true
		}
		pair := p.pairingOf(id)
		if next = append(append(next, pair.with), links[id]...); !pair.isOpen || id != s.txID && pair.side == (side{}) {
			continue
		}
		if p.restricting.mayMatch(pair.side) || (id != s.txID || isRequest(s.kind)) && p.entering.mayMatch(pair.side) {
			return true
		}
		next = append(next, p.tied[pair.side.other()]...)
	}
	return false
}
