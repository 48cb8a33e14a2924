package state

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A leadTable has the leads that are not zero. A backlog makes millions, and fresh memory for them would cost more than all their
// sums. But most are those of a single event, and the table then has only that event's number.
type leadTable struct {
	// refs has an event's number plus one, or the complement of an index into shared.
	refs hashtable.Map[int]
	// room is how many figures refs was last made for.
	room int
	// shared has the leads of several events, and unused the indexes of those that are gone.
	shared []lead
	unused []int
}

// A leadSpot is where a figure's lead is, or would be. It is good until the table is changed.
type leadSpot struct {
	hashtable.Spot
	ref int
}

func (t *leadTable) leadAt(ref int, events *tape) lead {
	switch {
	case ref == 0:
		return lead{}
	case ref < 0:
		return t.shared[^ref]
	}
	e := events.at(ref - 1)
	only := lead{net: e.value, fallen: uint64(-min(e.value, 0)), unspent: e.left()}
	if only.unspent > 0 {
		only.latest = ref - 1
	}
	return only
}

func (t *leadTable) get(f Figure, events *tape) lead { return t.leadAt(t.refs.Get(uint64(f)), events) }

// seek is get for a lead that is about to be stored again.
func (t *leadTable) seek(f Figure, events *tape) (lead, leadSpot) {
	const leastRoom = 32
	if used := t.refs.Len(); used >= t.room { // By itself a large table grows by a third, which takes far more memory in all.
		t.room = max(2*used, leastRoom)
		t.refs.Reserve(t.room - used)
	}
	ref, spot := t.refs.Seek(uint64(f))
	return t.leadAt(ref, events), leadSpot{spot, ref}
}

// store takes the lead that an event has changed. It is that event's alone if isAdded says that it has joined the sums, and
// there were none.
func (t *leadTable) store(at leadSpot, f Figure, next lead, number int, isAdded bool) {
	switch {
	case next == lead{}:
		if t.refs.SetAt(at.Spot, uint64(f), 0); at.ref < 0 {
			t.unused = append(doubled(t.unused), ^at.ref)
		}
	case at.ref < 0:
		t.shared[^at.ref] = next
	case at.ref == 0 && isAdded:
		t.refs.SetAt(at.Spot, uint64(f), number+1)
	default:
		t.refs.SetAt(at.Spot, uint64(f), ^t.share(next))
	}
}

func (t *leadTable) share(next lead) (index int) {
	if last := len(t.unused) - 1; last >= 0 {
		index, t.unused = t.unused[last], t.unused[:last]
		t.shared[index] = next
		return index
	}
	t.shared = append(doubled(t.shared), next)
	return len(t.shared) - 1
}

// aim and reach are the two steps that fetch a lead ahead of its use.
func (t *leadTable) aim(f Figure) { t.refs.Prefetch(uint64(f)) }

func (t *leadTable) reach(f Figure, events *tape) {
	if ref := t.refs.Get(uint64(f)); ref < 0 {
		prefetch.Start(&t.shared[^ref])
	} else if ref > 0 {
		prefetch.Start(events.at(ref - 1))
	}
}
