package instruction

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

const (
	// MaxRefLength is in characters, as in ISO 20022's Max35Text.
	MaxRefLength = 35
	// MaxQuantity bounds quantities and amounts to ISO 20022's 18 digits.
	MaxQuantity = 999_999_999_999_999_999
	// MaxSignatures bounds how many members can sign one instruction.
	MaxSignatures = 16
	// MaxThreshold bounds the operators' threshold. It leaves room for the issuer's signature of a Repay.
	MaxThreshold = MaxSignatures - 1
)

// FieldError says which field of an instruction is wrong, and why.
type FieldError struct {
	Field string
	// Problem is for people. Programs go by Reason.
	Problem string
	Reason  Reason
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

func invalid(field, format string, args ...any) error {
	return Malformed.At(field, format, args...)
}

// Validate checks all that can be checked without keys or a ledger, including
// that the right members' signatures are present. Errors are *FieldError.
func (in *Instruction) Validate() error {
	if err := in.ValidateUnsigned(); err != nil {
		return err
	}
	return in.validateSigners()
}

// ValidateUnsigned is Validate for an instruction that has yet to be signed.
func (in *Instruction) ValidateUnsigned() error {
	uses := in.Kind.fields()
	if uses == 0 {
		return invalid("kind", "%v is not known", in.Kind)
	}
	for _, field := range [...]struct {
		name string
		bit  fields
		set  bool
	}{
		{"by", hasBy, in.By != 0},
		{"from", hasFrom, in.From != Account{}},
		{"to", hasTo, in.To != Account{}},
		{"isin", hasSecurities, in.ISIN != ""},
		{"quantity", hasSecurities, in.Quantity != 0},
		{"currency", hasCash, in.Currency != ""},
		{"amount", hasCash, in.Amount != 0},
		{"target", hasTarget, in.Target != ""},
		{"target_sender", hasTarget, in.TargetSender != nil},
		{"subject", hasSubject, in.Subject != 0},
		{"key", hasKey, in.Key != Key{}},
		{"bic", hasBIC, in.BIC != ""},
		{"name", hasBIC, in.SubjectName != ""},
		{"minimum", hasBondTerms, in.BondTerms != nil},
		{"date", hasDate, in.Date != 0},
		{"dvp_cutoff", hasCutOffs, in.CutOffs != CutOffs{}},
		{"cutoff_zone", hasCutOffs, in.CutOffZone != ""},
		{"priority", hasChange, in.Change != Change{}},
		{"unsolicited", hasUnsolicited, in.Unsolicited},
		{"record", hasRecord, in.Record != 0},
		{"until", hasUntil, in.Until != 0},
		{"secret", hasSecret, in.Secret != nil},
		{"rights", hasRights, in.Rights != nil},
		{"policy", hasPolicy, in.Policy != Policy{}},
		{"terms_hash", hasTermsHash, in.TermsHash != [32]byte{}},
	} {
		if field.set && uses&field.bit == 0 {
			return invalid(field.name, "has no place in a %v", in.Kind)
		}
	}
	if in.ClosingLeg && in.Kind != Cancel {
		return invalid("closing_leg", "has no place in a %v", in.Kind)
	}
	if len(in.OtherOperators) > 0 && in.Kind != Repay {
		return invalid("other_operators", "has no place in a %v", in.Kind)
	}
	return cmp.Or(in.checkGovernanceUnused(), in.validateUsedFields())
}

func (in *Instruction) validateUsedFields() error {
	uses := in.Kind.fields()
	if err := checkRef("ref", in.Ref); err != nil {
		return err
	}
	if err := in.validateSchedule(); err != nil {
		return err
	}
	if in.Expiry <= 0 {
		return invalid("expiry", "must be a time after 1970, in milliseconds")
	}
	if err := in.validateAccounts(); err != nil {
		return err
	}
	if err := in.validateAssets(); err != nil {
		return err
	}
	if in.Lock != nil {
		if err := in.validateLock(); err != nil {
			return err
		}
	}
	if uses&hasUserFields != 0 || isApprovalRef(in.Ref) {
		if err := in.validateUserFields(); err != nil {
			return err
		}
	}
	if in.Kind == Claim || IsClaimRef(in.Ref) {
		return in.validateClaim()
	}
	if in.Kind >= Freeze {
		return in.validateDefault()
	}
	if uses&hasRecord != 0 {
		return in.validatePayout()
	}
	if uses&hasUntil != 0 && (in.Until <= 0 || in.Until > MaxTime) {
		return invalid("until", "must be a time from 1970 to 9999, in milliseconds")
	}
	if uses&hasChange != 0 {
		return cmp.Or(in.validateTarget(), in.Change.validate())
	}
	if uses&hasTarget != 0 {
		return in.validateTarget()
	}
	if uses&hasKey != 0 {
		return cmp.Or(in.Key.Check(), CheckBIC(in.BIC), checkName(in.SubjectName), in.validateGovernance())
	}
	if uses&hasDate != 0 && (in.Date <= 0 || in.Date > MaxDate) {
		return invalid("date", "must be between the years 1970 and 9999")
	}
	if uses&hasCutOffs != 0 {
		return in.validateCutOffs()
	}
	if uses&hasBondTerms != 0 {
		return in.validateRegistration()
	}
	if uses&hasGovernance != 0 {
		return in.validateGovernance()
	}
	return nil
}

func (in *Instruction) validateAssets() error {
	uses := in.Kind.fields()
	if in.Kind.IsSentByTaker() {
		if uses = in.soleLeg(); uses == hasSecurities|hasCash {
			return invalid("currency", "this kind moves bonds or cash, and not both")
		}
	}
	if uses&hasSecurities != 0 {
		if err := CheckISIN(in.ISIN); err != nil {
			return err
		}
		if err := checkQuantity("quantity", in.Quantity); err != nil {
			return err
		}
	}
	if uses&hasCash == 0 {
		return nil
	}
	if err := CheckCurrency(in.Currency); err != nil || in.Amount == 0 && (in.Kind.IsProceeds() || in.Kind == Sweep) {
		return err // A small holding's part rounds down to nothing.
	}
	return checkQuantity("amount", in.Amount)
}

func (in *Instruction) validatePaths() error {
	for i := range in.Signatures {
		if err := in.Signatures[i].Path.validate(); err != nil {
			return err
		}
	}
	return nil
}

func (in *Instruction) validateSigners() error {
	if in.Kind.IsUnsigned() {
		return in.validateUnsignable()
	}
	if len(in.Signatures) == 0 || in.Signatures[0].Member != in.Sender() {
		return invalid("signatures", "the first must be that of the sender, member %d", in.Sender())
	}
	if err := in.validatePaths(); err != nil {
		return err
	}
	if err := in.validateCosignerRefs(); err != nil {
		return err
	}
	for i := range in.Signatures {
		if at := in.Signatures[i].SignedAt; at < 0 || at > MaxTime {
			return invalid("signatures", "each must be made at a time from 1970 to 9999")
		}
	}
	others := in.Signatures[1:]
	switch cosigner, needed := in.Cosigner(); {
	case in.Kind == Repay:
		if !slices.EqualFunc(others, in.Cosigners(), func(s Signature, member uint64) bool { return s.Member == member }) {
			return invalid("signatures", "the others must be those of the members %v", in.Cosigners())
		}
	case needed:
		if len(others) != 1 || others[0].Member != cosigner {
			return invalid("signatures", "the second and last must be that of member %d", cosigner)
		}
	case len(others) > 0 && !in.Kind.ByOperators():
		return invalid("signatures", "only the sender signs this %v", in.Kind)
	}
	if len(in.Signatures) > MaxSignatures {
		return invalid("signatures", "there are more than %d", MaxSignatures)
	}
	for i := range others {
		if others[i].Member == in.Sender() || i > 0 && others[i].Member <= others[i-1].Member {
			return invalid("signatures", "member %d is repeated or out of order", others[i].Member)
		}
	}
	return nil
}

func checkRef(field, ref string) error {
	if !utf8.ValidString(ref) {
		return invalid(field, "is not valid UTF-8")
	}
	if ref == "" || len(ref) > MaxRefLength && utf8.RuneCountInString(ref) > MaxRefLength {
		return invalid(field, "must have 1 to %d characters", MaxRefLength)
	}
	return nil
}

func checkQuantity(field string, quantity uint64) error {
	if quantity == 0 || quantity > MaxQuantity {
		return invalid(field, "%d is not between 1 and %d", quantity, uint64(MaxQuantity))
	}
	return nil
}

// Check refuses a key that is not on the curve, or is of small order: anyone
// could sign for such a key.
func (k Key) Check() error {
	var point curve.EdwardsPoint
	compressed := curve.CompressedEdwardsY(k)
	if _, err := point.SetCompressedY(&compressed); err != nil || point.IsSmallOrder() {
		return invalid("key", "is not a usable Ed25519 public key")
	}
	return nil
}
