package instruction

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewater-clearing/tidewater/internal/protocol/curvelanes"
)

// An equation checks many Ed25519 signatures at once, under ZIP-215. A signature (R, s) by the key A is right if
// R + kA − sB has small order, where k is its challenge. The equation adds those up, each times a random z of 128 bits, so
// that wrong ones can't cancel out.
//
// The library's own batch multiplies a key once for each of its signatures, which is two-thirds of the multiplying. But
// there are only so many members. Here each key has one term, whose factor is the sum of its signatures' zk.
type equation struct {
	// nonces has each signature's R, and weights its z.
	nonces  [][32]byte
	weights [][16]byte
	// keys has each key once, at the index that places gives. factors goes with it.
	keys    []*verifyingKey
	factors []scalar.Scalar
	places  map[*verifyingKey]int
	base    scalar.Scalar

	random *rand.ChaCha8
}

var equations = sync.Pool{New: func() any {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return &equation{places: map[*verifyingKey]int{}, random: rand.NewChaCha8(seed)}
}}

// newEquation returns one without signatures. Its memory is used again after release.
func newEquation() *equation { return equations.Get().(*equation) }

func (e *equation) release() {
	clear(e.places)
	*e = equation{nonces: e.nonces[:0], weights: e.weights[:0], keys: e.keys[:0], factors: e.factors[:0], places: e.places, random: e.random}
	equations.Put(e)
}

// add reports false, and adds nothing, if the signature's s is out of range.
func (e *equation) add(key *verifyingKey, challenge *challenge, signature []byte) bool {
	var s, k, z scalar.Scalar
	if _, err := s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	var random [scalar.ScalarSize]byte
	e.random.Read(random[:16])
	random[0] |= 1
	_, _ = k.SetBytesModOrderWide(challenge[:]) // Neither can fail: the sizes are right.
	_, _ = z.SetBits(random[:])

	place, known := e.places[key]
	if !known {
		place, e.places[key] = len(e.keys), len(e.keys)
		e.keys, e.factors = append(e.keys, key), append(e.factors, scalar.Scalar{})
	}
	e.factors[place].Add(&e.factors[place], k.Mul(&k, &z))
	e.base.Sub(&e.base, s.Mul(&s, &z))
	e.nonces, e.weights = append(e.nonces, [32]byte(signature)), append(e.weights, [16]byte(random[:]))
	return true
}

// A verifyingKey is a key with the tables that speed up checks: those of the lanes, or else the library's.
type verifyingKey struct {
	encoded  Key
	fixed    *curvelanes.Fixed
	expanded *curve.ExpandedEdwardsPoint
}

func newVerifyingKey(key Key) (*verifyingKey, error) {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&key))
	switch {
	case err != nil:
		return nil, err
	case curvelanes.Available:
		return &verifyingKey{encoded: key, fixed: curvelanes.NewFixed(key)}, nil
	}
	return &verifyingKey{encoded: key, expanded: curve.NewExpandedEdwardsPoint(point)}, nil
}

var (
	fixedBasePoint    = sync.OnceValue(func() *curvelanes.Fixed { return curvelanes.NewFixed(*curve.ED25519_BASEPOINT_COMPRESSED) })
	expandedBasePoint = sync.OnceValue(func() *curve.ExpandedEdwardsPoint {
		return curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
	})
)

func (e *equation) holds() bool {
	if !curvelanes.Available {
		return e.holdsByLibrary()
	}
	sum := curvelanes.NewSum()
	if !sum.AddEncoded(e.nonces, e.weights) {
		return false
	}
	for i, key := range e.keys {
		sum.AddFixed(key.fixed, bytesOf(&e.factors[i]))
	}
	sum.AddFixed(fixedBasePoint(), bytesOf(&e.base))
	return sum.IsSmallOrder()
}

func bytesOf(s *scalar.Scalar) (out [scalar.ScalarSize]byte) {
	_ = s.ToBytes(out[:]) // Can't fail: the size is right.
	return out
}

// holdsByLibrary takes three times as long.
func (e *equation) holdsByLibrary() bool {
	nonces, weights := make([]curve.EdwardsPoint, len(e.nonces)), make([]scalar.Scalar, len(e.nonces))
	for i := range nonces {
		if _, err := nonces[i].SetCompressedY((*curve.CompressedEdwardsY)(&e.nonces[i])); err != nil {
			return false
		}
		_, _ = weights[i].SetBits(append(e.weights[i][:], make([]byte, 16)...)) // Can't fail: the size is right.
	}
	keys := make([]*curve.ExpandedEdwardsPoint, len(e.keys), len(e.keys)+1)
	for i, key := range e.keys {
		keys[i] = key.expanded
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(append(pointersTo(e.factors), &e.base), append(keys, expandedBasePoint()), pointersTo(weights), pointersTo(nonces)).IsSmallOrder()
}

func pointersTo[T any](values []T) []*T {
	pointers := make([]*T, len(values), len(values)+1)
	for i := range values {
		pointers[i] = &values[i]
	}
	return pointers
}
