package epoch

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// inherit gives epoch 0 what the chain before had recorded beyond validators' keys and stakes.
func (e *Epoch) inherit(old *genesis.Predecessor) {
	if old == nil {
		return
	}
	for _, seat := range old.Seats {
		row := &e.Validators[seat.Validator]
		row.Convicted, row.Addresses = seat.Convicted, Addresses{seat.Peer, seat.API, seat.Region, seat.Ledger}
	}
	e.Operators, e.Threshold, e.Inherited = nil, old.OperatorThreshold, old.Amendments
	for _, operator := range old.Operators {
		e.Operators = append(e.Operators, Operator{Member: operator.Member, Key: operator.Key})
	}
}

// isInherited reports whether the genesis vouches for an amendment and each of its approvals. Its serial keeps it from
// being made twice, as any other's does. An operator's approval lapses with the key that made it, and enough must be left.
func (e *Epoch) isInherited(amendment *Amendment) bool {
	for _, encoded := range e.Inherited {
		listed, err := DecodeAmendment(encoded)
		if err != nil || !listed.SameAs(amendment) {
			continue
		}
		if _, approved := amendment.Terms.(interface{ needsOperators() }); !approved {
			return listed.Consent == amendment.Consent && slices.Equal(listed.Approvals, amendment.Approvals)
		}
		isVoid := func(approval Approval) bool {
			operator, found := e.Operator(approval.Member)
			return !found || operator.Serial != 0 || !slices.Contains(listed.Approvals, approval)
		}
		return len(amendment.Approvals) >= int(e.Threshold) && !slices.ContainsFunc(amendment.Approvals, isVoid)
	}
	return false
}

func (byOperators) needsOperators() {}
