package state

import "slices"

// A tape has an agenda's events, which are numbered from when the ledger was opened or restored. The tapes of successive blocks
// share their reels, in which a block only ever writes events beyond its parent's. A backlog may bring millions, and none is
// copied as the tape grows.
type tape struct {
	// reels begins with the one that has the first event, or will have it.
	reels      []*reel
	first, end int
}

const reelBits = 9

type reel [1 << reelBits]entry

// An entry is an event, with what the leads keep of it. They change that in place while a snapshot may be reading the event, so an
// entry must not be copied.
type entry struct {
	subject uint64
	value   int64
	kind    EventKind
	stacking
}

func (e *entry) event() Event { return Event{e.kind, e.subject, e.value} }

func (t *tape) at(number int) *entry {
	return &t.reels[number>>reelBits-t.first>>reelBits][number&(1<<reelBits-1)]
}

// changeAt returns the figure that an event has changed, if there is such an event.
func (t *tape) changeAt(number int) (_ Figure, is bool) {
	if number < t.first || number >= t.end {
		return 0, false
	}
	e := t.at(number)
	return Figure(e.subject), e.kind == Changed
}

func (t *tape) add(e Event) {
	if t.end>>reelBits-t.first>>reelBits == len(t.reels) {
		t.reels = append(t.reels, new(reel))
	}
	*t.at(t.end) = entry{subject: e.Subject, value: e.Value, kind: e.Kind}
	t.end++
}

// pass drops the first event.
func (t *tape) pass() {
	if t.first++; t.first&(1<<reelBits-1) != 0 {
		return
	}
	if t.reels = t.reels[1:]; len(t.reels) <= 1 {
		t.reels = append([]*reel(nil), t.reels...) // The old list keeps all that have passed from being freed.
	}
}

// joinedTo returns the events from a tape's first to the end of its child's, which must have passed none but this one's.
func (t *tape) joinedTo(child *tape) tape {
	passed := child.first>>reelBits - t.first>>reelBits
	return tape{slices.Concat(t.reels[:passed], child.reels), t.first, child.end}
}
