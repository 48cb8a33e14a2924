package epoch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxAmendments bounds a change, and with it the signatures that every leaf checks for one.
	MaxAmendments = 1024
	// MaxChangeSize bounds a change's encoding, so that its handover fits in one message of the consensus channel.
	MaxChangeSize = 248 << 10
)

// ErrOtherBase means that a change is to an epoch other than the one at hand.
var ErrOtherBase = errors.New("the change is to another epoch")

// A Change makes one epoch from another. It is never modified.
type Change struct {
	// Number is above that of every earlier change, even a change that was withdrawn.
	Number uint32
	// Base is the ID of the epoch that the change amends.
	Base       Hash
	Amendments []*Amendment
	// Restart, if not nil, takes the place of the amendments.
	Restart *Restart
}

// Hash is the ID of the epoch that the change makes.
func (c *Change) Hash() Hash {
	if c.Restart != nil {
		return c.restartID()
	}
	return sha256.Sum256(c.Append([]byte("tidewater/change")))
}

// Append appends the change's encoding.
func (c *Change) Append(out []byte) []byte {
	out = append(binary.BigEndian.AppendUint32(out, c.Number), c.Base[:]...)
	if c.Restart != nil {
		return wire.AppendBytes(binary.AppendUvarint(out, 1), c.Restart.append(nil))
	}
	return appendList(out, c.Amendments, func(amendment **Amendment, out []byte) []byte {
		return wire.AppendBytes(out, (*amendment).Append(nil))
	})
}

// ReadChange reads what Change.Append wrote, for a change that is no restart. If an amendment is of an unknown kind, the
// reader's error wraps ErrUnknownKind.
func ReadChange(r *wire.Reader) *Change { return readChange(r, false) }

func readChange(r *wire.Reader, mayRestart bool) *Change {
	before := r.Remaining()
	change := &Change{Number: r.Uint32(), Base: chain.ReadHash(r)}
	count := r.Count(MaxAmendments)
	for len(change.Amendments) < count && r.Err() == nil {
		data := r.Bytes(MaxRestartSize)
		if mayRestart && count == 1 && len(data) > 0 && data[0] == kindRestart {
			var err error
			if change.Restart, err = decodeRestart(data); err != nil {
				r.FailWith(err)
			}
			return change
		}
		amendment, err := DecodeAmendment(data)
		if err != nil {
			r.FailWith(err)
		}
		change.Amendments = append(change.Amendments, amendment)
	}
	if before-r.Remaining() > MaxChangeSize {
		r.Fail("the change is too large")
	}
	return change
}

// A Possession is a new vote key, with the proof that its owner holds the secret.
type Possession struct {
	Key   bls.PublicKey
	Proof bls.Sum
}

// Possessions lists the vote keys that the change brings in.
func (c *Change) Possessions() (all []Possession) {
	for _, amendment := range c.Steps() {
		all = append(all, amendment.possessions()...)
	}
	return all
}

func (a *Amendment) possessions() (all []Possession) {
	switch terms := a.Terms.(type) {
	case *SetStakes:
		for _, newcomer := range terms.Newcomers {
			all = append(all, Possession{newcomer.VoteKey, newcomer.Proof})
		}
	case *RotateKeys:
		all = append(all, Possession{terms.VoteKey, terms.Proof})
	case *Convict, *ReplaceOperatorKey, *SetBuilds, *SetOperators, *SetRelays, *Upgrade:
	}
	return all
}

// Apply makes every check of a change, and returns the epoch that it makes. Checking a new vote key takes a
// millisecond or more, so a large change takes seconds.
func (e *Epoch) Apply(scheme chain.Scheme, change *Change) (*Epoch, error) {
	e.foresee(scheme, change, true)
	return e.amend(scheme, change, (*Draft).Add)
}

// prove is like Apply, for a change that comes with a handover: see Draft.prove.
func (e *Epoch) prove(scheme chain.Scheme, change *Change) (*Epoch, error) {
	e.foresee(scheme, change, false)
	return e.amend(scheme, change, (*Draft).prove)
}

// mostForeseen is the most vote keys that a ledger puts in a change. Any larger change is checked key by key, and so only as
// far as its first fault.
const mostForeseen = 32

// foresee lets the scheme check a change's new keys together, which takes less than half as long. Every validator checks a change
// at the same moment, and while many keys are replaced that is most of what a leaf does.
func (e *Epoch) foresee(scheme chain.Scheme, change *Change, withConsents bool) {
	var keys []bls.NewKey
	for _, amendment := range change.Amendments {
		var consent *bls.Consent
		if terms, rotates := amendment.Terms.(*RotateKeys); rotates && withConsents && int(terms.Validator) < len(e.Validators) {
			consent = &bls.Consent{Replaced: e.Validators[terms.Validator].VoteKey, Message: amendment.message(e.Chain), Signature: amendment.Consent}
		}
		for _, each := range amendment.possessions() {
			keys = append(keys, bls.NewKey{Key: each.Key, Proof: each.Proof, Consent: consent})
		}
	}
	if change.Base == e.ID && len(keys) <= mostForeseen {
		scheme.Foresee(keys)
	}
}

// Redo is like Apply, but skips the signatures and proofs of possession. It is for a change that has passed Apply
// before.
func (e *Epoch) Redo(change *Change) (*Epoch, error) { return e.amend(nil, change, (*Draft).Redo) }

