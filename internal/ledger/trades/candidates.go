package trades

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// While few trades are queued, a run takes them all. Among a million, the ledger has to search for circles, such as A
// owing B, B owing C and C owing A, in which nobody can go first. It starts from a window of the fresh trades, since a new
// trade may have closed a circle, and finds the queued trades that would debit what those credit. A later credit can
// also make a circle possible, so a sweep starts from every queued trade in turn.

// sweptPerMillisecond paces the sweeps by the clock, which keeps them to about a twentieth of a processor.
const sweptPerMillisecond = 5

// A netWindow is the candidates that are netted together.
type netWindow struct {
	x      *Run
	size   int
	trades []*trade
	// offered has the number of each trade that the window has taken, or has left out because its pass is strict, in version 3.
	offered hashtable.Table
	// room is how many more trades the searches may offer, before they need the members' sure places.
	room int
}

func (x *Run) newWindow(size, fresh int) *netWindow {
	expected := min(x.queues.short.Len(), size)
	if x.register.cycle != RegularCycle { // A block may have thousands of last calls, and each pays only for its own trades.
		expected = min(expected, 2*fresh)
	}
	return &netWindow{x: x, size: size, trades: make([]*trade, 0, expected), offered: hashtable.New(expected)}
}

func (w *netWindow) offer(t *trade) {
	w.offered.Set(t.number, 1)
	if !w.x.register.pass.strict || !w.x.isOutranked(t) {
		w.trades = append(w.trades, t)
	}
}

// offerNew offers a trade unless that has been done, and reports whether it did.
func (w *netWindow) offerNew(number uint64) bool {
	isNew := w.offered.Get(number) == 0
	if isNew {
		w.offer(w.x.register.trade(number))
	}
	return isNew
}

// roomForSearches is one place for each trade that the window has, and in a regular cycle an eighth of its size.
func (w *netWindow) roomForSearches() int {
	size, room := w.size, len(w.trades)
	if w.x.register.cycle == RegularCycle {
		room += size / 8
	}
	return min(room, size-len(w.trades))
}

func (w *netWindow) takeAll() {
	for key := range w.x.queues.short.All() {
		w.offerNew(key.number())
	}
}

// sweep takes all queued trades if a window holds them. Otherwise it takes the next few, and searches from those too.
func (w *netWindow) sweep() {
	r, size, short := w.x.register, w.x.Limits.Window, &w.x.queues.short
	if short.Len() <= size {
		w.takeAll()
		return
	}
	for range size / 8 {
		next, found := short.Seek(r.swept)
		if !found {
			next, _, _ = short.First()
		}
		r.swept = next.successor()
		w.offerNew(next.number())
	}
	w.search()
}

// search adds the trades that the window's credits would cover, which are the most likely to settle. It then adds all
// that would debit what the window credits: a set that can settle only with a fresh trade consists of such trades.
func (w *netWindow) search() {
	x := w.x
	w.room = w.roomForSearches()
	brought, counted := hashtable.New(2*len(w.trades)), 0
	w.follow(func(credited state.PositionKey) iter.Seq[uint64] {
		for _, t := range x.warmed(new(w.trades[counted:])) {
			for leg := range t.moving {
				name := uint64(x.PlaceOf(leg.to).Figure())
				brought.Set(name, min(brought.Get(name)+leg.quantity, state.MaxPosition))
			}
		}
		counted = len(w.trades)
		return numbersOf(x.covered(credited, func() uint64 {
			return x.Balance(credited) + brought.Get(uint64(x.PlaceOf(credited).Figure()))
		}))
	})
	w.follow(x.queues.debiting)
}

func numbersOf(keys iter.Seq[shortKey]) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		keys(func(key shortKey) bool { return yield(key.number()) })
	}
}

// follow goes once through the positions that the window's trades credit, those that it adds included, and offers the
// trades that find names for each. A trade that finds no room takes a sure place of the member that it debits. That
// member has signed for it, so no other can use up its places.
func (w *netWindow) follow(find func(credited state.PositionKey) iter.Seq[uint64]) {
	seen := hashtable.New(2 * len(w.trades))
	for _, t := range w.x.warmed(&w.trades, w.x.prefetchLacked) {
		for leg := range t.moving {
			if !w.hasPlaceFor(leg.to.Member) {
				continue
			}
			if at := w.x.PlaceOf(leg.to); w.x.Exists(at.Asset) && seen.Get(uint64(at.Figure())) == 0 {
				seen.Set(uint64(at.Figure()), 1)
				w.x.Charge(state.SeekWork)
				w.place(find(leg.to), leg.to.Member)
			}
		}
	}
}

func (w *netWindow) hasPlaceFor(member uint32) bool {
	return w.room > 0 || w.x.register.shareOf(member).places < w.x.Limits.Places
}

// place offers trades that debit one member, for as long as there are places for them.
func (w *netWindow) place(numbers iter.Seq[uint64], member uint32) {
	for number := range numbers {
		switch {
		case !w.offerNew(number):
		case w.room > 0:
			w.room--
		default:
			w.x.register.ownShare(member).places++
		}
		if !w.hasPlaceFor(member) {
			return
		}
	}
}
