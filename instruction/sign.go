package instruction

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const signingDomain = "tidewater instruction 2\x00"

// Signer is one version of a member's secret key.
type Signer struct {
	Member     uint64
	KeyVersion uint64
	Secret     ed25519.PrivateKey

	signedAt int64
}

// At returns the same signer, whose signatures say that they were made at that time: see Signature.SignedAt.
func (s Signer) At(now time.Time) Signer {
	s.signedAt = now.UnixMilli()
	return s
}

// unsigned returns the signer's Signature, without its bytes.
func (s Signer) unsigned() Signature {
	return Signature{Member: s.Member, KeyVersion: s.KeyVersion, SignedAt: s.signedAt}
}

// Sign adds signer's signature for the chain with that id, in place of any
// earlier one by the same member. Members may sign in any order, but every
// other field must be set first.
func (in *Instruction) Sign(chainID [32]byte, signer Signer) {
	signature := signer.unsigned()
	var signed, message [192]byte
	signature.Bytes = signer.sign(signature.appendMessage(message[:0], signingDomain, chainID, in.appendSigned(signed[:0])))
	in.addSignature(signature)
}

func (s Signer) sign(message []byte) [ed25519.SignatureSize]byte {
	return [ed25519.SignatureSize]byte(voi.Sign(voi.PrivateKey(s.Secret), message))
}

func (s *Signer) hasKeyOf(other *Signer) bool {
	return bytes.Equal(s.Secret[ed25519.SeedSize:], other.Secret[ed25519.SeedSize:])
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
	return s.appendSigner(append(append(append(b, domain...), chainID[:]...), subject...))
}

// appendMessageFor appends the message against which one of an instruction's signatures must be verified.
func (s *Signature) appendMessageFor(b []byte, chainID [32]byte, in *Instruction) []byte {
	if s.Path == "" {
		return s.appendMessage(b, signingDomain, chainID, in.appendSigned(nil))
	}
	root := s.Path.root(in.AppendBody(nil))
	return s.appendMessage(b, envelopeDomain, chainID, root[:])
}
