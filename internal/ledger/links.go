package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// instruction.Links says what a link may bind to. Package trades sees to that among open trades. This is the part that
// depends on refs and approvals, and so on no backlog.

// checkLinks refuses links to refs that are still blank, if someone is to have read their trades. It also keeps a link
// from claiming a ref that awaits approval, if that instruction would be refused for it.
func (x *execution) checkLinks(p *state.Prepared, wasApproved bool) instruction.Outcome {
	for ref := range p.Schedule.Named {
		waiting := x.users.TermsUnder(instruction.KeyOfRef(p.Sender(), ref))
		switch {
		case waiting == nil && (wasApproved || p.Schedule.ToColleague) && !x.IsTaken(p.Sender(), ref), waiting != nil && !waiting.Kind.IsTrade():
			return instruction.LinkNotOpen
		case waiting != nil && waiting.SendingUser() != p.SendingUser() && !p.Schedule.ToColleague:
			return instruction.NotPermitted
		}
	}
	return state.Unrefused
}

// leavesPartnerBehind reports whether an instruction could move its assets alone, while a trade that is to settle with it
// still awaits approval. That trade's link binds nothing yet.
func (x *execution) leavesPartnerBehind(p *state.Prepared) bool {
	return x.Protocol >= 3 && (p.Kind.IsTrade() || movesAlone(p.Kind)) && p.Schedule.With == "" && !p.Schedule.Hold &&
		x.users.HasPartnerOf(p.OwnKey, p.SendingUser())
}

// movesAlone reports whether a kind moves assets, and can't wait for a trade that is linked to it. The open trades see to a Sweep.
func movesAlone(kind instruction.Kind) bool {
	switch kind {
	case instruction.Issue, instruction.Fund, instruction.Redeem, instruction.Withdraw, instruction.AskWithdrawal, instruction.Coupon, instruction.Repay, instruction.TakeOver:
		return true
	case instruction.Sweep, instruction.ShareCash, instruction.Total, instruction.Claim, instruction.AddHoliday, instruction.SetCutOffs,
		instruction.Freeze, instruction.Thaw, instruction.FreezeBond, instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts,
		instruction.Amend, instruction.Petition, instruction.Retract, instruction.Appoint, instruction.Dismiss, instruction.Assign,
		instruction.AnnounceKey, instruction.Object, instruction.RestoreKey, instruction.RevokeKey, instruction.FOP, instruction.DVP,
		instruction.Deliver, instruction.Receive, instruction.Cancel, instruction.Admit, instruction.Suspend, instruction.Reinstate,
		instruction.ReplaceKey, instruction.DeliverFree, instruction.ReceiveFree, instruction.Hold, instruction.Release, instruction.Void,
		instruction.Reserve, instruction.Modify, instruction.StartPayment, instruction.Unlock, instruction.Open, instruction.Pay,
		instruction.Interest, instruction.Principal, instruction.Pledge, instruction.EndPledge, instruction.Register, instruction.Approve,
		instruction.AddUser, instruction.RevokeUser, instruction.SetPolicy:
	}
	return false
}
