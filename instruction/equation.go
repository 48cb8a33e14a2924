package instruction

import (
	"crypto/rand"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weightSize makes the odds that a bad batch passes one in 2^128.
const weightSize = 16

// equation is the usual cofactored check of many Ed25519 signatures (R, s) at
// once, each with its key A, challenge k and a secret random weight z:
//
//	8 · (Σ z·R + Σ (z·k)·A − (Σ z·s)·B) = 0
//
// The library's own batch gives every signature a term for its key, the dearer
// of its two. Members are few, so here each key's terms are added up first.
// TestBatchAgreesWithSingleChecks holds this to the library's rules.
type equation struct {
	points  []curve.EdwardsPoint // each signature's R
	weights []scalar.Scalar
	random  []byte

	keyAt      map[*verifyingKey]int
	keys       []*curve.ExpandedEdwardsPoint
	keyWeights []scalar.Scalar
	baseWeight scalar.Scalar
}

var expandedBase = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

func newEquation(expected int) *equation {
	return &equation{points: make([]curve.EdwardsPoint, 0, expected), weights: make([]scalar.Scalar, 0, expected), keyAt: map[*verifyingKey]int{}}
}

// add reports false for a signature that is not even well formed.
func (e *equation) add(key *verifyingKey, message []byte, signature *[64]byte) bool {
	var r curve.EdwardsPoint
	var s, k scalar.Scalar
	if _, err := r.SetCompressedY((*curve.CompressedEdwardsY)(signature[:32])); err != nil {
		return false
	}
	if _, err := s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	var buffer [256]byte
	challenge := sha512.Sum512(append(append(append(buffer[:0], signature[:32]...), key.bytes[:]...), message...))
	_, _ = k.SetBytesModOrderWide(challenge[:]) // only a wrong length fails

	at, seen := e.keyAt[key]
	if !seen {
		at, e.keyAt[key] = len(e.keys), len(e.keys)
		e.keys, e.keyWeights = append(e.keys, key.point), append(e.keyWeights, scalar.Scalar{})
	}
	z := e.nextWeight()
	e.points, e.weights = append(e.points, r), append(e.weights, z)
	e.keyWeights[at].Add(&e.keyWeights[at], k.Mul(&k, &z))
	e.baseWeight.Sub(&e.baseWeight, s.Mul(&s, &z))
	return true
}

func (e *equation) nextWeight() (z scalar.Scalar) {
	if len(e.random) == 0 {
		e.random = make([]byte, 64*weightSize)
		rand.Read(e.random)
	}
	var wide [scalar.ScalarSize]byte
	e.random = e.random[copy(wide[:weightSize], e.random):]
	_, _ = z.SetBits(wide[:]) // only a wrong length fails
	return z
}

func (e *equation) holds() bool {
	var sum curve.EdwardsPoint
	keyWeights, keys := append(pointersTo(e.keyWeights), &e.baseWeight), append(e.keys, expandedBase)
	return sum.ExpandedMultiscalarMulVartime(keyWeights, keys, pointersTo(e.weights), pointersTo(e.points)).IsSmallOrder()
}

func pointersTo[T any](values []T) []*T {
	pointers := make([]*T, len(values), len(values)+1)
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}
