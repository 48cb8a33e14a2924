package epoch

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// MaxAmendmentSize allows for a new stake for every validator.
	MaxAmendmentSize = 96 << 10
	// MaxOperators bounds the operators that an amendment can appoint, and its approvals.
	MaxOperators = 64
)

// Why an amendment is refused. Each error of Draft.Add wraps one of these, and says more.
var (
	ErrNoProof          = errors.New("the proof of possession is missing or wrong")
	ErrKeyUsed          = errors.New("a key is used twice")
	ErrOverflow         = stake.ErrOverflow
	ErrEmptyTable       = stake.ErrEmpty
	ErrTooFewSignatures = errors.New("too few signatures")
	ErrReplay           = errors.New("the amendment has been made or overtaken already")
	ErrInvalid          = errors.New("the amendment is not valid")
	// ErrFull is no fault of the amendment, which can go into a later change.
	ErrFull = errors.New("the change is full")
)

// ErrUnknownKind means that an amendment is of a later version of the protocol than this build's.
var ErrUnknownKind = errors.New("unknown kind of amendment, perhaps of a later protocol version")

// An Amendment is one step of a change, with the signatures that authorise it.
type Amendment struct {
	Terms Terms
	// Serial must exceed that of the last amendment by the same authority. An authority is the operators together, one
	// validator, or one operator, and the operators' upgrades have a sequence of their own. So no amendment can be
	// replayed, and yet an amendment stays valid while other authorities' amendments take effect before it. The time in
	// milliseconds makes a good serial. Evidence has no serial.
	Serial uint64
	// After is the serial of the authority's amendment before this one, or 0 for its first. The ledger accepts the
	// amendment only if that is the last which it has accepted, so it refuses a repeat, and one that was made without
	// knowing of another. Only the ledger can check that, since the one before may have been retracted. It is 0 in
	// evidence, and in an operator's new key, which the old key's approval ties to the one before.
	After uint64
	// Approvals are operators' signatures, in order of member id. A RotateKeys that changes the network key has one
	// approval instead, by the new network key, with the validator's index in place of a member id.
	Approvals []Approval
	// Consent is a validator's signature of its own RotateKeys, by the sum of its old and new vote keys. It is zero in any other amendment.
	Consent bls.Signature
}

// An Approval is one operator's signature of an amendment.
type Approval struct {
	Member    uint64
	Signature [ed25519.SignatureSize]byte
}

// Terms say what an amendment does. They are a *SetStakes, *SetOperators, *SetBuilds, *SetRelays, *Upgrade,
// *RotateKeys, *ReplaceOperatorKey or *Convict.
type Terms interface {
	kind() byte
	append(out []byte) []byte
	// authorise checks the amendment's signatures against the epoch that it amends.
	authorise(d *Draft, amendment *Amendment) error
	// apply checks that the terms fit the epoch, and only then changes it.
	apply(next *Epoch, serial uint64) error
}

const (
	kindSetStakes byte = iota + 1
	kindSetOperators
	kindUpgrade
	kindRotateKeys
	kindReplaceOperatorKey
	kindConvict
	// kindRestart is never that of an amendment: see Restart.append.
	kindRestart
	kindSetBuilds
	kindSetRelays
)

var termsReaders = map[byte]func(*wire.Reader) Terms{
	kindSetStakes: readSetStakes, kindSetOperators: readSetOperators, kindUpgrade: readUpgrade,
	kindRotateKeys: readRotateKeys, kindReplaceOperatorKey: readReplaceOperatorKey, kindConvict: readConvict,
	kindSetBuilds: readSetBuilds, kindSetRelays: readSetRelays,
}

// Approve adds an operator's signature, in place of any earlier signature by the same operator.
func (a *Amendment) Approve(chainID Hash, member uint64, secret crypto.Signer) (err error) {
	a.Approvals, err = withApproval(a.Approvals, a.message(chainID), member, secret)
	return err
}

func withApproval(approvals []Approval, message []byte, member uint64, secret crypto.Signer) ([]Approval, error) {
	signature, err := secret.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return approvals, err
	}
	approval := Approval{Member: member}
	copy(approval.Signature[:], signature)
	others := slices.DeleteFunc(slices.Clone(approvals), func(earlier Approval) bool { return earlier.Member == member })
	approvals = append(others, approval)
	slices.SortFunc(approvals, func(a, b Approval) int { return cmp.Compare(a.Member, b.Member) })
	return approvals, nil
}

// SameAs reports whether another amendment has the same terms and serial, whoever has signed it.
func (a *Amendment) SameAs(other *Amendment) bool {
	return a.Serial == other.Serial && bytes.Equal(a.appendTerms(nil), other.appendTerms(nil))
}

