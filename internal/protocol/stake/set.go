package stake

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Set is a bitmap of validators: validator i is bit i%8 of byte i/8, counted
// from the least significant. Its last byte is never zero, so equal sets have
// equal bytes. The zero Set is empty.
type Set []byte

// SetOf returns the set of the given validators.
func SetOf(validators ...Index) (set Set) {
	for _, validator := range validators {
		set.Add(validator)
	}
	return set
}

// Add puts a validator into the set.
func (s *Set) Add(validator Index) {
	s.grow(int(validator/8) + 1)
	(*s)[validator/8] |= 1 << (validator % 8)
}

// AddAll puts all of other into the set.
func (s *Set) AddAll(other Set) {
	s.grow(len(other))
	for i, members := range other {
		(*s)[i] |= members
	}
}

func (s *Set) grow(size int) {
	if size > len(*s) {
		*s = append(*s, make([]byte, size-len(*s))...)
	}
}

// Has reports whether a validator is in the set.
func (s Set) Has(validator Index) bool {
	return int(validator/8) < len(s) && s[validator/8]&(1<<(validator%8)) != 0
}

// HasAll reports whether every member of other is in the set.
func (s Set) HasAll(other Set) bool {
	for i, members := range other {
		if i >= len(s) || members&^s[i] != 0 {
			return false
		}
	}
	return true
}

// Shared yields the validators that are in both sets, in rising order. It is quick to find that there are none.
func (s Set) Shared(other Set) iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for i, size := 0, min(len(s), len(other)); i < size; i++ {
			for i+8 < size && binary.LittleEndian.Uint64(s[i:])&binary.LittleEndian.Uint64(other[i:]) == 0 {
				i += 8
			}
			for members := s[i] & other[i]; members != 0; members &= members - 1 {
				if !yield(Index(i*8 + bits.TrailingZeros8(members))) {
					return
				}
			}
		}
	}
}

// Len returns the number of validators in the set.
func (s Set) Len() (count int) {
	for _, members := range s {
		count += bits.OnesCount8(members)
	}
	return count
}

// Within reports whether every member is one of the first count validators.
func (s Set) Within(count int) bool {
	return len(s) == 0 || (len(s)-1)*8+bits.Len8(s[len(s)-1]) <= count
}

// All yields the members in rising order.
func (s Set) All() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for i, members := range s {
			for ; members != 0; members &= members - 1 {
				if !yield(Index(i*8 + bits.TrailingZeros8(members))) {
					return
				}
			}
		}
	}
}

// Append appends the set's encoding.
func (s Set) Append(out []byte) []byte { return wire.AppendBytes(out, []byte(s)) }

// ReadSet reads what Append wrote.
func ReadSet(r *wire.Reader) Set {
	set := r.Bytes(MaxValidators / 8)
	if len(set) == 0 {
		return nil
	}
	if set[len(set)-1] == 0 {
		r.Fail("bitmap ends in a zero byte")
		return nil
	}
	return slices.Clone(set)
}
