package curvelanes

import "encoding/binary"

const (
	lanes    = 8
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// fold is what 2^255 comes to, modulo the prime p = 2^255 - 19.
	fold = 19
)

// An element is a number modulo p in each lane, as five limbs from the lowest. Every limb is below 2^51 + 2^15, so it
// fits the 52 bits of the multiplier.
type element [len(limbs{})][lanes]uint64

// limbs are one lane of an element.
type limbs [5]uint64

func constant(decimal string) (e element) {
	for lane := range lanes {
		e.setBytes(lane, new(littleEndian(number(decimal))))
	}
	return e
}

// setBytes ignores the top bit.
func (e *element) setBytes(lane int, b *[32]byte) {
	for i := range e {
		start := min(i*limbBits/8, len(b)-8)
		e[i][lane] = binary.LittleEndian.Uint64(b[start:]) >> (i*limbBits - 8*start) & limbMask
	}
}

func (e *element) setLane(lane int, from *element, itsLane int) {
	lane, itsLane = lane&(lanes-1), itsLane&(lanes-1) // This spares the checks of bounds.
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = from[0][itsLane], from[1][itsLane], from[2][itsLane], from[3][itsLane], from[4][itsLane]
}

// reduced returns the one form of a lane that is below p.
func (e *element) reduced(lane int) (out limbs) {
	// The lane is below 2p. It is at least p just if adding 19 to it carries into the bit 255.
	carry := uint64(fold)
	for i := range e {
		carry = (e[i][lane] + carry) >> limbBits
	}
	carry *= fold
	for i := range e {
		carry += e[i][lane]
		out[i], carry = carry&limbMask, carry>>limbBits
	}
	return out
}

// bytes takes limbs that are reduced.
func (l limbs) bytes() (out [32]byte) {
	for i := range 4 {
		spent := i * (64 - limbBits)
		binary.LittleEndian.PutUint64(out[8*i:], l[i]>>spent|l[i+1]<<(limbBits-spent))
	}
	return out
}

func (e *element) double(a *element) { sumAndDifference(e, new(element), a, a) }
func (e *element) negate(a *element) { sumAndDifference(new(element), e, &element{}, a) }

func (e *element) negateLane(lane int) {
	var negated element
	negated.negate(e)
	e.setLane(lane, &negated, lane)
}

// together are elements that take the same steps in turn. One alone would keep the multiplier waiting for its last result.
type together [4]element

// step squares each of the first few so many times, and then multiplies it by another.
func (all *together) step(count, squarings int, by *together) {
	for range squarings {
		for i := range count {
			multiply(&all[i], &all[i], &all[i])
		}
	}
	for i := range count {
		multiply(&all[i], &all[i], &by[i])
	}
}

// raiseForRoot raises the first few to the power (p-5)/8, which in binary is 250 ones, a zero and a one.
func (all *together) raiseForRoot(count int) {
	const ones = 250
	base := *all
	for bit := 6; bit >= 0; bit-- { // The exponent is so far ones>>(bit+1) ones.
		all.step(count, ones>>(bit+1), new(*all))
		if ones>>bit&1 == 1 {
			all.step(count, 1, &base)
		}
	}
	all.step(count, 2, &base)
}
