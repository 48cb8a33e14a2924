// Package chaintest makes networks whose secret keys are all known, so that a
// test can certify whatever it likes with real signatures.
package chaintest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Network is a chain.Network with its validators' secret keys.
type Network struct {
	*chain.Network
	History *epoch.History
	// VoteKeys and NetworkKeys are those of the genesis. Keyring has every vote key that has been made.
	VoteKeys    []*bls.SecretKey
	NetworkKeys []ed25519.PrivateKey
	Keyring     chain.Signers

	// serial is the last that was given to an amendment, and number the last given to a change.
	serial uint64
	number uint32
}

// New founds a network with these stakes. The adjustments run on its genesis first.
func New(t testing.TB, stakes []uint64, adjustments ...func(*genesis.File)) *Network {
	t.Helper()
	file := &genesis.File{Name: "test", Time: 1_800_000_000_000, Parameters: genesis.DefaultParameters(), Version: genesis.NewestVersion}
	file.Parameters.MinimumRelays = 8 // No reserve, so that even a small network has leaves.
	network := &Network{Keyring: chain.Signers{}}
	for i, amount := range stakes {
		name := fmt.Sprint("validator-", i)
		voteKey, networkKey := network.Secrets(name)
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
	if network.History, err = epoch.NewHistory(file, chain.BLS()); err != nil {
		t.Fatal(err)
	}
	network.Network = network.History.First()
	return network
}

// Secrets returns the keys that a name stands for, and puts the vote key on the keyring.
func (n *Network) Secrets(name string) (*bls.SecretKey, ed25519.PrivateKey) {
	seed := sha256.Sum256([]byte(name))
	voteKey := bls.NewSecretKey(seed)
	n.Keyring[voteKey.Public()] = voteKey
	return voteKey, ed25519.NewKeyFromSeed(seed[:])
}

// Vote signs a statement as one validator, with the keys that it has in the statement's electorate.
func (n *Network) Vote(statement chain.Statement, signer stake.Index) chain.Vote {
	key, _ := n.electorate(statement).Signer(signer, n.Keyring)
	return chain.Vote{Statement: statement, Signer: signer, Signature: key.Sign(n.Message(statement))}
}

// electorate is the genesis if the statement's is unknown, so that a test can sign for one that is made up.
func (n *Network) electorate(statement chain.Statement) *chain.Network {
	if own, err := n.For(statement.Electorate); err == nil {
		return own
	}
	return n.Network
}

// Certify adds up the votes of the signers, or of everyone if none are named.
func (n *Network) Certify(statement chain.Statement, signers ...stake.Index) *chain.Certificate {
	if len(signers) == 0 {
		old, next := n.electorate(statement).Table.Columns()
		signers = slices.Collect(stake.SetOf(append(old.Largest(), next.Largest()...)...).All())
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
		Electorate: n.ElectorateAfter(&parent.Header), Next: n.ElectorateAfter(&parent.Header),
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
