package chaintest

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Approve returns an amendment with the next serial and these operators' signatures.
func (n *Network) Approve(terms epoch.Terms, operators ...instruction.Signer) *epoch.Amendment {
	n.serial++
	amendment := &epoch.Amendment{Terms: terms, Serial: n.serial}
	for _, operator := range operators {
		amendment.Approve(n.ID, operator.Member, operator.Secret)
	}
	return amendment
}

// Newcomer returns a validator with the Secrets of its name.
func (n *Network) Newcomer(name string, amount uint64) epoch.Newcomer {
	voteKey, networkKey := n.Secrets(name)
	return epoch.Newcomer{
		Name: name, Stake: amount, VoteKey: voteKey.Public(), Proof: voteKey.Prove(),
		NetworkKey: genesis.Key(networkKey.Public().(ed25519.PublicKey)),
	}
}

// Rotate returns a validator's amendment that gives it the Secrets of a name. It signs with its key of the latest epoch.
func (n *Network) Rotate(validator stake.Index, name string, edits ...func(*epoch.RotateKeys)) *epoch.Amendment {
	keys := n.Newcomer(name, 0)
	terms := &epoch.RotateKeys{Validator: validator, VoteKey: keys.VoteKey, Proof: keys.Proof, NetworkKey: keys.NetworkKey}
	for _, edit := range edits {
		edit(terms)
	}
	amendment := n.Approve(terms)
	n.Consent(amendment, n.Keyring[n.History.Latest().Validators[validator].VoteKey], name)
	return amendment
}

// Consent signs a rotation with a present vote key, and the Secrets of a name as the new ones.
func (n *Network) Consent(rotation *epoch.Amendment, present chain.Signer, name string) {
	vote, network := n.Secrets(name)
	rotation.SignAsValidator(n.ID, n.History.Scheme(), present, vote, network)
}

// Propose makes the next change to the latest epoch, and tells the history of it.
func (n *Network) Propose(amendments ...*epoch.Amendment) *epoch.Change {
	base := n.History.Latest()
	n.number = max(n.number, base.Number) + 1
	change := &epoch.Change{Number: n.number, Base: base.ID, Amendments: amendments}
	must.Do(n.History.Propose(change))
	return change
}

// Handover has both tables of a proposed change seal a block, or just the signers if any are named.
// The block is of that height, and as many block intervals after the origin. The history is not told.
func (n *Network) Handover(change *epoch.Change, height uint64, signers ...stake.Index) *epoch.Handover {
	header := n.Header(chain.Jointly(change.Number), height)
	return &epoch.Handover{Change: change, Header: header, Seal: n.Certify(header.Statement(chain.Seal), signers...)}
}

// Change proposes a change, and extends the history with its handover at a height.
func (n *Network) Change(height uint64, amendments ...*epoch.Amendment) *epoch.Handover {
	handover := n.Handover(n.Propose(amendments...), height)
	must.Do(n.History.Extend(handover))
	return handover
}

// Header makes up an empty block that an electorate votes on, as many block intervals after the origin as its height.
func (n *Network) Header(electorate chain.Electorate, height uint64) chain.Header {
	return chain.Header{
		Height: height, Time: n.Origin.Time + height*uint64(n.Parameters.BlockInterval),
		Contents: chain.ContentsHash(nil), Electorate: electorate, Next: electorate,
	}
}

// RetireKeys replaces the keys of every validator of the genesis, by a handover at a height.
func (n *Network) RetireKeys(height uint64) {
	var rotations []*epoch.Amendment
	for validator := range stake.Index(n.Table.Len()) {
		rotations = append(rotations, n.Rotate(validator, fmt.Sprint("successor-", validator)))
	}
	n.Change(height, rotations...)
}
