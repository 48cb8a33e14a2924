package state

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

func TestDebtsAheadOfTheClockMayAddUpToMoreThanAWord(t *testing.T) {
	const leg, legs = 1 << 47, 1 << 17
	u := &Update{Version: &Version{}, Store: &Store{}, OnClock: true}
	for range legs {
		u.Note(Event{Changed, uint64(OwedFigure), leg})
	}
	u.PassEvent()
	u.Note(Event{Changed, uint64(OwedFigure), -leg})
	if owed := u.AsOfNow(OwedFigure, -leg); owed != leg {
		t.Fatalf("the clock has passed one leg of %d, and sees %d owed", leg, owed)
	}
}

// In a black start the clock is over a million events behind, and each candidate that loses is undone. The memory that this
// takes stands for its work, with that of the next block's first questions.
func TestUndoingAnEmptyBlockCostsNoMoreWithALongAgenda(t *testing.T) {
	bytesToUndo := func(events uint64) uint64 {
		parent := &Update{Version: &Version{}, Store: &Store{}, OnClock: true}
		for figure := range events {
			parent.Note(Event{Changed, figure, -1})
		}
		parent.PassEvent()
		u := &Update{Version: new(*parent.Version), Store: parent.Store}
		u.Note(Event{Changed, 7, 1})
		u.PassEvent()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		u.Store.Revert(new(UndoLog), u.Version, parent.Version)
		if parent.AsOfNow(1, 0) != 1 || parent.Interval().Taken(Figure(7).Place()) != 1 {
			t.Error("the block has left its marks")
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	const slack = 64 << 10
	if short, long := bytesToUndo(1000), bytesToUndo(100_000); long > 2*short+slack {
		t.Errorf("to undo an empty block takes %d bytes, and %d with an agenda a hundred times as long", short, long)
	}
}

// Blocks add events, pass some and ask or don't, and are undone several deep. Some changes are so large that sums go round.
func TestTheLeadsAreAlwaysThoseOfTheAgenda(t *testing.T) {
	for seed := range uint64(40) {
		r, store := rand.New(rand.NewPCG(seed, 1)), new(Store)
		versions, agendas := []*Version{{}}, [][]Event{nil}
		for range 150 {
			if top := len(versions) - 1; top > 0 && r.IntN(5) < 2 {
				store.Revert(new(UndoLog), versions[top], versions[top-1])
				versions, agendas = versions[:top], agendas[:top]
			} else {
				u := &Update{Version: new(*versions[top]), Store: store}
				versions, agendas = append(versions, u.Version), append(agendas, playBlock(r, u, slices.Clone(agendas[top])))
			}
			if top := len(versions) - 1; r.IntN(3) == 0 {
				checkLeads(t, &Update{Version: versions[top], Store: store, OnClock: true}, agendas[top])
			} else if r.IntN(30) == 0 {
				store.Resume(versions[top])
			}
		}
	}
}

var someFigures = []Figure{0, 1, 2, OwedFigure}

func playBlock(r *rand.Rand, u *Update, events []Event) []Event {
	for range r.IntN(4) {
		for range r.IntN(1 << r.IntN(10)) {
			e := Event{Changed, uint64(someFigures[r.IntN(len(someFigures))]), 1 + r.Int64N(5)}
			switch draw := r.IntN(20); {
			case draw == 0:
				e.Kind = Tick
			case draw == 1 && e.Subject == uint64(OwedFigure):
				e.Value = math.MaxInt64
			case draw == 2 && e.Subject != 0:
				e.Value = -math.MaxInt64
			case draw < 11:
				e.Value = -e.Value
			}
			u.Note(e)
			events = append(events, e)
		}
		for range min(r.IntN(1<<r.IntN(10)), len(events)) {
			u.PassEvent()
			events = events[1:]
		}
	}
	return events
}

func checkLeads(t *testing.T, u *Update, events []Event) {
	for _, f := range someFigures {
		var net, fallen Supply
		var unspent uint64
		for _, e := range events {
			if e.Kind != Changed || e.Subject != uint64(f) {
				continue
			}
			if net = net.ChangedBy(e.Value); e.IsCredit() {
				unspent += uint64(e.Value)
			} else if e.Value < 0 {
				fallen, unspent = fallen.Plus(uint64(-e.Value)), unspent-min(unspent, uint64(-e.Value))
			}
		}
		if l := u.summedLeads(); l.wideNet(f) != net || l.wideFallen(f) != fallen || l.of(f).unspent != unspent {
			t.Fatalf("figure %x has %v, %v and %d, and not %v, %v and %d", f, l.wideNet(f), l.wideFallen(f), l.of(f).unspent, net, fallen, unspent)
		}
	}
	if u.Agenda.Len() != len(events) || len(events) > 0 && u.Agenda.Next() != events[0] {
		t.Fatalf("the agenda has %d events and not %d, or the wrong one first", u.Agenda.Len(), len(events))
	}
}

func TestAnIntervalLeavesOutWhatIsNotedAfterIt(t *testing.T) {
	u := &Update{Version: &Version{}, Store: &Store{}}
	u.Note(Event{Changed, uint64(OwedFigure), -3})
	interval := u.Interval()
	for range 3 {
		u.Note(Event{Changed, uint64(OwedFigure), -math.MaxInt64})
	}
	if before, after := interval.Ended(Place{}), u.Interval().Ended(Place{}); before != 3 || after != MaxPosition {
		t.Errorf("%d had ended before, and %d afterwards", before, after)
	}
}
