package trades

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// PrefetchFor loads what a stride of instructions will ask of the open trades: whether their refs are in use, and whether
// any trade lacks the buyer's bonds or the seller's cash. It needs the accounts that the state's prefetch has guessed.
func (x *Run) PrefetchFor(window []state.Prepared) {
	open, lacked := x.register.byRef, &x.queues.lacked
	var fetched byte
	for i := range window {
		at, _ := open.home(window[i].OwnKey)
		fetched += byte(open.slots[at])
	}
	for i := 0; i < len(window) && x.queues.short.Len() > 0; i++ {
		p := &window[i]
		fetched += lacked.touch(wordsOf(state.PositionKey{Party: p.ToGuess.Party, Asset: p.Bond}).hash())
		fetched += lacked.touch(wordsOf(state.PositionKey{Party: p.FromGuess.Party, Asset: p.Cash}).hash())
	}
	x.fetched = fetched + x.queues.unmatched.prefetch(window)
}

// prefetch loads the trades that a stride of instructions will most likely match.
func (u *unmatched) prefetch(window []state.Prepared) (fetched byte) {
	hashes, others := make([]uint64, 0, state.Stride), make([]*trade, 0, state.Stride)
	for i := range window {
		p := &window[i]
		if side, oneSided := p.Kind.OtherSide(); oneSided {
			key := mandatoryTerms{side, p.FromGuess.Party, p.ToGuess.Party, p.Bond, p.Cash, p.Quantity, uint32(p.Schedule.Traded), p.Schedule.Due}.key()
			hashes = append(hashes, key.hash())
		}
	}
	for _, hash := range hashes {
		fetched += u.byTerms.Touch(hash)
	}
	for _, hash := range hashes {
		if other := u.byTerms.Get(hash).first; other != nil {
			others = append(others, other)
		}
	}
	return fetched + touch(others)
}

// touch loads trades into the processor's cache, by reading a field from each of their cache lines.
func touch(trades []*trade) (fetched byte) {
	for _, t := range trades {
		fetched += byte(t.number + t.cash + uint64(t.day) + uint64(t.traded) + t.sides[0].Newest.Height + t.sides[1].Newest.Height + t.optional[optionalCount-1])
	}
	return fetched
}

// warmed yields trades, and loads each stride of them first, with whatever more loads. The list may grow meanwhile.
func (x *Run) warmed(trades *[]*trade, more func([]*trade)) iter.Seq2[int, *trade] {
	return func(yield func(int, *trade) bool) {
		for i, warm := 0, 0; i < len(*trades); i++ {
			if i == warm {
				warm = min(i+state.Stride, len(*trades))
				if x.fetched += touch((*trades)[i:warm]); more != nil {
					more((*trades)[i:warm])
				}
			}
			if !yield(i, (*trades)[i]) {
				return
			}
		}
	}
}

// prefetchDue loads the next stride of trades that the clock will admit.
func (x *Run) prefetchDue() {
	due := make([]*trade, 0, state.Stride)
	for _, dated := range x.queues.dated.All() {
		if due = append(due, dated.trade); len(due) == cap(due) {
			break
		}
	}
	x.fetched += touch(due)
}

// prefetchBodies loads what it takes to write trades' leaves.
func (x *Run) prefetchBodies(trades []*trade) {
	for _, t := range trades {
		for i := range t.instructions() {
			x.fetched += t.sides[i].Body[0]
		}
	}
}

// prefetchLacked loads whether any trade lacks a position of these trades.
func (x *Run) prefetchLacked(trades []*trade) {
	hashes := make([]uint64, 0, 4*state.Stride)
	for _, t := range trades {
		for leg := range t.moving {
			hashes = append(hashes, wordsOf(leg.from).hash(), wordsOf(leg.to).hash())
		}
	}
	for _, hash := range hashes {
		x.fetched += x.queues.lacked.touch(hash)
	}
}

// prefetchTrades loads the positions of at most a stride of open trades.
func (x *Run) prefetchTrades(trades []*trade) {
	x.PrefetchExchanges(len(trades), func(i int) state.Exchange { return trades[i].exchange(trades[i].whole) })
}
