package ledger

import (
	"iter"
	"math/bits"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// stakes index the dated and the short trades by the positions that they would change. With them a block can ask what
// the trades that it has had no time for mean to one position, without going through those trades: see backlog.go.
type stakes struct {
	// dated has the trades with priority that await their date, by the positions that they will debit.
	dated set[datedKey]
	// otherLegs has the short DVPs with priority, by the position that they would debit and don't wait for.
	otherLegs set[otherLegKey]
	// credits has all dated and short trades, by the positions that they would credit.
	credits set[creditKey]
	// wanted is all that the dated and the short trades of one priority would take from a position.
	wanted map[wantKey]wideSum
	// postponed counts the due trades that are postponed.
	postponed int
}

// A wantKey is a position, and the rank of a priority above normal.
type wantKey [3]uint64

func wantOf(of positionKey, priority instruction.Priority) wantKey {
	return wantKey{of.word(), of.asset, rankOf(priority)}
}

// A datedKey is a wantKey, and a trade's due time and number.
type datedKey [5]uint64

func (w wantKey) dated(due int64, number uint64) datedKey {
	return datedKey{w[0], w[1], w[2], uint64(due), number}
}

func (k datedKey) want() wantKey  { return wantKey(k[:3]) }
func (k datedKey) due() int64     { return int64(k[3]) }
func (k datedKey) number() uint64 { return k[4] }

// An otherLegKey is a wantKey, the position that a trade waits for, what it needs of that, and its number.
type otherLegKey [7]uint64

func (w wantKey) otherLeg(lacks positionWords, need, number uint64) otherLegKey {
	return otherLegKey{w[0], w[1], w[2], lacks[0], lacks[1], need, number}
}

func (k otherLegKey) want() wantKey        { return wantKey(k[:3]) }
func (k otherLegKey) lacks() positionWords { return positionWords(k[3:5]) }
func (k otherLegKey) need() uint64         { return k[5] }
func (k otherLegKey) number() uint64       { return k[6] }

// A creditKey is a position, and a trade's due time and number.
type creditKey [4]uint64

func creditOf(to positionKey, due int64, number uint64) creditKey {
	return creditKey{to.word(), to.asset, uint64(due), number}
}

func (k creditKey) credited() positionKey { return positionWords(k[:2]).key() }
func (k creditKey) due() int64            { return int64(k[2]) }
func (k creditKey) number() uint64        { return k[3] }

// A wideSum can't overflow, so what has been added to it can be taken off again.
type wideSum struct{ high, low uint64 }

func (s wideSum) plus(change int64) wideSum {
	low, carry := bits.Add64(s.low, uint64(change), 0)
	return wideSum{s.high + uint64(change>>63) + carry, low}
}

func (s wideSum) capped() uint64 {
	if s.high > 0 {
		return MaxPosition
	}
	return min(s.low, MaxPosition)
}

// addCapped adds two quantities, up to the most that a position can hold.
func addCapped(a, b uint64) uint64 { return min(a+b, MaxPosition) }

func (s *stakes) replace(old, next *trade) {
	s.count(old, -1)
	s.count(next, 1)
}

// count enters a trade if change is 1, and takes it out if change is -1. t may be nil.
func (s *stakes) count(t *trade, change int) {
	if t == nil || t.step != instruction.AwaitingDate && !t.isShort() {
		return
	}
	if t.isPostponedDue() {
		s.postponed += change
	}
	due := t.due
	if t.isShort() {
		due = 0
	}
	for leg := range t.moving {
		if leg.to != leg.from {
			toggle(&s.credits, creditOf(leg.to, due, t.number), change)
		}
		if t.priority > instruction.Normal {
			s.countDebit(t, leg, change)
		}
	}
}

func (s *stakes) countDebit(t *trade, leg movement, change int) {
	want := wantOf(leg.from, t.priority)
	if !t.isShort() {
		toggle(&s.dated, want.dated(t.due, t.number), change)
	} else if leg.from != t.lacks() {
		toggle(&s.otherLegs, want.otherLeg(t.lacks().words(), t.need, t.number), change)
	}
	if s.wanted == nil {
		s.wanted = map[wantKey]wideSum{}
	}
	if s.wanted[want] = s.wanted[want].plus(int64(change) * int64(leg.quantity)); s.wanted[want] == (wideSum{}) {
		delete(s.wanted, want)
	}
}

func toggle[Key treeKey](keys *set[Key], key Key, change int) {
	if change > 0 {
		keys.add(key)
	} else {
		keys.remove(key)
	}
}

// crediting yields the numbers of the trades that would credit a position, and that are short, or due by some time.
func (s *stakes) crediting(key positionKey, by int64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for credit := range s.credits.from(creditOf(key, 0, 0)) {
			if credit.credited() != key || credit.due() > by || !yield(credit.number()) {
				return
			}
		}
	}
}

// wantedAbove is all that the dated and the short trades of more than some priority would take from a position.
func (s *stakes) wantedAbove(key positionKey, priority instruction.Priority) (total uint64) {
	for above := instruction.Top; above > priority; above-- {
		total = addCapped(total, s.wanted[wantOf(key, above)].capped())
	}
	return total
}
