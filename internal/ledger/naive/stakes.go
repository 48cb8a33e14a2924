package naive

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// A stake is what one signer answers for in an instruction.
type stake struct {
	accounts    []string
	allAccounts bool
	// gives is by asset. tolerance is what it adds to the day's total beyond that.
	gives, tolerance map[string]uint64
	isFreeDelivery   bool
}

// A total is what a user has given under one limit on one day.
type total struct {
	user  keyName
	asset string
	day   instruction.Date
}

func (n *Ledger) stakeOf(k keyName, in instruction.Instruction) stake {
	s := stake{gives: map[string]uint64{}, tolerance: map[string]uint64{}}
	signFor := func(account instruction.Account, asset string, amount uint64) {
		if account.Member == k.member {
			s.accounts = append(s.accounts, account.ID)
		}
		if account.Member == k.member && amount > 0 {
			s.gives[asset] += amount
		}
	}
	switch in.Kind {
	case instruction.FOP, instruction.Deliver, instruction.DeliverFree:
		signFor(in.From, in.ISIN, in.Quantity)
		s.isFreeDelivery = in.Kind != instruction.Deliver && in.From.Member == k.member && in.To.Member != k.member
	case instruction.Pledge:
		signFor(in.From, in.ISIN, in.Quantity)
		s.isFreeDelivery = in.From.Member == k.member
	case instruction.EndPledge:
		if in.By == k.member {
			s.allAccounts, s.gives[in.ISIN+in.Currency], s.isFreeDelivery = true, in.Quantity+in.Amount, in.ISIN != "" && in.To.Member != k.member
		}
	case instruction.Sweep:
		signFor(in.From, in.Currency, math.MaxInt64)
	case instruction.ShareCash:
		signFor(in.From, "all cash", math.MaxInt64)
		signFor(in.To, "", 0)
	case instruction.Total, instruction.TakeOver:
		s.allAccounts = true
	case instruction.Pay, instruction.AskWithdrawal:
		signFor(in.From, in.Currency, in.Amount)
	case instruction.Receive:
		signFor(in.To, in.Currency, in.Amount)
		if tolerance := n.file.Settlement.Tolerance(in.Currency); in.Schedule.Dated() {
			s.tolerance[in.Currency] = max(tolerance.Small, tolerance.Large)
		}
	case instruction.ReceiveFree, instruction.Open:
		if signFor(in.To, "", 0); in.Lock != nil {
			signFor(in.To, in.Lock.Currency, in.Lock.Amount)
		}
	case instruction.StartPayment, instruction.Unlock:
		if s.allAccounts = true; in.Secret == nil {
			s.gives["any lock"], s.isFreeDelivery = math.MaxInt64, in.Kind == instruction.Unlock
		}
	case instruction.DVP:
		signFor(in.From, in.ISIN, in.Quantity)
		signFor(in.To, in.Currency, in.Amount)
	case instruction.Issue, instruction.Fund, instruction.Redeem, instruction.Withdraw:
		s.accounts, s.allAccounts = []string{in.From.ID}, in.By == k.member
		s.gives[in.ISIN+in.Currency] = in.Quantity + in.Amount
	case instruction.Coupon, instruction.Repay:
		if s.allAccounts = true; in.Sender() == k.member {
			s.gives[in.Currency] = math.MaxInt64
		}
	case instruction.Register:
		s.allAccounts, s.gives[in.Asset] = true, math.MaxInt64
	case instruction.Hold, instruction.Cancel, instruction.Release, instruction.Modify:
		return n.stakeInRequest(k, in)
	case instruction.Claim, instruction.AddHoliday, instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond,
		instruction.ThawBond, instruction.CloseOut, instruction.MoveAccounts, instruction.Amend, instruction.Petition, instruction.Retract,
		instruction.Appoint, instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.Object, instruction.RestoreKey,
		instruction.RevokeKey, instruction.Admit, instruction.Suspend, instruction.Reinstate, instruction.ReplaceKey, instruction.Void,
		instruction.Reserve, instruction.Interest, instruction.Principal, instruction.Approve, instruction.AddUser, instruction.RevokeUser,
		instruction.SetPolicy:
	}
	if in.Lock != nil && rule.LocksTakeAllAccounts.HoldsIn(n.protocol) {
		s.allAccounts = in.Lock.Agent == k.member || in.Kind == instruction.ReceiveFree && in.To.Member == k.member
	}
	if in.Schedule.Repo.Due != 0 && in.Kind != instruction.Receive {
		signFor(in.From, in.Currency, in.Schedule.Repo.Amount)
	}
	return s
}

