//go:build cgo && !portable

package bls

import (
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// The arithmetic, by blst. gnark.go has the same functions, and says what each does.

type (
	keyPoint       = blst.P2Affine
	signaturePoint = blst.P1Affine
)

var negativeGenerator = subtractKey(keyPoint{}, *blst.P2Generator().ToAffine())

// Given more processors, blst spreads even a few points over them, which loses the savings of handling the points
// together. So we keep it to one. Validators are short of processor time, and no check takes long enough to be worth
// splitting.
func init() { blst.SetMaxProcs(1) }

func decodeKey(into *keyPoint, key PublicKey) bool { return into.Uncompress(key[:]) != nil }

func decodeUncompressedKey(into *keyPoint, key []byte) bool { return into.Deserialize(key) != nil }

func decodeSum(into *signaturePoint, sum Sum) bool { return into.Uncompress(sum[:]) != nil }

func decodeSignature(into *signaturePoint, signature *Signature) bool {
	return into.Deserialize(signature[:]) != nil
}

func encodeKey(point *keyPoint) PublicKey { return PublicKey(point.Compress()) }

func encodeUncompressedKey(point *keyPoint) []byte { return point.Serialize() }

func encodeSum(point *signaturePoint) Sum { return Sum(point.Compress()) }

func encodeSignature(point *signaturePoint) Signature { return Signature(point.Serialize()) }

func isSoundKey(key *keyPoint) bool { return key.KeyValidate() }

func isSoundSignature(signature *signaturePoint) bool { return signature.SigValidate(true) }

func addKeys(keys []*keyPoint) keyPoint {
	if len(keys) == 0 {
		return keyPoint{}
	}
	return *blst.P2AffinesAdd(keys).ToAffine()
}

func subtractKey(from, key keyPoint) keyPoint {
	var difference blst.P2
	difference.FromAffine(&from)
	return *difference.Sub(&key).ToAffine()
}

func addSignatures(signatures []signaturePoint) *signaturePoint {
	return blst.P1Affines(signatures).Add().ToAffine()
}

func addWeighted(keys []*keyPoint, signatures []signaturePoint, weights []byte) (*keyPoint, *signaturePoint) {
	return blst.P2AffinesMult(keys, weights, weightBits).ToAffine(), blst.P1Affines(signatures).Mult(weights, weightBits).ToAffine()
}

func weigh(point *signaturePoint, weight []byte) *signaturePoint {
	var weighed blst.P1
	weighed.FromAffine(point)
	return weighed.MultAssign(weight, weightBits).ToAffine()
}

func hashToCurve(message, domain []byte) *signaturePoint {
	return blst.HashToG1(message, domain).ToAffine()
}

// pairingsMatch puts all the pairings through one Miller loop, to see if their product is the identity. The library's own
// check is slower: it runs a loop for each pairing, and checks the signature's subgroup, which our callers have done
// already.
func pairingsMatch(keys []keyPoint, hashes []signaturePoint, signature *signaturePoint) bool {
	if slices.Contains(keys, keyPoint{}) || *signature == (signaturePoint{}) {
		return false
	}
	product := blst.Fp12MillerLoopN(append(keys, negativeGenerator), append(hashes, *signature))
	product.FinalExp()
	return product.Equals(new(blst.Fp12One()))
}
