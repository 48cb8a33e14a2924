package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Unverified lists what the compact form of a receipt or an authorisation says of its instruction and
// outcome, as Receipt.Fields would. It checks nothing: it is for a node to show what it is sending.
// It returns nil if it can't read the bytes.
func Unverified(compact []byte) []Field { return UnverifiedInclusion(inclusionIn(compact)) }

// UnverifiedInstruction is like Unverified, but returns the instruction.
func UnverifiedInstruction(compact []byte) (instruction.Instruction, error) {
	in, _, _, err := instruction.DecodeLeaf(leafIn(inclusionIn(compact)))
	return in, err
}

func inclusionIn(compact []byte) []byte {
	_, inclusion := partsIn(compact)
	return inclusion
}

func partsIn(compact []byte) (finality, inclusion []byte) {
	if parts, found := bytes.CutPrefix(compact, []byte(authorisationMagic)); found {
		compact = wire.NewReader(parts).Bytes(MaxSize)
	}
	parts, found := bytes.CutPrefix(compact, []byte(magic))
	if !found {
		return nil, nil
	}
	r := wire.NewReader(parts)
	return r.Bytes(MaxSize), r.Bytes(MaxSize)
}

// UnverifiedFinality returns the proof of finality in a receipt, an authorisation or a statement, in either form. Of a
// statement of movements it is the newest. It checks nothing.
func UnverifiedFinality(data []byte) (finality []byte, err error) {
	var file struct {
		Format   string
		Finality genesis.Bytes
		Proof    json.RawMessage
	}
	var proof genesis.Bytes
	var movements struct {
		Pages []struct{ Finality genesis.Bytes }
	}
	switch {
	case json.Unmarshal(data, &file) != nil:
		finality, _ = partsIn(data)
	case file.Proof == nil:
		finality = file.Finality
	case json.Unmarshal(file.Proof, &movements) == nil && len(movements.Pages) > 0:
		finality = movements.Pages[len(movements.Pages)-1].Finality
	case json.Unmarshal(file.Proof, &proof) != nil:
	case file.Format == statementFormat:
		finality = wire.NewReader(proof).Bytes(MaxSize)
	default:
		finality, _ = partsIn(proof)
	}
	if len(finality) == 0 {
		return nil, errors.New("it is no receipt, authorisation or statement")
	}
	return finality, nil
}

// A Claim is what a receipt says, whether or not it is true.
type Claim struct {
	Instruction instruction.Instruction
	Outcome     instruction.Outcome
	Progress    instruction.Progress
	// Height and Time are those of the outcome's own block.
	Height, Time uint64
}

// UnverifiedClaim reads a receipt or an authorisation, in either form, such as one that was given up. It checks nothing.
func UnverifiedClaim(data []byte) (c Claim, err error) {
	var file struct{ Finality, Inclusion, Proof genesis.Bytes }
	if json.Unmarshal(data, &file) != nil {
		file.Proof = data
	}
	if file.Proof != nil {
		file.Finality, file.Inclusion = partsIn(file.Proof)
	}
	if entry, isByHistory := entryIn(file.Inclusion); isByHistory {
		c.Height, c.Time = entry.Height, entry.Time
	} else {
		r := wire.NewReader(file.Finality)
		r.Uvarint()
		header := chain.ReadHeader(r)
		c.Height, c.Time = header.Height, header.Time
	}
	c.Instruction, c.Outcome, c.Progress, err = instruction.DecodeLeaf(leafIn(file.Inclusion))
	return c, err
}

// entryIn returns the block that an inclusion by history speaks of.
func entryIn(inclusion []byte) (_ history.Mark, isByHistory bool) {
	if page, found := bytes.CutPrefix(inclusion, []byte{byHistory}); found {
		if entries := history.ReadPage(wire.NewReader(page)).Entries; len(entries) > 0 {
			return entries[0].To, true
		}
	}
	return history.Mark{}, false
}

// UnverifiedInclusion is Unverified for an inclusion.
func UnverifiedInclusion(inclusion []byte) []Field { return UnverifiedLeaf(leafIn(inclusion)) }

// leafIn returns the leaf that an inclusion of either form is about, or nil.
func leafIn(inclusion []byte) []byte {
	r := wire.NewReader(inclusion)
	if leaf := r.Bytes(instruction.MaxLeafSize); len(leaf) > 0 {
		return leaf
	}
	page := history.ReadPage(r)
	if item, single := soleOutcome(page); single {
		return page.Entries[0].Items[item].Leaf
	}
	return nil
}

// UnverifiedLeaf is Unverified for a leaf.
func UnverifiedLeaf(leaf []byte) []Field {
	in, outcome, progress, err := instruction.DecodeLeaf(leaf)
	if err != nil {
		return nil
	}
	return describeLeaf(&in, outcome, progress)
}

func describeLeaf(in *instruction.Instruction, outcome instruction.Outcome, progress instruction.Progress) []Field {
	return slices.Concat(describeOutcome(outcome), Describe(in), DescribeProgress(progress))
}
