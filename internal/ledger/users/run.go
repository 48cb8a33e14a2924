package users

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Rest is what this part needs of the rest of the ledger.
type Rest interface {
	// OpenTerms returns the body of the open trade or payout that has a ref, or nil.
	OpenTerms(instruction.RefKey) []byte
	// CarryOut executes an instruction that has been approved, and writes its outcome.
	CarryOut(body []byte)
	// StopSignedWith stops the trades, payouts and amendments that a key has signed.
	StopSignedWith(member, version uint64)
}

// A Run is one block's work for users.
type Run struct {
	*state.Update
	register *Register
	rest     Rest
	today    instruction.Date
}

// Begin starts a block. It also returns the block's own register, which it goes on to change.
func Begin(u *state.Update, parent *Register, rest Rest) (*Run, *Register) {
	own := &Register{firms: parent.firms.Fork(), headcounts: parent.headcounts.Fork(), users: parent.users.Fork(), names: parent.names.Fork(), queue: parent.queue.fork()}
	return &Run{Update: u, register: own, rest: rest, today: u.Calendar.DateAt(u.Time)}, own
}

// own returns this block's own copy of a user, to be changed.
func (x *Run) own(member uint64, user *User) *User {
	if user.copiedAt != x.Height {
		user = new(*user)
		user.copiedAt, user.totals.sums = x.Height, slices.Clone(user.totals.sums)
		x.register.users.Put([2]uint64{member, user.Key.UserNumber()}, user)
	}
	return user
}

// Admit judges an instruction that has passed Authorise and has used its ref. Unless the instruction is to be carried
// out now, it is stopped: with a refusal, or with Reported if it awaits approval.
func (x *Run) Admit(p *state.Prepared, body []byte) (_ instruction.Outcome, stopped bool) {
	if x.register.firms.Len() == 0 && !slices.ContainsFunc(p.Signatures, func(s instruction.Signature) bool { return s.KeyVersion >= instruction.FirstUser }) {
		return state.Unrefused, false
	}
	terms := x.termsAtStake(&p.Instruction)
	var signers [instruction.MaxSignatures]*User
	for i := range p.Signatures {
		if s := &p.Signatures[i]; s.KeyVersion >= instruction.FirstUser {
			if signers[i] = x.register.Find(s.Member, s.KeyVersion); !x.hasAccountsFor(terms, s.Member, signers[i].Rights) {
				return outOfReach(p.Kind), true
			}
		}
	}
	var lacking []consent
	for i := range p.Signatures {
		if s := &p.Signatures[i]; !x.mayActAlone(&p.Instruction, s, signers[i], terms) {
			lacking = append(lacking, consent{member: s.Member, signer: s.KeyVersion})
		}
	}
	if lacking == nil {
		return state.Unrefused, false
	}
	return x.await(p, body, lacking), true
}

// outOfReach is the refusal for another's account. For a request it is the same as if the target were not there.
func outOfReach(kind instruction.Kind) instruction.Outcome {
	// The rest are refused.
	//exhaustive:ignore
	switch kind {
	case instruction.Cancel:
		return instruction.NothingToCancel
	case instruction.Hold, instruction.Release, instruction.Modify:
		return instruction.NotOpen
	}
	return instruction.NotPermitted
}

// termsAtStake returns the terms by which an instruction is judged: its own, or those of the trade or payout that it
// holds, releases or cancels. A claim's are never looked up, since a clock that is behind may have yet to raise it.
func (x *Run) termsAtStake(in *instruction.Instruction) *instruction.Instruction {
	if in.Kind == instruction.Hold || in.Kind == instruction.Release || in.Kind == instruction.Cancel || in.Kind == instruction.Modify {
		if instruction.IsClaimRef(in.Target) {
			return &instruction.Instruction{Kind: instruction.Claim}
		}
		if body := x.rest.OpenTerms(instruction.KeyOfRef(in.TargetName())); body != nil {
			// Only its taker has a side in an EndPledge. Anyone else could measure it against a user's limit.
			target := parsed(body)
			isStranger := !target.Concerns(in.By) && rule.StrangersHaveNoStake.HoldsIn(x.Protocol)
			if !isStranger && (target.Kind != instruction.EndPledge || target.By == in.By || x.Protocol < 3) {
				return target
			}
		}
	}
	return in
}

func parsed(body []byte) *instruction.Instruction {
	in := new(instruction.Instruction)
	_ = in.ParseBody(body) // It has parsed before.
	return in
}

