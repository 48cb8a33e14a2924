package format1

import (
	"bytes"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// Format 1 let any account have ~pledge~ in its identifier. Today such an account belongs to a pledge: its owner can't
// use it, and another member can empty it. So a migration puts another word there, in the ledger and in its history.

const pledge = "pledge"

// StandIn is that word, unless a member would then have two accounts of one name. Any other is as long.
const StandIn = "pledg1"

// Rename returns an account's identifier after the migration.
func Rename(id, standIn string) string {
	if !instruction.IsKeptForPledges(id) {
		return id
	}
	parts := strings.Split(id, "~")
	for i := 1; i < len(parts)-1; i++ {
		if parts[i] == pledge {
			parts[i] = standIn
		}
	}
	return strings.Join(parts, "~")
}

// Became reports whether a migration can have made one instruction of another. It ignores signatures.
func Became(old instruction.Instruction, converted *instruction.Instruction) bool {
	old.From.ID, old.To.ID = renameLike(old.From.ID, converted.From.ID), renameLike(old.To.ID, converted.To.ID)
	return bytes.Equal(old.AppendBody(nil), converted.AppendBody(nil))
}

func renameLike(id, other string) string {
	if at := strings.Index(id, "~"+pledge+"~"); at >= 0 && len(other) == len(id) {
		return Rename(id, other[at+1:][:len(pledge)])
	}
	return id
}

// Renaming converts what is kept outside a ledger, and so can't know of another stand-in.
type Renaming struct{}

// Account returns an account's identifier after the migration.
func (Renaming) Account(id string) string { return Rename(id, StandIn) }

// Body returns today's body of an encoded instruction.
func (r Renaming) Body(old []byte) ([]byte, error) {
	in, err := ParseStart(old)
	if err != nil {
		return nil, err
	}
	in.From.ID, in.To.ID = r.Account(in.From.ID), r.Account(in.To.ID)
	return in.Instruction.AppendBody(nil), nil
}