func (n *Ledger) stakeInRequest(k keyName, request instruction.Instruction) stake {
	if strings.HasPrefix(request.Target, "~claim-") {
		if request.Kind == instruction.Modify {
			return stake{allAccounts: true}
		}
		return stake{allAccounts: true, gives: map[string]uint64{"any claim": math.MaxInt64}}
	}
	open := n.openInstructions()
	i := slices.IndexFunc(open, func(in instruction.Instruction) bool { return nameOf(in) == targetOf(request) })
	if i < 0 || open[i].Kind == instruction.Cancel || !open[i].Concerns(k.member) && rule.StrangersHaveNoStake.HoldsIn(n.protocol) {
		return stake{}
	}
	own := open[i]
	if other, oneSided := own.Kind.OtherSide(); oneSided && own.Sender() != k.member {
		own.Kind = other
	}
	s := n.stakeOf(k, own)
	if request.Kind == instruction.Cancel && own.Schedule.Repo.Due != 0 {
		forgone := stake{accounts: s.accounts, gives: map[string]uint64{}}
		if own.To.Member == k.member {
			forgone.gives[own.Currency] = own.Schedule.Repo.Amount
		}
		if own.From.Member == k.member {
			forgone.gives[own.ISIN], forgone.isFreeDelivery = own.Quantity, own.To.Member != k.member
		}
		return forgone
	}
	if request.Kind != instruction.Release || k.hasSigned(open[i]) || own.Kind.IsPayout() {
		return stake{accounts: s.accounts, allAccounts: s.allAccounts}
	}
	if own.Schedule.Repo.Due != 0 && n.protocol >= 3 && len(s.accounts) > 0 {
		s.gives[own.ISIN] = own.Quantity
	}
	return s
}

func (n *Ledger) hasAccounts(k keyName, in instruction.Instruction) bool {
	patterns, s := n.users[k].Accounts, n.stakeOf(k, in)
	lacks := func(account string) bool {
		return !slices.ContainsFunc(patterns, func(pattern string) bool {
			return instruction.AccountFitsIn(n.protocol, pattern, account)
		})
	}
	return len(patterns) == 0 || !s.allAccounts && !slices.ContainsFunc(s.accounts, lacks)
}

func (n *Ledger) allHaveAccounts(in instruction.Instruction) bool {
	return !slices.ContainsFunc(signersOf(in), func(k keyName) bool { return k.isUser() && !n.hasAccounts(k, in) })
}

// judge refuses an instruction, has it await approval, or carries it out.
func (n *Ledger) judge(in instruction.Instruction) {
	switch {
	case n.allHaveAccounts(in):
		var lacking []keyName
		for _, k := range signersOf(in) {
			if !n.actAlone(k, in) {
				lacking = append(lacking, k)
			}
		}
		if lacking == nil {
			n.carryOut(in, false)
		} else {
			n.await(in, lacking)
		}
		return
	case in.Kind == instruction.Hold || in.Kind == instruction.Release || in.Kind == instruction.Modify:
		n.addLeaf(in, instruction.NotOpen)
	case in.Kind == instruction.Cancel:
		n.addLeaf(in, instruction.NothingToCancel)
	default:
		n.addLeaf(in, instruction.NotPermitted)
	}
	n.giveNotice(in, false)
}

// actAlone reports whether a signer needs no approval, and if so adds to its totals.
func (n *Ledger) actAlone(k keyName, in instruction.Instruction) bool {
	if n.signsAsRoot(k) && n.rootsNeeded(k.member) == 1 {
		return true
	}
	switch s := n.stakeOf(k, in); {
	case n.signsAsRoot(k) && in.Kind == instruction.RevokeUser:
		return n.roleOf(keyName{in.By, in.Version}) != instruction.Root
	case n.signsAsRoot(k):
		return len(s.gives) == 0 && !slices.Contains([]instruction.Kind{instruction.AddUser, instruction.SetPolicy, instruction.ReplaceKey, instruction.RevokeKey}, in.Kind)
	case s.isFreeDelivery && n.policies[k.member].ApproveFreeDeliveries:
		return false
	default:
		return n.users[k].Unlimited || n.giveWithinLimits(k, s)
	}
}

func (n *Ledger) signsAsRoot(k keyName) bool {
	return !k.isUser() || n.users[k].Role == instruction.Root
}

func (n *Ledger) hasLimits(k keyName) bool { return !n.signsAsRoot(k) && !n.users[k].Unlimited }

func (n *Ledger) giveWithinLimits(k keyName, s stake) bool {
	given := maps.Clone(n.given)
	for asset, amount := range s.gives {
		limit := n.users[k].limitNamed(asset)
		if len(asset) > 3 {
			limit = cmp.Or(limit, n.users[k].limitNamed("bonds"))
		}
		if limit == nil {
			return false
		}
		today := total{k, limit.Asset, n.file.Calendar().DateAt(n.now)}
		if amount > limit.Each || given[today]+amount > limit.Daily {
			return false
		}
		given[today] += amount + s.tolerance[asset]
	}
	n.given = given
	return true
}

func (u user) limitNamed(asset string) *instruction.Limit {
	if i := slices.IndexFunc(u.Limits, func(limit instruction.Limit) bool { return limit.Asset == asset }); i >= 0 {
		return &u.Limits[i]
	}
	return nil
}
