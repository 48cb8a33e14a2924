// Package equation checks many Ed25519 signatures at once, under ZIP-215.
//
// A signature (R, s) by the key A is right if R + kA − sB has small order, where k is its challenge. An equation adds
// those up, each times a secret random z of at least 64 bits, so wrong ones cancel out with odds of 1 in 2^64. Nobody can
// try that offline. Each key has one term, whose factor is the sum of its signatures' zk. journal/signature-hints.md has
// the figures.
package equation

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
)

// An Equation is some signatures that pass or fail together.
type Equation struct {
	// nonces has each signature's R, weights its z, and hints its hint or nil.
	nonces  [][32]byte
	weights [][16]byte
	hints   []*Hint
	// keys has each key once, at the index that places gives. factors goes with it. They and base, which is the sum of
	// all zs, are reduced only at the end.
	keys    []*Key
	factors []big.Int
	places  map[*Key]int
	base    big.Int

	random *rand.ChaCha8
	// These only keep their memory.
	weight, term, product big.Int
	points                []edwards25519.Point
	sum                   sum
}

// A Hint is the x of a signature's R, which takes half of a check's time to compute and a twentieth to confirm. It needs no
// trust: a wrong one costs that time, and changes no verdict.
type Hint = [32]byte

var equations = sync.Pool{New: func() any {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return &Equation{places: map[*Key]int{}, random: rand.NewChaCha8(seed)}
}}

// New returns one without signatures. Release it.
func New() *Equation { return equations.Get().(*Equation) }

// Release keeps the equation's memory for another. It must not be used again.
func (e *Equation) Release() {
	clear(e.places)
	clear(e.hints)
	e.nonces, e.weights, e.hints, e.keys, e.factors = e.nonces[:0], e.weights[:0], e.hints[:0], e.keys[:0], e.factors[:0]
	e.base.SetUint64(0)
	equations.Put(e)
}

// Add takes a signature of 64 bytes, and a hint or nil. It reports false, and adds nothing, if its s is out of range.
func (e *Equation) Add(key *Key, challenge *Challenge, signature []byte, hint *Hint) bool {
	if setLittleEndian(&e.term, signature[32:]).Cmp(curvelanes.Order) >= 0 {
		return false
	}
	var weight [16]byte
	if e.random.Read(weight[:]); curvelanes.Available {
		weight[0] |= 1
		setLittleEndian(&e.weight, weight[:])
	} else {
		e.weight.SetInt64(shortWeight(&weight))
	}
	e.addWeighted(&e.base)

	place, known := e.places[key]
	if !known {
		place, e.places[key] = len(e.keys), len(e.keys)
		e.keys, e.factors = append(e.keys, key), slices.Grow(e.factors, 1)[:place+1]
		e.factors[place].SetUint64(0)
	}
	setLittleEndian(&e.term, challenge[:])
	e.addWeighted(&e.factors[place])
	e.nonces, e.weights, e.hints = append(e.nonces, [32]byte(signature)), append(e.weights, weight), append(e.hints, hint)
	return true
}

// shortWeight is the z without the lanes, which take an odd one of 128 bits.
func shortWeight(weight *[16]byte) int64 { return int64(binary.LittleEndian.Uint64(weight[:])) }

func (e *Equation) addWeighted(sum *big.Int) { sum.Add(sum, e.product.Mul(&e.term, &e.weight)) }

func setLittleEndian(n *big.Int, bytes []byte) *big.Int {
	reversed := make([]byte, 0, sha512.Size)
	for end := len(bytes); end > 0; end -= 8 {
		reversed = binary.BigEndian.AppendUint64(reversed, binary.LittleEndian.Uint64(bytes[end-8:]))
	}
	return n.SetBytes(reversed)
}

// reduced returns a factor modulo the base point's order, in little-endian bytes.
func (e *Equation) reduced(factor *big.Int) (out [32]byte) {
	e.product.DivMod(factor, curvelanes.Order, &e.term)
	slices.Reverse(e.term.FillBytes(out[:]))
	return out
}

func (e *Equation) baseFactor() [32]byte { return e.reduced(e.weight.Neg(&e.base)) }

