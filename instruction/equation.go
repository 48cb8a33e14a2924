package instruction

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weightSize, in bytes, makes the odds that a wrong signature passes one in 2^128.
const weightSize = 16

// An equation is the usual cofactored check of many Ed25519 signatures at once. A signature
// (R, s) by the key A, with the challenge k, is right if 8·(R + k·A − s·B) = 0. Each gets
// a secret random weight z, so that errors can't cancel, and all are added up:
//
//	8 · (Σ z·R + Σ (z·k)·A − (Σ z·s)·B) = 0
//
// The library's batch checks the same sum, but gives every signature a term for its key, which
// costs twice what the one for R does. Members are few, so here each key's factors are added
// up first. FuzzBatchAgreesWithSingleCheck holds this to the library's rules for one signature.
type equation struct {
	nonces  []curve.EdwardsPoint // each signature's R
	weights []scalar.Scalar      // and its z

	keyIndex   map[*verifyingKey]int
	keys       []*curve.ExpandedEdwardsPoint // each distinct A
	keyFactors []scalar.Scalar               // and its Σ z·k
	baseFactor scalar.Scalar                 // −Σ z·s
}

var expandedBase = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

func newEquation() *equation { return &equation{keyIndex: map[*verifyingKey]int{}} }

// add takes in one signature, unless it is malformed. As ZIP-215 says, R may be any
// encoding of any point of the curve, and s must be less than the group's order.
func (e *equation) add(key *verifyingKey, message []byte, signature *[64]byte) (wellFormed bool) {
	var r curve.EdwardsPoint
	if _, err := r.SetCompressedY((*curve.CompressedEdwardsY)(signature[:32])); err != nil {
		return false
	}
	var s scalar.Scalar
	if _, err := s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	index, seen := e.keyIndex[key]
	if !seen {
		index, e.keyIndex[key] = len(e.keys), len(e.keys)
		e.keys, e.keyFactors = append(e.keys, key.point), append(e.keyFactors, scalar.Scalar{})
	}
	k, z := challenge(signature[:32], key.encoded, message), randomWeight()
	e.nonces, e.weights = append(e.nonces, r), append(e.weights, z)
	e.keyFactors[index].Add(&e.keyFactors[index], k.Mul(&k, &z))
	e.baseFactor.Sub(&e.baseFactor, s.Mul(&s, &z))
	return true
}

// holds reports whether every signature that was taken in is right.
func (e *equation) holds() bool {
	factors, points := append(pointersTo(e.keyFactors), &e.baseFactor), append(slices.Clip(e.keys), expandedBase)
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(factors, points, pointersTo(e.weights), pointersTo(e.nonces)).IsSmallOrder()
}

// challenge is RFC 8032's k. It covers R and the key as they were written, canonically or not.
func challenge(r []byte, key Key, message []byte) (k scalar.Scalar) {
	hash := sha512.New()
	hash.Write(r)
	hash.Write(key[:])
	hash.Write(message)
	var digest [sha512.Size]byte
	_, _ = k.SetBytesModOrderWide(hash.Sum(digest[:0])) // Only a wrong length fails.
	return k
}

func randomWeight() (z scalar.Scalar) {
	var littleEndian [scalar.ScalarSize]byte
	rand.Read(littleEndian[:weightSize])
	_, _ = z.SetBits(littleEndian[:]) // Only a wrong length fails.
	return z
}

func pointersTo[T any](values []T) []*T {
	pointers := make([]*T, len(values))
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}
