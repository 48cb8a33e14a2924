// Package curvelanes adds up multiples of points on Ed25519's curve, with eight field operations in each instruction.
// That is most of the work of checking many signatures together. It needs AVX-512 IFMA: see Available.
//
// It handles only public values, and does not run in constant time. journal/hot-path.md has the figures.
//
// A factor is written with 32 odd digits from -15 to 15, in base 16, so a point needs a table of just eight multiples.
// Those fit in one vector, from which one instruction picks the multiples for eight digits. A sum keeps a running total
// for each digit's place, and only its end has any doubling.
package curvelanes

import "math/big"

const (
	digitBits, digits = 4, 32
	// vectors is how many vectors hold one total for each digit's place.
	vectors = digits / lanes
)

// A table has a point's multiples 1, 3, ... 15 in its lanes.
type table struct {
	addend
	minusT element
}

// tablesOf returns the table of each lane's point.
func tablesOf(p point) (tables [lanes]table) {
	twice := p
	twice.double()
	step := twice.addend()
	for multiple := range lanes {
		if multiple > 0 {
			p.add(&step)
		}
		all := table{addend: p.addend()}
		all.minusT.negate(&all.t)
		for lane := range tables {
			own := &tables[lane]
			own.sum.setLane(multiple, &all.sum, lane)
			own.difference.setLane(multiple, &all.difference, lane)
			own.z.setLane(multiple, &all.z, lane)
			own.t.setLane(multiple, &all.t, lane)
			own.minusT.setLane(multiple, &all.minusT, lane)
		}
	}
	return tables
}

// A Fixed is a point that is used again and again, with the tables of itself and of 2^128 times itself.
type Fixed struct{ low, high table }

// NewFixed returns nil unless the bytes encode a point, under the rules of ZIP-215.
func NewFixed(encoded [32]byte) *Fixed {
	points, valid := decode([][32]byte{encoded})
	if !valid {
		return nil
	}
	p := points[0]
	fixed := &Fixed{low: tablesOf(p)[0]}
	for range digits * digitBits {
		p.double()
	}
	fixed.high = tablesOf(p)[0]
	return fixed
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

// AddEncoded adds each point times its factor, which must be odd. It reports false, and adds nothing, unless all the
// points are valid under the rules of ZIP-215. It writes each point's x to its place in xs, if that has one.
func (s *Sum) AddEncoded(encoded [][32]byte, factors [][16]byte, xs []*[32]byte) bool {
	points, valid := decode(encoded)
	for i, x := range xs {
		if valid && x != nil {
			*x = points[i/lanes].x.reduced(i % lanes).bytes()
		}
	}
	for i := 0; valid && i < len(points); i++ {
		tables := tablesOf(points[i])
		for lane, factor := range factors[i*lanes : min((i+1)*lanes, len(factors))] {
			recode(factor[:])
			s.add(&tables[lane], &factor)
		}
	}
	return valid
}

// Order is that of the base point.
var Order = number("7237005577332262213973186563042994240857116359379907606001950938285454250989")

var order = littleEndian(Order)

// AddFixed adds a point times a factor that is below 2^255.
func (s *Sum) AddFixed(p *Fixed, factor [32]byte) {
	if factor[0]%2 == 0 { // The order is odd, and any point times the order is of small order.
		carry := 0
		for i := range factor {
			carry += int(factor[i]) + int(order[i])
			factor[i], carry = byte(carry), carry>>8
		}
	}
	recode(factor[:])
	s.add(&p.low, (*[16]byte)(factor[:16]))
	s.add(&p.high, (*[16]byte)(factor[16:]))
}

// recode turns an odd number f of n bits into (f + 2^n - 1) / 2. Each four bits b of that stand for f's digit 2b - 15.
func recode(factor []byte) {
	above := byte(1)
	for i := len(factor) - 1; i >= 0; i-- {
		factor[i], above = factor[i]>>1|above<<7, factor[i]&1
	}
}

func (s *Sum) add(t *table, recoded *[16]byte) {
	var chosen addend
	var choices [lanes]uint64
	for v := range s.totals {
		for lane := range choices {
			// The negative digits count down to -1, which is in lane 0 of the negated table.
			b := recoded[(vectors*lane+v)/2] >> (v % 2 * digitBits) & 15
			choices[lane] = uint64(b ^ (1-b>>3)*7)
		}
		pick(&chosen.sum, &t.difference, &t.sum, &choices)
		pick(&chosen.difference, &t.sum, &t.difference, &choices)
		pick(&chosen.z, &t.z, &t.z, &choices)
		pick(&chosen.t, &t.minusT, &t.t, &choices)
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
