// Package chain defines what validators sign and what a desk verifies: blocks,
// votes, certificates, evidence, and the proof that a block is final.
// docs/protocol.md describes the same bytes in prose.
package chain

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Hash is a SHA-256 digest.
type Hash = merkle.Hash

// Results commit to what executing a block did.
type Results struct {
	Outcomes Hash // the Merkle root of its instructions and their outcomes
	State    Hash // the ledger after it
}

// A Header is the part of a block that is hashed and voted on.
type Header struct {
	Height          uint64
	Iteration       uint32
	Parent          Hash
	ParentIteration uint32
	// Time is in milliseconds since 1970, and never before the parent's.
	Time uint64
	// Contents is the ContentsHash of the block's batches.
	Contents Hash
	// Results are the parent's, which keeps execution off the voting path.
	Results Results
}

// Hash names the header and its block.
func (h *Header) Hash() Hash {
	return sha256.Sum256(h.Append(append(make([]byte, 0, 192), "tidewater/header"...)))
}

// Statement returns the claim of the given kind about this block.
func (h *Header) Statement(kind Kind) Statement {
	return Statement{Kind: kind, Height: h.Height, Iteration: h.Iteration, Block: h.Hash(), ParentIteration: h.ParentIteration}
}

// Append appends the header's encoding.
func (h *Header) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(out, h.Height)
	out = binary.BigEndian.AppendUint32(out, h.Iteration)
	out = append(out, h.Parent[:]...)
	out = binary.BigEndian.AppendUint32(out, h.ParentIteration)
	out = binary.BigEndian.AppendUint64(out, h.Time)
	out = append(out, h.Contents[:]...)
	out = append(out, h.Results.Outcomes[:]...)
	return append(out, h.Results.State[:]...)
}

// ReadHeader reads what Header.Append wrote.
func ReadHeader(r *wire.Reader) Header {
	return Header{
		Height: r.Uint64(), Iteration: r.Uint32(),
		Parent: ReadHash(r), ParentIteration: r.Uint32(),
		Time: r.Uint64(), Contents: ReadHash(r),
		Results: Results{Outcomes: ReadHash(r), State: ReadHash(r)},
	}
}

// ReadHash reads 32 bytes.
func ReadHash(r *wire.Reader) (hash Hash) {
	r.Fill(hash[:])
	return hash
}

// AppendHashes appends a list of hashes after its length.
func AppendHashes(out []byte, hashes []Hash) []byte {
	out = binary.AppendUvarint(out, uint64(len(hashes)))
	for _, hash := range hashes {
		out = append(out, hash[:]...)
	}
	return out
}

// ReadHashes reads what AppendHashes wrote, of at most limit hashes.
func ReadHashes(r *wire.Reader, limit int) (hashes []Hash) {
	for range r.Count(limit) {
		hashes = append(hashes, ReadHash(r))
	}
	return hashes
}

// ContentsHash commits to a list of batches.
func ContentsHash(batches []Hash) Hash {
	return sha256.Sum256(AppendHashes([]byte("tidewater/contents"), batches))
}

// A Block orders instructions by naming the batches that hold them. Blocks are
// shared between goroutines and never modified.
type Block struct {
	Header
	Batches []Hash
	// Warrant is why the network considered the block: its committee's Validate
	// certificate or, for an emergency block, a quorum's Request. A candidate
	// has none yet.
	Warrant *Certificate
}

// Append appends the block's encoding.
func (b *Block) Append(out []byte) []byte {
	return AppendOptional(AppendHashes(b.Header.Append(out), b.Batches), b.Warrant)
}

// ReadBlock reads what Block.Append wrote.
func ReadBlock(r *wire.Reader) *Block {
	return &Block{Header: ReadHeader(r), Batches: ReadHashes(r, genesis.MaxBlockBatchesLimit), Warrant: ReadOptional(r)}
}

// Holding says whether a validator has a block's contents.
type Holding int

const (
	// Missing contents may still arrive, or are still being checked.
	Missing Holding = iota
	// Held contents have been given to the store, and will be on disk after its next
	// sync. A relay holds only contents whose every signature it has checked, or
	// that a quorum has ratified already.
	Held
	// Invalid contents have a wrong signature, or are too large.
	Invalid
)
