package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// retract takes back what a member has cosigned under a ref. A clock that is right may be ahead of the block by the tolerance.
func (x *execution) retract(in *instruction.Instruction) instruction.Outcome {
	switch that, all := x.users.MayRetract(&in.Signatures[0], in.Target); {
	case !that:
		return instruction.NotPermitted
	case !x.refs.Retract(in.By, in.Target, x.block.Time+int64(x.amendments.Epoch.Parameters.ClockTolerance), all):
		return instruction.LimitReached
	}
	return instruction.Settled
}

// lacksConsent reports whether an instruction needs a cosignature that has been retracted. An operator's that isn't needed
// must not count, or that operator could end any decision by adding its own.
func (x *execution) lacksConsent(in *instruction.Instruction) bool {
	isRetracted := func(s instruction.Signature) bool {
		return s.Member != in.Sender() && x.refs.IsRetracted(&s, in.Ref)
	}
	if !slices.ContainsFunc(in.Signatures[1:], isRetracted) {
		return false
	}
	rest := *in
	rest.Signatures = slices.DeleteFunc(slices.Clone(in.Signatures), isRetracted)
	return !in.Kind.ByOperators() || x.Members.Authorise(&rest) != nil
}
