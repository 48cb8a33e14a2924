package migration

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
)

// standIns has the word for format1.Rename of each member for which the usual one won't do.
type standIns map[uint64]string

func (s standIns) account(member uint64, id string) instruction.Account {
	return instruction.Account{Member: member, ID: format1.Rename(id, cmp.Or(s[member], format1.StandIn))}
}

func (s standIns) instruction(old *format1.Instruction) instruction.Instruction {
	in := old.Instruction
	in.From, in.To = s.account(in.From.Member, in.From.ID), s.account(in.To.Member, in.To.ID)
	return in
}

// chooseStandIns counts up from the usual word, in base 36, until no two of a member's accounts have one name.
func chooseStandIns(members []*stored.Member) standIns {
	chosen := standIns{}
	for _, member := range members {
		for next, _ := strconv.ParseUint(format1.StandIn, 36, 64); !chosen.keepsApart(member); next++ {
			chosen[member.ID] = strconv.FormatUint(next+1, 36)
		}
	}
	return chosen
}

func (s standIns) keepsApart(member *stored.Member) bool {
	names := map[string]bool{}
	for _, account := range member.Accounts {
		id := s.account(member.ID, account.ID).ID
		if names[id] || instruction.IsKeptForPledges(id) {
			return false
		}
		names[id] = true
	}
	return true
}

// list returns a line for each account that gets another name.
func (s standIns) list(members []*stored.Member) (lines []byte) {
	for _, member := range members {
		for _, account := range member.Accounts {
			if renamed := s.account(member.ID, account.ID); renamed.ID != account.ID {
				lines = fmt.Appendf(lines, "Member %d's account %q is now %q.\n", member.ID, account.ID, renamed.ID)
			}
		}
	}
	return lines
}
