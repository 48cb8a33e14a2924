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
	x.fetched = fetched
}

// prefetchTrades loads the positions of at most a stride of open trades.
func (x *Run) prefetchTrades(trades []*trade) {
	x.PrefetchExchanges(len(trades), func(i int) state.Exchange { return trades[i].exchange(trades[i].whole) })
}
