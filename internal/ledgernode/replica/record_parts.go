package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A node that fills a gap can't execute the block, since its ledger has moved on. So it takes the record from a peer,
// who may lie. The root of the outcomes is not enough to check a record by. The root doesn't fix the number of leaves,
// because an inner node of the tree can pose as the root of a group. Nor does the root say whether a leaf's instruction
// came in this block, which decides whether an archive indexes the ref. So a block's summary has a hash of every byte
// of the block's record, and no other record passes the check.
//
// A record holds the body of each earlier instruction that has a leaf in its block, so the record of a block that moves
// many open trades can be too large for a message. A record is therefore hashed, and travels, in parts of pieceSize
// bytes. A part comes with the summary and the hashes of all the parts. So each part can be checked alone, and we know
// which peer sent a bad part.

const (
	pieceSize = 1 << 20
	// maxPieces bounds a list of parts that is being decoded. So many would be a petabyte.
	maxPieces = 1 << 30
)

// hashParts returns the hash of each part of a record, which is given without its summary.
func hashParts(contents []byte) (hashes []chain.Hash) {
	for part := range slices.Chunk(contents, pieceSize) {
		hashes = append(hashes, sha256.Sum256(part))
	}
	return hashes
}

func recordDigest(parts []chain.Hash) chain.Hash {
	return sha256.Sum256(chain.AppendHashes([]byte("tidewater/record"), parts))
}

// splitRecord returns a record's summary, and the rest of it.
func splitRecord(record []byte) (Summary, []byte) {
	r := wire.NewReader(record)
	summary := ReadSummary(r)
	return summary, r.Take(r.Remaining())
}

// CheckOutcomes returns store.ErrCorrupt unless this is a final block's record, byte for byte.
func CheckOutcomes(final chain.FinalBlock, record []byte) error {
	summary, contents := splitRecord(record)
	if !summary.Describes(final) || summary.record != recordDigest(hashParts(contents)) {
		return fmt.Errorf("the outcomes are not those of height %d: %w", final.Height, store.ErrCorrupt)
	}
	return nil
}

// OutcomesPart returns one part of a final block's record, as Assembly.With takes it.
func (r *Replica) OutcomesPart(height uint64, index int) ([]byte, error) {
	record, err := r.StoredOutcomes(height)
	if err != nil {
		return nil, err
	}
	return partOf(record, index)
}

func partOf(record []byte, index int) ([]byte, error) {
	summary, contents := splitRecord(record)
	hashes := hashParts(contents)
	if index < 0 || index >= len(hashes) {
		return nil, fmt.Errorf("part %d of a record: %w", index, store.ErrNotFound)
	}
	part := contents[index*pieceSize : min((index+1)*pieceSize, len(contents))]
	return append(chain.AppendHashes(summary.Append(nil), hashes), part...), nil
}

// An Assembly is the parts of a record that have been checked so far. The zero value has none.
type Assembly struct {
	parts [][]byte
	// Record is nil until it is whole.
	Record []byte
}

// Next returns the index of the first part that it lacks.
func (a Assembly) Next() int { return len(a.parts) }

// With checks the part at Next, and returns the assembly that has it too.
func (a Assembly) With(final chain.FinalBlock, encoded []byte) (Assembly, error) {
	r := wire.NewReader(encoded)
	summary, hashes := ReadSummary(r), chain.ReadHashes(r, maxPieces)
	part := r.Take(r.Remaining())
	if r.Err() != nil || !summary.Describes(final) || summary.record != recordDigest(hashes) {
		return a, errors.New("it sent hashes that are not those of the block's record")
	}
	if a.Next() >= len(hashes) || sha256.Sum256(part) != hashes[a.Next()] {
		return a, errors.New("it sent a part that is not the record's next")
	}
	more := Assembly{parts: append(slices.Clip(a.parts), part)}
	if more.Next() == len(hashes) {
		more.Record = append(summary.Append(nil), slices.Concat(more.parts...)...)
	}
	return more, nil
}
