// Package equation checks many Ed25519 signatures at once, under ZIP-215.
//
// A signature (R, s) by the key A is right if R + kA − sB has small order, where k is its challenge. An equation adds
// those up, each times a random z of 128 bits, so that wrong ones can't cancel out.
//
// The library's own batch multiplies a key once for each of its signatures, which is two-thirds of the multiplying. But
// there are only so many signers. Here each key has one term, whose factor is the sum of its signatures' zk.
package equation

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
)

// An Equation is some signatures that pass or fail together.
type Equation struct {
	// nonces has each signature's R, and weights its z.
	nonces  [][32]byte
	weights [][16]byte
	// keys has each key once, at the index that places gives. factors goes with it. They and base, which is the sum of
	// all zs, are reduced only at the end.
	keys    []*Key
	factors []big.Int
	places  map[*Key]int
	base    big.Int

	random *rand.ChaCha8
	// These only keep their memory.
	weight, term, product big.Int
}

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
	e.nonces, e.weights, e.keys, e.factors = e.nonces[:0], e.weights[:0], e.keys[:0], e.factors[:0]
	e.base.SetUint64(0)
	equations.Put(e)
}

// Add takes a signature of 64 bytes. It reports false, and adds nothing, if its s is out of range.
func (e *Equation) Add(key *Key, challenge *Challenge, signature []byte) bool {
	if !scalar.ScMinimalVartime(signature[32:]) {
		return false
	}
	var weight [16]byte
	e.random.Read(weight[:])
	weight[0] |= 1

	place, known := e.places[key]
	if !known {
		place, e.places[key] = len(e.keys), len(e.keys)
		e.keys, e.factors = append(e.keys, key), slices.Grow(e.factors, 1)[:place+1]
		e.factors[place].SetUint64(0)
	}
	setLittleEndian(&e.weight, weight[:])
	e.addWeighted(&e.factors[place], challenge[:])
	e.addWeighted(&e.base, signature[32:])
	e.nonces, e.weights = append(e.nonces, [32]byte(signature)), append(e.weights, weight)
	return true
}

func (e *Equation) addWeighted(sum *big.Int, term []byte) {
	sum.Add(sum, e.product.Mul(setLittleEndian(&e.term, term), &e.weight))
}

func setLittleEndian(n *big.Int, bytes []byte) *big.Int {
	reversed := make([]byte, 0, sha512.Size)
	for end := len(bytes); end > 0; end -= 8 {
		reversed = binary.BigEndian.AppendUint64(reversed, binary.LittleEndian.Uint64(bytes[end-8:]))
	}
	return n.SetBytes(reversed)
}

// reduced returns a factor modulo the base point's order, in little-endian bytes.
func (e *Equation) reduced(factor *big.Int) (out [scalar.ScalarSize]byte) {
	e.product.DivMod(factor, curvelanes.Order, &e.term)
	slices.Reverse(e.term.FillBytes(out[:]))
	return out
}

func (e *Equation) baseFactor() [scalar.ScalarSize]byte { return e.reduced(e.weight.Neg(&e.base)) }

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
func (e *Equation) Holds() bool {
	if !curvelanes.Available {
		return e.holdsByLibrary()
	}
	sum := curvelanes.NewSum()
	if !sum.AddEncoded(e.nonces, e.weights) {
		return false
	}
	for i, key := range e.keys {
		sum.AddFixed(key.fixed, e.reduced(&e.factors[i]))
	}
	sum.AddFixed(fixedBasePoint(), e.baseFactor())
	return sum.IsSmallOrder()
}

// holdsByLibrary takes three times as long.
func (e *Equation) holdsByLibrary() bool {
	nonces, weights := make([]curve.EdwardsPoint, len(e.nonces)), make([]scalar.Scalar, len(e.nonces))
	for i := range nonces {
		if _, err := nonces[i].SetCompressedY((*curve.CompressedEdwardsY)(&e.nonces[i])); err != nil {
			return false
		}
		_, _ = weights[i].SetBits(append(e.weights[i][:], make([]byte, 16)...)) // Can't fail: the size is right.
	}
	scalarOf := func(reduced [scalar.ScalarSize]byte) *scalar.Scalar {
		s, _ := scalar.NewFromBits(reduced[:]) // Can't fail: the size is right.
		return s
	}
	keys, factors := []*curve.ExpandedEdwardsPoint{expandedBasePoint()}, []*scalar.Scalar{scalarOf(e.baseFactor())}
	for i, key := range e.keys {
		keys, factors = append(keys, key.expanded), append(factors, scalarOf(e.reduced(&e.factors[i])))
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(factors, keys, pointersTo(weights), pointersTo(nonces)).IsSmallOrder()
}

func pointersTo[T any](values []T) []*T {
	pointers := make([]*T, len(values))
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}
