package drafts

import "github.com/tidewater-clearing/tidewater/instruction"

// ownFields reads the fields that only one kind has, or that it uses in a way of its own.
func (r *reader) ownFields(in *instruction.Instruction) {
	switch in.Kind {
	case instruction.Admit:
		in.SubjectName = r.fields["name"]
	case instruction.AddHoliday:
		in.Date = r.date("date")
	case instruction.SetCutOffs:
		in.Date, in.CutOffs = r.date("date"), instruction.CutOffs{DvP: r.timeOfDay("dvp_cutoff"), FoP: r.timeOfDay("fop_cutoff")}
		in.CutOffZone = r.fields["cutoff_zone"]
	case instruction.Modify:
		if r.fields["priority"] != "" {
			in.Change.Priority = new(in.Schedule.Priority)
		}
		if r.fields["partial"] != "" {
			in.Change.Partial = new(in.Schedule.Partial)
		}
		in.Schedule.Priority, in.Schedule.Partial = instruction.Normal, false
	case instruction.Register:
		if !instruction.IsCurrency(in.Asset) {
			in.BondTerms = &instruction.BondTerms{Currency: in.Currency, Maturity: r.date("maturity"), Minimum: r.number("minimum"), Multiple: r.number("multiple")}
			in.BondTerms.FaceDecimals = uint8(min(r.number("face_decimals"), instruction.MaxFaceDecimals+1))
			in.Currency = ""
		}
	case instruction.Sweep, instruction.ShareCash, instruction.AskWithdrawal, instruction.Total, instruction.Claim, instruction.Freeze,
		instruction.Thaw, instruction.FreezeBond, instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts, instruction.TakeOver,
		instruction.Amend, instruction.Petition, instruction.Retract, instruction.Appoint, instruction.Dismiss, instruction.Assign,
		instruction.AnnounceKey, instruction.Object, instruction.RestoreKey, instruction.RevokeKey, instruction.FOP, instruction.DVP,
		instruction.Deliver, instruction.Receive, instruction.Cancel, instruction.Issue, instruction.Redeem, instruction.Fund, instruction.Withdraw,
		instruction.Suspend, instruction.Reinstate, instruction.ReplaceKey, instruction.DeliverFree, instruction.ReceiveFree, instruction.Hold,
		instruction.Release, instruction.Void, instruction.Reserve, instruction.StartPayment, instruction.Unlock, instruction.Open, instruction.Pay,
		instruction.Coupon, instruction.Repay, instruction.Interest, instruction.Principal, instruction.Pledge, instruction.EndPledge,
		instruction.Approve, instruction.AddUser, instruction.RevokeUser, instruction.SetPolicy:
	}
}
