// Package curvelanes adds up multiples of points on Ed25519's curve, with eight field operations in each instruction.
// That is most of the work of checking many signatures together. It needs AVX-512 IFMA: see Available.
//
// It handles only public values, and does not run in constant time. journal/hot-path.md has the figures.
//
// A factor is written with 16 odd digits from -15 to 15, in base 16, so a point needs a table of just eight multiples.
// Those fit in one vector, from which one instruction picks the multiples for eight digits. A sum keeps a running total
// for each digit's place, and only its end has any doubling.
package curvelanes

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

const (
	digitBits, digits = 4, 16
	// vectors is how many vectors hold one total for each digit's place.
	vectors = digits / lanes
)

// A table has a point's multiples 1, 3, ... 15 in its lanes.
type table = addend

// fillTables makes the table of each lane's point.
func fillTables(tables *[lanes]table, p point) {
	var step addend
	twice := p
	twice.double()
	step.set(&twice)
	for multiple := range tables {
		if multiple > 0 {
			p.add(&step)
		}
		tables[multiple].set(&p)
	}
	transpose(tables)
}

// A Fixed is a point that is used again and again. It has a table for each word of a factor: of itself, of 2^64 times
// itself, and so on.
type Fixed [4]table

// NewFixed returns nil unless the bytes encode a point, under the rules of ZIP-215.
func NewFixed(encoded [32]byte) *Fixed {
	points, valid := decode(new([len(together{})]point), [][32]byte{encoded})
	if !valid {
		return nil
	}
	var tables [lanes]table
	p, powers := points[0], points[0]
	for word := 1; word < len(Fixed{}); word++ {
		for range digits * digitBits {
			p.double()
		}
		powers.setLane(word, &p, 0)
	}
	fillTables(&tables, powers)
	return new(Fixed(tables[:]))
}

// A Sum is a sum of multiples of points, up to a point of small order. Factors are little-endian.
type Sum struct {
	// totals[v] has in its lane l the total for the digit vectors×l + v.
	totals [vectors]point
}

// NewSum returns the sum of nothing.
func NewSum() (s Sum) {
	for v := range s.totals {
		s.totals[v] = point{y: one, z: one}
	}
	return s
}

// AddEncoded adds each point times its factor, which must be odd. It reports false, and spoils the sum, unless all the
// points are valid under the rules of ZIP-215.
func (s *Sum) AddEncoded(encoded [][32]byte, factors []uint64) bool {
	var room [len(together{})]point
	var tables [lanes]table
	for first := 0; first < len(encoded); first += mostDecoded {
		end := min(first+mostDecoded, len(encoded))
		points, valid := decode(&room, encoded[first:end])
		if !valid {
			return false
		}
		for i, factor := range factors[first:end] {
			if i%lanes == 0 {
				fillTables(&tables, points[i/lanes])
			}
			s.add(&tables[i%lanes], recode(factor, 1))
		}
	}
	return true
}

// Order is that of the base point.
var Order = number("7237005577332262213973186563042994240857116359379907606001950938285454250989")

var order = littleEndian(Order)

// AddFixed adds a point times a factor that is below 2^255.
func (s *Sum) AddFixed(p *Fixed, factor [32]byte) {
	var words [len(p) + 1]uint64
	// An even factor has the order added. That is odd, and any point times the order is of small order.
	isEven, carry := uint64(1-factor[0]%2), uint64(0)
	for i := range p {
		words[i], carry = bits.Add64(binary.LittleEndian.Uint64(factor[8*i:]), isEven*binary.LittleEndian.Uint64(order[8*i:]), carry)
	}
	words[len(p)] = 1
	for i := range p {
		s.add(&p[i], recode(words[i], words[i+1]))
	}
}

// recode turns an odd number f of n bits into (f + 2^n - 1) / 2, a word at a time. It takes the word above too, which for
// the highest is 1. Each four bits b of the result stand for f's digit 2b - 15.
func recode(word, above uint64) uint64 { return word>>1 | above<<63 }

func (s *Sum) add(t *table, recoded uint64) {
	const eachByte = 0x0101010101010101
	var chosen addend
	for v := range s.totals {
		b := recoded >> (v * digitBits) & (15 * eachByte)
		choose(&chosen, t, b^(^b>>3&eachByte)*7) // The negative digits count down to -1, which is lane 0's negative.
		s.totals[v].add(&chosen)
	}
}

// IsSmallOrder reports whether eight times the sum is the identity.
func (s *Sum) IsSmallOrder() bool {
	total := s.totals[vectors-1]
	for v := vectors - 2; v >= 0; v-- {
		total.shiftAndAdd(digitBits, &s.totals[v])
	}
	for apart := 1; apart < lanes; apart *= 2 { // Lane 0 takes in lane 1, then lane 2, which has taken in 3, and so on.
		lower := total
		total.moveDown(apart)
		total.shiftAndAdd(apart*vectors*digitBits, &lower)
	}
	for range 3 {
		total.double()
	}
	return total.x.reduced(0) == limbs{} && total.y.reduced(0) == total.z.reduced(0) && total.z.reduced(0) != limbs{}
}

func number(decimal string) *big.Int {
	n, _ := new(big.Int).SetString(decimal, 10)
	return n
}

func littleEndian(n *big.Int) (out [32]byte) {
	for i, b := range n.FillBytes(make([]byte, len(out))) {
		out[len(out)-1-i] = b
	}
	return out
}
