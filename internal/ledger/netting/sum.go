package netting

import (
	"math"
	"math/bits"
)

// A sum of quantities has 128 bits, so no set of legs overflows it.
type sum struct {
	high int64
	low  uint64
}

func sumOf(quantity int64) sum { return sum{quantity >> 63, uint64(quantity)} }

func (s sum) add(other sum) sum {
	low, carry := bits.Add64(s.low, other.low, 0)
	return sum{s.high + other.high + int64(carry), low}
}

func (s sum) plus(quantity int64) sum { return s.add(sumOf(quantity)) }

func (s sum) isNegative() bool { return s.high < 0 }

// clamped returns the nearest quantity whose negative is one too.
func (s sum) clamped() int64 {
	switch {
	case s == sumOf(int64(s.low)):
		return max(int64(s.low), -math.MaxInt64)
	case s.isNegative():
		return -math.MaxInt64
	}
	return math.MaxInt64
}

// exceeds reports whether the sum is more than a quantity that is not negative.
func (s sum) exceeds(quantity int64) bool {
	return s.high > 0 || s.high == 0 && s.low > uint64(quantity)
}
