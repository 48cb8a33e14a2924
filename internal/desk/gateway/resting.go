package gateway

import (
	"encoding/binary"
	"os"
	"runtime/debug"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A new gateway may find a million trades open, and an entry takes three times the memory of its instruction. So the entry
// of such a trade rests, as a few bytes, until something first asks for it by name.

// collectSoonerFor has the process collect its garbage sooner if it is to hold very many trades. Those last, and by default
// as much again may be garbage. With a million, that takes the peak from 530 MB to under 400.
func collectSoonerFor(trades int) {
	const many, percent = 1 << 17, 40
	if trades > many && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// entry returns the entry that has a name, or nil.
func (s *state) entry(name string) *entry {
	if packed := s.Resting.rows[name]; packed != nil {
		s.setEntry(name, unpack(*packed))
	}
	return s.Entries.rows[name]
}

// rest packs an entry that is known only from the list of open trades. Those stay awake that are looked for without their
// names: the linked ones, and the member's own sides that may yet match each other.
func (s *state) rest(name string) {
	e := s.Entries.rows[name]
	if e == nil || name == s.Progress.HalfMatched || s.linked[name] != (instruction.Links{}) || isTwoSided(e.instruction()) && !isMatched(e.Outcome) {
		return
	}
	s.setEntry(name, nil)
	s.Entries.forget(name)
	s.Resting.load(name, new(e.pack()))
}

func (e *entry) pack() []byte {
	var room [256]byte
	b := wire.AppendBool(wire.AppendBool(append(room[:0], byte(e.Outcome), byte(e.Held), byte(e.Cancelling)), e.Opened), e.HasMoved)
	b = wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(b, e.Serial), e.SellersAmount), e.MatchedWith)
	return append(make([]byte, 0, len(b)+len(e.Body)), append(b, e.Body...)...)
}

func unpack(packed []byte) *entry {
	r, e := wire.NewReader(packed), &entry{Listed: true}
	e.Outcome, e.Held, e.Cancelling = instruction.Outcome(r.Byte()), instruction.Sides(r.Byte()), instruction.Sides(r.Byte())
	e.Opened, e.HasMoved, e.Serial, e.SellersAmount = r.Bool(), r.Bool(), r.Uvarint(), r.Uvarint()
	e.MatchedWith = string(r.Bytes(instruction.MaxSize))
	e.Body = r.Take(r.Remaining())
	return e
}
