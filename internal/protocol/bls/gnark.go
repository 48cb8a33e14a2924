//go:build !cgo || portable

package bls

import (
	"bytes"
	"math/big"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// The build tag portable chooses this file although cgo is there, so that the tests check each library against the
// other. It gains no speed: a seal by 1,400 validators takes 1.8 ms, and with blst 1.9 ms. It is off by default,
// because one library is enough for a node, and only blst signs in constant time. Turn it on to test a desk's build.
// See journal/integrators.md.

// The arithmetic, by gnark-crypto. blst.go has the same functions.

type (
	keyPoint       = curve.G2Affine
	signaturePoint = curve.G1Affine
)

// The decoders check that a point is on the curve, but not that it is in its subgroup.

func decodeKey(into *keyPoint, key PublicKey) bool { return decodePoint(into, key[:]) }

func decodeUncompressedKey(into *keyPoint, key []byte) bool { return decodePoint(into, key) }

func decodeSum(into *signaturePoint, sum Sum) bool { return decodePoint(into, sum[:]) }

func decodeSignature(into *signaturePoint, signature *Signature) bool {
	// The library would read all zeros as the identity, but the standard encoding of the identity has a flag set.
	return *signature != Signature{} && decodePoint(into, signature[:])
}

func decodePoint(into interface{ IsOnCurve() bool }, encoded []byte) bool {
	decoder := curve.NewDecoder(bytes.NewReader(encoded), curve.NoSubgroupChecks())
	return decoder.Decode(into) == nil && decoder.BytesRead() == int64(len(encoded)) && into.IsOnCurve()
}

func encodeKey(point *keyPoint) PublicKey { return point.Bytes() }

func encodeUncompressedKey(point *keyPoint) []byte { return point.Marshal() }

func encodeSum(point *signaturePoint) Sum { return point.Bytes() }

func encodeSignature(point *signaturePoint) Signature { return point.RawBytes() }

// A point is sound if it is in its subgroup, and is not the identity.

func isSoundKey(key *keyPoint) bool { return !key.IsInfinity() && key.IsInSubGroup() }

func isSoundSignature(signature *signaturePoint) bool {
	return !signature.IsInfinity() && signature.IsInSubGroup()
}

func addKeys(keys []*keyPoint) keyPoint {
	var sum curve.G2Jac
	for i := range keys {
		sum.AddMixed(keys[i])
	}
	return *new(keyPoint).FromJacobian(&sum)
}

func subtractKey(from, key keyPoint) keyPoint { return *from.Sub(&from, &key) }

func addSignatures(signatures []signaturePoint) *signaturePoint {
	var sum curve.G1Jac
	for i := range signatures {
		sum.AddMixed(&signatures[i])
	}
	return new(signaturePoint).FromJacobian(&sum)
}

// addWeighted multiplies each key and its signature by the same weight, and adds up each side.
func addWeighted(keys []*keyPoint, signatures []signaturePoint, weights []byte) (*keyPoint, *signaturePoint) {
	weightedKeys, weightedSignatures := make([]*keyPoint, len(keys)), make([]signaturePoint, len(keys))
	for i := range keys {
		weight := new(big.Int).SetBytes(weights[i*weightBits/8:][:weightBits/8])
		weightedKeys[i] = new(keyPoint).ScalarMultiplication(keys[i], weight)
		weightedSignatures[i].ScalarMultiplication(&signatures[i], weight)
	}
	key := addKeys(weightedKeys)
	return &key, addSignatures(weightedSignatures)
}

// weigh multiplies a point by one weight.
func weigh(point *signaturePoint, weight []byte) *signaturePoint {
	return new(signaturePoint).ScalarMultiplication(point, new(big.Int).SetBytes(weight))
}

func hashToCurve(message, domain []byte) *signaturePoint {
	hash, _ := curve.HashToG1(message, domain) // It fails only for a domain of over 255 bytes.
	return &hash
}

// pairingsMatch checks that e(signature, g2) is the product of each e(hash, key), and that neither a key nor the
// signature is the identity. A sum of keys is in the subgroup, since each has passed VerifyProof.
func pairingsMatch(keys []keyPoint, hashes []signaturePoint, signature *signaturePoint) bool {
	if slices.Contains(keys, keyPoint{}) || signature.IsInfinity() {
		return false
	}
	_, _, _, generator := curve.Generators()
	match, err := curve.PairingCheck(append(hashes, *new(signaturePoint).Neg(signature)), append(keys, generator))
	return err == nil && match
}
