package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A run's set is booked a slice at a time, and each slice leaves the rest able to settle. So booking decides nothing. It goes by
// the trades and positions as they are, and not by the run's copy: whatever has happened since, no position is overdrawn.

// decided is a trade that a run has decided on. part is the securities that settle, or zero if all that is left does.
type decided struct{ number, part uint64 }

func (s decided) partOf(t *trade) instruction.Movement {
	if left := t.remaining(); s.part == 0 || s.part >= left.Quantity {
		return left
	}
	return t.part(s.part)
}

// bookNext books the next slice. It reports false if that must wait for another block.
func (x *Run) bookNext(n *nettingRun) bool {
	switch {
	case len(n.slices) == 0 && n.plans > 0:
		n.stage = deciding
	case len(n.slices) == 0:
		x.endRun()
	case !x.Budget.Fits(len(n.slices[0]) * (state.TryWork + state.ChangeWork + 2*state.LeafWork)):
		return false
	case x.bookSlice(n.slices[0], len(n.slices)):
		n.slices = n.slices[1:]
	default:
		x.discardRun(n)
	}
	return true
}

// bookSlice settles all of the first of so many slices, or nothing, and reports which.
func (x *Run) bookSlice(slice []decided, of int) bool {
	x.Expect(of * len(slice))
	x.Charge(len(slice) * state.TryWork)
	for _, s := range slice {
		x.wanted = append(x.wanted, s.number)
	}
	trades := x.unpacked()
	if len(trades) < len(slice) {
		return false
	}
	sums := x.newTally(len(slice))
	for i, t := range x.warmed(&trades, x.resolveTrade, x.reachTrade) {
		if t.held != 0 || t.due > x.Now || !x.isLive(t) || slice[i].part != 0 && !t.partial {
			return false
		}
		for _, leg := range t.legsOf(slice[i].partOf(t)) {
			sums.add(leg)
		}
	}
	if !sums.write() {
		return false
	}
	x.bookTogether(func(yield func(*trade, instruction.Movement) bool) {
		for i, t := range x.warmed(&trades, x.reachKeys) {
			if !yield(t, slice[i].partOf(t)) {
				return
			}
		}
	}, sums.isNetted)
	return true
}

// A tally adds up what some legs do to their positions.
type tally struct {
	*state.Update
	figures figureList
	lines   []line
	// isNetted says that the legs could not have moved one by one.
	isNetted bool
}

// newTally has room for so many trades. It takes the memory of the block's last.
func (x *Run) newTally(trades int) *tally {
	if t := &x.tally; cap(t.lines) < 2*trades {
		*t = tally{Update: x.Update, figures: newFigureList(3 * trades), lines: make([]line, 0, 3*trades)}
	} else {
		t.figures.clear()
		t.lines, t.isNetted = t.lines[:0], false
	}
	return &x.tally
}

type line struct {
	state.Place
	// held is what the position holds, and ahead how much of that came after the clock's time.
	held, ahead uint64
	// usable is what it has besides, after the legs so far, in two's complement.
	usable state.Supply
}

func (t *tally) add(leg movement) {
	if leg.quantity == 0 {
		return
	}
	from := t.lineOf(leg.from)
	from.usable = from.usable.Minus(leg.quantity)
	t.isNetted = t.isNetted || int64(from.usable.High) < 0
	to := t.lineOf(leg.to)
	to.usable = to.usable.Plus(leg.quantity)
}

// lineOf returns a line that is good until the next call.
func (t *tally) lineOf(key state.PositionKey) *line {
	at := t.PlaceOf(key)
	index, isNew := t.figures.add(at.Figure())
	if isNew {
		held := t.Read(&at)
		usable := t.Usable(at, held)
		t.lines = append(t.lines, line{at, held, held - usable, state.Supply{Low: usable}})
	}
	return &t.lines[index]
}

// write changes the positions, unless that would overdraw or overflow one. It reports whether it did.
func (t *tally) write() bool {
	if slices.ContainsFunc(t.lines, func(l line) bool { return l.usable.Exceeds(state.MaxPosition - l.ahead) }) {
		return false
	}
	for _, l := range t.lines {
		if after := l.usable.Low + l.ahead; after != l.held {
			t.Write(l.Place, after)
		}
	}
	return true
}
