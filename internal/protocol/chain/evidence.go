package chain

import (
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Rule names a pair of statements that no validator may ever sign both of, in either order. These three rules are the
// whole safety argument: see spec/.
type Rule string

const (
	// Once forbids ratifying, or proposing, two blocks at one height and iteration.
	Once Rule = "once"
	// Lock forbids a validator to attest a block, and also to ratify a child of a rival block of the same height and a
	// higher iteration.
	Lock Rule = "lock"
	// SealRule forbids a validator to seal a block, and also to ratify a block of the same height and a lower
	// iteration.
	SealRule Rule = "seal"
)

// Breach returns the rule that signing both statements breaks, if any. An honest validator calls it before signing, and
// so does whoever checks evidence.
func Breach(a, b Statement) (Rule, bool) {
	if b.Kind != Ratify {
		a, b = b, a
	}
	switch {
	case a.Kind == b.Kind && (a.Kind == Ratify || a.Kind == Propose):
		return Once, a.Height == b.Height && a.Iteration == b.Iteration && a != b
	case b.Kind != Ratify:
		return "", false
	case a.Kind == Seal && a.Height == b.Height:
		return SealRule, b.Iteration < a.Iteration
	default:
		return Lock, a.Kind.Attests() && b.Height > 0 && b.Height-1 == a.Height && b.ParentIteration > a.Iteration
	}
}

// ErrBeforeRestart means that evidence doesn't count, since honest validators sign some heights again after a restart.
var ErrBeforeRestart = errors.New("a vote from before a restart is no evidence")

// Evidence is two votes of one validator that break a rule.
type Evidence struct{ First, Second Vote }

// Verify returns the rule that the evidence proves its signer broke. The rules hold across electorates, so the two
// votes may be of different electorates, and signed with different keys.
func (e Evidence) Verify(network *Network) (Rule, error) {
	rule, broken := Breach(e.First.Statement, e.Second.Statement)
	if !broken || e.First.Signer != e.Second.Signer {
		return "", errors.New("the votes break no signing rule")
	}
	if network.IsBeforeRestart(min(e.First.Electorate, e.Second.Electorate)) {
		return "", ErrBeforeRestart
	}
	if _, err := network.For(max(e.First.Electorate, e.Second.Electorate)); err != nil {
		return "", err
	}
	if !network.VerifyVote(e.First) || !network.VerifyVote(e.Second) {
		return "", errors.New("a vote has a wrong signature")
	}
	return rule, nil
}

// Append appends the evidence's encoding.
func (e Evidence) Append(out []byte) []byte { return e.Second.Append(e.First.Append(out)) }

// ReadEvidence reads what Evidence.Append wrote.
func ReadEvidence(r *wire.Reader) Evidence { return Evidence{ReadVote(r), ReadVote(r)} }

// WithProof returns a copy of a list of evidence, with a proof added. The proof replaces any other against the same
// validator.
func WithProof(proofs []Evidence, proof Evidence) []Evidence {
	return append(slices.DeleteFunc(slices.Clone(proofs), func(other Evidence) bool { return other.First.Signer == proof.First.Signer }), proof)
}

// Epoch returns the later of the two votes' epochs.
func (e Evidence) Epoch() uint32 { return max(e.First.Electorate.Epoch(), e.Second.Electorate.Epoch()) }
