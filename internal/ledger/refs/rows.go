package refs

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// In a checkpoint each remembered key is a row, under its sender's place and its own number. No row is ever marked as
// removed: the Parts say from which number on a sender's keys are remembered.

const numberBits = 46

// A shelved is a sender, and where it is found.
type shelved struct {
	*sender
	on shelfNumber
	id uint64
}

// inOrder returns the senders by their places.
func (m *Memory) inOrder() []shelved {
	all := make([]shelved, m.places())
	for on := range shelfCount {
		for id, s := range m.shelves[on].senders {
			all[s.place] = shelved{s, on, id}
		}
	}
	return all
}

// From yields the rows from a key on.
func (m *Memory) From(first uint64) rowlog.Rows { return m.rows(first, new(Memory)) }

// Changed yields the rows that an earlier memory lacks.
func (m *Memory) Changed(since *Memory) rowlog.Rows { return m.rows(0, since) }

func (m *Memory) rows(first uint64, since *Memory) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		for place, s := range m.inOrder() {
			keys, base := &s.keys, uint64(place)<<numberBits
			for number := max(keys.first, since.shelves[s.on].find(s.id).keys.end, max(first, base)-base); number < keys.end; number++ {
				if !yield(base|number, keys.at(number)[:]) {
					return
				}
			}
		}
	}
}

// from returns the part of a list from a number on, which may be beyond its end.
func (l keyList) from(first uint64) keyList {
	if first < l.first || first >= l.end {
		return keyList{first: first, end: first, last: make([]instruction.RefKey, first%chunkSize)}
	}
	l.dropOldest(int(first - l.first))
	return l
}

// A Loader is a memory that has yet to get its keys.
type Loader struct {
	memory *Memory
	lists  []loadingList // by place
}

type loadingList struct {
	*keyList
	// The keys from firstNew to finalEnd are to come.
	firstNew, finalEnd uint64
}

// Load takes the rows that read puts, and returns the memory.
func (l *Loader) Load(read func(rowlog.Put) error) (*Memory, error) {
	if err := read(l.put); err != nil {
		return nil, err
	}
	for _, list := range l.lists {
		if list.end != list.finalEnd {
			return nil, fmt.Errorf("%w: a sender's refs end at number %d, and not %d", wire.ErrMalformed, list.end, list.finalEnd)
		}
		list.indexFrom(list.firstNew)
	}
	return l.memory, nil
}

// put passes over the keys that are forgotten, or that it has already.
func (l *Loader) put(row uint64, key []byte) error {
	if row>>numberBits >= uint64(len(l.lists)) || len(key) != len(instruction.RefKey{}) {
		return fmt.Errorf("%w: bad ref", wire.ErrMalformed)
	}
	if list := l.lists[row>>numberBits]; row%(1<<numberBits) == list.end {
		list.addUnindexed(instruction.RefKey(key))
	}
	return nil
}
