package ledger

import (
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// handleDefault carries out the kinds that a supervisor and the operators sign together.
func (x *execution) handleDefault(p *state.Prepared) instruction.Outcome {
	switch supervisor, _ := x.Members.Supervisor(p.By); {
	case x.block.Time <= supervisor.NoticeUntil:
		return instruction.TooSoon
	case !x.Members.Supervises(p.By, x.block.Time):
		return instruction.NotPermitted
	case p.Kind == instruction.Freeze || p.Kind == instruction.Thaw:
		return x.FreezeAccount(p.To, p.Kind == instruction.Freeze)
	case p.Kind == instruction.FreezeBond || p.Kind == instruction.ThawBond:
		return x.FreezeBond(p.Asset, p.Kind == instruction.FreezeBond)
	}
	defaulter := x.Members.Find(p.Subject)
	if p.Kind == instruction.MoveAccounts {
		defaulter = x.Members.Find(p.From.Member)
	}
	switch {
	case defaulter == nil:
		return instruction.UnknownMember
	case !defaulter.Suspended:
		return instruction.NotSuspended
	case p.Kind == instruction.MoveAccounts:
		x.OwnMembers().AddMandate(state.Mandate{Accounts: instruction.Account{Member: p.From.Member, ID: strings.Clone(p.From.ID)}, Successor: p.Subject})
	default:
		if rule.CloseOutIsAReview.HoldsIn(x.Protocol) {
			x.vetting.CloseOut(p.Subject)
		}
		member, _ := x.Members.Index(p.Subject)
		x.trading.CloseOut(member)
	}
	return instruction.Settled
}
