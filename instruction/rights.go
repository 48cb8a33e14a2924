package instruction

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A UserRole says what a user may do. Each may do all that those before it may.
type UserRole uint8

const (
	// Reader may read, and moves nothing.
	Reader UserRole = iota + 1
	// Instructor may also instruct, within its limits.
	Instructor
	// Approver may also approve what other users have instructed.
	Approver
	// Root may also add and revoke users. It has no limits, but the member's Policy may ask several roots to agree.
	Root
)

var userRoleNames = []string{Reader: "read", Instructor: "instruct", Approver: "approve", Root: "root"}

func (r UserRole) String() string {
	if r < Reader || r > Root {
		return fmt.Sprintf("role %d", uint8(r))
	}
	return userRoleNames[r]
}

// ParseUserRole is the inverse of UserRole.String.
func ParseUserRole(name string) (UserRole, error) {
	if at := slices.Index(userRoleNames, name); at > 0 {
		return UserRole(at), nil
	}
	return 0, invalid("role", "%q is none of read, instruct, approve and root", name)
}

const (
	// MaxPatterns and MaxLimits bound one user's Accounts and Limits.
	MaxPatterns, MaxLimits = 16, 16
	// OtherBonds is the Asset of a limit on the sum of all the bonds that have no limit of their own.
	OtherBonds = "bonds"
)

// A Limit is how much of an asset a user may give without approval, in one instruction and in one day.
type Limit struct {
	// Asset is a currency, an ISIN or OtherBonds.
	Asset       string
	Each, Daily uint64
}

// Rights are what a member lets one of its users do.
type Rights struct {
	Name string
	Role UserRole
	// Until is the last time at which the key counts, in Unix milliseconds, or 0 if it never expires.
	Until int64
	// Prefix is how the user's refs must begin, apart from made-up ones.
	Prefix string
	// Accounts are the member's accounts that the user may use and read, or empty for all. Each is an identifier, or
	// the beginning of some and then a *.
	Accounts []string
	// Unlimited lets the user give any amount. Otherwise it needs approval to exceed its Limits, and to give any of an
	// asset that has none.
	Unlimited bool
	Limits    []Limit
}

// HasAllAccounts reports whether the user is not limited to some accounts.
func (r *Rights) HasAllAccounts() bool { return len(r.Accounts) == 0 }

// HasAccount reports whether the user may use its member's account with an identifier. A pledge account goes with
// the one that it is pledged from.
func (r *Rights) HasAccount(id string) bool {
	return r.HasAccountIn(uint32(rule.AliasesHaveNoInitials), id)
}

// HasAccountIn is HasAccount by the rules of a protocol version.
func (r *Rights) HasAccountIn(version uint32, id string) bool {
	if at := strings.LastIndex(id, pledgeSign); at >= 0 { // The first may begin in a source like A~pledge.
		id = id[:at]
	}
	return slices.ContainsFunc(r.Accounts, func(pattern string) bool { return AccountFitsIn(version, pattern, id) }) || r.HasAllAccounts()
}

// Append appends the rights' encoding.
func (r *Rights) Append(b []byte) []byte {
	b = wire.AppendUvarints(append(wire.AppendBytes(b, r.Name), byte(r.Role)), uint64(r.Until))
	b = wire.AppendUvarints(wire.AppendBytes(b, r.Prefix), uint64(len(r.Accounts)))
	for _, pattern := range r.Accounts {
		b = wire.AppendBytes(b, pattern)
	}
	b = wire.AppendUvarints(wire.AppendBool(b, r.Unlimited), uint64(len(r.Limits)))
	for _, limit := range r.Limits {
		b = wire.AppendUvarints(wire.AppendBytes(b, limit.Asset), limit.Each, limit.Daily)
	}
	return b
}

// ReadRights reads what Append has written. The result shares no memory with that.
func ReadRights(from *wire.Reader) *Rights {
	text := func() string { return string(from.Bytes(MaxSize)) }
	r := &Rights{Name: text(), Role: UserRole(from.Byte()), Until: int64(from.Uvarint()), Prefix: text()}
	for range from.Count(MaxPatterns) {
		r.Accounts = append(r.Accounts, text())
	}
	r.Unlimited = from.Bool()
	for range from.Count(MaxLimits) {
		r.Limits = append(r.Limits, Limit{text(), from.Uvarint(), from.Uvarint()})
	}
	return r
}

func (r *Rights) validate() error {
	switch hasLimits := r.Unlimited || len(r.Limits) > 0; {
	case r.Role < Reader || r.Role > Root:
		return invalid("role", "is none of read, instruct, approve and root")
	case r.Until < 0 || r.Until > MaxTime:
		return invalid("until", "must be a time from 1970 to 9999, in milliseconds")
	case r.Role == Root && (r.Until != 0 || r.Prefix != "" || !r.HasAllAccounts() || hasLimits):
		return invalid("role", "a root has no expiry, prefix, accounts or limits")
	case r.Role == Reader && hasLimits:
		return invalid("limits", "a user that only reads has none")
	case r.Role > Reader && r.Prefix == "" && !r.HasAllAccounts():
		return invalid("prefix", "a user that is limited to some accounts needs one, so that it can't use up its colleagues' refs")
	case r.Prefix != "" && checkRef("prefix", r.Prefix) != nil:
		return checkRef("prefix", r.Prefix)
	}
	return cmp.Or(checkAccountID("name", r.Name), r.validateAccounts(), r.validateLimits())
}

func (r *Rights) validateAccounts() error {
	if len(r.Accounts) > MaxPatterns {
		return invalid("accounts", "there are more than %d: end one in * to take all that begin so", MaxPatterns)
	}
	for _, pattern := range r.Accounts {
		if strings.ContainsAny(strings.TrimSuffix(pattern, "*"), "*,") {
			return invalid("accounts", "%q has a comma, or a * that is not at its end", pattern)
		}
		if err := checkAccountID("accounts", pattern); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rights) validateLimits() error {
	if len(r.Limits) > MaxLimits || r.Unlimited && len(r.Limits) > 0 {
		return invalid("limits", "a user has at most %d, and an unlimited one none", MaxLimits)
	}
	for i, limit := range r.Limits {
		switch {
		case limit.Asset != OtherBonds && CheckAsset(limit.Asset) != nil:
			return invalid("limits", "%q is no currency or ISIN, nor the word %s", limit.Asset, OtherBonds)
		case slices.ContainsFunc(r.Limits[:i], func(earlier Limit) bool { return earlier.Asset == limit.Asset }):
			return invalid("limits", "%s is repeated", limit.Asset)
		case limit.Each > limit.Daily || limit.Daily > MaxQuantity:
			return invalid("limits", "the day's limit of %s must be at least that of one instruction, and have at most 18 digits", limit.Asset)
		}
	}
	return nil
}
