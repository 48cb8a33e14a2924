package main

import (
	"bytes"
	"errors"
	"fmt"

	cometproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// announcement is what a validator tells a desk about one height.
type announcement struct {
	SignedHeader   []byte
	Bundles        [][]byte
	ParentOutcomes []byte // one for each of the parent's instructions
}

// provenBlock is a block that more than two-thirds of stake committed, and
// whose header vouches for its parent's outcomes.
type provenBlock struct {
	height         int64
	hash           []byte
	round          int32
	instructions   [][]byte
	terms          []digest // of each instruction
	parentOutcomes []byte
}

// prove checks the announcement of parent's child, knowing only the validators' keys.
func (a *announcement) prove(validators *types.ValidatorSet, parent *provenBlock) (*provenBlock, error) {
	signed, err := decodeSignedHeader(a.SignedHeader)
	if err != nil {
		return nil, err
	}
	err = validators.VerifyCommitLight(chainName, signed.Commit.BlockID, parent.height+1, signed.Commit)
	if err != nil {
		return nil, fmt.Errorf("commit: %w", err)
	}
	switch {
	case !bytes.Equal(signed.LastBlockID.Hash, parent.hash):
		return nil, errors.New("the block has another parent")
	case !bytes.Equal(signed.DataHash, types.ToTxs(a.Bundles).Hash()):
		return nil, errors.New("the header names other transactions")
	case len(a.ParentOutcomes) != len(parent.instructions),
		parent.height > 0 && !bytes.Equal(signed.AppHash, outcomesRoot(parent.instructions, a.ParentOutcomes)):
		return nil, errors.New("the header names other outcomes")
	}
	instructions, err := unbundle(a.Bundles...)
	if err != nil {
		return nil, err
	}
	terms := make([]digest, len(instructions))
	var in instruction.Instruction
	for index, encoded := range instructions {
		if err := in.Parse(encoded); err != nil {
			return nil, err
		}
		terms[index] = termsOf(&in)
	}
	return &provenBlock{signed.Height, signed.Hash(), signed.Commit.Round, instructions, terms, a.ParentOutcomes}, nil
}

// decodeSignedHeader also checks that the commit is for that header.
func decodeSignedHeader(data []byte) (*types.SignedHeader, error) {
	var message cometproto.SignedHeader
	if err := message.Unmarshal(data); err != nil {
		return nil, err
	}
	signed, err := types.SignedHeaderFromProto(&message)
	if err != nil {
		return nil, err
	}
	return signed, signed.ValidateBasic(chainName)
}

func outcomesRoot(instructions [][]byte, outcomes []byte) []byte {
	leaves := make([]merkle.Hash, len(instructions))
	var leaf []byte
	for index, encoded := range instructions {
		body, _ := instruction.Split(encoded)
		leaf = instruction.AppendLeaf(leaf[:0], body, instruction.Outcome(outcomes[index]), instruction.Salt{})
		leaves[index] = merkle.Leaf(leaf)
	}
	root := merkle.Root(leaves)
	return root[:]
}
