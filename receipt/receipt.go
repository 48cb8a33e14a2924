// Package receipt verifies that an instruction has an outcome which can never be undone. It needs only the genesis
// file, and a handover for each change of the stake table since. docs/specification/receipts.md specifies the same checks for other
// languages.
//
// A receipt has two parts. The finality proof shows that a block is final and which Merkle root its outcomes have; it
// is shared by all of the block's receipts and costs milliseconds to check. The inclusion ties one instruction and its
// outcome to that root, and costs microseconds.
//
// Only a Verifier makes a Receipt, so to hold one is to have checked it.
package receipt

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxSize bounds a receipt in either form. A usual one has 1 to 5 KB.
	MaxSize = 8 << 20
	// magic opens the compact form, and tells it from JSON.
	magic = "tidewater receipt 2\x00"
)

// A Block is a block whose finality has been verified.
type Block struct {
	ChainID   genesis.Hash
	Height    uint64
	Iteration uint32
	BlockHash genesis.Hash
	// Time is the block's own, in Unix milliseconds.
	Time uint64
	// Electorate names the stake table, or the two, that voted on it.
	Electorate chain.Electorate

	outcomes, state merkle.Hash
	finality        []byte
	restsOn         uint32   // see chain.Finality.RestsOn
	unlistedIn      *Restart // see CheckListed
	isFormat1       bool
	calendar        *genesis.Calendar
}

// Digest is the same for any two proofs of this block and its outcomes. BlockHash doesn't cover those.
func (b *Block) Digest() genesis.Hash {
	return sha256.Sum256(slices.Concat(b.BlockHash[:], b.outcomes[:]))
}

// precedes reports whether a height or a time is later than the block's, so that the block can't prove it. What a block
// holds is only the word of those who signed it, and just its own height and time are checked against their table's term.
func (b *Block) precedes(height, time uint64) bool { return b.Height < height || b.Time < time }

// A Receipt is the verified, final outcome of an instruction.
type Receipt struct {
	*Block
	// Instruction is the copy that the ledger executed. If it was sent more than
	// once, its expiry and signers may be those of an earlier try. Its Signatures
	// only name the signers: their bytes are in an Authorisation.
	Instruction instruction.Instruction
	Outcome     instruction.Outcome
	Progress    instruction.Progress
	// Order sorts a block's receipts in the order in which they were executed, but is not an index: it has gaps. It is
	// made from the left and right turns of the Merkle path, because the path proves those turns, and would not prove
	// an index. A receipt by history has no such path, and its Order is 0: go by its number in the feed.
	Order uint32

	// A receipt has one of these three.
	inclusion []byte
	inProof   placeInProof
	inHistory placeInPage
	// stamp is the time that format 1 had among an instruction's terms.
	stamp int64
	// proven is nil unless this is a copy from Showing.
	proven *Receipt
}

// Open verifies that an inclusion belongs to this block, and returns its receipt. The receipt refers to the inclusion's
// bytes, so the caller must not change them.
func (b *Block) Open(inclusion []byte) (*Receipt, error) {
	if len(inclusion) > 0 && inclusion[0] == byHistory {
		return b.openByHistory(inclusion[1:])
	}
	r := wire.NewReader(inclusion)
	leaf, path := r.Bytes(instruction.MaxLeafSize), merkle.ReadPath(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	if path.Climb(merkle.Leaf(leaf)) != b.outcomes {
		return nil, errors.New("inclusion: the block does not hold this instruction with this outcome")
	}
	opened, err := b.receiptOf(leaf)
	if err == nil {
		opened.Order, opened.inclusion = orderOf(path.Sides, len(path.Siblings)), inclusion
	}
	return opened, err
}

func orderOf(sides uint64, length int) uint32 {
	return uint32(sides) << (merkle.MaxPathLength - length)
}

// receiptOf decodes a leaf that has been proven. The caller adds the proof.
func (b *Block) receiptOf(leaf []byte) (_ *Receipt, err error) {
	if b.isFormat1 {
		return b.format1Receipt(leaf)
	}
	r := &Receipt{Block: b}
	if r.Outcome, r.Progress, err = r.Instruction.ParseLeaf(bytes.Clone(leaf)); err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	if b.precedes(r.Height, r.AsOf()) {
		return nil, errors.New("inclusion: the outcome is dated after its block")
	}
	return r, nil
}

// AsOf returns the time at which the outcome counts, in Unix milliseconds. That is the
// settlement clock's time if the clock brought it about, and otherwise its block's.
func (r *Receipt) AsOf() uint64 { return cmp.Or(uint64(r.Progress.Clock), r.Time) }

// BusinessDate returns the network's date at the time AsOf.
func (r *Receipt) BusinessDate() instruction.Date { return r.calendar.DateAt(int64(r.AsOf())) }

// Moved returns what this very outcome moved. For a trade that may be only a part of the whole, and the cash goes by
// the seller's amount.
func (r *Receipt) Moved() instruction.Movement { return r.Instruction.Moved(r.Outcome, r.Progress) }

// MayHaveMoved is false only if the receipt shows that its instruction has moved nothing so far.
func (r *Receipt) MayHaveMoved() bool {
	return r.Outcome == instruction.Settled || r.Progress.Closing || r.Progress.Total != (instruction.Movement{}) || r.Instruction.MayHaveSwept(r.Outcome)
}

// AppendInclusion appends the inclusion of the leaf at index among count.
func AppendInclusion(out, leaf []byte, index, count int, siblings []genesis.Hash) []byte {
	return merkle.NewPath(index, count, siblings).Append(wire.AppendBytes(out, leaf))
}

// Join makes the compact form of a receipt from its two parts.
func Join(finality, inclusion []byte) []byte { return join(magic, finality, inclusion) }

func join(magic string, finality, inclusion []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes([]byte(magic), finality), inclusion)
}

// Compact returns the receipt's compact form.
func (r *Receipt) Compact() []byte {
	finality, inclusion := r.Parts()
	return join(label(magic, r.isFormat1), finality, inclusion)
}

// LeafHash returns the hash that the outcome has in its block's tree, and in its parties' histories.
func (r *Receipt) LeafHash() genesis.Hash {
	_, inclusion := r.Parts()
	return UnverifiedLeafHash(inclusion)
}

// UnverifiedLeafHash is LeafHash for an inclusion that has not been verified.
func UnverifiedLeafHash(inclusion []byte) genesis.Hash { return merkle.Leaf(leafIn(inclusion)) }

// Parts returns the receipt's two parts.
func (r *Receipt) Parts() (finality, inclusion []byte) {
	if r.IsByHistory() {
		return r.finality, r.inHistory.inclusion()
	}
	if r.inProof.proof != nil {
		return r.finality, r.inProof.inclusion()
	}
	return r.finality, r.inclusion
}
