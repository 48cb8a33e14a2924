package trades

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// debts sums up what the open trades may take from each position.
type debts struct {
	// unpressed is what their legs would take, less all that the pressure counts as going out: see owedBy. So a trade is in
	// one table of the two. Without a further instruction they may come to want more: feared for the closing legs of repos
	// that have yet to open, and parts for the claims of protocol versions 2 and 3.
	unpressed, feared, parts sums
	// pending is what the instructions that await their turn may come to owe, with both legs of a repo.
	pending sums
	// undelivered is what a payout may raise claims on, by member and bond, and lent counts the repos among that. sweeps
	// counts the standing orders that debit a position, and swept those that credit it.
	undelivered         sums
	lent, sweeps, swept hashtable.Map[int]
	// unmade is what the instructions that await their turn would add to the supply, by the code of its asset.
	unmade sums
	// purchases is the sum of the members' own.
	purchases int
	// locks counts the matched trades with one, and locksOfCash those whose bond has been repaid.
	locks, locksOfCash int
	// assets has a short number for each asset's code, so that a position fits in a word.
	assets assetNumbers
	// risks is by member index, and may be shorter than the members.
	risks []risks
}

const shortAssetBits = 24

// capped returns a sum, but at most what a position can hold. So two can be added.
func capped(sum state.Supply) uint64 {
	if sum.Exceeds(state.MaxPosition) {
		return state.MaxPosition
	}
	return sum.Low
}

// inOneWord is capped, except that in protocol version 2 a sum wraps.
func (x *Run) inOneWord(sum state.Supply) uint64 {
	if x.Protocol < 3 {
		return sum.Low
	}
	return capped(sum)
}

// risks count a member's open trades by which the clock may take an amount that is not known yet.
type risks struct {
	// A sale may raise a market claim at a record time, and a repo at a repayment.
	sales, repos int
	sweeps       int
	// turns are the instructions that await their turn, if the member has signed them or a side that they match.
	// transfers are the immediate ones among those.
	turns, transfers int
	// purchases are the member's own among those, which may match at a higher amount than they give.
	purchases int
	// issues are its own too, and make its payouts dearer.
	issues int
	// trades are all that name it, but for unmatched sides.
	trades int
}

func (t *trade) isOwed() bool {
	return t != nil && t.step != instruction.Unmatched && !t.awaitsTurn() && t.kind != instruction.Sweep
}

// mostOwed is the most that one leg counts for.
const mostOwed = 1 << 47

// owing yields the legs that count as owed. The trade may be nil.
func (t *trade) owing(yield func(movement) bool) {
	if !t.isOwed() {
		return
	}
	for leg := range t.moving {
		if leg.quantity = min(leg.quantity, mostOwed); !yield(leg) {
			return
		}
	}
}

func (d *debts) wordOf(key state.PositionKey) uint64 {
	return key.Word()<<shortAssetBits | d.assets.numberOf(key.Asset)
}

// owesAlike reports whether two versions of a trade count the same, as they do after most steps. Either may be nil.
func owesAlike(old, next *trade) bool {
	return old == next || old.isOwed() && next.isOwed() && old.total == next.total && old.closing == next.closing && old.wishes == next.wishes &&
		old.seller == next.seller && old.extra().lock == next.extra().lock
}

func (d *debts) replace(old, next *trade) {
	if owesAlike(old, next) {
		return
	}
	if old != nil && old.step != instruction.Unmatched {
		d.count(old, -1)
	}
	if next != nil && next.step != instruction.Unmatched {
		d.count(next, 1)
	}
}

// count adds a trade if change is 1, and takes it off if change is -1.
func (d *debts) count(t *trade, change int) {
	add := func(to *sums, key state.PositionKey, quantity uint64) { to.add(d.wordOf(key), quantity, change) }
	for leg := range t.owing {
		if d.unpressed.offset(d.wordOf(leg.from), leg.quantity, change); t.mayClaimBoth() {
			add(&d.parts, leg.from, leg.quantity)
		}
	}
	d.countIndirect(t, change)
	switch {
	case t.awaitsTurn():
		for _, member := range t.members {
			if t.sidesOf(member) != 0 || t.extras.turn.matches {
				risks := d.risksOf(member)
				if risks.turns += change; t.isImmediateTransfer() {
					risks.transfers += change
				}
			}
		}
		if t.isPending() {
			d.countPending(t, change)
		}
	case t.kind == instruction.Sweep:
		d.risksOf(t.buyer.Member).sweeps += change
	case t.isRepo():
		d.risksOf(t.seller.Member).repos += change
		if d.risksOf(t.buyer.Member).repos += change; !t.closing {
			add(&d.feared, t.legs()[0].to, min(t.whole.Quantity, mostOwed))
			add(&d.feared, t.legs()[1].to, min(t.extras.repo.Amount, mostOwed))
		}
	case t.bond != 0:
		d.risksOf(t.seller.Member).sales += change
	}
}

// isPending reports whether an instruction that awaits its turn may move anything then.
func (t *trade) isPending() bool { return !t.kind.OneSided() || t.extras.turn.matches }

func (d *debts) countPending(t *trade, change int) {
	for leg := range t.moving {
		d.pending.add(d.wordOf(leg.from), leg.quantity, change)
	}
	if t.isRepo() && !t.closing {
		closing := *t
		closing.turnRound()
		d.countPending(&closing, change)
	}
}

func (d *debts) risksOf(member uint32) *risks {
	for len(d.risks) <= int(member) {
		d.risks = append(d.risks, risks{})
	}
	return &d.risks[member]
}

// owedBy returns what the open trades' legs would take from a position.
func (q *Queues) owedBy(position uint64) (owed state.Supply) {
	for _, part := range q.owedParts() {
		owed = owed.Following(state.Supply{}, part.Get(position))
	}
	return owed
}

func (q *Queues) owedParts() [4]*sums {
	return [...]*sums{&q.debts.unpressed, &q.pressure.due.out, &q.pressure.held.out, &q.pressure.night.out}
}

// prefetchOwed asks for what a trade's positions owe.
func (q *Queues) prefetchOwed(t *trade) {
	for leg := range t.moving {
		word := q.debts.wordOf(leg.from)
		for _, part := range q.owedParts() {
			part.low.Prefetch(word)
		}
	}
}

// noteDebts puts on the agenda how an instruction has changed what is owed, so that the clock sees that in its turn.
func (x *Run) noteDebts(t *trade, change int64) {
	for leg := range t.owing {
		x.Note(state.Event{Kind: state.Changed, Subject: uint64(state.OwedFigure | x.PlaceOf(leg.from).Figure()), Value: change * int64(leg.quantity)})
	}
}
