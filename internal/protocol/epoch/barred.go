package epoch

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// BarredOperators are the operators whose word a ledger no longer takes: the member is suspended, or the key is revoked or replaced.
// The table goes on listing them until the others change it, so only whoever has a ledger can know.
type BarredOperators []Operator

// Has reports whether an operator is barred with that key.
func (b BarredOperators) Has(operator Operator) bool {
	return slices.ContainsFunc(b, func(each Operator) bool { return each.Member == operator.Member && each.Key == operator.Key })
}

// Check fails if a restart has enough signatures only with a barred operator's. signers is the epoch whose operators have
// signed: see Epoch.LastBefore.
func (b BarredOperators) Check(signers *Epoch, restart *Change) error {
	others := signers.clone()
	others.Operators = slices.DeleteFunc(others.Operators, b.Has)
	for _, approval := range restart.Restart.Approvals {
		if operator, _ := signers.Operator(approval.Member); b.Has(operator) && !others.isBackedBy(restart) {
			return fmt.Errorf("it rests on the signature of member %d, which is suspended, or has revoked or replaced that key", operator.Member)
		}
	}
	return nil
}

// Append appends the list's encoding.
func (b BarredOperators) Append(out []byte) []byte { return appendList(out, b, (*Operator).appendKey) }

// ReadBarredOperators reads what BarredOperators.Append wrote.
func ReadBarredOperators(r *wire.Reader) BarredOperators {
	return readList(r, 2*MaxOperators, readOperatorKey)
}
