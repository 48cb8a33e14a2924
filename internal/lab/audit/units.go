package audit

import (
	"math/big"
	"math/bits"
)

// units is a signed integer of 128 bits, in which no sum of rows can wrap. A big.Int would take three times the
// memory, and the books may hold tens of millions.
type units struct {
	high int64
	low  uint64
}

func whole(count uint64) units { return units{low: count} }

func (a units) plus(b units) units {
	low, carry := bits.Add64(a.low, b.low, 0)
	return units{a.high + b.high + int64(carry), low}
}

func (a units) minus(b units) units {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	return units{a.high - b.high - int64(borrow), low}
}

func (a units) isBelow(b units) bool { return a.minus(b).high < 0 }

func (a units) String() string { return a.big().String() }

func (a units) big() *big.Int {
	value := new(big.Int).Lsh(big.NewInt(a.high), 64)
	return value.Add(value, new(big.Int).SetUint64(a.low))
}
