package instruction

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const signingDomain = "tidewater instruction 1\x00"

// Signer is one version of a member's secret key.
type Signer struct {
	Member     uint64
	KeyVersion uint64
	Secret     ed25519.PrivateKey
}

// Sign adds signer's signature for the chain with that id, in place of any
// earlier one by the same member. Members may sign in any order, but every
// other field must be set first.
func (in *Instruction) Sign(chainID [32]byte, signer Signer) {
	signature := Signature{Member: signer.Member, KeyVersion: signer.KeyVersion}
	var buffer [192]byte
	message := in.appendMessage(buffer[:0], chainID, &signature)
	copy(signature.Bytes[:], voi.Sign(voi.PrivateKey(signer.Secret), message))

	// A fresh slice, since copies of the instruction share the old one.
	signatures := append(make([]Signature, 0, len(in.Signatures)+1), signature)
	for _, earlier := range in.Signatures {
		if earlier.Member != signer.Member {
			signatures = append(signatures, earlier)
		}
	}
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

// appendMessage appends what one signer signs.
func (in *Instruction) appendMessage(b []byte, chainID [32]byte, by *Signature) []byte {
	b = append(append(b, signingDomain...), chainID[:]...)
	b = binary.AppendUvarint(in.AppendTerms(b), uint64(in.Expiry))
	return by.appendSigner(b)
}