func (e *Epoch) amend(scheme chain.Scheme, change *Change, add func(*Draft, *Amendment) error) (*Epoch, error) {
	if change.Base != e.ID {
		return nil, fmt.Errorf("change %d: %w than %d", change.Number, ErrOtherBase, e.Number)
	}
	if change.Number <= e.Number || change.Number > chain.MaxEpoch || len(change.Amendments) == 0 {
		return nil, fmt.Errorf("change %d is empty, or its number does not follow %d", change.Number, e.Number)
	}
	draft := e.Draft(scheme, change.Number)
	for i, amendment := range change.Amendments {
		if err := add(draft, amendment); err != nil {
			return nil, fmt.Errorf("change %d, amendment %d: %w", change.Number, i+1, err)
		}
	}
	_, next := draft.Finish()
	return next, nil
}

// A Draft gathers amendments into a change. Each amendment is checked against the epoch as the earlier amendments of
// the draft have left it.
type Draft struct {
	scheme chain.Scheme
	change Change
	size   int
	next   *Epoch
}

// Draft starts a change to this epoch, with the given number.
func (e *Epoch) Draft(scheme chain.Scheme, number uint32) *Draft {
	next := e.clone()
	next.Number, next.ID, next.Upgrade, next.EarliestHeight = number, Hash{}, false, 0
	draft := &Draft{scheme: scheme, change: Change{Number: number, Base: e.ID}, next: next}
	draft.size = len(draft.change.Append(nil)) + binary.MaxVarintLen16
	return draft
}

func (e *Epoch) clone() *Epoch {
	copied := *e
	copied.Validators, copied.Operators = slices.Clone(e.Validators), slices.Clone(e.Operators)
	return &copied
}

// Add makes every check of an amendment, and adds it to the draft. If a check fails, the draft stays as it was.
func (d *Draft) Add(amendment *Amendment) error {
	// Other validators must be able to decode whatever is added, so the amendment has to pass the decoder's limits too.
	if _, err := DecodeAmendment(amendment.Append(nil)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := d.checkSigner(amendment); err != nil {
		return err
	}
	if err := amendment.Terms.authorise(d, amendment); err != nil && !d.next.isInherited(amendment) {
		return err
	}
	return d.prove(amendment)
}

// checkSigner checks that the amendment's authority exists, and that the serial is above that authority's last. This
// comes before the check of signatures, for the sake of the error. An amendment that replaced a key has a wrong
// signature when it is sent again, but is better reported as a replay.
func (d *Draft) checkSigner(amendment *Amendment) error {
	switch terms := amendment.Terms.(type) {
	case *RotateKeys:
		row, err := d.next.row(terms.Validator)
		if err != nil {
			return err
		}
		return checkSerial(amendment.Serial, row.Serial)
	case *ReplaceOperatorKey:
		operator, found := d.next.Operator(terms.Member)
		if !found {
			return fmt.Errorf("%w: member %d is not an operator", ErrInvalid, terms.Member)
		}
		return checkSerial(amendment.Serial, operator.Serial)
	case *Upgrade:
		return checkSerial(amendment.Serial, d.next.UpgradeSerial)
	case *Convict:
		return nil
	case *SetBuilds: // A restart may have carried later builds.
		return checkSerial(amendment.Serial, max(d.next.Serial, d.next.Builds.Serial))
	case *SetRelays, *SetStakes:
		return checkSerial(amendment.Serial, max(d.next.Serial, d.next.CarriedSerial))
	case *SetOperators:
	}
	return checkSerial(amendment.Serial, d.next.Serial)
}

// prove checks an amendment's proofs of possession, and adds it. Unlike Add it skips the authority's signatures,
// because it is for a change that comes with a handover, whose seal vouches for those. The seal can't vouch for the
// proofs of possession, since a key without a proof could forge that very seal.
func (d *Draft) prove(amendment *Amendment) error {
	for _, each := range amendment.possessions() {
		if err := d.scheme.VerifyProof(each.Key, each.Proof); err != nil {
			return fmt.Errorf("%w for the vote key that begins %x", ErrNoProof, each.Key[:8])
		}
	}
	return d.Redo(amendment)
}

// Redo is like Add, but skips the signatures and proofs of possession. It is for an amendment that has passed Add
// before.
func (d *Draft) Redo(amendment *Amendment) error {
	size := d.size + len(wire.AppendBytes(nil, amendment.Append(nil)))
	if len(d.change.Amendments) == MaxAmendments || size > MaxChangeSize {
		return ErrFull
	}
	if err := d.checkSigner(amendment); err != nil {
		return err
	}
	if err := amendment.Terms.apply(d.next, amendment.Serial); err != nil {
		return err
	}
	d.change.Amendments, d.size = append(d.change.Amendments, amendment), size
	return nil
}

// Len returns the number of amendments so far.
func (d *Draft) Len() int { return len(d.change.Amendments) }

// Finish returns the change so far, and the epoch that it makes. The draft may go on being used.
func (d *Draft) Finish() (*Change, *Epoch) {
	change, next := d.change, d.next.clone()
	change.Amendments = slices.Clone(change.Amendments)
	next.ID = change.Hash()
	return &change, next
}
