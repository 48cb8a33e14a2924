// Package bls signs and adds up votes with BLS12-381: signatures in G1, keys in
// G2, and proofs of possession against rogue keys, as in the IETF draft
// "BLS Signatures".
//
// The curve's arithmetic comes from one of two libraries. Validators use blst, which is C and
// assembly. Without cgo, or with the build tag "portable", it is gnark-crypto, which needs only the Go
// toolchain. That is for desks, who only verify: it doesn't run in constant time, so a SecretKey always takes blst.
package bls

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

var (
	signatureDomain = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	proofDomain     = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// A PublicKey is a compressed point of G2.
type PublicKey [96]byte

// A Signature is one signer's. It travels uncompressed, because a collector
// would spend ten times longer decompressing signatures than adding them.
type Signature [96]byte

// A Sum is any number of signatures added up and compressed.
type Sum [48]byte

// VerifyProof checks that the key is in its subgroup, isn't the identity, and
// is known to its owner. Without that, one key could cancel out the others.
func (p PublicKey) VerifyProof(proof Sum) error {
	var key keyPoint
	if !decodeKey(&key, p) || !isSoundKey(&key) {
		return errors.New("not a BLS12-381 public key")
	}
	var signature signaturePoint
	if !decodeSum(&signature, proof) || !verify(&key, &signature, p[:], proofDomain) {
		return errors.New("wrong proof of possession")
	}
	return nil
}

// verify includes the signature's subgroup check.
func verify(key *keyPoint, signature *signaturePoint, message, domain []byte) bool {
	return isSoundSignature(signature) && pairingsMatch([]keyPoint{*key}, []signaturePoint{*hashToCurve(message, domain)}, signature)
}

// Keys are the validators' public keys, ready for use.
type Keys struct {
	points []*keyPoint // shared with other tables that have the same keys
	sums   *keySums
}

// A Decoder decodes the keys of one stake table after another. Successive tables differ in few keys, so it keeps the
// last table's points, and decodes only the keys that differ. It is safe for concurrent use.
type Decoder struct {
	mutex  sync.Mutex
	keys   []PublicKey
	points []*keyPoint
}

// Keys decodes a table's keys. It checks no proof of possession, so the caller must know that those are good. A
// validator that has a second key as well gets the sum of the two. The caller must not modify keys afterwards.
func (d *Decoder) Keys(keys []PublicKey, second map[uint32]PublicKey) (*Keys, error) {
	points, err := d.decode(keys)
	if err != nil {
		return nil, err
	}
	if len(second) > 0 {
		points = slices.Clone(points)
	}
	for i, key := range second {
		pair := []*keyPoint{points[i], {}}
		if !decodeKey(pair[1], key) {
			return nil, fmt.Errorf("the second key of %d is not a BLS12-381 public key", i)
		}
		points[i] = new(addKeys(pair))
	}
	return &Keys{points, newKeySums(points)}, nil
}

func (d *Decoder) decode(keys []PublicKey) ([]*keyPoint, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	points := make([]*keyPoint, len(keys))
	for i, key := range keys {
		if i < len(d.keys) && d.keys[i] == key {
			points[i] = d.points[i]
			continue
		}
		points[i] = new(keyPoint)
		if !decodeKey(points[i], key) {
			return nil, fmt.Errorf("key %d is not a BLS12-381 public key", i)
		}
	}
	// After the first table, a single key is from an amendment that is being checked. It is no table, so the last table is kept.
	if len(keys) > 1 || d.keys == nil {
		d.keys, d.points = keys, points
	}
	return points, nil
}

// uncompressedKeySize is the size of a key with both of its point's coordinates.
const uncompressedKeySize = 2 * len(PublicKey{})

// Uncompressed returns the last table's keys in a form that Recall decodes about twenty times faster, since it needs no square roots.
func (d *Decoder) Uncompressed() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	out := make([]byte, 0, len(d.points)*uncompressedKeySize)
	for _, point := range d.points {
		out = append(out, encodeUncompressedKey(point)...)
	}
	return out
}

