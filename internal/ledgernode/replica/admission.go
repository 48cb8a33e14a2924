package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A PrunedUseError is no rejection. It says that an instruction's ref has been used in a block that this node can't
// read, so it can't tell whether the instruction's keys, which have been replaced, signed that use. Any terms get it,
// so that a stolen key can't test guesses.
type PrunedUseError struct {
	// Open says that the use has yet to end.
	Open bool
}

func (*PrunedUseError) Error() string { return "the ref has been used in a block that has been pruned" }

// Check is the admission check: it gives nil for each instruction that may go into
// a block, and otherwise an error that wraps an *instruction.FieldError. Expired
// instructions and retries pass, so that they get their answer. What may be a retry, but
// can't be shown its answer, gets a *PrunedUseError.
//
// Signatures come first. Until they are found right the caller may be anyone, and
// its answer must not depend on what any member has done.
func (r *Replica) Check(encoded [][]byte) []error {
	verdicts := r.CheckSignatures(encoded)
	r.CheckAgainstLedger(encoded, verdicts)
	return verdicts
}

// CheckSignatures is the first half of Check. It takes processor time, and never waits for the disk.
func (r *Replica) CheckSignatures(encoded [][]byte) []error {
	verdicts := r.verifier.VerifyEach(encoded)
	var in instruction.Instruction
	for i, data := range encoded {
		if errors.Is(verdicts[i], instruction.ErrUnknownKey) {
			_ = in.Parse(data) // It has parsed before.
			// CheckParties gives a better error, which says in which field the unknown member is.
			verdicts[i] = cmp.Or(r.view.Load().members.CheckParties(&in), verdicts[i])
		}
	}
	return verdicts
}

// CheckAgainstLedger is the second half of Check. It takes the verdicts that CheckSignatures returned, and fills in an
// error for each instruction that the ledger's state rules out. It may read an old block for each retry.
func (r *Replica) CheckAgainstLedger(encoded [][]byte, verdicts []error) {
	var in instruction.Instruction
	for i, data := range encoded {
		if verdicts[i] == nil {
			_ = in.Parse(data) // It has parsed before.
			verdicts[i] = r.checkAgainstLedger(&in)
		}
	}
}

// checkAgainstLedger checks an instruction's parties, its sender's quota of postdated refs and its age, against the
// final ledger. It lets a retry through even if its signers have since been suspended or replaced their keys: a
// rejection would suggest that the original never settled.
func (r *Replica) checkAgainstLedger(in *instruction.Instruction) error {
	view := r.view.Load()
	rejection := cmp.Or(view.members.CheckParties(in), view.refs.CheckQuota(in))
	switch tooOld := view.refs.TooOld(in.Stamp); {
	case rejection == nil && tooOld:
		return r.checkTooOld(in)
	case rejection == nil || tooOld && !r.hasArchived(view):
		return nil
	}
	latest, used, err := r.FindEver(in.Sender(), in.Ref)
	if err == nil && !used {
		// The outcome Expired leaves its ref unused. If its block is pruned, any other answer would confirm a guess at the terms.
		if _, expired := r.Recall(in); expired {
			return nil
		}
		return rejection
	}
	place, answered, termsErr := r.FindTerms(in)
	if err != nil || termsErr != nil {
		return nil // It may be a retry. If it is not, its block gives it no outcome.
	}
	// Whether these keys may read an outcome takes an old block to say, and so takes time. We read one for other terms
	// too. Otherwise the holder of a replaced key could guess at the terms, and tell a right guess by how long it took.
	if !answered {
		place = latest
	}
	if !r.hasCurrentKey(in) {
		if may, err := r.mayRead(in, place); err != nil {
			return &PrunedUseError{Open: latest.Open}
		} else if !may {
			return rejection
		}
	}
	if !answered {
		return rejection
	}
	return nil
}

// Recall finds the outcome that a desk's instruction has already had, as FindTerms does, but only if the keys that
// signed the instruction may read that outcome. The signatures must have been checked. A failing disk counts as not
// found: the failure stops the node soon, and submitting again is harmless.
func (r *Replica) Recall(in *instruction.Instruction) (Place, bool) {
	place, found, _ := r.FindTerms(in)
	if found && !r.hasCurrentKey(in) {
		found, _ = r.mayRead(in, place)
	}
	return place, found
}

// hasCurrentKey reports whether a party to the instruction has signed it with its current key, with which it could read
// the outcome in its history too. So what a counterparty does with its key never hides a trade from the other side.
func (r *Replica) hasCurrentKey(in *instruction.Instruction) bool {
	return slices.ContainsFunc(in.Signatures, func(signature instruction.Signature) bool {
		member, _ := r.Member(signature.Member)
		return member.KeyVersion == signature.KeyVersion && in.Concerns(signature.Member)
	})
}

// mayRead reports whether the keys that signed an instruction may read the outcome at a place. That depends on who
// signed the instruction that was executed there, so it fails if the block can't be read, as when it has been pruned.
func (r *Replica) mayRead(in *instruction.Instruction, place Place) (bool, error) {
	excerpt, err := r.ExcerptFor(in.Sender(), place.Height, place.Index)
	if err != nil {
		return false, err
	}
	body, _ := excerpt.Leaf(place.Index)
	var executed instruction.Instruction
	return executed.ParseBody(body) == nil && in.MayRead(&executed), nil
}