// mayActAlone reports whether one signer needs no approval, and then counts its stake towards its day. user is nil for
// a member's own key.
func (x *Run) mayActAlone(in *instruction.Instruction, signer *instruction.Signature, user *User, terms *instruction.Instruction) bool {
	if in.Kind == instruction.Cancel && terms.Kind != instruction.Claim {
		terms = forgoneByCancelling(terms, signer.Member)
	}
	// To hold or modify gives nothing away, though a held claim goes unpaid. To release does, unless the same key has
	// already answered for the trade.
	if terms == nil || in.Kind == instruction.Hold && terms.Kind != instruction.Claim || in.Kind == instruction.Modify || in.Kind == instruction.Release && terms.IsSignedWith(signer.Member, signer.KeyVersion) {
		return true
	}
	s := stakeOf(terms, signer.Member)
	// What a repo's buyer releases may be the closing leg. A backlog may have yet to decide that, so both legs count.
	s.bonds = s.bonds || s.to && in.Kind == instruction.Release && terms.Schedule.Repo.Due != 0 && x.Protocol >= 3
	unbounded := terms.Kind == instruction.Claim || waivesPayment(in) || (isUnbounded(in.Kind) || terms.Kind == instruction.Sweep) && signer.Member == terms.Sender()
	switch {
	case user == nil || user.Role == instruction.Root:
		return x.register.Policy(signer.Member).Roots == 1 || !s.bonds && !s.cash && !unbounded && !x.changesWhoMayAct(in)
	case s.isFreeDeliveryToAnother() && x.register.Policy(signer.Member).ApproveFreeDeliveries:
		return false
	case user.Unlimited:
		return true
	case !s.bonds && !s.cash:
		return !unbounded
	}
	var extraCash uint64
	if s.cash && terms.Lock == nil && terms.Kind.OneSided() && terms.Schedule.Dated() { // The seller's amount settles.
		tolerance := x.Settlement.Tolerance(terms.Currency)
		extraCash = min(max(tolerance.Small, tolerance.Large), instruction.MaxQuantity)
	}
	return x.own(signer.Member, user).totals.take(s, user.Rights, x.today, extraCash)
}

// isUnbounded reports whether a kind gives more than any limit. The sum of a payout or a sweep isn't known yet, a bond's
// terms can keep all of it from trading, and a shared account's cash is open to the other's users.
func isUnbounded(kind instruction.Kind) bool {
	return kind.IsPayout() || kind == instruction.Sweep || kind == instruction.Register || kind == instruction.ShareCash || kind == instruction.StartPayment
}

// changesWhoMayAct leaves out the revoking of a user that is no root, which is urgent and gives nobody more.
func (x *Run) changesWhoMayAct(in *instruction.Instruction) bool {
	switch in.Kind {
	case instruction.AddUser, instruction.SetPolicy, instruction.ReplaceKey, instruction.RevokeKey:
		return true
	case instruction.Sweep, instruction.ShareCash, instruction.AskWithdrawal, instruction.Total, instruction.Claim, instruction.AddHoliday,
		instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond, instruction.ThawBond, instruction.CloseOut,
		instruction.MoveAccounts, instruction.TakeOver, instruction.Amend, instruction.Petition, instruction.Retract, instruction.Appoint,
		instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.Object, instruction.RestoreKey, instruction.FOP,
		instruction.DVP, instruction.Deliver, instruction.Receive, instruction.Cancel, instruction.Issue, instruction.Redeem, instruction.Fund,
		instruction.Withdraw, instruction.Admit, instruction.Suspend, instruction.Reinstate, instruction.DeliverFree, instruction.ReceiveFree,
		instruction.Hold, instruction.Release, instruction.Void, instruction.Reserve, instruction.Modify, instruction.StartPayment,
		instruction.Unlock, instruction.Open, instruction.Pay, instruction.Coupon, instruction.Repay, instruction.Interest, instruction.Principal,
		instruction.Pledge, instruction.EndPledge, instruction.Register, instruction.Approve, instruction.RevokeUser:
	}
	return in.Kind == instruction.RevokeUser && x.isRoot(in.By, in.Version)
}

// rights returns what a key may do now, or nil.
func (x *Run) rights(member, version uint64) *instruction.Rights {
	if version < instruction.FirstUser && version != x.ownVersion(member) {
		return nil
	}
	rights, _ := x.register.Rights(member, version, x.Time)
	return rights
}

func (x *Run) ownVersion(member uint64) uint64 { return uint64(len(x.Members.Find(member).Keys) - 1) }

func (x *Run) isRoot(member, version uint64) bool {
	rights := x.rights(member, version)
	return rights != nil && rights.Role == instruction.Root
}
