package epoch

import (
	"crypto"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A BarredOperator is one whose listed key a ledger no longer takes at its word: the member is suspended, or the key is revoked
// or replaced. The table goes on listing that key until it is changed, so only whoever has a ledger can know.
type BarredOperator struct {
	Member uint64
	// Listed is its key in the table. Present is its key as a member, or zero if that is revoked.
	Listed, Present genesis.Key
	IsSuspended     bool
	// AsOf is the serial of the operators' last amendment that the ledger had accepted.
	AsOf uint64
}

// BarredOperators are all that a ledger has. In their methods, signers is the epoch whose operators sign: see Epoch.LastBefore.
type BarredOperators []BarredOperator

// Find returns an operator's entry, if it is barred with that key.
func (b BarredOperators) Find(operator Operator) (entry BarredOperator, found bool) {
	if place := slices.IndexFunc(b, func(each BarredOperator) bool { return each.Member == operator.Member && each.Listed == operator.Key }); place >= 0 {
		return b[place], true
	}
	return entry, false
}

// Excludes reports whether an operator can't sign a restart at all.
//
// A backup may show a suspension that has ended. That is taken to be so if the operators have amended the table since, and
// their list can't reach its threshold without the suspended: no ledger accepts an amendment that leaves it so.
func (b BarredOperators) Excludes(signers *Epoch, operator Operator) bool {
	isOut := func(operator Operator) bool {
		entry, found := b.Find(operator)
		return found && (entry.IsSuspended || entry.Present == genesis.Key{})
	}
	entry, _ := b.Find(operator)
	isReinstated := signers.Serial > entry.AsOf && len(slices.DeleteFunc(slices.Clone(signers.Operators), isOut)) < int(signers.Threshold)
	return isOut(operator) && (!isReinstated || entry.Present == genesis.Key{})
}

// Endorser returns the key that has replaced an operator's listed one, if any has. Desks know only the listed key, and ledgers
// trust only the new one, so the operator signs a restart with both.
func (b BarredOperators) Endorser(operator Operator) (_ genesis.Key, isNeeded bool) {
	entry, found := b.Find(operator)
	return entry.Present, found && entry.Present != entry.Listed && entry.Present != genesis.Key{}
}

// Endorse adds the signature of an operator's Endorser to a restart, in place of any earlier one.
func (c *Change) Endorse(chainID Hash, member uint64, secret crypto.Signer) (err error) {
	c.Restart.Endorsements, err = withApproval(c.Restart.Endorsements, c.restartMessage(chainID), member, secret)
	return err
}

// LacksEndorsement reports whether an operator has an Endorser, which has not signed a restart.
func (b BarredOperators) LacksEndorsement(chainID Hash, operator Operator, restart *Change) bool {
	key, isNeeded := b.Endorser(operator)
	return isNeeded && !slices.ContainsFunc(restart.Restart.Endorsements, func(each Approval) bool {
		return each.Member == operator.Member && verifyApprovals([]Approval{each}, restart.restartMessage(chainID), []Operator{{Member: each.Member, Key: key}}, 1) == nil
	})
}

// Check fails if a restart has enough signatures only with one that doesn't count.
func (b BarredOperators) Check(signers *Epoch, restart *Change) error {
	isVoid := func(operator Operator) bool {
		return b.Excludes(signers, operator) || b.LacksEndorsement(signers.Chain, operator, restart)
	}
	others := signers.clone()
	others.Operators = slices.DeleteFunc(others.Operators, isVoid)
	for _, approval := range restart.Restart.Approvals {
		if operator, _ := signers.Operator(approval.Member); isVoid(operator) && !others.isBackedBy(restart) {
			return fmt.Errorf("it rests on the signature of member %d, which is suspended, has revoked that key, or has replaced it and not signed with the new one too", operator.Member)
		}
	}
	return nil
}

// Append appends the list's encoding.
func (b BarredOperators) Append(out []byte) []byte {
	return appendList(out, b, func(each *BarredOperator, out []byte) []byte {
		out = append(append(binary.BigEndian.AppendUint64(out, each.Member), each.Listed[:]...), each.Present[:]...)
		return binary.BigEndian.AppendUint64(wire.AppendBool(out, each.IsSuspended), each.AsOf)
	})
}

// ReadBarredOperators reads what BarredOperators.Append wrote.
func ReadBarredOperators(r *wire.Reader) BarredOperators {
	return readList(r, 2*MaxOperators, func(r *wire.Reader) BarredOperator {
		each := BarredOperator{Member: r.Uint64()}
		r.Fill(each.Listed[:])
		r.Fill(each.Present[:])
		each.IsSuspended, each.AsOf = r.Bool(), r.Uint64()
		return each
	})
}