// A Key is a public key with the tables that speed up checks: those of the lanes, or else the library's. Making one
// takes as long as checking twenty signatures, so keep it.
type Key struct {
	Encoded  [32]byte
	fixed    *curvelanes.Fixed
	expanded *curve.ExpandedEdwardsPoint
}

// NewKey fails unless the bytes are a point on the curve.
func NewKey(encoded [32]byte) (*Key, error) {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
	switch {
	case err != nil:
		return nil, err
	case curvelanes.Available:
		return &Key{Encoded: encoded, fixed: curvelanes.NewFixed(encoded)}, nil
	}
	return &Key{Encoded: encoded, expanded: curve.NewExpandedEdwardsPoint(point)}, nil
}

// A Challenge is the hash of a signature's R, a key and a message, as RFC 8032 defines it.
type Challenge = [sha512.Size]byte

// Challenge returns that of a signature by this key.
func (k *Key) Challenge(signature, message []byte) Challenge {
	return sha512.Sum512(append(append(append(make([]byte, 0, 288), signature[:32]...), k.Encoded[:]...), message...))
}

var (
	fixedBasePoint    = sync.OnceValue(func() *curvelanes.Fixed { return curvelanes.NewFixed(*curve.ED25519_BASEPOINT_COMPRESSED) })
	expandedBasePoint = sync.OnceValue(func() *curve.ExpandedEdwardsPoint {
		return curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
	})
)

// Holds reports whether all the signatures are right.
func (e *Equation) Holds() bool { return e.holds(false) }

// HoldsAndHints is Holds, and if that is true it has overwritten each hint with the right one.
func (e *Equation) HoldsAndHints() bool { return e.holds(true) }

func (e *Equation) holds(writesHints bool) bool {
	if curvelanes.Available {
		return e.holdsInLanes(writesHints)
	}
	e.points, e.sum.terms = slices.Grow(e.points[:0], len(e.nonces))[:len(e.nonces)], e.sum.terms[:0]
	for i, hint := range e.hints {
		if !decode(&e.points[i], &e.nonces[i], hint) {
			return false
		}
		if writesHints && hint != nil {
			x, _, _, _ := e.points[i].ExtendedCoordinates() // Its z is 1.
			*hint = Hint(x.Bytes())
		}
		e.sum.terms = append(e.sum.terms, term{&e.points[i], shortWeight(&e.weights[i])})
	}
	total, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(e.sum.total().Bytes()))
	return err == nil && total.Add(total, e.sumOfKeys()).IsSmallOrder()
}

// sumOfKeys includes the base point's term.
func (e *Equation) sumOfKeys() *curve.EdwardsPoint {
	const mostAtOnce = 190 // With more the library ignores the keys' tables, and takes twice as long.
	scalarOf := func(reduced [32]byte) *scalar.Scalar {
		s, _ := scalar.NewFromBits(reduced[:]) // Can't fail: the size is right.
		return s
	}
	keys, factors := []*curve.ExpandedEdwardsPoint{expandedBasePoint()}, []*scalar.Scalar{scalarOf(e.baseFactor())}
	for i, key := range e.keys {
		keys, factors = append(keys, key.expanded), append(factors, scalarOf(e.reduced(&e.factors[i])))
	}
	total := curve.NewEdwardsPoint()
	for first := 0; first < len(keys); first += mostAtOnce {
		end := min(first+mostAtOnce, len(keys))
		total.Add(total, new(curve.EdwardsPoint).ExpandedMultiscalarMulVartime(factors[first:end], keys[first:end], nil, nil))
	}
	return total
}

// holdsInLanes reads no hint, since eight square roots at once take as little time.
func (e *Equation) holdsInLanes(writesHints bool) bool {
	sum, xs := curvelanes.NewSum(), []*Hint(nil)
	if writesHints {
		xs = e.hints
	}
	if !sum.AddEncoded(e.nonces, e.weights, xs) {
		return false
	}
	for i, key := range e.keys {
		sum.AddFixed(key.fixed, e.reduced(&e.factors[i]))
	}
	sum.AddFixed(fixedBasePoint(), e.baseFactor())
	return sum.IsSmallOrder()
}
