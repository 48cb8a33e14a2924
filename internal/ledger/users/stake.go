package users

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A stake is what one member puts into an instruction by signing it.
type stake struct {
	in *instruction.Instruction
	// from and to say which accounts it signs for. whole says that it signs as an issuer or a cash agent, which takes
	// a user that has all accounts.
	from, to, whole bool
	// bonds and cash say which legs it gives, or brings into being or destroys.
	bonds, cash bool
	// closingCash says that it is to buy a repo's bonds back.
	closingCash bool
}

func stakeOf(in *instruction.Instruction, member uint64) stake {
	s := stake{in: in}
	isFrom, isTo := in.From.Member == member, in.To.Member == member
	switch in.Kind {
	case instruction.EndPledge:
		s.whole, s.bonds, s.cash = true, in.Quantity > 0, in.Amount > 0
	case instruction.FOP, instruction.Pledge:
		s.from, s.bonds = isFrom, isFrom
	case instruction.Pay, instruction.AskWithdrawal:
		s.from, s.cash = isFrom, isFrom
	case instruction.Sweep:
		s.from = isFrom
	case instruction.ShareCash:
		s.from, s.to = true, true
	case instruction.Deliver, instruction.DeliverFree, instruction.Receive, instruction.ReceiveFree, instruction.DVP:
		if isFrom && isTo && in.Kind.OneSided() { // Between two of the member's accounts, each side has its own instruction.
			isFrom, isTo = !in.Kind.Receives(), in.Kind.Receives()
		}
		s.from, s.bonds, s.to, s.cash = isFrom, isFrom, isTo, isTo && (in.Amount > 0 || in.Lock != nil)
		s.closingCash = isFrom && in.Schedule.Repo.Amount > 0
	case instruction.Open:
		s.to = true
	case instruction.Issue, instruction.Fund, instruction.Redeem, instruction.Withdraw:
		s.from, s.whole, s.bonds, s.cash = in.By != member, in.By == member, in.Quantity > 0, in.Amount > 0
	case instruction.Coupon, instruction.Repay, instruction.Register, instruction.Total, instruction.Claim, instruction.StartPayment, instruction.Unlock, instruction.TakeOver:
		s.whole = true
	case instruction.AddHoliday, instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond, instruction.ThawBond,
		instruction.CloseOut, instruction.MoveAccounts, instruction.Amend, instruction.Petition, instruction.Retract, instruction.Appoint,
		instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.Object, instruction.RestoreKey, instruction.RevokeKey,
		instruction.Cancel, instruction.Admit, instruction.Suspend, instruction.Reinstate, instruction.ReplaceKey, instruction.Hold,
		instruction.Release, instruction.Void, instruction.Reserve, instruction.Modify, instruction.Interest, instruction.Principal,
		instruction.Approve, instruction.AddUser, instruction.RevokeUser, instruction.SetPolicy:
	}
	return s
}

// forgoneByCancelling returns a transfer of what a member is owed for nothing in return, or nil. To cancel a repo's closing
// leg makes a loan a gift. Whether a repo has opened may be for a backlog to decide, so any counts.
func forgoneByCancelling(target *instruction.Instruction, member uint64) *instruction.Instruction {
	switch repo := target.Schedule.Repo; {
	case repo.Due == 0:
	case target.From.Member == member && target.To.Member == member:
		return &instruction.Instruction{Kind: instruction.DVP, From: target.From, To: target.To, ISIN: target.ISIN, Quantity: target.Quantity, Currency: target.Currency, Amount: repo.Amount}
	case target.To.Member == member:
		return &instruction.Instruction{Kind: instruction.Pay, From: target.To, To: target.From, Currency: target.Currency, Amount: repo.Amount}
	case target.From.Member == member:
		return &instruction.Instruction{Kind: instruction.FOP, From: target.From, To: target.To, ISIN: target.ISIN, Quantity: target.Quantity}
	}
	return nil
}

// price is the instruction's cash, on the ledger or outside it.
func (s stake) price() (currency string, amount uint64) {
	if s.in.Lock != nil {
		return s.in.Lock.Currency, s.in.Lock.Amount
	}
	return s.in.Currency, s.in.Amount
}

// amount is all the cash that it gives.
func (s stake) amount() (amount uint64) {
	if s.cash {
		_, amount = s.price()
	}
	if s.closingCash {
		amount += s.in.Schedule.Repo.Amount
	}
	return amount
}

