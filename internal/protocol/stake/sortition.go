package stake

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A Seed determines a draw.
type Seed [sha256.Size]byte

// Seeds gives one seed after another, none of which reveals First or any other.
type Seeds struct {
	First Seed
	count uint64
}

// Next returns a seed that has not been given before.
func (s *Seeds) Next() Seed {
	s.count++
	return sha256.Sum256(binary.BigEndian.AppendUint64(s.First[:], s.count))
}

// draws is a stream of numbers that any language can reproduce: SHA-256 of the
// seed and a counter, cut into big-endian 64-bit words.
type draws struct {
	seed   Seed
	count  uint64
	digest [sha256.Size]byte
}

// below returns the next word scaled to [0, limit).
func (d *draws) below(limit uint64) uint64 {
	const wordsPerDigest = sha256.Size / 8
	if d.count%wordsPerDigest == 0 {
		var input [len(d.seed) + 8]byte
		copy(input[:], d.seed[:])
		binary.BigEndian.PutUint64(input[len(d.seed):], d.count/wordsPerDigest)
		d.digest = sha256.Sum256(input[:])
	}
	word := binary.BigEndian.Uint64(d.digest[d.count%wordsPerDigest*8:])
	d.count++
	scaled, _ := bits.Mul64(word, limit)
	return scaled
}

func (d *draws) shuffle(validators []Index) []Index {
	for i := len(validators) - 1; i > 0; i-- {
		j := d.below(uint64(i + 1))
		validators[i], validators[j] = validators[j], validators[i]
	}
	return validators
}

// Draw picks one of the given validators, with a chance proportional to its stake.
func (t *Table) Draw(seed Seed, validators []Index) Index {
	point := (&draws{seed: seed}).below(t.Sum(SetOf(validators...)))
	for ; point >= t.stakes[validators[0]]; validators = validators[1:] {
		point -= t.stakes[validators[0]]
	}
	return validators[0]
}

// Order draws all the given validators one after another, each time with a
// chance proportional to stake among those that are left.
func (t *Table) Order(seed Seed, validators []Index) []Index {
	stream := draws{seed: seed}
	order := slices.Clone(validators)
	left := t.Sum(SetOf(order...))
	for next := range order {
		drawn := next
		for point := stream.below(left); point >= t.stakes[order[drawn]]; drawn++ {
			point -= t.stakes[order[drawn]]
		}
		order[next], order[drawn] = order[drawn], order[next]
		left -= t.stakes[order[next]]
	}
	return order
}

// A Committee is a sample of the stake, in which a member may hold many seats.
type Committee struct {
	seats []uint16 // by validator; a map of the members would take five times as much
	total uint64
}

// Committee draws a committee. It lays the validators' stakes end to end in a random order, marks as many evenly spaced
// points along them as there are seats, and gives each point's seat to the validator whose stake it falls in. Unlike
// independent draws, this gives every validator its fair number of seats to within one, so the committee's absent share
// stays close to the network's. There must be fewer than 65,536 seats.
func (t *Table) Committee(seed Seed, seats uint32) *Committee {
	stream := draws{seed: seed}
	line := stream.shuffle(t.indexes())
	offset := stream.below(t.total)
	committee := &Committee{seats: make([]uint16, slices.Max(line)+1), total: uint64(seats)}
	var passed uint64
	for seat := range committee.total {
		high, low := bits.Mul64(seat, t.total)
		low, carry := bits.Add64(low, offset, 0)
		point, _ := bits.Div64(high+carry, low, committee.total)
		for ; point >= passed+t.stakes[line[0]]; line = line[1:] {
			passed += t.stakes[line[0]]
		}
		committee.seats[line[0]]++
	}
	return committee
}

// Total returns the number of seats.
func (c *Committee) Total() uint64 { return c.total }

// Of returns a validator's seats.
func (c *Committee) Of(validator Index) uint64 {
	if uint64(validator) >= uint64(len(c.seats)) {
		return 0
	}
	return uint64(c.seats[validator])
}

// WeightOf implements Scale.
func (c *Committee) WeightOf(validator Index) Weight { return Both(c.Of(validator)) }

// IsQuorum reports whether validators hold more than two-thirds of the seats.
func (c *Committee) IsQuorum(validators Set) bool {
	return Weigh(c, validators).Old >= Quorum(c.total)
}
