package chain

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Signer holds a validator's vote key. *bls.SecretKey is the real one.
type Signer interface {
	Sign(message []byte) bls.Signature
}

// Keys check validators' signatures. *bls.Keys is the real one, and explains
// the methods; the simulator has a cheap stand-in.
type Keys interface {
	Add(signatures []bls.Signature) (bls.Sum, bool)
	VerifySum(signers []uint32, message []byte, sum bls.Sum) bool
	VerifySums(claims []bls.Claim) bool
	VerifyEach(signers []uint32, message []byte, signatures []bls.Signature) bool
}

// A Scheme is the signatures that votes use: BLS, or the simulator's stand-in.
type Scheme interface {
	// Keys prepares validators' keys for use. A validator that has a second key signs with the sum of the two.
	Keys(keys []bls.PublicKey, second map[uint32]bls.PublicKey) (Keys, error)
	// Join adds up two keys' signatures of one message. The result is a signature by the sum of the two keys.
	Join(a, b bls.Signature) bls.Signature
	// VerifyProof checks a proof of possession.
	VerifyProof(key bls.PublicKey, proof bls.Sum) error
	// Verify checks a signature in an amendment, which is by one key or by the sum of two.
	Verify(message []byte, signature bls.Signature, key bls.PublicKey, second ...bls.PublicKey) bool
	// Foresee says that VerifyProof and Verify are about to be asked of these. It changes none of their answers, but may make them cheaper.
	Foresee(keys []bls.NewKey)
}

// VerifyWithKeys does the work of Scheme.Verify by way of Scheme.Keys.
func VerifyWithKeys(scheme Scheme, message []byte, signature bls.Signature, key bls.PublicKey, second ...bls.PublicKey) bool {
	added := map[uint32]bls.PublicKey{}
	for _, key := range second {
		added[0] = key
	}
	keys, err := scheme.Keys([]bls.PublicKey{key}, added)
	return err == nil && keys.VerifyEach([]uint32{0}, message, []bls.Signature{signature})
}

// BLS returns the real scheme. Make just one for each chain and share it, since it remembers the keys that it decoded
// last, and the amendments' signatures and proofs that it found good.
func BLS() Scheme { return BLSWith(new(bls.Decoder)) }

// BLSWith is BLS with a decoder that may know a table's keys already.
func BLSWith(decoder *bls.Decoder) Scheme { return &blsScheme{decoder: decoder} }

type blsScheme struct {
	decoder *bls.Decoder
	passed  passedChecks
}

func (s *blsScheme) Keys(keys []bls.PublicKey, second map[uint32]bls.PublicKey) (Keys, error) {
	return s.decoder.Keys(keys, second)
}

func (*blsScheme) Join(a, b bls.Signature) bls.Signature { return bls.Join(a, b) }

func (s *blsScheme) VerifyProof(key bls.PublicKey, proof bls.Sum) (err error) {
	s.passed.once(proofInputs(key, proof), func() bool {
		err = key.VerifyProof(proof)
		return err == nil
	})
	return err
}

func (s *blsScheme) Verify(message []byte, signature bls.Signature, key bls.PublicKey, second ...bls.PublicKey) bool {
	return s.passed.once(signatureInputs(message, signature, key, second...), func() bool { return VerifyWithKeys(s, message, signature, key, second...) })
}

// Foresee checks together all that have not passed yet. If any is false it remembers nothing, and each is checked in its turn.
func (s *blsScheme) Foresee(keys []bls.NewKey) {
	var unknown []bls.NewKey
	var inputs [][]byte
	for _, each := range keys {
		own := [][]byte{proofInputs(each.Key, each.Proof)}
		if consent := each.Consent; consent != nil {
			own = append(own, signatureInputs(consent.Message, consent.Signature, consent.Replaced, each.Key))
		}
		if own = slices.DeleteFunc(own, s.passed.has); len(own) > 0 {
			unknown, inputs = append(unknown, each), append(inputs, own...)
		}
	}
	if len(inputs) > 1 && bls.VerifyNewKeys(unknown) {
		for _, each := range inputs {
			s.passed.add(each)
		}
	}
}

func proofInputs(key bls.PublicKey, proof bls.Sum) []byte {
	return slices.Concat([]byte{0}, key[:], proof[:])
}

func signatureInputs(message []byte, signature bls.Signature, key bls.PublicKey, second ...bls.PublicKey) []byte {
	inputs := slices.Concat([]byte{byte(1 + len(second))}, signature[:], key[:])
	for _, key := range second {
		inputs = append(inputs, key[:]...)
	}
	return append(inputs, message...)
}

// A Keyring holds a validator's vote keys: one at first, and more as it replaces them.
type Keyring interface {
	// Signer returns nil if the key is not held.
	Signer(key bls.PublicKey) Signer
}

// Signers is a Keyring that is held in memory.
type Signers map[bls.PublicKey]Signer

// Signer implements Keyring.
func (s Signers) Signer(key bls.PublicKey) Signer { return s[key] }

// Signer returns what signs for a validator in this electorate, if the keyring has the keys.
// While a validator's key changes, that is its old and new keys together.
func (n *Network) Signer(validator stake.Index, keyring Keyring) (Signer, bool) {
	if !n.Table.Has(validator) {
		return nil, false
	}
	next := keyring.Signer(*n.next.VoteKeys[validator])
	if !n.old.Table.Has(validator) || *n.old.VoteKeys[validator] == *n.next.VoteKeys[validator] {
		return next, next != nil
	}
	old := keyring.Signer(*n.old.VoteKeys[validator])
	if old == nil || next == nil {
		return nil, false
	}
	return jointSigner{n.next.Scheme, old, next}, true
}

type jointSigner struct {
	scheme    Scheme
	old, next Signer
}

func (j jointSigner) Sign(message []byte) bls.Signature {
	return j.scheme.Join(j.old.Sign(message), j.next.Sign(message))
}
