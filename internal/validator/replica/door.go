package replica

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Check is a node's door: it gives nil for each instruction that may go into a
// block, and otherwise an error that wraps an *instruction.FieldError. Expired
// instructions and retries pass, so that they get their answer. The signatures of
// those vouched for are not checked again.
func (r *Replica) Check(encoded [][]byte, vouched []bool) []error {
	verdicts := make([]error, len(encoded))
	plausible := make([][]byte, 0, len(encoded))
	var in instruction.Instruction
	for i, data := range encoded {
		if verdicts[i] = in.Parse(data); verdicts[i] == nil {
			verdicts[i] = r.checkParties(&in)
		}
		if verdicts[i] == nil && !vouched[i] {
			plausible = append(plausible, data)
		}
	}
	signatures := r.verifier.VerifyEach(plausible)
	for i := range verdicts {
		if verdicts[i] == nil && !vouched[i] {
			verdicts[i], signatures = signatures[0], signatures[1:]
		}
	}
	return verdicts
}

// checkParties lets a retry through even if its signers have since lost their
// standing: a rejection would suggest that the first one never settled.
func (r *Replica) checkParties(in *instruction.Instruction) error {
	objection := r.view.Load().ledger.CheckParties(in)
	if objection == nil || errors.Is(objection, instruction.ErrUnknownKey) {
		return objection
	}
	if _, answered, err := r.FindTerms(in); answered || err != nil {
		return nil
	}
	return objection
}
