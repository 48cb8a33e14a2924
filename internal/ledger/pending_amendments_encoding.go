package ledger

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// How far a change has come, in a snapshot.
const (
	noChange = iota
	proposedChange
	startedChange
)

func (e encoder) pendingAmendments(a *pendingAmendments) {
	e.sized(a.Epoch.Append(nil))
	e.number(len(a.waiting))
	for _, amendment := range a.waiting {
		e.sized(amendment.Append(nil))
	}
	e.numbers(uint64(a.number), uint64(a.track), a.since)
	e.numbers(a.serials[:]...)
	e.times(a.spent)
	e.times(a.rotated)
	e.listsOfTimes(a.keysLapse)
	e.times(a.answerable)
	e.times(a.retracted)
	switch {
	case a.Change == nil:
		e.number(noChange)
	case a.Started:
		e.number(startedChange)
		e.sized(a.Change.Append(nil))
	default: // A proposed change's amendments are still in waiting, so their indexes are enough.
		e.numbers(proposedChange, uint64(a.sinceTime), uint64(len(a.Change.Amendments)))
		for _, amendment := range a.Change.Amendments {
			e.number(slices.Index(a.waiting, amendment))
		}
	}
}

func (e encoder) sized(data []byte) {
	e.number(len(data))
	e.Write(data)
}

func (e encoder) times(times map[uint64]int64) {
	e.number(len(times))
	for _, key := range slices.Sorted(maps.Keys(times)) {
		e.numbers(key, uint64(times[key]))
	}
}

func (e encoder) listsOfTimes(lists map[uint64][]int64) {
	e.number(len(lists))
	for _, key := range slices.Sorted(maps.Keys(lists)) {
		e.numbers(key, uint64(len(lists[key])))
		for _, time := range lists[key] {
			e.numbers(uint64(time))
		}
	}
}

func (d *decoder) pendingAmendments() *pendingAmendments {
	a := &pendingAmendments{Succession: &Succession{Epoch: decodeSized(d, epoch.Read)}}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		amendment, err := epoch.DecodeAmendment(d.sized())
		if err != nil {
			d.fail("an amendment: %v", err)
		}
		a.waiting = append(a.waiting, amendment)
	}
	a.number, a.track, a.since = uint32(d.number()), track(d.number()%uint64(trackCount)), d.number()
	for i := range a.serials {
		a.serials[i] = d.number()
	}
	a.spent, a.rotated, a.keysLapse, a.answerable, a.retracted = d.times(), d.times(), d.listsOfTimes(), d.times(), d.times()
	switch d.number() {
	case noChange:
		return a
	case startedChange:
		a.Change, a.Started = decodeSized(d, epoch.ReadChange), true
	default:
		a.sinceTime = int64(d.number())
		a.Change = d.proposedChange(a)
	}
	if d.err == nil {
		var err error
		if a.Next, err = a.Epoch.Redo(a.Change); err != nil {
			d.fail("%v", err)
		}
	}
	return a
}

func (d *decoder) proposedChange(a *pendingAmendments) *epoch.Change {
	change := &epoch.Change{Number: a.number, Base: a.Epoch.ID}
	for count := d.count(epoch.MaxAmendments); count > 0; count-- {
		place := d.number()
		if place >= uint64(len(a.waiting)) {
			d.fail("the proposed change has an amendment that is not waiting")
			break
		}
		change.Amendments = append(change.Amendments, a.waiting[place])
	}
	return change
}

// sized reads a length, and then that many bytes, which may be more than the decoder buffers at once.
func (d *decoder) sized() (data []byte) {
	for size := d.count(unlimited); len(data) < size && d.err == nil; {
		data = append(data, d.take(min(size-len(data), bufferSize))...)
	}
	return data
}

func decodeSized[Value any](d *decoder, read func(*wire.Reader) Value) Value {
	r := wire.NewReader(d.sized())
	value := read(r)
	if err := r.Finish(); err != nil {
		d.fail("%v", err)
	}
	return value
}

func (d *decoder) times() map[uint64]int64 {
	times := map[uint64]int64{}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		key := d.number()
		times[key] = int64(d.number())
	}
	return times
}

func (d *decoder) listsOfTimes() map[uint64][]int64 {
	lists := map[uint64][]int64{}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		key := d.number()
		for length := d.count(unlimited); length > 0 && d.err == nil; length-- {
			lists[key] = append(lists[key], int64(d.number()))
		}
	}
	return lists
}
