package replica

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

func nameOf(in *instruction.Instruction) refs.Name { return refs.NameOf(in.Sender(), in.Ref) }

// The admission check has three parts: CheckSignatures, CheckParties and CheckRef. Their errors wrap an
// *instruction.FieldError. Expired instructions pass, and so do retries whose answer this node has.
//
// Signatures come first. Until they are found right the caller may be anyone, and
// its answer must not depend on what any member has done.

// Check is the whole admission check. It returns an envelope's first fault.
func (r *Replica) Check(e *instruction.Envelope) error {
	fault := r.CheckSignatures([]*instruction.Envelope{e})[0]
	if fault != nil {
		return fault
	}
	return firstFault(e, func(in *instruction.Instruction) error { return cmp.Or(r.CheckParties(in), r.CheckRef(in).Rejection) })
}

func firstFault(e *instruction.Envelope, check func(*instruction.Instruction) error) error {
	var in instruction.Instruction
	for index, body := range e.Bodies {
		_ = in.ParseBody(body) // It has parsed before.
		if fault := check(&in); fault != nil {
			return e.FaultAt(index, fault)
		}
	}
	return nil
}

// CheckSignatures gives a verdict for each envelope, and fills in its hints. It takes processor time, and never waits for the disk.
func (r *Replica) CheckSignatures(envelopes []*instruction.Envelope) []error {
	for _, e := range envelopes {
		e.WantHints()
	}
	verdicts := instruction.FindFaults(len(envelopes), func(from, to int) error { return r.verifier.VerifyEnvelopes(envelopes[from:to]...) })
	for i, e := range envelopes {
		if errors.Is(verdicts[i], instruction.ErrUnknownKey) {
			// This gives a better error, which says in which instruction and field the unknown member is.
			verdicts[i] = cmp.Or(firstFault(e, r.view.Load().members.CheckNames), verdicts[i])
		}
	}
	return verdicts
}

// IsPlainlyNew reports whether CheckParties and CheckRef would find nothing to say of an instruction, as with nearly all.
// It is quick whatever the instruction, so it may be called before the signatures are checked.
func (r *Replica) IsPlainlyNew(in *instruction.Instruction) bool {
	view := r.view.Load()
	return in.Amendment == "" && view.members.CheckParties(in) == nil && view.refs.Check(nameOf(in), view.refs.CheckedOf(in)) == nil &&
		view.refs.CheckCosigners(in) == nil
}

// CheckParties rejects an instruction that names a stranger, lacks authority, or has an amendment that would be refused.
// It lets a retry through even if its signers have since been suspended or replaced their keys, so that it gets its receipt.
func (r *Replica) CheckParties(in *instruction.Instruction) error {
	view := r.view.Load()
	if in.Amendment != "" && view.members.Authorise(in) == nil && view.refs.Check(nameOf(in), view.refs.CheckedOf(in)) != nil {
		return nil // It may be a retry, which would be called a repeat of itself. CheckRef deals with it.
	}
	rejection := view.members.CheckParties(in)
	if rejection == nil || rejection == instruction.ErrAwaitsTable && r.IsDoneWith(in) { // No list would help a ref that is used.
		return nil
	}
	if verdict := r.CheckRef(in); verdict.Answered || verdict.Rejection == ledger.ErrUsed && r.hasCurrentKey(in) {
		return verdict.Rejection
	}
	return rejection
}

// A Verdict is what the final ledger makes of an instruction's ref. If it is zero, the instruction can use the ref.
type Verdict struct {
	// Answered says that the instruction is a retry, and that its signers may read the outcome.
	Answered bool
	// Rejection is, for any other instruction, why it can't use the ref, or a cosigner's: see ledger.FinalRefs.Check.
	Rejection error
	// Place is that of the newest leaf of the instruction that has used the ref, if this node knows it.
	Place Place
}

// CheckRef is the last part of Check. It may read an old block for a ref that has been used.
func (r *Replica) CheckRef(in *instruction.Instruction) Verdict {
	view, name := r.view.Load(), nameOf(in)
	verdict := Verdict{Rejection: view.refs.Check(name, view.refs.CheckedOf(in))}
	if verdict.Rejection == nil {
		return Verdict{Rejection: view.refs.CheckCosigners(in)}
	}
	terms := in.AppendTerms(nil) // No encoding of terms is the start of another.
	for place, body := range r.newestLeaves(view, name, true) {
		if bytes.HasPrefix(body, terms) && r.mayRead(in, body) {
			return Verdict{Answered: true, Place: place}
		}
		verdict = Verdict{Rejection: ledger.ErrUsed, Place: place}
	}
	return verdict
}

// Recall returns the newest leaf that answers a retry, if CheckRef finds one.
func (r *Replica) Recall(in *instruction.Instruction) (Place, bool) {
	if verdict := r.CheckRef(in); verdict.Answered {
		return verdict.Place, true
	}
	return Place{}, false
}

// IsDoneWith reports whether executing an instruction would do nothing: it can't use its ref, or its signers may not
// speak for it. Whoever overheard such an instruction can send it again for ever. A key or a height that is not known
// here doesn't count, since this node may be behind.
func (r *Replica) IsDoneWith(in *instruction.Instruction) bool {
	view := r.view.Load()
	if fault := view.members.Authorise(in); fault != nil && !errors.Is(fault, instruction.ErrUnknownKey) {
		return true
	}
	if fault, is := errors.AsType[*instruction.FieldError](view.refs.CheckCosigners(in)); is && fault.Reason == instruction.CosignAgain {
		return true
	}
	return view.refs.Check(nameOf(in), min(view.refs.CheckedOf(in), view.final.Height)) != nil
}

// MayDispatch is false for a key that has been replaced or revoked, or whose member is suspended. One that is not known
// here may, since this node may be behind.
func (r *Replica) MayDispatch(member, version uint64) bool {
	height, ended := r.view.Load().members.StandingEnded(member, version)
	return !ended || height == 0 // A user with only some accounts, or an expiry, never had a standing to lose.
}

// mayRead reports whether the keys that signed an instruction may read the outcomes of a body with the same terms.
func (r *Replica) mayRead(in *instruction.Instruction, body []byte) bool {
	var executed instruction.Instruction
	return r.hasCurrentKey(in) || executed.ParseBody(body) == nil && in.MayRead(&executed)
}

// hasCurrentKey reports whether a party to the instruction has signed it with its current key, with which it could read
// the outcome in its history too. So what a counterparty does with its key never hides a trade from the other side.
func (r *Replica) hasCurrentKey(in *instruction.Instruction) bool {
	return slices.ContainsFunc(in.Signatures, func(signature instruction.Signature) bool {
		view, _ := r.Membership().View(signature.Member, signature.KeyVersion, 0)
		return view.ShowsAccountOf(in) && in.Concerns(signature.Member)
	})
}
