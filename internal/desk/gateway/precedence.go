package gateway

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Two instructions that are on their way at once may reach the ledger in either order, and to send one in each block would
// be too slow. Two rules keep anything from settling that the order of the messages forbids.
//
//  1. A trade's ending reaches its other side, the trades that it settles with, and those that settle after it. So what could
//     end a trade waits for the earlier messages about all of those.
//  2. A hold waits only for its own trade's earlier messages. It passes those that wait for another trade.
//
// A cancellation needs both. It stops its trade, but the links that fail with it then no longer keep other trades from
// settling. So it waits by the first rule, and meanwhile a hold stands in for it: see standIn.
//
// A trade between the member's own accounts has two TxIds. Until it is known which two sides have matched, any two that
// could are taken for one trade.

// A subject says what a message or an entry does, and to which trade.
type subject struct {
	txID string
	// kind is zero for an instruction that is still in the queue.
	kind  instruction.Kind
	links instruction.Links
	// side is set for an instruction in the queue whose terms have been read. Until then its links may be unknown too.
	side           side
	hasUnreadLinks bool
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
	// enabling have their instruction or a release on its way.
	ahead, enabling map[string]bool
	// frees gives the trades that links may let settle when one does, and tied has the linked ones whose pairing is open.
	// needs is the reverse of frees.
	frees, needs map[string][]string
	tied         map[side][]string
	// Of the trades whose pairing is open, these have their instruction on its way, or a request other than a release.
	entering, restricting sides
	// leaders gives the trade that each names, or "" if it names none or several.
	leaders map[string]string
	// loaded are the trades whose links, to them and from them, have been taken from the state. A book may have very many, and a
	// turn needs only those that its own trades lead to. loadedSides are the terms for whose trades that has been done.
	loaded      map[string]bool
	loadedSides sides
	// queued has the terms of the instructions in the queue, where they are known.
	queued map[string]side
	// hasUnreadLinks means that any trade may be linked to one of them.
	hasUnreadLinks bool
}

func newPrecedence(s *state) *precedence {
	return &precedence{state: s, busy: map[string]bool{}, changing: map[string]bool{}, ahead: map[string]bool{}, enabling: map[string]bool{},
		frees: map[string][]string{}, needs: map[string][]string{}, tied: map[side][]string{}, entering: sides{}, restricting: sides{}, queued: map[string]side{},
		leaders: map[string]string{}, loaded: map[string]bool{}, loadedSides: sides{}}
}

func (p *precedence) load(id string) {
	if p.loaded[id] {
		return
	}
	p.loaded[id] = true
	for _, each := range slices.AppendSeq([]string{id}, maps.Keys(p.state.namedBy[id])) {
		links, isLinked := p.state.linked[each]
		if _, isKnown := p.leaders[each]; isLinked && !isKnown {
			p.link(each, links)
		}
	}
}

// tiedWith returns the linked trades with some terms, whose pairing is open.
func (p *precedence) tiedWith(terms side) []string {
	if !p.loadedSides[terms] {
		p.loadedSides[terms] = true
		for id := range p.state.ownSides[terms] {
			p.load(id)
		}
	}
	return p.tied[terms]
}

func (p *precedence) pairingOf(id string) pairing {
	switch trade, terms := p.state.entry(id), p.queued[id]; {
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
	leader := cmp.Or(links.With, links.After)
	if known, isRepeat := p.leaders[id]; isRepeat && known != leader || links.With != "" && links.After != "" {
		leader = ""
	}
	p.leaders[id] = leader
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
	if p.hasUnreadLinks = p.hasUnreadLinks || s.hasUnreadLinks; s.side != (side{}) {
		p.queued[s.txID] = s.side
	}
	if s.kind == 0 && p.state.entry(s.txID) == nil { // A repeat's links never count.
		p.link(s.txID, s.links)
	}
	if p.busy[s.txID] = true; !mayBePassed {
		p.ahead[s.txID] = true
	}
	if !isRequest(s.kind) || s.kind == instruction.Release {
		p.enabling[s.txID] = true
	}
	if s.kind == instruction.Release {
		return
	}
	if p.changing[s.txID] = true; s.kind == instruction.Cancel { // It is about all that may fail with its trade.
		for id := range p.reach(s.txID, p.frees) {
			p.changing[id] = true
		}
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
	switch {
	case s.kind == instruction.Hold:
		return false
	case p.hasUnreadLinks:
		return true
	case s.kind == instruction.Cancel:
		return p.couldFreeAnother(s.txID)
	}
	// A trade that joins another is refused if that has settled. So it also waits for all that could bring that about.
	joins := !isRequest(s.kind) && p.state.linked[s.txID].With != ""
	return p.meetsEarlier(s, p.frees) || joins && p.meetsEarlier(s, p.needs)
}

// reach follows links and pairings from a trade. It yields each trade that it comes to, and first that one.
func (p *precedence) reach(trade string, links map[string][]string) iter.Seq2[string, pairing] {
	return func(yield func(string, pairing) bool) {
		seen, seenSides := map[string]bool{"": true}, sides{{}: true}
		for next := []string{trade}; len(next) > 0; next = next[1:] {
			id := next[0]
			if seen[id] {
				continue
			}
			p.load(id)
			pair := p.pairingOf(id)
			if seen[id] = true; !yield(id, pair) {
				return
			}
			if next = append(append(next, pair.with), links[id]...); pair.isOpen && !seenSides[pair.side] {
				seenSides[pair.side], next = true, append(next, p.tiedWith(pair.side.other())...)
			}
		}
	}
}

// meetsEarlier reports whether links and pairings lead from s to something that it must wait for.
func (p *precedence) meetsEarlier(s subject, links map[string][]string) bool {
	for id, pair := range p.reach(s.txID, links) {
		// Two releases come to the same in either order, and so do the instructions of a trade's two sides.
		switch isOther := id != s.txID; {
		case isOther && (p.changing[id] || p.busy[id] && s.kind != instruction.Release):
			return true
		case !pair.isOpen || isOther && pair.side == (side{}):
		case p.restricting.mayMatch(pair.side) || (isOther || isRequest(s.kind)) && p.entering.mayMatch(pair.side):
			return true
		}
	}
	return false
}

// couldFreeAnother is the first rule for a cancellation. A late instruction would miss the link that was to end it, and a late
// release would lift the hold that a failed link brings. Any other message comes to the same in either order.
func (p *precedence) couldFreeAnother(cancelled string) bool {
	for id, pair := range p.reach(cancelled, p.frees) {
		lacksSide := pair.isOpen && !pair.isMatched
		if p.enabling[id] && id != cancelled && (lacksSide || !p.onlyFollows(id, cancelled)) || lacksSide && pair.side != (side{}) && p.entering.mayMatch(pair.side) {
			return true
		}
	}
	return false
}

// onlyFollows reports whether a trade's one link leads to a cancelled trade, through others that have only one. It then fails
// whenever it comes, and has nothing else to bind.
func (p *precedence) onlyFollows(id, cancelled string) bool {
	for seen := map[string]bool{"": true}; !seen[id]; id = p.leaders[id] {
		p.load(id)
		if seen[id] = true; id == cancelled || id == p.pairingOf(cancelled).with {
			return true
		}
	}
	return false
}
