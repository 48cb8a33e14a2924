package receipt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Verifier whose genesis file is of format 1 checks the proofs of that format, and only those. They differ from
// today's in the bytes of an instruction, of a handover and of the state hash, which package format1 reads.

// label returns the name of a kind of proof, or its magic, as the chain's format has it.
func label(name string, isFormat1 bool) string {
	if isFormat1 {
		return strings.Replace(name, " 2", " 1", 1)
	}
	return name
}

func (v *Verifier) label(name string) string { return label(name, v.format1 != nil) }

// isLabel reports whether some text begins with a name or a magic, in either format.
func isLabel[Text string | []byte](text Text, name string) bool {
	start := string(text[:min(len(text), len(name))])
	return start == name || start == label(name, true)
}

// ErrFormat1 means that a proof is from before a migration, and the genesis file from after one.
var ErrFormat1 = errors.New("it is of format 1: verify it with the genesis file that the network had then, which `tidewater migrate` keeps in the directory before-migration")

// checkFormat returns ErrFormat1 if a proof's name or magic calls for it.
func (v *Verifier) checkFormat(found, name string) error {
	if v.format1 == nil && strings.HasPrefix(found, label(name, true)) {
		return ErrFormat1
	}
	return nil
}

// maxStampAhead is how far an instruction's stamp could be after its block's time, and a day more, in milliseconds. The
// keys of a retired table can sign only blocks that are dated before its handover, and so none for a much later instruction.
const maxStampAhead = 33 * 24 * 60 * 60 * 1000

func (b *Block) format1Receipt(encoded []byte) (*Receipt, error) {
	leaf, err := format1.ParseLeaf(bytes.Clone(encoded))
	if err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	if stamp := uint64(leaf.Stamp); stamp > b.Time && stamp-b.Time > maxStampAhead {
		return nil, errors.New("inclusion: the instruction was first signed long after the block's time")
	}
	return &Receipt{Block: b, Instruction: leaf.Instruction.Instruction, Outcome: leaf.Outcome, Progress: leaf.Progress, stamp: leaf.Stamp}, nil
}

// readState reads what a statement's proof shows of a block's state. It returns the state's hash for a root of holdings.
func (v *Verifier) readState(r *wire.Reader) func(holdings genesis.Hash) genesis.Hash {
	if v.format1 != nil {
		rest := chain.ReadHash(r)
		return func(holdings genesis.Hash) genesis.Hash { return format1.State(rest, holdings) }
	}
	state := history.ReadState(r)
	return func(holdings genesis.Hash) genesis.Hash {
		if holdings != state.Holdings {
			return sha256.Sum256(nil) // No state has this hash.
		}
		return state.Hash()
	}
}

// oldSignatures opens the signatures of an authorisation whose instruction was signed for the chain before this one.
const oldSignatures = "tidewater signed in format 1\x00"

// JoinInheritedAuthorisation is JoinAuthorisation for such an instruction, whose signatures are in one of that chain's
// batches. The genesis file has its signers' keys. It returns nil if the batches were stored without signatures.
func JoinInheritedAuthorisation(receipt []byte, in *instruction.Instruction, batches [][]byte) []byte {
	for _, data := range batches {
		if batch, err := format1.ParseBatch(data); err == nil {
			if signed := batch.FindSigned(in); signed != nil {
				return JoinAuthorisation(receipt, append([]byte(oldSignatures), signed...), make([][]byte, len(in.Signatures)))
			}
		}
	}
	return nil
}

// JoinByHistory makes the compact form of a receipt from a page that shows one outcome, and the proof of its head.
func JoinByHistory(finality []byte, page *history.Page) []byte {
	return Join(finality, page.Append([]byte{byHistory}))
}

// verifySigned returns a receipt's instruction with its signatures, once each has passed against the key at its index.
func (v *Verifier) verifySigned(r *Receipt, signatures []byte, keys []instruction.Key) (instruction.Instruction, error) {
	if v.format1 != nil {
		return verifyFormat1Signed(r, v.network.ID, slices.Concat(format1.BodyIn(leafIn(r.inclusion)), signatures), keys)
	}
	if signed, isOld := bytes.CutPrefix(signatures, []byte(oldSignatures)); isOld && v.network.Genesis.Predecessor != nil {
		return verifyFormat1Signed(r, v.network.Genesis.Predecessor.ChainID, signed, keys)
	}
	return v.verifySignatures(r, signatures, keys)
}

func verifyFormat1Signed(r *Receipt, chainID genesis.Hash, encoded []byte, keys []instruction.Key) (instruction.Instruction, error) {
	signed, err := format1.VerifySigned(chainID, encoded, keys)
	if err == nil && !format1.Became(signed, &r.Instruction) {
		return instruction.Instruction{}, errors.New("signatures: they are of another instruction than the receipt's")
	}
	return signed, err
}
