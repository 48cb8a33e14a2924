package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// isFrozen reports whether an account's or a bond's figure is 1, as of now.
func (u *Update) isFrozen(f Figure) bool {
	_, isNow := u.Members.Frozen.Find([1]uint64{uint64(f)})
	return isNow != (u.leadOf(f).net != 0)
}

// FreezeOn returns the refusal that a freeze gives a movement of a bond, or of cash if that is 0, in or out of some accounts.
func (u *Update) FreezeOn(bond uint64, accounts ...Party) instruction.Outcome {
	switch {
	case !u.Members.HasEverFrozen:
	case slices.ContainsFunc(accounts, func(p Party) bool { return u.isFrozen(frozenAccountFigure | Figure(p.Word())) }):
		return instruction.AccountFrozen
	case bond != 0 && u.isFrozen(frozenBondFigure|Figure(u.Assets.Index(bond))):
		return instruction.BondFrozen
	}
	return Unrefused
}

// FreezeOnExchange is FreezeOn for both legs.
func (u *Update) FreezeOnExchange(e *Exchange) instruction.Outcome {
	bond, seller, buyer := e.Bond*min(e.Quantity, 1), e.Seller.Party(), e.Buyer.Party()
	if e.Kind == instruction.EndPledge && u.Members.HasEverFrozen && rule.FreezeCoversPledges.HoldsIn(u.Protocol) {
		if refusal := u.FreezeOn(0, u.sourceOf(seller), u.sourceOf(buyer)); refusal != Unrefused {
			return refusal
		}
	}
	if IsGift(e.Kind) && seller.Member != buyer.Member && rule.ReceiversFreezeComesLast.HoldsIn(u.Protocol) { // See AdmitUnsolicited.
		if e.Kind == instruction.Pay {
			seller = buyer
		}
		return u.FreezeOn(bond, seller)
	}
	if e.Amount == 0 {
		return u.FreezeOn(bond, seller, buyer)
	}
	return u.FreezeOn(bond, seller, buyer, e.SellersCash.For(seller), e.BuyersCash.For(buyer))
}

// sourceOf returns the account whose pledged assets another holds, or else that other.
func (u *Update) sourceOf(p Party) Party {
	accounts := &u.Books[p.Member].Accounts
	if source, isSetAside := (instruction.Account{ID: accounts.ID(p.Account)}).Source(); isSetAside {
		p.Account, _ = accounts.Find(source.ID) // No account is ever closed.
	}
	return p
}

// Frozen returns what one of Oversight.Frozen is of: an account, or else a bond's index.
func (f Figure) Frozen() (account Party, bond uint32, isAccount bool) {
	subject := f % unsolicitedFigure
	return PartyOf(uint64(subject)), uint32(subject), f-subject == frozenAccountFigure
}

// FreezeAccount carries out a Freeze or a Thaw.
func (u *Update) FreezeAccount(account instruction.Account, frozen bool) instruction.Outcome {
	member, known := u.Members.Index(account.Member)
	if !known {
		return instruction.UnknownMember
	}
	at, refusal := u.find(member, account.ID, &guess{})
	if refusal != Unrefused {
		return refusal
	}
	return u.setFrozen(frozenAccountFigure|Figure(at.Party().Word()), frozen)
}

// FreezeBond carries out a FreezeBond or a ThawBond.
func (u *Update) FreezeBond(isin string, frozen bool) instruction.Outcome {
	bond := u.Assets.Index(AssetCode(isin))
	if bond == UnknownAsset {
		return instruction.UnknownBond
	}
	return u.setFrozen(frozenBondFigure|Figure(bond), frozen)
}

func (u *Update) setFrozen(f Figure, frozen bool) instruction.Outcome {
	key := [1]uint64{uint64(f)}
	switch _, was := u.Members.Frozen.Find(key); {
	case frozen && !was:
		own := u.OwnMembers()
		own.Frozen.Add(key)
		own.HasEverFrozen = true
		u.noteChange(f, 1)
	case !frozen && was:
		if u.OwnMembers().Frozen.Remove(key); !u.noteChange(f, -1) {
			u.LiftIfThawed(Event{Changed, uint64(f), -1})
		}
	}
	return instruction.Settled
}

// LiftIfThawed wakes the trades that may wait for the thaw which an event is, if it is one.
func (u *Update) LiftIfThawed(e Event) {
	switch subject := e.Subject % uint64(unsolicitedFigure); {
	case e.Value > 0:
	case Figure(e.Subject-subject) == frozenAccountFigure:
		u.CreditWatcher.Lift(Suspension, uint64(PartyOf(subject).Member))
	case Figure(e.Subject-subject) == frozenBondFigure:
		u.CreditWatcher.Lift(Freeze, u.Assets.Codes[subject])
	}
}

// DeferCloseOut leaves a member's close-out to the clock, if that is behind. So what was due earlier still settles.
func (u *Update) DeferCloseOut(member uint32) bool {
	return u.noteChange(closeOutFigure|Figure(member), 1)
}

// AwaitsCloseOut reports whether the clock has yet to reach one of a member's.
func (u *Update) AwaitsCloseOut(member uint32) bool {
	return u.lead(closeOutFigure|Figure(member)).net != 0
}

// ClosedOut returns the index of the member whose close-out the event is, if it is one.
func (e Event) ClosedOut() (member uint32, is bool) {
	subject := Figure(e.Subject) ^ closeOutFigure
	return uint32(subject), e.Kind == Changed && subject < unsolicitedFigure
}

// locateTakeOver is LocateBoth for a TakeOver. It opens the successor's account.
func (u *Update) locateTakeOver(p *Prepared) (from, to Place, refusal instruction.Outcome) {
	if !u.Members.succeeds(p.By, p.From, u.Protocol) {
		return from, to, instruction.NotPermitted
	}
	owner, _ := u.Members.Index(p.From.Member)
	successor, _, refusal := u.parties(p.By, p.By)
	if refusal == Unrefused {
		from, refusal = u.find(owner, p.From.ID, &guess{})
	}
	if refusal != Unrefused {
		return from, to, refusal
	}
	opened, refusal := u.EnsureOpen(successor, p.To.ID)
	return from, opened.Place(), refusal
}
