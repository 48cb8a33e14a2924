// Package receipt verifies that an instruction has an outcome which can never be undone. It needs only the genesis
// file, and a handover for each change of the stake table since. docs/receipts.md specifies the same checks for other
// languages.
//
// A receipt has two parts. The finality proof shows that a block is final and which Merkle root its outcomes have; it
// is shared by all of the block's receipts and costs milliseconds to check. The inclusion ties one instruction and its
// outcome to that root, and costs microseconds.
//
// Only a Verifier makes a Receipt, so to hold one is to have checked it.
package receipt

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxSize bounds a receipt in either form. A usual one has 1 to 5 KB.
	MaxSize = 8 << 20
	// maxStampAhead is how far an instruction's signing time may be after its block's time, in milliseconds: a day more
	// than the ledger allows. The check limits what a thief can do with the keys of a retired stake table. Those keys
	// can sign only blocks that are dated before the table's handover. So they can't forge an outcome for an
	// instruction that was first signed over 33 days after that handover.
	maxStampAhead = (instruction.MaxPostdatingDays + 1) * 24 * 60 * 60 * 1000
	// magic opens the compact form, and tells it from JSON.
	magic = "tidewater receipt 1\x00"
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
}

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
	// an index.
	Order uint32

	inclusion []byte
}

// Open verifies that an inclusion belongs to this block, and returns its receipt. The receipt refers to the inclusion's
// bytes, so the caller must not change them.
func (b *Block) Open(inclusion []byte) (*Receipt, error) {
	r := wire.NewReader(inclusion)
	leaf := r.Bytes(instruction.MaxLeafSize)
	way := readPath(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	if root, ok := way.climb(merkle.Leaf(leaf)); !ok || root != b.outcomes {
		return nil, errors.New("inclusion: the block does not hold this instruction with this outcome")
	}
	in, outcome, progress, err := instruction.DecodeLeaf(leaf)
	if err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	if stamp := uint64(in.Stamp); stamp > b.Time && stamp-b.Time > maxStampAhead {
		return nil, errors.New("inclusion: the instruction was first signed long after the block's time")
	}
	order := uint32(way.sides) << (maxPathLength - len(way.siblings))
	return &Receipt{Block: b, Instruction: in, Outcome: outcome, Progress: progress, Order: order, inclusion: inclusion}, nil
}

// Moved returns what this very outcome moved. For a trade that may be only a part of the whole, and the cash goes by
// the seller's amount.
func (r *Receipt) Moved() instruction.Movement { return r.Instruction.Moved(r.Outcome, r.Progress) }

// AppendInclusion appends the inclusion of the leaf at index among count.
func AppendInclusion(out, leaf []byte, index, count int, siblings []genesis.Hash) []byte {
	return appendPath(wire.AppendBytes(out, leaf), index, count, siblings)
}

// Join makes the compact form of a receipt from its two parts.
func Join(finality, inclusion []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes([]byte(magic), finality), inclusion)
}

// Compact returns the receipt's compact form.
func (r *Receipt) Compact() []byte { return Join(r.finality, r.inclusion) }
