package refs

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

const (
	// longestRanked is the length in bytes of the longest ref that belongs to a series.
	longestRanked = 35
	// stemsPerLength is how many stems of one sender get a series each, for each length of ref.
	stemsPerLength = 16
)

// isRanked reports whether a ref belongs to a series. Refs that clients make up at random begin with a tilde, which
// keeps them from raising any floor.
func isRanked(name Name) bool {
	return len(name.Ref) <= longestRanked && !strings.HasPrefix(name.Ref, "~") && !instruction.IsPetitioner(name.Sender)
}

// stemOf returns what comes before the first of a ranked ref's longest runs of digits, or nothing if it has no digit.
// The stem of "B2-004711-A" is "B2-".
func stemOf(ref string) string {
	var runs uint64 // Bit i says that a run of digits begins at byte i. Each pass below asks for one digit more.
	if len(ref) < 8 {
		var text [8]byte
		copy(text[:], ref)
		runs = digitsIn(text[:])
	}
	for at := 0; len(ref) >= 8 && at < len(ref); at += 8 { // A branch for each byte would be guessed wrongly all through a UUID.
		first := min(at, len(ref)-8)
		runs |= digitsIn([]byte(ref[first:first+8])) << first
	}
	if runs == 0 {
		return ""
	}
	for runs&(runs>>1) != 0 {
		runs &= runs >> 1
	}
	return ref[:bits.TrailingZeros64(runs)]
}

// digitsIn has a bit for each of eight bytes that is a digit.
func digitsIn(text []byte) uint64 {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	word := binary.LittleEndian.Uint64(text) ^ '0'*ones
	return (tops &^ (word&^tops + (0x80-10)*ones | word)) >> 7 * 0x0102040810204080 >> 56
}

// A series is the refs of one sender that have one length and one stem. Its high byte is the length, and its low byte
// the stem's place among those of that length. All later stems share the place stemsPerLength.
type series uint16

func seriesAt(length, place int) series { return series(length<<8 | place) }

func (s series) length() int { return int(s >> 8) }
func (s series) place() int  { return int(s & 0xff) }

// stems has, for each length of ref, the first stems that a sender used. It never changes, and nil has none.
type stems [longestRanked + 1][]string

func (s *stems) ofLength(length int) []string {
	if s == nil {
		return nil
	}
	return s[length]
}

// seriesOf returns the series of a ranked ref. For a new stem that is the series which it would get.
func (s *stems) seriesOf(ref string) series {
	known := s.ofLength(len(ref))
	if place := slices.Index(known, stemOf(ref)); place >= 0 {
		return seriesAt(len(ref), place)
	}
	return seriesAt(len(ref), len(known))
}

// assign is seriesOf for a ref that is being used. It also returns the stems, with the ref's if that has found room.
func (s *stems) assign(ref string) (*stems, series) {
	of, known := s.seriesOf(ref), s.ofLength(len(ref))
	if of.place() < len(known) || len(known) == stemsPerLength {
		return s, of
	}
	more := new(stems)
	if s != nil {
		*more = *s
	}
	more[len(ref)] = append(slices.Clip(known), strings.Clone(stemOf(ref)))
	return more, of
}

// A top is the highest ref of a series, among some refs.
type top struct {
	series series
	text   [longestRanked]byte
}

func (t *top) ref() []byte { return t.text[:t.series.length()] }

// tops has one top for each of some series, in order of series.
type tops []top

func (t tops) search(of series) (at int, found bool) {
	for size := len(t); size > 0; size /= 2 {
		at += (size + 1) / 2 & ((int(t[at+(size-1)/2].series) - int(of)) >> 31)
	}
	return at, at < len(t) && t[at].series == of
}

// reaches reports whether a ref is at or below the top of its series.
func (t tops) reaches(of series, ref string) bool {
	at, found := t.search(of)
	return found && ref <= string(t[at].ref())
}

// raise makes a ref the top of its series, unless that is higher. It changes the list in place.
func (t tops) raise(of series, ref string) tops {
	at, found := t.search(of)
	if !found {
		t = slices.Insert(t, at, top{series: of})
	}
	if ref > string(t[at].ref()) {
		copy(t[at].text[:], ref)
	}
	return t
}
