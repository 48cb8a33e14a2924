package chain

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Signer holds a validator's vote key. *bls.SecretKey is the real one.
type Signer interface {
	Sign(message []byte) bls.Signature
}

// Keys check validators' signatures. *bls.Keys is the real one, and explains
// the methods; the simulator has a cheap stand-in.
type Keys interface {
	Add(signatures []bls.Signature) (bls.Sum, bool)
	VerifySum(signers []uint32, message []byte, sum bls.Sum) bool
	VerifyEach(signers []uint32, message []byte, signatures []bls.Signature) bool
}

// A Network is everything that follows from the genesis file. It is safe for
// concurrent use.
type Network struct {
	ID         Hash
	Genesis    *genesis.File
	Parameters genesis.Parameters
	Table      *stake.Table
	Keys       Keys
	// Origin is the block of height 0. Its parent is the chain's ID.
	Origin FinalBlock

	tableID Hash
	schedule
}

// NewNetwork prepares a genesis file for use. It trusts the file's proofs of
// possession: see genesis.File.VerifyProofs.
func NewNetwork(file *genesis.File) (*Network, error) {
	voteKeys := make([]bls.PublicKey, len(file.Validators))
	for i, validator := range file.Validators {
		voteKeys[i] = validator.VoteKey
	}
	keys, err := bls.NewKeys(voteKeys)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	return NewNetworkWithKeys(file, keys)
}

// NewNetworkWithKeys is NewNetwork with another signature scheme.
func NewNetworkWithKeys(file *genesis.File, keys Keys) (*Network, error) {
	if err := file.Validate(); err != nil {
		return nil, err
	}
	table, err := file.Table()
	if err != nil {
		return nil, err
	}
	network := &Network{ID: file.ChainID(), Genesis: file, Parameters: file.Parameters, Table: table, Keys: keys, tableID: file.TableID()}
	network.Origin.Block = &Block{Header: Header{Parent: network.ID, Time: file.Time, Contents: ContentsHash(nil)}}
	network.chooseRelays()
	return network, nil
}

// Message returns the bytes that a vote for the statement signs.
func (n *Network) Message(statement Statement) []byte {
	out := append(make([]byte, 0, 128), "tidewater/vote"...)
	return statement.Append(append(append(out, n.ID[:]...), n.tableID[:]...))
}

// VerifyVote checks one vote's signature.
func (n *Network) VerifyVote(vote Vote) bool {
	return n.Table.Has(vote.Signer) &&
		n.Keys.VerifyEach([]uint32{uint32(vote.Signer)}, n.Message(vote.Statement), []bls.Signature{vote.Signature})
}

// Electorate returns those whose quorum certifies the statement.
func (n *Network) Electorate(statement Statement) stake.Electorate {
	if statement.Kind == Validate {
		return n.Committee(statement.Height, statement.Iteration)
	}
	return n.Table
}

// Threshold returns the weight, in its electorate, that certifies the statement.
func (n *Network) Threshold(statement Statement) uint64 {
	switch statement.Kind {
	case Validate:
		return stake.Quorum(uint64(n.Parameters.CommitteeSeats))
	case Execute:
		return n.Table.Total()/3 + 1 // Results are a matter of fact, so one honest signer is enough.
	}
	return stake.Quorum(n.Table.Total())
}

// Votable reports whether an honest validator could ever vote for the statement.
func (n *Network) Votable(statement Statement) bool {
	switch statement.Kind {
	case Request:
		return statement == RequestFor(statement.Height, statement.Iteration) && n.IsEmergency(statement.Iteration)
	case Validate:
		return !n.IsEmergency(statement.Iteration)
	case Execute:
		return IsClosing(statement.Height) || n.IsEmergency(statement.Iteration)
	default:
		return statement.Kind.ShowsRatified()
	}
}

// RequestFor returns the request for the emergency block of that iteration.
func RequestFor(height uint64, iteration uint32) Statement {
	return Statement{Kind: Request, Height: height, Iteration: iteration}
}

// VerifyCertificate checks that a quorum signed the certificate's statement.
func (n *Network) VerifyCertificate(certificate *Certificate) error {
	if !n.Votable(certificate.Statement) || !certificate.Signers.Within(n.Table.Len()) {
		return fmt.Errorf("the %s certificate is malformed", certificate.Kind)
	}
	if stake.Weigh(n.Electorate(certificate.Statement), certificate.Signers) < n.Threshold(certificate.Statement) {
		return fmt.Errorf("the %s certificate is short of a quorum", certificate.Kind)
	}
	if !n.VerifySigners(certificate) {
		return fmt.Errorf("the %s certificate has a wrong signature, or is from another chain", certificate.Kind)
	}
	return nil
}

// VerifySigners reports whether the certificate's signers signed it, however few they are.
func (n *Network) VerifySigners(certificate *Certificate) bool {
	signers := make([]uint32, 0, certificate.Signers.Len())
	for signer := range certificate.Signers.All() {
		signers = append(signers, uint32(signer))
	}
	return n.Keys.VerifySum(signers, n.Message(certificate.Statement), certificate.Sum)
}

// ValidationFor returns the statement that the block's validation must certify: see Block.
func (n *Network) ValidationFor(header *Header) Statement {
	switch {
	case IsClosing(header.Height) && header.Contents == ContentsHash(nil):
		return header.Statement(Execute)
	case n.IsEmergency(header.Iteration):
		return RequestFor(header.Height, header.Iteration)
	}
	return header.Statement(Validate)
}

// VerifyValidation checks the certificate that validates a block.
func (n *Network) VerifyValidation(header *Header, validation *Certificate) error {
	if validation == nil || validation.Statement != n.ValidationFor(header) {
		return errors.New("the certificate that validates the block is missing or is of another")
	}
	if validation.Kind == Request && header.Contents != ContentsHash(nil) {
		return errors.New("an emergency block must be empty")
	}
	return n.VerifyCertificate(validation)
}
