package drafts

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// DropWorthless takes off the signatures for which the ledger would turn the draft away: those that are not of its terms,
// and former operators'. It returns the members whose signatures it can't check, since the genesis file lacks their keys.
func (d *Draft) DropWorthless(history *epoch.History) (unchecked []uint64) {
	keyOf := func(member, version uint64) (instruction.Key, bool) {
		key, known := history.First().Genesis.MemberKey(member, version)
		return instruction.Key(key), known
	}
	verifier, alone := instruction.NewVerifier(d.Epoch.Chain, keyOf), d.Instruction
	d.Signatures = slices.DeleteFunc(d.Signatures, func(s instruction.Signature) bool {
		if d.Kind.ByOperators() && s.Member != d.Sender() && d.isFormerOperator(history, s.Member) {
			return true
		}
		if _, known := keyOf(s.Member, s.KeyVersion); !known {
			unchecked = append(unchecked, s.Member)
			return false
		}
		alone.Signatures = []instruction.Signature{s}
		return verifier.Verify(&alone) != nil
	})
	return unchecked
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
