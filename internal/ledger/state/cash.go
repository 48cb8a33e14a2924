package state

import (
	"github.com/tidewater-clearing/tidewater/instruction"
)

// ShareCash has one account pay and be paid in another, or in itself again.
func (u *Update) ShareCash(p *Prepared) instruction.Outcome {
	from, to, refusal := u.LocateBoth(p)
	if refusal == Unrefused { // Or a frozen account's coupons could be led out of it.
		refusal = u.FreezeOn(0, from.Party())
	}
	if refusal != Unrefused {
		return refusal
	}
	key, next := [1]uint64{from.Party().Word()}, uint32(to.Account+1)
	before := u.CashAccounts.Get(key)
	if from == to {
		next = 0
		u.CashAccounts.Remove(key)
	} else {
		u.CashAccounts.Put(key, next)
	}
	u.noteChange(cashFigure|Figure(key[0]), int64(next)-int64(before))
	return instruction.Settled
}

// A CashAccount is the number plus one of the account in which another pays and is paid, or 0 if that is itself.
type CashAccount uint32

// CashAccountOf returns an account's, as of now.
func (u *Update) CashAccountOf(p Party) CashAccount {
	if u.CashAccounts.Len() == 0 && !u.OnClock {
		return 0
	}
	return CashAccount(u.AsOfNow(cashFigure|Figure(p.Word()), int(u.CashAccounts.Get([1]uint64{p.Word()}))))
}

// For returns the account in which a party's cash moves.
func (c CashAccount) For(p Party) Party {
	if c != 0 {
		p.Account = uint64(c - 1)
	}
	return p
}

// NameOfCash returns a cash account as a Progress names it.
func (u *Update) NameOfCash(member uint32, c CashAccount) string {
	return c.Name(&u.Books[member].Accounts)
}

// Name returns its identifier among its member's accounts, or nothing for 0.
func (c CashAccount) Name(accounts *Directory) string {
	if c == 0 {
		return ""
	}
	return accounts.ID(uint64(c - 1))
}

// IsAgentOf reports whether a currency is a member's, and that member a cash agent.
func (v *Version) IsAgentOf(member, currency uint64) bool {
	index := v.Assets.Index(currency)
	return index != UnknownAsset && v.Assets.Owners[index] == member && v.Members.Roles.Has(member, instruction.CashAgent)
}

// LocateWithdrawal is LocateBoth for an AskWithdrawal or a Sweep. It opens the agent's account for them.
func (u *Update) LocateWithdrawal(p *Prepared) (from, to Party, refusal instruction.Outcome) {
	member, agent, refusal := u.parties(p.From.Member, p.To.Member)
	if refusal != Unrefused {
		return from, to, refusal
	}
	source, refusal := u.find(member, p.From.ID, &guess{})
	if refusal == Unrefused {
		_, refusal = u.CheckAssets(p)
	}
	switch {
	case refusal != Unrefused:
	case !u.IsAgentOf(p.To.Member, p.Cash):
		refusal = instruction.NotPermitted
	default:
		to, refusal = u.EnsureOpen(agent, p.To.ID)
	}
	return source.Party(), to, refusal
}

// AskWithdrawal moves a member's cash to its agent, which is to pay it out.
func (u *Update) AskWithdrawal(p *Prepared) instruction.Outcome {
	from, to, refusal := u.LocateWithdrawal(p)
	if refusal != Unrefused {
		return refusal
	}
	return u.Settle(&Exchange{Kind: p.Kind, Seller: to.Place(), Buyer: from.Place(), Cash: p.Cash, Movement: instruction.Movement{Amount: p.Amount}})
}

// Total tells an issuer or a cash agent the supply of its asset, and a supervisor that of any.
func (u *Update) Total(p *Prepared, body []byte) instruction.Outcome {
	asset, isCash := u.Assets.Index(AssetCode(p.Asset)), instruction.IsCurrency(p.Asset)
	total := instruction.Movement{Quantity: u.SupplyOf(asset).Low}
	switch {
	case asset == UnknownAsset && isCash:
		return instruction.UnknownCurrency
	case asset == UnknownAsset:
		return instruction.UnknownBond
	case u.Assets.Owners[asset] != p.By && !u.Members.Supervises(p.By, u.Time):
		return instruction.NotPermitted
	case u.SupplyOf(asset).Exceeds(MaxPosition):
		return instruction.Overflow
	case isCash:
		total = instruction.Movement{Amount: total.Quantity}
	}
	return u.settledWith(p, body, instruction.Progress{Total: total})
}

// settledWith writes the leaf of the instruction in hand, which has settled and has more to say.
func (u *Update) settledWith(p *Prepared, body []byte, progress instruction.Progress) instruction.Outcome {
	u.Emit(Leaf{Body: body, Source: u.Source, Outcome: instruction.Settled, Progress: u.Said(progress)}, p.OwnKey)
	u.CreditWatcher.NoteEnding(p.OwnKey, false) // A trade that a link names doesn't come here.
	return Reported
}