// SignAsValidator adds a validator's consent to a RotateKeys, with its present and next vote keys. network is the new
// network key, or nil if that key doesn't change.
func (a *Amendment) SignAsValidator(chainID Hash, scheme chain.Scheme, present, next chain.Signer, network ed25519.PrivateKey) {
	message := a.message(chainID)
	a.Consent = scheme.Join(present.Sign(message), next.Sign(message))
	if network != nil {
		a.Approve(chainID, uint64(a.Terms.(*RotateKeys).Validator), network)
	}
}

func (a *Amendment) message(chainID Hash) []byte {
	return a.appendTerms(append([]byte("tidewater/amendment"), chainID[:]...))
}

// zip215 selects the ZIP-215 rules for Ed25519, under which all implementations agree on whether a signature is valid.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// verifyApprovals checks that at least so many of the operators approve, and that every approval is a valid signature
// of one of them.
func (a *Amendment) verifyApprovals(chainID Hash, operators []Operator, needed int) error {
	return verifyApprovals(a.Approvals, a.message(chainID), operators, needed)
}

func verifyApprovals(approvals []Approval, message []byte, operators []Operator, needed int) error {
	for _, approval := range approvals {
		i := slices.IndexFunc(operators, func(operator Operator) bool { return operator.Member == approval.Member })
		if i < 0 {
			return fmt.Errorf("%w: member %d has no say in it", ErrTooFewSignatures, approval.Member)
		}
		if !voi.VerifyWithOptions(operators[i].Key[:], message, approval.Signature[:], zip215) {
			return fmt.Errorf("%w: that of operator %d is wrong, or is not by its present key", ErrTooFewSignatures, approval.Member)
		}
	}
	if len(approvals) < needed {
		return fmt.Errorf("%w: it has %d, and needs %d", ErrTooFewSignatures, len(approvals), needed)
	}
	return nil
}

func checkSerial(serial, last uint64) error {
	if serial <= last {
		return fmt.Errorf("%w: its serial is %d, and must be above %d", ErrReplay, serial, last)
	}
	return nil
}

func checkEd25519(key genesis.Key, whose string) error {
	if instruction.Key(key).Check() != nil {
		return fmt.Errorf("%w: %s is not a usable Ed25519 public key", ErrInvalid, whose)
	}
	return nil
}

func (a *Amendment) appendTerms(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(append(out, a.Terms.kind()), a.Serial)
	return wire.AppendBytes(binary.BigEndian.AppendUint64(out, a.After), a.Terms.append(nil))
}

// Append appends the amendment's encoding.
func (a *Amendment) Append(out []byte) []byte {
	out = appendApprovals(a.appendTerms(out), a.Approvals)
	if a.Terms.kind() == kindRotateKeys {
		return append(out, a.Consent[:]...)
	}
	return out
}

// DecodeAmendment reads exactly what Amendment.Append wrote. It checks no signature.
func DecodeAmendment(data []byte) (*Amendment, error) {
	if len(data) > MaxAmendmentSize {
		return nil, fmt.Errorf("%w: it has %d bytes, over the limit of %d", ErrInvalid, len(data), MaxAmendmentSize)
	}
	r := wire.NewReader(data)
	kind, amendment := r.Byte(), &Amendment{Serial: r.Uint64(), After: r.Uint64()}
	terms, readTerms := wire.NewReader(r.Bytes(MaxAmendmentSize)), termsReaders[kind]
	if r.Err() != nil {
		return nil, r.Err()
	}
	if readTerms == nil {
		return nil, fmt.Errorf("%w: %d", ErrUnknownKind, kind)
	}
	amendment.Terms, amendment.Approvals = readTerms(terms), readApprovals(r)
	if kind == kindRotateKeys {
		r.Fill(amendment.Consent[:])
	}
	if err := cmp.Or(terms.Finish(), r.Finish()); err != nil {
		return nil, err
	}
	return amendment, nil
}

func appendApprovals(out []byte, approvals []Approval) []byte {
	return appendList(out, approvals, func(approval *Approval, out []byte) []byte {
		return append(binary.BigEndian.AppendUint64(out, approval.Member), approval.Signature[:]...)
	})
}

func readApprovals(r *wire.Reader) []Approval {
	approvals := readList(r, MaxOperators, func(r *wire.Reader) Approval {
		approval := Approval{Member: r.Uint64()}
		r.Fill(approval.Signature[:])
		return approval
	})
	for i := 1; i < len(approvals); i++ {
		if approvals[i].Member <= approvals[i-1].Member {
			r.Fail("an approval is repeated or out of order")
		}
	}
	return approvals
}
