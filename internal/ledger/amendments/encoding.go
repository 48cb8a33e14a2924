package amendments

import (
	"encoding/binary"
	"maps"
	"math"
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

// Append appends the state's encoding. Equal states have equal bytes.
func (a *Pending) Append(out []byte) []byte {
	out = wire.AppendUvarints(a.Epoch.Append(out), uint64(len(a.waiting)))
	for _, amendment := range a.waiting {
		out = wire.AppendBytes(out, amendment.Append(nil))
	}
	out = wire.AppendUvarints(wire.AppendUvarints(out, uint64(a.number), uint64(a.track), a.since), a.serials[:]...)
	for _, times := range []map[uint64]int64{a.spent, a.rotated, a.lastRotation, a.answerable} {
		out = appendTimes(out, times)
	}
	if out = a.appendChange(out); len(a.withdrawn) == 0 && !a.singly {
		return out // As in protocol version 2, which has neither.
	}
	if out = appendTimes(out, a.withdrawn); a.singly {
		return append(out, 1)
	}
	return append(out, 0)
}

func appendTimes(out []byte, times map[uint64]int64) []byte {
	out = binary.AppendUvarint(out, uint64(len(times)))
	for _, key := range slices.Sorted(maps.Keys(times)) {
		out = wire.AppendUvarints(out, key, uint64(times[key]))
	}
	return out
}

func (a *Pending) appendChange(out []byte) []byte {
	switch {
	case a.Change == nil:
		return append(out, noChange)
	case a.Started:
		return a.Change.Append(append(out, startedChange))
	}
	out = wire.AppendUvarints(out, proposedChange, uint64(a.sinceTime), uint64(len(a.Change.Amendments)))
	for _, amendment := range a.Change.Amendments { // They are still in waiting, so their indexes are enough.
		out = binary.AppendUvarint(out, uint64(slices.Index(a.waiting, amendment)))
	}
	return out
}

// Decode reads exactly what Append wrote.
func Decode(data []byte) (_ *Pending, err error) {
	r := wire.NewReader(data)
	a := New(epoch.Read(r))
	for count := r.Count(math.MaxInt); count > 0 && r.Err() == nil; count-- {
		amendment, err := epoch.DecodeAmendment(r.Bytes(len(data)))
		if err != nil {
			return nil, err
		}
		a.waiting = append(a.waiting, amendment)
	}
	a.number, a.track, a.since = uint32(r.Uvarint()), track(r.Uvarint()%uint64(trackCount)), r.Uvarint()
	for i := range a.serials {
		a.serials[i] = r.Uvarint()
	}
	a.spent, a.rotated, a.lastRotation, a.answerable = readTimes(r), readTimes(r), readTimes(r), readTimes(r)
	switch r.Byte() {
	case noChange:
	case startedChange:
		a.Change, a.Started = epoch.ReadChange(r), true
	default:
		a.sinceTime = int64(r.Uvarint())
		a.Change = a.readProposedChange(r)
	}
	if r.Remaining() > 0 {
		a.withdrawn, a.singly = readTimes(r), r.Byte() == 1
	}
	if err = r.Finish(); err == nil && a.Change != nil {
		a.Next, err = a.Epoch.Redo(a.Change)
	}
	return a, err
}

func (a *Pending) readProposedChange(r *wire.Reader) *epoch.Change {
	change := &epoch.Change{Number: a.number, Base: a.Epoch.ID}
	for range r.Count(epoch.MaxAmendments) {
		place := r.Uvarint()
		if place >= uint64(len(a.waiting)) {
			r.Fail("the proposed change has an amendment that is not waiting")
			break
		}
		change.Amendments = append(change.Amendments, a.waiting[place])
	}
	return change
}

func readTimes(r *wire.Reader) map[uint64]int64 {
	times := map[uint64]int64{}
	for range r.Count(math.MaxInt) {
		key := r.Uvarint()
		times[key] = int64(r.Uvarint())
	}
	return times
}
