//go:build cgo

package bls

import blst "github.com/supranational/blst/bindings/go"

// A SecretKey signs. It prints as a placeholder, so that no log can leak it.
type SecretKey struct{ scalar *blst.SecretKey }

// NewSecretKey derives a key from a secret seed.
func NewSecretKey(seed [32]byte) *SecretKey { return &SecretKey{blst.KeyGen(seed[:])} }

func (SecretKey) String() string { return "[secret key]" }

// Public returns the key that checks this one's signatures.
func (k *SecretKey) Public() PublicKey {
	return PublicKey(new(blst.P2Affine).From(k.scalar).Compress())
}

// Sign signs a message.
func (k *SecretKey) Sign(message []byte) Signature {
	return Signature(new(blst.P1Affine).Sign(k.scalar, message, signatureDomain).Serialize())
}

// Prove returns the proof that the owner of the public key holds its secret.
func (k *SecretKey) Prove() Sum {
	public := k.Public()
	return Sum(new(blst.P1Affine).Sign(k.scalar, public[:], proofDomain).Compress())
}
