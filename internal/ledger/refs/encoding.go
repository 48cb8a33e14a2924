package refs

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Parts yields the encoding of all the memory but its keys, which are rows. First come the counts, then each sender
// followed by its pages, then each reservation. A part is valid until the next is yielded. Equal memories have equal parts.
func (m *Memory) Parts() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var buffer []byte
		more := true
		emit := func(part []byte) { buffer, more = part[:0], more && yield(part) }
		emit(wire.AppendUvarints(buffer, m.used, m.reservations.made, uint64(m.places()), uint64(m.reservations.all.Len())))
		for _, s := range m.inOrder() {
			part := s.floors.append(s.stems.append(wire.AppendUvarints(buffer, s.id, s.horizon, s.keys.first, uint64(len(s.full)))))
			if s.on != ownRefs {
				part = append(part, byte(s.on))
			}
			emit(part)
			for _, p := range append(slices.Clip(s.full), s.newest) {
				emit(wire.AppendUvarints(p.tops.append(buffer), p.height, p.used, uint64(p.count)))
			}
		}
		for _, r := range m.reservations.all.All() {
			part := wire.AppendUvarints(buffer, r.number, r.reserver, r.sender, r.bar, uint64(r.until))
			emit(wire.AppendBool(append(part, r.key[:]...), m.reservations.isLive(r)))
		}
	}
}

// append lists each stem after the length of its refs, and ends with a length of 0.
func (s *stems) append(out []byte) []byte {
	for length := range longestRanked + 1 {
		for _, stem := range s.ofLength(length) {
			out = wire.AppendBytes(append(out, byte(length)), stem)
		}
	}
	return append(out, 0)
}

func (t tops) append(out []byte) []byte {
	out = wire.AppendUvarints(out, uint64(len(t)))
	for i := range t {
		out = wire.AppendBytes(append(out, byte(t[i].series.place())), t[i].ref())
	}
	return out
}

// Read starts to load the memory whose Parts are given by successive calls of next. It takes what keys it can from an
// earlier memory of the same chain, for which it counts as a call of Next.
func Read(next func() []byte, earlier *Memory) (*Loader, error) {
	d := decoder{Memory: new(Memory), next: next, earlier: earlier}
	var senders, reservations uint64
	d.part(func(r *wire.Reader) {
		d.used, d.reservations.made, senders, reservations = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	})
	for ; senders > 0 && d.err == nil; senders-- {
		d.sender()
	}
	for ; reservations > 0 && d.err == nil; reservations-- {
		d.part(d.reservation)
	}
	if d.err != nil {
		return nil, fmt.Errorf("the memory of refs: %w", d.err)
	}
	return &Loader{d.Memory, d.lists}, nil
}

type decoder struct {
	*Memory
	earlier *Memory
	lists   []loadingList
	next    func() []byte
	err     error
}

// part reads the next part, unless an earlier one was malformed.
func (d *decoder) part(read func(*wire.Reader)) {
	if d.err == nil {
		r := wire.NewReader(d.next())
		read(r)
		d.err = r.Finish()
	}
}

func (d *decoder) sender() {
	var s *sender
	var id, first, full uint64
	var on shelfNumber
	d.part(func(r *wire.Reader) {
		var read sender
		id, read.horizon, first, full, read.stems, read.floors = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), readStems(r), readTops(r)
		if r.Remaining() > 0 {
			if on = shelfNumber(r.Byte()); on == ownRefs || on >= shelfCount {
				r.Fail("no such shelf")
				on = ownRefs
			}
		}
		if s = d.ownOn(on, id); s.place != uint64(len(d.lists)) {
			r.Fail("a sender is repeated")
		}
		s.horizon, s.stems, s.floors = read.horizon, read.stems, read.floors
	})
	end := first
	for ; full > 0 && d.err == nil; full-- {
		s.full = append(s.full, d.page(&end))
	}
	s.newest, s.keys = d.page(&end), d.earlier.shelves[on].find(id).keys.from(first)
	d.lists = append(d.lists, loadingList{&s.keys, s.keys.end, end})
}

func (d *decoder) page(end *uint64) (p page) {
	d.part(func(r *wire.Reader) {
		p = page{tops: readTops(r), height: r.Uvarint(), used: r.Uvarint(), count: int(min(r.Uvarint(), math.MaxInt32))}
	})
	*end += uint64(p.count)
	return p
}

func (d *decoder) reservation(r *wire.Reader) {
	read := &reservation{number: r.Uvarint(), reserver: r.Uvarint(), sender: r.Uvarint(), bar: r.Uvarint(), until: int64(r.Uvarint())}
	r.Fill(read.key[:])
	d.addReservation(read, r.Bool())
}

func readStems(r *wire.Reader) *stems {
	read := new(stems)
	for length := r.Byte(); length != 0 && r.Err() == nil; length = r.Byte() {
		if length > longestRanked {
			r.Fail("a stem is of refs that are too long")
			break
		}
		read[length] = append(read[length], string(r.Bytes(longestRanked)))
	}
	return read
}

func readTops(r *wire.Reader) (read tops) {
	for range r.Count(longestRanked * (stemsPerLength + 1)) {
		place, ref := r.Byte(), r.Bytes(longestRanked)
		read = read.raise(seriesAt(len(ref), int(place)), string(ref))
	}
	return read
}
