package trades

import (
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
		bond, _ := lacked.place(wordsOf(state.PositionKey{Party: p.ToGuess.Party, Asset: p.Bond}).hash())
		cash, _ := lacked.place(wordsOf(state.PositionKey{Party: p.FromGuess.Party, Asset: p.Cash}).hash())
		fetched += byte(*bond + *cash)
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

// prefetchTrades loads the positions of at most a stride of open trades.
func (x *Run) prefetchTrades(trades []*trade) {
	x.PrefetchExchanges(len(trades), func(i int) state.Exchange { return trades[i].exchange(trades[i].whole) })
}
