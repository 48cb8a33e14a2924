package trades

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A figureList has distinct figures in the order of their coming. Successive blocks' versions of it share their memory, and only
// the newest may be used. So undoing a block takes no work: what that has left in the table doesn't match the list.
type figureList struct {
	figures []state.Figure
	// indexes has each one's index plus one.
	indexes *hashtable.Table
}

func newFigureList(expected int) figureList {
	return figureList{make([]state.Figure, 0, expected), new(hashtable.New(expected))}
}

// clear is only for a list that has no other versions.
func (l *figureList) clear() {
	l.figures = l.figures[:0]
	l.indexes.Clear()
}

func (l *figureList) find(f state.Figure) (index int, found bool) {
	index = int(l.indexes.Get(uint64(f))) - 1
	return index, uint(index) < uint(len(l.figures)) && l.figures[index] == f
}

// add returns a figure's index, and whether it is new.
func (l *figureList) add(f state.Figure) (index int, isNew bool) {
	if index, found := l.find(f); found {
		return index, false
	}
	l.figures = append(withRoom(l.figures), f)
	l.indexes.Set(uint64(f), uint64(len(l.figures)))
	return len(l.figures) - 1, true
}
