package instruction

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// An equation checks many Ed25519 signatures at once, under ZIP-215. A signature (R, s) by the key A is right if
// R + kA − sB has small order, where k is its challenge. The equation adds those up, each times a random z of 128 bits, so
// that wrong ones can't cancel out.
//
// The library's own batch multiplies a key once for each of its signatures, which is two-thirds of the multiplying. But
// there are only so many members. Here each key has one term, whose factor is the sum of its signatures' zk.
type equation struct {
	// nonces has each signature's R, and weights its z.
	nonces  []curve.EdwardsPoint
	weights []scalar.Scalar
	// keys has each key once, at the index that places gives. factors goes with it.
	keys    []*curve.ExpandedEdwardsPoint
	factors []scalar.Scalar
	places  map[*verifyingKey]int
	base    scalar.Scalar

	hashed []byte
}

var equations = sync.Pool{New: func() any { return &equation{places: map[*verifyingKey]int{}} }}

// newEquation returns one without signatures. Its memory is used again after release.
func newEquation() *equation { return equations.Get().(*equation) }

func (e *equation) release() {
	clear(e.places)
	*e = equation{nonces: e.nonces[:0], weights: e.weights[:0], keys: e.keys[:0], factors: e.factors[:0], places: e.places, hashed: e.hashed}
	equations.Put(e)
}

// add reports false, and adds nothing, if the signature is not even well formed.
func (e *equation) add(key *verifyingKey, message, signature []byte) bool {
	var nonce curve.EdwardsPoint
	var s, k, z scalar.Scalar
	if _, err := nonce.SetCompressedY((*curve.CompressedEdwardsY)(signature[:32])); err != nil {
		return false
	}
	if _, err := s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	e.hashed = append(append(append(e.hashed[:0], signature[:32]...), key.encoded[:]...), message...)
	challenge, random := sha512.Sum512(e.hashed), [scalar.ScalarSize]byte{}
	rand.Read(random[:16])
	random[0] |= 1
	_, _ = k.SetBytesModOrderWide(challenge[:]) // Neither can fail: the sizes are right.
	_, _ = z.SetBits(random[:])

	place, known := e.places[key]
	if !known {
		place, e.places[key] = len(e.keys), len(e.keys)
		e.keys, e.factors = append(e.keys, key.point), append(e.factors, scalar.Scalar{})
	}
	e.factors[place].Add(&e.factors[place], k.Mul(&k, &z))
	e.base.Sub(&e.base, s.Mul(&s, &z))
	e.nonces, e.weights = append(e.nonces, nonce), append(e.weights, z)
	return true
}

var basePoint = sync.OnceValue(func() *curve.ExpandedEdwardsPoint {
	return curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
})

func (e *equation) holds() bool {
	var sum curve.EdwardsPoint
	factors, keys := append(pointersTo(e.factors), &e.base), append(e.keys, basePoint())
	return sum.ExpandedMultiscalarMulVartime(factors, keys, pointersTo(e.weights), pointersTo(e.nonces)).IsSmallOrder()
}

func pointersTo[T any](values []T) []*T {
	pointers := make([]*T, len(values), len(values)+1)
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}
