package state

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Open opens an account. If the account is open already, only its setting for unsolicited bonds can change.
func (u *Update) Open(p *Prepared) instruction.Outcome {
	member, _, refusal := u.parties(p.To.Member, p.To.Member)
	if refusal != Unrefused {
		return refusal
	}
	if u.Members.IsNamedSupervisor(p.To.Member) {
		return instruction.NotPermitted
	}
	opened, refusal := u.EnsureOpen(member, p.To.ID)
	if refusal != Unrefused {
		return refusal
	}
	accounts, account := &u.Books[member].Accounts, opened.Account
	u.noteChange(unsolicitedFigure|Figure(Party{member, account}.Word()), int64(codec.PackFlags(p.Unsolicited)-codec.PackFlags(accounts.TakesUnsolicited(account))))
	accounts.SetUnsolicited(account, p.Unsolicited)
	return instruction.Settled
}

// EnsureOpen opens an account unless it is open, or its member is at its quota.
func (u *Update) EnsureOpen(member uint32, id string) (Party, instruction.Outcome) {
	accounts := &u.Books[member].Accounts
	if _, open := accounts.Find(id); !open && accounts.Size() >= u.Limits.Accounts {
		return Party{}, instruction.LimitReached
	}
	account, added := accounts.Add(id)
	u.undo.recordAccount(member, accountChange{uint32(account), added, accounts.TakesUnsolicited(account)})
	u.noteChange(AccountsFigure|Figure(member), int64(codec.PackFlags(added)))
	return Party{member, account}, Unrefused
}

// Locate returns where an account is in the ledger, with no asset chosen yet. It returns a refusal unless the account
// is open and its member may trade.
func (u *Update) Locate(account instruction.Account) (Place, instruction.Outcome) {
	member, _, refusal := u.parties(account.Member, account.Member)
	if refusal != Unrefused {
		return Place{}, refusal
	}
	return u.find(member, account.ID, &guess{})
}

// LocateBoth locates an instruction's From and To accounts. It checks both members before either account, which decides
// the refusal if several things are wrong.
func (u *Update) LocateBoth(p *Prepared) (from, to Place, refusal instruction.Outcome) {
	if p.Kind.IsPledging() {
		return u.locatePledge(p)
	} else if p.Kind == instruction.TakeOver {
		return u.locateTakeOver(p)
	}
	seller, buyer, refusal := u.parties(p.From.Member, p.To.Member)
	if refusal == Unrefused {
		from, refusal = u.find(seller, p.From.ID, &p.FromGuess)
	}
	if refusal == Unrefused {
		to, refusal = u.find(buyer, p.To.ID, &p.ToGuess)
	}
	return from, to, refusal
}

func (u *Update) find(member uint32, id string, g *guess) (Place, instruction.Outcome) {
	accounts := &u.Books[member].Accounts
	if g.found && (len(id) <= inSlot || accounts.isNamed(g.Account, id)) {
		return g.Place(), Unrefused
	}
	account, open := accounts.Find(id)
	if !open {
		return Place{}, instruction.UnknownAccount
	}
	return Party{member, account}.Place(), Unrefused
}

// IsGift reports whether a kind credits an account whose member need not have signed.
func IsGift(kind instruction.Kind) bool { return kind == instruction.FOP || kind == instruction.Pay }

// admitGift applies AdmitUnsolicited to a FOP or a Pay between two members. Only the giver signs those kinds.
func (u *Update) admitGift(kind instruction.Kind, securities, cash *leg) instruction.Outcome {
	gift := securities
	if kind == instruction.Pay {
		gift = cash
	}
	if !IsGift(kind) || gift.from.Member == gift.to.Member {
		return Unrefused
	}
	return u.AdmitUnsolicited(gift.to, gift.target, kind == instruction.FOP)
}

// AdmitUnsolicited judges a credit that the account's member has not signed for. Other members could use such credits
// to fill that member's quota of positions with tiny ones.
//
// A bond needs the account to be marked as taking unsolicited bonds, even if the account holds that bond already:
// otherwise the outcome would tell the sender what the account holds. Cash needs no such consent, as there are few
// currencies and an empty account must be payable. Neither bonds nor cash may start a new position once the member has
// used half of its quota, so others can never keep the member from trading.
func (u *Update) AdmitUnsolicited(to Place, held uint64, isBond bool) instruction.Outcome {
	switch {
	case isBond && !u.takesUnsolicited(Party{to.Member, to.Account}):
		return instruction.NotAccepted
	case held == 0 && !u.HasRoomForUnsolicited(to.Member, 1):
		return instruction.LimitReached
	case rule.ReceiversFreezeComesLast.HoldsIn(u.Protocol):
		return u.FreezeOn(0, to.Party())
	}
	return Unrefused
}

// HasRoomForUnsolicited reports whether a member would be within half of its quota with that many more positions.
func (u *Update) HasRoomForUnsolicited(member uint32, growth int) bool {
	return u.Books[member].Size+growth <= u.Limits.Unsolicited
}

func (u *Update) takesUnsolicited(p Party) bool {
	present := codec.PackFlags(u.Books[p.Member].Accounts.TakesUnsolicited(p.Account))
	return u.AsOfNow(unsolicitedFigure|Figure(p.Word()), int(present)) != 0
}
