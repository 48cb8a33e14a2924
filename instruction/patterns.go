package instruction

import (
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// AliasSign is how every alias of an account begins: see docs/specification/aliases.md.
const AliasSign = "A."

// IsAlias reports whether an account's identifier has the form of an alias.
func IsAlias(id string) bool {
	isOdd := func(r rune) bool { return (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') }
	return len(id) == MaxAccountIDLength && strings.HasPrefix(id, AliasSign) && !strings.ContainsFunc(id[len(AliasSign):], isOdd)
}

// AccountFits reports whether an identifier is a pattern's, or starts with what comes before its closing *. An alias's
// letters say nothing of its client, so of such patterns only * and A.* fit one.
func AccountFits(pattern, id string) bool {
	return AccountFitsIn(uint32(rule.AliasesHaveNoInitials), pattern, id)
}

// AccountFitsIn is AccountFits by the rules of a protocol version.
func AccountFitsIn(version uint32, pattern, id string) bool {
	start, isOpen := strings.CutSuffix(pattern, "*")
	if !isOpen || !strings.HasPrefix(id, start) {
		return id == pattern
	}
	return start == "" || start == AliasSign || !IsAlias(id) || !rule.AliasesHaveNoInitials.HoldsIn(version)
}