// hasAccountsFor reports whether a member's key may use all the accounts that it signs for in some terms.
func (x *Run) hasAccountsFor(terms *instruction.Instruction, member uint64, rights *instruction.Rights) bool {
	s := stakeOf(terms, member)
	s.whole = s.whole || s.isBeyondAccounts(member) && rule.LocksTakeAllAccounts.HoldsIn(x.Protocol)
	return s.isWithin(rights, x.Protocol)
}

// isBeyondAccounts reports whether a member is a lock's buyer, whose cash is outside the ledger and common to the whole firm, or
// its agent, which decides for other members.
func (s stake) isBeyondAccounts(member uint64) bool {
	return s.in.Lock != nil && (s.to || s.in.Lock.Agent == member)
}

// CheckOutsideCash is for a relay, in a version before rule.LocksTakeAllAccounts. It turns away the buyer's side of a lock
// that the ledger would take from a user with only some accounts.
func (r *Register) CheckOutsideCash(in *instruction.Instruction, now int64) error {
	if in.Lock == nil {
		return nil
	}
	for _, s := range in.Signatures {
		if rights, err := r.Rights(s.Member, s.KeyVersion, now); err == nil && !rights.HasAllAccounts() && stakeOf(in, s.Member).isBeyondAccounts(s.Member) {
			return fault(instruction.SignerNotPermitted, s.Member, s.KeyVersion, "has only some accounts, and a purchase that is paid outside takes all")
		}
	}
	return nil
}

func (s stake) isWithin(rights *instruction.Rights, version uint32) bool {
	return rights.HasAllAccounts() || !s.whole && (!s.from || rights.HasAccountIn(version, s.in.From.ID)) && (!s.to || rights.HasAccountIn(version, s.in.To.ID))
}

func (s stake) isFreeDeliveryToAnother() bool {
	if s.in.Kind.IsPledging() {
		return s.bonds && (s.in.Kind == instruction.Pledge || s.in.To.Member != s.in.By)
	}
	return waivesPayment(s.in) || s.from && s.bonds && s.in.Kind.HasTo() && s.in.Amount == 0 && s.in.From.Member != s.in.To.Member
}

func waivesPayment(in *instruction.Instruction) bool {
	return in.Kind == instruction.Unlock && in.Secret == nil
}

// totals are how much a user has given without approval on one day, under each of its limits. They go by the limit's
// asset, so that a change of the user's rights doesn't start the day afresh.
type totals struct {
	day  instruction.Date
	sums []sum
}

type sum struct {
	asset string
	given uint64
}

// limitOn returns a user's limit on an asset, or nil.
func limitOn(rights *instruction.Rights, asset string) *instruction.Limit {
	for i := range rights.Limits {
		if rights.Limits[i].Asset == asset {
			return &rights.Limits[i]
		}
	}
	return nil
}

// under returns the index of a limit's sum, if an amount is within that limit.
func (t *totals) under(limit *instruction.Limit, amount uint64) (at int, fits bool) {
	if limit == nil {
		return 0, false
	}
	if at = slices.IndexFunc(t.sums, func(s sum) bool { return s.asset == limit.Asset }); at < 0 {
		at, t.sums = len(t.sums), append(t.sums, sum{asset: limit.Asset})
	}
	return at, amount <= limit.Each && t.sums[at].given+amount <= limit.Daily
}

// take adds a stake to the day's totals, if all of it is within the limits, and reports whether it did. extraCash is how
// much more than its amount the instruction may come to pay.
func (t *totals) take(s stake, rights *instruction.Rights, today instruction.Date, extraCash uint64) (fits bool) {
	if t.day != today {
		t.day, t.sums = today, nil
	}
	var bonds, cash int
	if s.bonds {
		if bonds, fits = t.under(cmp.Or(limitOn(rights, s.in.ISIN), limitOn(rights, instruction.OtherBonds)), s.in.Quantity); !fits {
			return false
		}
	}
	if currency, _ := s.price(); s.amount() > 0 {
		if cash, fits = t.under(limitOn(rights, currency), s.amount()); !fits {
			return false
		}
		t.sums[cash].given += s.amount() + extraCash
	}
	if s.bonds {
		t.sums[bonds].given += s.in.Quantity
	}
	return true
}

// keepOnly drops the sums for which some rights have no limit.
func (t *totals) keepOnly(rights *instruction.Rights) {
	t.sums = slices.DeleteFunc(t.sums, func(s sum) bool { return limitOn(rights, s.asset) == nil })
}