// Recall sets the decoder's last table to these keys, given what Uncompressed returned for them. It doesn't trust those
// bytes: it reports false unless each point is on the curve and compresses to its key.
func (d *Decoder) Recall(keys []PublicKey, uncompressed []byte) bool {
	if len(uncompressed) != len(keys)*uncompressedKeySize {
		return false
	}
	points, all := make([]*keyPoint, len(keys)), make([]keyPoint, len(keys))
	for i, key := range keys {
		points[i] = &all[i]
		if !decodeUncompressedKey(points[i], uncompressed[i*uncompressedKeySize:][:uncompressedKeySize]) || encodeKey(points[i]) != key {
			return false
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keys, d.points = keys, points
	return true
}

// Join adds up two signatures of one message, giving a signature by the sum of their keys. It checks nothing, so the
// caller must have made both signatures itself.
func Join(a, b Signature) Signature {
	points, _ := decode([]Signature{a, b})
	return encodeSignature(addSignatures(points))
}

// Add adds up signatures without checking them. It fails if one isn't a point.
func (*Keys) Add(signatures []Signature) (Sum, bool) {
	points, ok := decode(signatures)
	if !ok {
		return Sum{}, false
	}
	return encodeSum(addSignatures(points)), true
}

// VerifySum reports whether sum adds up the signers' signatures of message. No signer may be named twice.
func (k *Keys) VerifySum(signers []uint32, message []byte, sum Sum) bool {
	key, ok := k.sums.of(signers)
	var signature signaturePoint
	return ok && decodeSum(&signature, sum) && verify(&key, &signature, message, signatureDomain)
}

// A Claim is what VerifySum checks.
type Claim struct {
	Signers []uint32
	Message []byte
	Sum     Sum
}

// VerifySums reports whether every claim is true. They share one pairing check, so each after the first costs under half
// as much. Random weights keep the errors of two false claims from cancelling.
func (k *Keys) VerifySums(claims []Claim) bool {
	keys, hashes, sums := make([]keyPoint, len(claims)), make([]signaturePoint, len(claims)), make([]signaturePoint, len(claims))
	for i, claim := range claims {
		var known bool
		if keys[i], known = k.sums.of(claim.Signers); !known || !decodeSum(&sums[i], claim.Sum) {
			return false
		}
		hashes[i] = *hashToCurve(claim.Message, signatureDomain)
	}
	return verifyTogether(keys, hashes, sums)
}

// verifyTogether is verify for each key, with its own hash and signature. The keys must be in their subgroup. It overwrites all three lists.
func verifyTogether(keys []keyPoint, hashes, signatures []signaturePoint) bool {
	for i := range keys {
		if !isSoundSignature(&signatures[i]) {
			return false
		}
		if i > 0 {
			weight := drawWeights(1)
			hashes[i], signatures[i] = *weigh(&hashes[i], weight), *weigh(&signatures[i], weight)
		}
	}
	for i := len(keys) - 1; i > 0; i-- { // Neighbours with one key, such as a ticket and its proposal, share a Miller loop too.
		if keys[i] == keys[i-1] {
			hashes[i-1] = *addSignatures(hashes[i-1 : i+1])
			keys, hashes = slices.Delete(keys, i, i+1), slices.Delete(hashes, i, i+1)
		}
	}
	return len(keys) > 0 && pairingsMatch(keys, hashes, addSignatures(signatures))
}

// A NewKey is a key with its proof of possession.
type NewKey struct {
	Key   PublicKey
	Proof Sum
	// Consent is nil unless the key is to replace another.
	Consent *Consent
}

// A Consent is a signature by the sum of a new key and the one that it replaces, which must have passed VerifyProof before.
type Consent struct {
	Replaced  PublicKey
	Message   []byte
	Signature Signature
}

// VerifyNewKeys reports whether every proof and every consent is sound. They share one pairing check, as in VerifySums.
func VerifyNewKeys(all []NewKey) bool {
	keys, hashes, signatures := make([]keyPoint, 0, 2*len(all)), make([]signaturePoint, 0, 2*len(all)), make([]signaturePoint, 0, 2*len(all))
	for _, each := range all {
		var key, replaced keyPoint
		var proof signaturePoint
		if !decodeKey(&key, each.Key) || !isSoundKey(&key) || !decodeSum(&proof, each.Proof) {
			return false
		}
		keys, hashes, signatures = append(keys, key), append(hashes, *hashToCurve(each.Key[:], proofDomain)), append(signatures, proof)
		if consent := each.Consent; consent != nil {
			signature, isPoint := decode([]Signature{consent.Signature})
			if !isPoint || !decodeKey(&replaced, consent.Replaced) {
				return false
			}
			keys = append(keys, addKeys([]*keyPoint{&replaced, &key}))
			hashes, signatures = append(hashes, *hashToCurve(consent.Message, signatureDomain)), append(signatures, signature...)
		}
	}
	return verifyTogether(keys, hashes, signatures)
}

func drawWeights(count int) []byte {
	weights := make([]byte, count*weightBits/8)
	rand.Read(weights)
	return weights
}

// weightBits is the size of each random weight. Wrong signatures cancel out and pass with odds of about
// one in 2^64.
const weightBits = 64

// VerifyEach reports whether every signature is its signer's, for the price of
// one pairing check. A plain sum would pass two wrong signatures whose errors
// cancel; random weights don't.
func (k *Keys) VerifyEach(signers []uint32, message []byte, signatures []Signature) bool {
	keys, known := k.of(signers)
	points, decoded := decode(signatures)
	if !known || !decoded || len(keys) != len(points) {
		return false
	}
	if len(keys) == 1 {
		return verify(keys[0], &points[0], message, signatureDomain)
	}
	for i := range points {
		if !isSoundSignature(&points[i]) {
			return false
		}
	}
	key, signature := addWeighted(keys, points, drawWeights(len(points))) // The sum needs no subgroup check, since its parts have had one.
	return pairingsMatch([]keyPoint{*key}, []signaturePoint{*hashToCurve(message, signatureDomain)}, signature)
}

func (k *Keys) of(signers []uint32) ([]*keyPoint, bool) {
	keys := make([]*keyPoint, len(signers))
	for i, signer := range signers {
		if uint64(signer) >= uint64(len(k.points)) {
			return nil, false
		}
		keys[i] = k.points[signer]
	}
	return keys, len(keys) > 0
}

func decode(signatures []Signature) ([]signaturePoint, bool) {
	const compressedFlag = 0x80
	points := make([]signaturePoint, len(signatures))
	for i := range signatures {
		if signatures[i][0]&compressedFlag != 0 || !decodeSignature(&points[i], &signatures[i]) {
			return nil, false
		}
	}
	return points, len(points) > 0
}

// MarshalText implements encoding.TextMarshaler.
func (p PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *PublicKey) UnmarshalText(text []byte) error { return wire.FromHex(p[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Sum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Sum) UnmarshalText(text []byte) error { return wire.FromHex(s[:], text) }
