package founding

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/sheet"
)

// PublicKey joins a validator's vote key, proof of possession and network key
// into one word, which is all that its operator sends to the founders.
func PublicKey(validator genesis.Validator) string {
	return hex.EncodeToString(slices.Concat(validator.VoteKey[:], validator.Proof[:], validator.NetworkKey[:]))
}

// ReadValidators reads a file with the columns name,stake,public_key.
func ReadValidators(path string) ([]genesis.Validator, error) {
	return sheet.CollectFile(path, []string{"name", "stake", "public_key"}, func(row *sheet.Row) genesis.Validator {
		validator := genesis.Validator{Name: row.Word("name"), Stake: row.Uint("stake")}
		splitKey(row, "validator", validator.VoteKey[:], validator.Proof[:], validator.NetworkKey[:])
		return validator
	})
}

// ReadMembers reads a file with the columns member,name,public_key,roles. The
// roles, if any, are among issuer, cash_agent and operator, between spaces.
func ReadMembers(path string) ([]genesis.Member, genesis.Roles, error) {
	var roles genesis.Roles
	holders := map[string]*[]uint64{"issuer": &roles.Issuers, "cash_agent": &roles.CashAgents, "operator": &roles.Operators}
	members, err := sheet.CollectFile(path, []string{"member", "name", "public_key", "roles"}, func(row *sheet.Row) genesis.Member {
		member := genesis.Member{ID: row.Uint("member"), Name: row.Word("name")}
		if splitKey(row, "member", member.Key[:]); instruction.Key(member.Key).Check() != nil {
			row.Fail("public_key", "is not a usable Ed25519 key")
		}
		for role := range strings.FieldsSeq(row.Word("roles")) {
			if list, known := holders[role]; known {
				*list = append(*list, member.ID)
			} else {
				row.Fail("roles", "must be among issuer, cash_agent and operator")
			}
		}
		return member
	})
	return members, roles, err
}

// splitKey fills the parts from the row's public key.
func splitKey(row *sheet.Row, owner string, parts ...[]byte) {
	key := row.Hex("public_key")
	if len(key) != len(slices.Concat(parts...)) {
		row.Fail("public_key", "is not what `tidewater keygen "+owner+"` prints")
	}
	for _, part := range parts {
		key = key[copy(part, key):]
	}
}
