package instruction

import (
	"encoding/binary"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// The kinds by which the network is governed. docs/specification/governance.md has their rules.
const (
	// Amend hands in an Amendment, and is sent by the member By. The amendment's authority comes from what is inside
	// it, such as the operators' approvals, and not from its sender.
	Amend Kind = iota + 32
	// Petition is Amend for a sender that is not a member: a validator, or Anyone.
	// It is signed with its own Key, which for a validator must be its network key.
	Petition
	// Retract withdraws the operators' pending amendment that has this Serial, unless the change that contains it has
	// started. Serial 0 withdraws every pending replacement of a validator's keys. Enough operators sign, By first.
	Retract
	// Appoint gives Subject a Role, and Dismiss takes it away. Enough operators sign, By first.
	Appoint
	Dismiss
	// Assign makes Subject the issuer or cash agent of Asset. Enough operators sign, By first.
	Assign
	// AnnounceKey gives public notice that the member Subject has lost its key, and is to get Key as its key of this
	// Version. Enough operators sign, By first.
	AnnounceKey
	// Object is the member By's objection to an AnnounceKey about itself. It ends the notice, so the key stays as it
	// is.
	Object
	// RestoreKey gives Subject the key that AnnounceKey gave notice of, once the time for objecting is over. Enough
	// operators sign, By first.
	RestoreKey
	// RevokeKey replaces By's key as ReplaceKey does. It also stops everything that By has signed and that is still
	// pending: trades, requests to cancel, payouts and amendments.
	RevokeKey
)

// The outcomes that only the governing kinds have. All are refusals.
const (
	// AmendmentRefused means that the amendment lacks its authority, or can't be applied.
	AmendmentRefused Outcome = iota + 48
	// TooManyChanges means that there is no room for the amendment just now.
	TooManyChanges
	NothingToRetract
	// NotAnnounced means that there is no such notice of a new key, or that the notice has ended.
	NotAnnounced
	// TooSoon refuses a RestoreKey that comes while the member still has time to object.
	TooSoon
)

// The fields that only the governing kinds have. They are encoded in this order, after all others.
const (
	hasVersion fields = 1 << (24 + iota)
	hasSerial
	hasRole
	hasAsset
	hasAmendment
	// byOperators is not a field. It marks the kinds that a threshold of operators must sign.
	byOperators

	hasGovernance = hasVersion | hasSerial | hasRole | hasAsset | hasAmendment
)

// MaxAmendmentSize has room for the stakes of 5,000 validators, or for adding about 200 new validators.
const MaxAmendmentSize = 60 << 10

// Governance is the fields of an Instruction that only the governing kinds use.
type Governance struct {
	Version uint64
	Serial  uint64
	Role    Role
	// Asset is an ISIN or a currency.
	Asset string
	// Amendment holds the bytes of a change to the validators, the operators or the protocol.
	Amendment string
}

// A Role is a right to change the supply of assets, or to supervise.
type Role uint8

const (
	Issuer Role = iota + 1
	CashAgent
	// A Supervisor reads every member's books, from protocol version 4 on. It has no account and no other office.
	Supervisor
)

func (r Role) String() string {
	switch r {
	case Issuer:
		return "issuer"
	case CashAgent:
		return "cash-agent"
	case Supervisor:
		return "supervisor"
	}
	return fmt.Sprintf("role %d", uint8(r))
}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	for _, role := range []Role{Issuer, CashAgent, Supervisor} {
		if role.String() == name {
			return role, nil
		}
	}
	return 0, invalid("role", "%q is not %v, %v or %v", name, Issuer, CashAgent, Supervisor)
}

// Senders of petitions have numbers that no member can have. A ref belongs to its sender, so a petition can never use
// up a member's ref.
const (
	firstPetitioner uint64 = 18_000_000_000_000_000_000
	// Anyone sends the petitions of those who are neither members nor validators.
	Anyone = firstPetitioner + 99_999
)

// ValidatorSender is the sender of a validator's petitions.
func ValidatorSender(validator uint32) uint64 { return firstPetitioner + uint64(validator) }

// IsPetitioner reports whether a number is Anyone's or a validator's, and so can't be a member's.
func IsPetitioner(sender uint64) bool { return sender >= firstPetitioner && sender <= Anyone }

// HasSubject reports whether the kind is about a member other than its sender.
func (k Kind) HasSubject() bool { return k.fields()&hasSubject != 0 }

func (g *Governance) appendUsed(b []byte, uses fields) []byte {
	if uses&hasVersion != 0 {
		b = binary.AppendUvarint(b, g.Version)
	}
	if uses&hasSerial != 0 {
		b = binary.AppendUvarint(b, g.Serial)
	}
	if uses&hasRole != 0 {
		b = append(b, byte(g.Role))
	}
	if uses&hasAsset != 0 {
		b = wire.AppendBytes(b, g.Asset)
	}
	if uses&hasAmendment != 0 {
		b = wire.AppendBytes(b, g.Amendment)
	}
	return b
}

func (g *Governance) readUsed(r *wire.Reader, uses fields) {
	if uses&hasVersion != 0 {
		g.Version = r.Uvarint()
	}
	if uses&hasSerial != 0 {
		g.Serial = r.Uvarint()
	}
	if uses&hasRole != 0 {
		g.Role = Role(r.Byte())
	}
	if uses&hasAsset != 0 {
		g.Asset = readText(r)
	}
	if uses&hasAmendment != 0 {
		g.Amendment = readText(r)
	}
}

func (in *Instruction) checkGovernanceUnused() error {
	for _, field := range [...]struct {
		name string
		bit  fields
		set  bool
	}{
		{"version", hasVersion, in.Version != 0},
		{"serial", hasSerial, in.Serial != 0},
		{"role", hasRole, in.Role != 0},
		{"asset", hasAsset, in.Asset != ""},
		{"amendment", hasAmendment, in.Amendment != ""},
	} {
		if field.set && in.Kind.fields()&field.bit == 0 {
			return invalid(field.name, "has no place in a %v", in.Kind)
		}
	}
	return nil
}

func (in *Instruction) validateGovernance() error {
	switch uses := in.Kind.fields(); {
	case in.Kind == Petition && !IsPetitioner(in.By):
		return invalid("by", "a member sends an %v, not a %v", Amend, Petition)
	case in.Kind == Admit && IsPetitioner(in.Subject):
		return invalid("subject", "numbers from %d to %d are kept for validators", firstPetitioner, Anyone)
	case uses&hasVersion != 0 && in.Version == 0 && in.Kind != RevokeUser:
		return invalid("version", "must be one more than that of the key that was lost")
	case uses&hasRole != 0 && (in.Role < Issuer || in.Role > Supervisor):
		return invalid("role", "is not %v, %v or %v", Issuer, CashAgent, Supervisor)
	case uses&hasAsset != 0:
		return CheckAsset(in.Asset)
	case uses&hasAmendment != 0 && (in.Amendment == "" || len(in.Amendment) > MaxAmendmentSize):
		return invalid("amendment", "must have 1 to %d bytes, not %d", MaxAmendmentSize, len(in.Amendment))
	}
	return nil
}

// ErrAwaitsTable turns away an operator's RestoreKey that will settle once a list of operators with its key is accepted, or
// in protocol version 3 has started.
var ErrAwaitsTable = &FieldError{Reason: SignerNotPermitted, Field: "key", Problem: "is an operator's, so set-operators must first put it in the table"}
