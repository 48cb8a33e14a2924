package equation

import (
	"math"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// factorBits is the size of a term's factor, with its sign.
const factorBits = 64

// A sum adds up multiples of points by Pippenger's method, with the library's addition. It doesn't run in constant time.
//
// It is for the nonces, since curve25519-voi can't make a point from a hint, and edwards25519's own sum has no buckets.
type sum struct {
	terms []term
	// buckets[d] collects the points whose digit in the present window is ±(d+1).
	buckets []partial
}

type term struct {
	point  *edwards25519.Point
	factor int64
}

func (s *sum) total() *edwards25519.Point {
	width, total := bestWidth(len(s.terms)), edwards25519.NewIdentityPoint()
	s.buckets = slices.Grow(s.buckets[:0], 1<<(width-1))[:1<<(width-1)]
	for shift := (factorBits - 1) / width * width; shift >= 0; shift -= width {
		for range width {
			total.Double(total)
		}
		if window := s.window(shift, width); window.isSet {
			total.Add(total, &window.point)
		}
	}
	return total
}

// bestWidth returns the bits of a window that make the fewest additions.
func bestWidth(terms int) (best int) {
	least := math.MaxInt
	for width := 2; width <= 13; width++ {
		if additions := (factorBits + width - 1) / width * (terms + 1<<(width-1)); additions < least {
			best, least = width, additions
		}
	}
	return best
}

// window adds up each point times one digit of its factor.
func (s *sum) window(shift, width int) (total partial) {
	for i := range s.buckets {
		s.buckets[i].isSet = false
	}
	for _, t := range s.terms {
		if d := digit(t.factor, shift, width); d > 0 {
			s.buckets[d-1].add(t.point)
		} else if d < 0 {
			s.buckets[-d-1].subtract(t.point)
		}
	}
	var above partial
	for i := len(s.buckets) - 1; i >= 0; i-- {
		if s.buckets[i].isSet {
			above.add(&s.buckets[i].point)
		}
		if above.isSet {
			total.add(&above.point)
		}
	}
	return total
}

// digit is Booth's: a window's bits as a signed number, and the bit below them. It is within ±2^(width-1).
func digit(factor int64, shift, width int) int64 {
	signed := factor >> shift << (factorBits - width) >> (factorBits - width)
	return signed + int64(uint64(factor)<<1>>shift&1)
}

// A partial is a total that may still be empty, which saves its first addition.
type partial struct {
	point edwards25519.Point
	isSet bool
}

func (p *partial) add(other *edwards25519.Point) {
	if p.isSet {
		p.point.Add(&p.point, other)
	} else {
		p.point, p.isSet = *other, true
	}
}

func (p *partial) subtract(other *edwards25519.Point) {
	if p.isSet {
		p.point.Subtract(&p.point, other)
	} else {
		p.point.Negate(other)
		p.isSet = true
	}
}

// decode sets p to an encoded point, and reports whether there is one. A y has only two x, of which the encoding's top bit
// picks one. So a hint that is on the curve, and has that bit, is the very x that the square root would give.
func decode(p *edwards25519.Point, encoded *[32]byte, hint *Hint) bool {
	if hint != nil {
		var x, y, one, product field.Element
		_, _ = x.SetBytes(hint[:]) // Neither can fail: the size is right.
		_, _ = y.SetBytes(encoded[:])
		if x.IsNegative() == int(encoded[31]>>7) {
			if _, err := p.SetExtendedCoordinates(&x, &y, one.One(), product.Multiply(&x, &y)); err == nil {
				return true
			}
		}
	}
	_, err := p.SetBytes(encoded[:])
	return err == nil
}
