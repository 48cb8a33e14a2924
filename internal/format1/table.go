package format1

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A Table is a chain's validators, operators and parameters between two handovers. It is never modified.
type Table struct {
	// Change made the table, and ID is its hash. The first table has no change, and the chain's id.
	Change
	ID         chain.Hash
	Parameters genesis.Parameters
	Validators []*Validator
	Operators  []epoch.Operator
	Threshold  uint32

	// sealed is the block of its handover.
	sealed chain.Header
}

// A Validator is a row of a table.
type Validator struct {
	genesis.Validator
	Addresses epoch.Addresses
	Convicted bool
	// Retired says that it has had stake, and has none now.
	Retired bool
}

func firstTable(file *genesis.File) *Table {
	t := &Table{ID: file.ChainID(), Parameters: file.Parameters, Threshold: file.Roles.OperatorThreshold}
	for _, validator := range file.Validators {
		t.Validators = append(t.Validators, &Validator{Validator: validator})
	}
	for _, member := range file.Roles.Operators {
		key, _ := file.MemberKey(member, 0)
		t.Operators = append(t.Operators, epoch.Operator{Member: member, Key: key})
	}
	return t
}

// OperatorKey returns the key with which a member approves amendments, or zero.
func (t *Table) OperatorKey(member uint64) genesis.Key {
	for _, operator := range t.Operators {
		if operator.Member == member {
			return operator.Key
		}
	}
	return genesis.Key{}
}

// after returns the table that a change makes. The handover's seal vouches that the change was valid. But a key without
// a proof of possession could forge that very seal, so those proofs are checked here.
func (t *Table) after(change Change, id chain.Hash, scheme chain.Scheme) (*Table, error) {
	next := &Table{Change: change, ID: id, Parameters: t.Parameters, Validators: slices.Clone(t.Validators), Operators: slices.Clone(t.Operators), Threshold: t.Threshold}
	for _, amendment := range change.Amendments {
		if err := next.amend(amendment.Terms, scheme); err != nil {
			return nil, err
		}
	}
	return next, next.Parameters.Validate()
}

func (t *Table) amend(terms epoch.Terms, scheme chain.Scheme) (err error) {
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch terms := terms.(type) {
	case *epoch.SetStakes:
		for _, set := range terms.Stakes {
			err = cmp.Or(err, t.edit(set.Validator, func(v *Validator) { v.Stake = set.Amount }))
		}
		for _, n := range terms.Newcomers {
			err = cmp.Or(err, scheme.VerifyProof(n.VoteKey, n.Proof))
			keys := genesis.Validator{Name: n.Name, Stake: n.Stake, VoteKey: n.VoteKey, Proof: n.Proof, NetworkKey: n.NetworkKey}
			t.Validators = append(t.Validators, &Validator{Validator: keys, Addresses: n.Addresses})
		}
	case *epoch.RotateKeys:
		return cmp.Or(scheme.VerifyProof(terms.VoteKey, terms.Proof), t.edit(terms.Validator, func(v *Validator) {
			v.VoteKey, v.Proof, v.NetworkKey, v.Addresses = terms.VoteKey, terms.Proof, terms.NetworkKey, terms.Addresses
		}))
	case *epoch.Convict:
		return t.edit(terms.Evidence.First.Signer, func(v *Validator) { v.Stake, v.Convicted = 0, true })
	case *epoch.Upgrade:
		t.Parameters = terms.Parameters
	case *epoch.SetOperators:
		t.Operators, t.Threshold = slices.Clone(terms.Operators), terms.Threshold
	case *epoch.ReplaceOperatorKey:
		if at := slices.IndexFunc(t.Operators, func(o epoch.Operator) bool { return o.Member == terms.Member }); at >= 0 {
			t.Operators[at].Key = terms.Key
		}
	}
	return err
}

func (t *Table) edit(validator stake.Index, change func(*Validator)) error {
	if int(validator) >= len(t.Validators) {
		return fmt.Errorf("there is no validator %d", validator)
	}
	before, after := t.Validators[validator], new(*t.Validators[validator])
	change(after)
	after.Retired, t.Validators[validator] = after.Stake == 0 && (before.Retired || before.Stake > 0), after
	return nil
}

func (t *Table) membership(scheme chain.Scheme) (_ *chain.Membership, err error) {
	m := &chain.Membership{Number: t.Number, ID: t.ID, Parameters: t.Parameters, Scheme: scheme}
	var stakes []uint64
	for _, validator := range t.Validators {
		stakes, m.VoteKeys = append(stakes, validator.Stake), append(m.VoteKeys, &validator.VoteKey)
	}
	m.Table, err = stake.NewTable(stakes)
	return m, err
}
