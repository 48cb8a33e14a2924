// Package chain defines what validators sign and what a desk verifies: blocks,
// votes, certificates, evidence, and the proof that a block is final.
// docs/specification/protocol.md describes the same bytes in prose.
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
	// Change is the hash of the change of epoch that is proposed or running after the block, or zero if there is none.
	// It tells a leaf, which has no ledger, which change to get ready for.
	Change Hash
}

// A Header is the part of a block that is hashed and voted on.
type Header struct {
	Height          uint64
	Iteration       uint32
	Parent          Hash
	ParentIteration uint32
	// Time is in milliseconds since 1970, and never before the parent's.
	Time uint64
	// Contents is the ContentsHash of the block's batches and nonces.
	Contents Hash
	// Results are those of the parent, not of this block. So a block can be voted on before it has been executed.
	Results Results
	// Electorate votes on this block. Next will vote on the next block of transfers and its closing block. A block of
	// transfers and its own closing block have the same values in both fields. Next differs from Electorate only if the
	// block of transfers has a Transition.
	Electorate, Next Electorate
}

// Hash names the header and its block.
func (h *Header) Hash() Hash {
	return sha256.Sum256(h.Append(append(make([]byte, 0, 216), "tidewater/header"...)))
}

// Statement returns the claim of the given kind about this block.
func (h *Header) Statement(kind Kind) Statement {
	return Statement{
		Kind: kind, Electorate: h.Electorate, Height: h.Height, Iteration: h.Iteration, Block: h.Hash(), ParentIteration: h.ParentIteration,
	}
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
	out = append(out, h.Results.State[:]...)
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, uint32(h.Electorate)), uint32(h.Next))
	if h.Results.Change == (Hash{}) {
		return append(out, 0)
	}
	return append(append(out, 1), h.Results.Change[:]...)
}

// ReadHeader reads what Header.Append wrote.
func ReadHeader(r *wire.Reader) Header {
	header := Header{
		Height: r.Uint64(), Iteration: r.Uint32(),
		Parent: ReadHash(r), ParentIteration: r.Uint32(),
		Time: r.Uint64(), Contents: ReadHash(r),
		Results:    Results{Outcomes: ReadHash(r), State: ReadHash(r)},
		Electorate: Electorate(r.Uint32()), Next: Electorate(r.Uint32()),
	}
	if r.Bool() {
		header.Results.Change = ReadHash(r)
		if header.Results.Change == (Hash{}) {
			r.Fail("a header names a change whose hash is zero")
		}
	}
	return header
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
	for range r.Count(min(limit, r.Remaining()/len(Hash{}))) {
		hashes = append(hashes, ReadHash(r))
	}
	return hashes
}

// ContentsHash commits to a block's batches and, in the rare block that has any, its nonces.
func ContentsHash(batches []Hash, nonces ...Hash) Hash {
	out := AppendHashes([]byte("tidewater/contents"), batches)
	if len(nonces) > 0 {
		out = AppendHashes(out, nonces)
	}
	return sha256.Sum256(out)
}

// IsClosing reports whether a height is that of a closing block. Heights come in pairs. The block at the odd height
// orders transfers. The block at the even height follows at once, is empty, and records what executing its parent did,
// so that desks need not wait a whole block interval for their outcomes.
func IsClosing(height uint64) bool { return height%2 == 0 }

// Closing returns the header of this block's closing block, given what executing this block did. A closing block has no
// proposer, and takes its parent's iteration. If all closing blocks had the same iteration, the closing blocks of two
// rival parents would compete for it. The Once rule lets a validator ratify only one of them, so the votes could split,
// and stop the chain.
func (h *Header) Closing(results Results) Header {
	return Header{
		Height: h.Height + 1, Iteration: h.Iteration, Parent: h.Hash(), ParentIteration: h.Iteration,
		Time: h.Time, Contents: ContentsHash(nil), Results: results, Electorate: h.Electorate, Next: h.Next,
	}
}

// Following returns the header of an empty child of this closing block, given what executing this block did. An
// emergency block is just that header, and a proposer starts from it to make a candidate.
func (h *Header) Following(iteration uint32, results Results) Header {
	return Header{
		Height: h.Height + 1, Iteration: iteration, Parent: h.Hash(), ParentIteration: h.Iteration,
		Time: h.Time, Contents: ContentsHash(nil), Results: results, Electorate: h.Next, Next: h.Next,
	}
}

// A Block orders instructions by naming the batches that hold them. Blocks are
// shared between goroutines and never modified.
type Block struct {
	Header
	Batches []Hash
	// Nonces are digests of the nonces of validators that have just started: see NonceProof.
	Nonces []Hash
	// Ticket proves the proposer's right to propose in an iteration of emergency mode. It is nil in any other
	// iteration.
	Ticket *Ticket
	// Deputy says which deputy of the first proposer has proposed in its place, counting from 1: see FirstProposers.
	Deputy uint8
	// Transition proves the proposer's right to name another electorate as Next. It is nil if the electorate doesn't
	// change.
	Transition *Transition
	// Validation is the certificate that made the block worth every validator's vote. That is usually its committee
	// certificate. An emergency block has a Request certificate, and a closing block an Execute certificate. A
	// candidate has no validation yet.
	Validation *Certificate
	// Check is the ledger nodes' word that the block can be executed. Validators need this certificate before they
	// ratify any block but a closing block. Their votes thus show that it existed, so a proof of finality leaves it
	// out.
	Check *Certificate
}

// HasItsContents reports whether the block's lists are those that its header commits to.
func (b *Block) HasItsContents() bool { return b.Contents == ContentsHash(b.Batches, b.Nonces...) }

// Outline returns the block without its contents, which is all that a leaf sees of it.
func (b *Block) Outline() *Block {
	return &Block{Header: b.Header, Ticket: b.Ticket, Deputy: b.Deputy, Transition: b.Transition, Validation: b.Validation, Check: b.Check}
}

// Append appends the block's encoding.
func (b *Block) Append(out []byte) []byte {
	out = b.Transition.append(b.appendTurn(b.appendContents(b.Header.Append(out))))
	return AppendOptional(AppendOptional(out, b.Validation), b.Check)
}

func (b *Block) appendContents(out []byte) []byte {
	return AppendHashes(AppendHashes(out, b.Batches), b.Nonces)
}

func (b *Block) readContents(r *wire.Reader) {
	b.Batches, b.Nonces = ReadHashes(r, genesis.MaxBlockBatchesLimit), ReadHashes(r, MaxBlockNonces)
}

// ReadBlock reads what Block.Append wrote.
func ReadBlock(r *wire.Reader) *Block {
	block := &Block{Header: ReadHeader(r)}
	block.readContents(r)
	block.readTurn(r)
	block.Transition = readTransition(r)
	block.Validation, block.Check = ReadOptional(r), ReadOptional(r)
	return block
}

// Availability says whether a validator has a block's contents.
type Availability int

const (
	// Missing contents may still arrive, or are still being checked.
	Missing Availability = iota
	// Held contents have been given to the store, and will be on disk after its next
	// sync. A relay holds only contents whose every signature it has checked.
	Held
	// Invalid contents have a wrong signature, or are too large.
	Invalid
)
