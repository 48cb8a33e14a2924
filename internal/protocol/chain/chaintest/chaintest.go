// Package chaintest makes networks whose secret keys are all known, so that a
// test can certify whatever it likes with real signatures.
package chaintest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Network is a chain.Network with its validators' secret keys.
type Network struct {
	*chain.Network
	VoteKeys    []*bls.SecretKey
	NetworkKeys []ed25519.PrivateKey
}

// New founds a network with these stakes. The adjustments run on its genesis first.
func New(t testing.TB, stakes []uint64, adjustments ...func(*genesis.File)) *Network {
	t.Helper()
	file := &genesis.File{Name: "test", Time: 1_800_000_000_000, Parameters: genesis.DefaultParameters()}
	network := new(Network)
	for i, amount := range stakes {
		name := fmt.Sprint("validator-", i)
		seed := sha256.Sum256([]byte(name))
		voteKey, networkKey := bls.NewSecretKey(seed), ed25519.NewKeyFromSeed(seed[:])
		network.VoteKeys = append(network.VoteKeys, voteKey)
		network.NetworkKeys = append(network.NetworkKeys, networkKey)
		file.Validators = append(file.Validators, genesis.Validator{
			Name: name, Stake: amount, VoteKey: voteKey.Public(), Proof: voteKey.Prove(),
			NetworkKey: genesis.Key(networkKey.Public().(ed25519.PublicKey)),
		})
	}
	for _, adjust := range adjustments {
		adjust(file)
	}
	var err error
	if network.Network, err = chain.NewNetwork(file); err != nil {
		t.Fatal(err)
	}
	return network
}

// Vote signs a statement as one validator.
func (n *Network) Vote(statement chain.Statement, signer stake.Index) chain.Vote {
	return chain.Vote{Statement: statement, Signer: signer, Signature: n.VoteKeys[signer].Sign(n.Message(statement))}
}

// Certify adds up the votes of the signers, or of everyone if none are named.
func (n *Network) Certify(statement chain.Statement, signers ...stake.Index) *chain.Certificate {
	if len(signers) == 0 {
		signers = n.Table.Largest()
	}
	var signatures []bls.Signature
	for _, signer := range signers {
		signatures = append(signatures, n.Vote(statement, signer).Signature)
	}
	sum, _ := n.Keys.Add(signatures)
	return &chain.Certificate{Statement: statement, Signers: stake.SetOf(signers...), Sum: sum}
}

// Child returns a validated block of iteration 0, one block interval after its
// parent. The results are the parent's.
func (n *Network) Child(parent *chain.Block, results chain.Results, batches ...chain.Hash) *chain.Block {
	block := &chain.Block{Batches: batches, Header: chain.Header{
		Height: parent.Height + 1, Parent: parent.Hash(), ParentIteration: parent.Iteration,
		Time: parent.Time + uint64(n.Parameters.BlockInterval), Contents: chain.ContentsHash(batches), Results: results,
		Electorate: parent.ChildElectorate(), Next: parent.ChildElectorate(),
	}}
	block.Validation = n.Certify(n.ValidationFor(&block.Header))
	return block
}

// Finalize proves a block final by sealing its child.
func (n *Network) Finalize(block, child *chain.Block) chain.FinalBlock {
	return chain.FinalBlock{Block: block, Finality: &chain.Finality{
		Headers:    []chain.Header{block.Header, child.Header},
		Validation: block.Validation,
		Seal:       n.Certify(child.Statement(chain.Seal)),
	}}
}
