package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxBlockNonces bounds the digests of nonces in a block. A block may hold two digests from each relay: one for
// validators, and one for an observer.
const MaxBlockNonces = 2048

// A Nonce is random bytes that a validator or an observer draws when it starts. A block that holds
// them was made after that start, which no replayed certificate could show.
type Nonce [16]byte

// NoncesHash is the digest under which a block holds all the nonces that one relay has gathered.
func NoncesHash(nonces []Nonce) Hash {
	return sha256.Sum256(appendNonces([]byte("tidewater/nonces"), nonces))
}

// HoldsAlone reports whether the block holds a nonce under a digest of its own, as it does an observer's.
func (b *Block) HoldsAlone(nonce Nonce) bool {
	return slices.Contains(b.Nonces, NoncesHash([]Nonce{nonce}))
}

// A NonceProof shows that a ratified block holds some nonces.
type NonceProof struct {
	Nonces      []Nonce
	Block       *Block
	Certificate *Certificate
}

// Verify checks the whole proof. A committee's certificate is not enough: a block that
// is only validated says nothing of how far the chain had got.
func (p *NonceProof) Verify(network *Network) error {
	kind := p.Certificate.Kind
	if !kind.ShowsRatified() || p.Certificate.Statement != p.Block.Statement(kind) {
		return errors.New("the block of the nonces is not shown to be ratified")
	}
	if !p.Block.HasItsContents() || !slices.Contains(p.Block.Nonces, NoncesHash(p.Nonces)) {
		return errors.New("the block does not hold the nonces")
	}
	return network.VerifyCertificate(p.Certificate)
}

// Append appends the proof's encoding.
func (p *NonceProof) Append(out []byte) []byte {
	return p.Certificate.Append(p.Block.Append(appendNonces(out, p.Nonces)))
}

// ReadNonceProof reads what NonceProof.Append wrote.
func ReadNonceProof(r *wire.Reader) *NonceProof {
	return &NonceProof{readNonces(r), ReadBlock(r), ReadCertificate(r)}
}

func readNonces(r *wire.Reader) (nonces []Nonce) {
	for count := r.Count(stake.MaxValidators); count > 0 && r.Err() == nil; count-- {
		var nonce Nonce
		r.Fill(nonce[:])
		nonces = append(nonces, nonce)
	}
	return nonces
}

func appendNonces(out []byte, nonces []Nonce) []byte {
	out = binary.AppendUvarint(out, uint64(len(nonces)))
	for _, nonce := range nonces {
		out = append(out, nonce[:]...)
	}
	return out
}
