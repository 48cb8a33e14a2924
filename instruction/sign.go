package instruction

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const signingDomain = "tidewater instruction 2\x00"

// Signer is one version of a member's secret key.
type Signer struct {
	Member     uint64
	KeyVersion uint64
	// Secret is an Ed25519 key: an ed25519.PrivateKey, or one that stays in an HSM. It must be safe for concurrent use,
	// and its Public method must be quick.
	Secret crypto.Signer

	signedAt int64
	// ref and checked are those of Under.
	ref     string
	checked uint64
	// permit is as a dispatch has it: see WithPermit.
	permit string
}

// ErrCannotSign wraps the error of a key that failed to sign, such as one in an HSM that is out of reach.
var ErrCannotSign = errors.New("the key could not sign")

// Public returns the signer's public key. It is zero unless Secret is an Ed25519 key.
func (s Signer) Public() (key Key) {
	switch secret := s.Secret.(type) {
	case nil:
	case ed25519.PrivateKey:
		copy(key[:], secret[ed25519.SeedSize:])
	default:
		public, _ := secret.Public().(ed25519.PublicKey)
		copy(key[:], public)
	}
	return key
}

// IsInMemory reports whether the key signs at once, and can't fail.
func (s Signer) IsInMemory() bool {
	_, is := s.Secret.(ed25519.PrivateKey)
	return is
}

// Equal reports whether two signers are the same key in the same capacity.
func (s Signer) Equal(other Signer) bool {
	return s.Member == other.Member && s.KeyVersion == other.KeyVersion && s.Public() == other.Public()
}

// At returns the same signer, whose signatures say that they were made at that time: see Signature.SignedAt.
func (s Signer) At(now time.Time) Signer {
	s.signedAt = now.UnixMilli()
	return s
}

// unsigned returns the signer's Signature, without its bytes.
func (s Signer) unsigned() Signature {
	return Signature{Member: s.Member, KeyVersion: s.KeyVersion, SignedAt: s.signedAt, Ref: s.ref, Checked: s.checked}
}

// Sign adds signer's signature for the chain with that id, in place of any
// earlier one by the same member. Members may sign in any order, but every
// other field must be set first. It fails with ErrCannotSign, and never for a key in memory.
func (in *Instruction) Sign(chainID [32]byte, signer Signer) (err error) {
	signature := signer.unsigned()
	var signed, message [192]byte
	signature.Bytes, err = signer.SignMessage(signature.appendMessage(message[:0], signingDomain, chainID, in.appendSigned(signed[:0])))
	if err == nil {
		in.addSignature(signature)
	}
	return err
}

// SignMessage signs bytes as they are. They must begin with a domain that says what they are: see docs/specification/encoding.md.
func (s Signer) SignMessage(message []byte) (signature [ed25519.SignatureSize]byte, err error) {
	if secret, inMemory := s.Secret.(ed25519.PrivateKey); inMemory {
		return [ed25519.SignatureSize]byte(voi.Sign(voi.PrivateKey(secret), message)), nil
	}
	if s.Public() == (Key{}) {
		return signature, fmt.Errorf("%w: it is not an Ed25519 key", ErrCannotSign)
	}
	signed, err := s.Secret.Sign(rand.Reader, slices.Clone(message), crypto.Hash(0)) // The copy lets callers' buffers stay on the stack.
	switch {
	case err != nil:
		return signature, fmt.Errorf("%w: %w", ErrCannotSign, err)
	case len(signed) != len(signature):
		return signature, fmt.Errorf("%w: its signature has %d bytes", ErrCannotSign, len(signed))
	}
	return [ed25519.SignatureSize]byte(signed), nil
}

func (in *Instruction) addSignature(signature Signature) {
	in.Signatures = slices.Clone(in.Signatures) // Copies of the instruction share the old slice.
	in.putSignature(signature)
}

// putSignature is addSignature in the memory of in.Signatures.
func (in *Instruction) putSignature(signature Signature) {
	signatures := append(slices.DeleteFunc(in.Signatures, func(earlier Signature) bool { return earlier.Member == signature.Member }), signature)
	sender := in.Sender()
	slices.SortFunc(signatures, func(a, b Signature) int {
		switch sender {
		case a.Member:
			return -1
		case b.Member:
			return 1
		}
		return cmp.Compare(a.Member, b.Member)
	})
	in.Signatures = signatures
}

// appendSigned appends what all signers consent to: the terms, Checked and the expiry.
func (in *Instruction) appendSigned(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(in.AppendTerms(b), in.Checked), uint64(in.Expiry))
}

// appendMessage appends what one signer signs. The subject is an instruction's terms and expiry, or the root of a tree.
func (s *Signature) appendMessage(b []byte, domain string, chainID [32]byte, subject []byte) []byte {
	b = s.appendSigner(append(append(append(b, domain...), chainID[:]...), subject...))
	if domain == signingDomain { // A root covers whole bodies, with their refs.
		b = s.appendRef(b)
	}
	return b
}

// appendMessageFor appends the message against which one of an instruction's signatures must be verified.
func (s *Signature) appendMessageFor(b []byte, chainID [32]byte, in *Instruction) []byte {
	if s.Path == "" {
		return s.appendMessage(b, signingDomain, chainID, in.appendSigned(nil))
	}
	root := s.Path.root(in.AppendBody(nil))
	return s.appendMessage(b, envelopeDomain, chainID, root[:])
}
