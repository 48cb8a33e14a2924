package drafts

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A keyName is a member and a version of its key.
type keyName struct{ member, version uint64 }

// CheckSignatures fails if a signature is not of the draft's terms. It goes by the keys that the history has, and otherwise
// by those in the draft itself, which show that it was altered but not who has signed. It returns those other signers.
func (d *Draft) CheckSignatures(history *epoch.History) (unproven []uint64, _ error) {
	alone := d.Instruction
	for _, s := range d.Signatures {
		founding, isFounders := history.First().Genesis.MemberKey(s.Member, s.KeyVersion)
		key, isGiven := d.keys[keyName{s.Member, s.KeyVersion}]
		if isFounders {
			key = instruction.Key(founding)
		} else if unproven = append(unproven, s.Member); !isGiven {
			continue
		}
		alone.Signatures = []instruction.Signature{s}
		verifier := instruction.NewVerifier(d.Epoch.Chain, func(_, _ uint64) (instruction.Key, bool) { return key, true })
		if err := verifier.Verify(&alone); err != nil {
			return nil, fmt.Errorf("%w: the draft has been changed since, so make it anew", err)
		}
	}
	return unproven, nil
}

// DropFormerOperators takes off their signatures and approvals, for which the ledger would turn the draft away.
func (d *Draft) DropFormerOperators(history *epoch.History) {
	if amendment := d.Amendment(); amendment != nil {
		all := len(amendment.Approvals)
		amendment.Approvals = slices.DeleteFunc(amendment.Approvals, func(a epoch.Approval) bool { return d.isFormerOperator(history, a.Member) })
		// A new list overtakes any other amendment, so the approver of one of those is in a list that still waits.
		if _, upgrades := amendment.Terms.(*epoch.Upgrade); upgrades && len(amendment.Approvals) < all {
			d.Instruction.Amendment, d.Signatures = string(amendment.Append(nil)), nil
		}
	}
	d.Signatures = slices.DeleteFunc(d.Signatures, func(s instruction.Signature) bool {
		return d.Kind.ByOperators() && s.Member != d.Sender() && d.isFormerOperator(history, s.Member)
	})
}

// isFormerOperator is false for a member that no known epoch has as an operator, since the handovers may be out of date.
func (d *Draft) isFormerOperator(history *epoch.History, member uint64) bool {
	if _, sits := d.Epoch.Operator(member); sits {
		return false
	}
	for number := range d.Epoch.Number {
		if earlier, _ := history.Epoch(number); earlier != nil && slices.Contains(earlier.OperatorMembers(), member) {
			return true
		}
	}
	return false
}
