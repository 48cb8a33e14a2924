package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// Account is an open account.
type Account struct {
	instruction.Account
	// Unsolicited says that other members may deliver it bonds that its own member has not signed for.
	Unsolicited bool
}

// open opens an account. If the account is open already, only its setting for unsolicited bonds can change.
func (x *execution) open(p *prepared) instruction.Outcome {
	member, _, refusal := x.parties(p.To.Member, p.To.Member)
	if refusal != unrefused {
		return refusal
	}
	accounts := &x.ledger.books[member].accounts
	if _, open := accounts.find(p.To.ID); !open && accounts.size() >= x.ledger.Limits.Accounts {
		return instruction.LimitReached
	}
	account, added := accounts.add(p.To.ID)
	x.undo.recordAccount(member, accountChange{uint32(account), added, accounts.takesUnsolicited(account)})
	x.noteChange(accountsFigure|figure(member), int64(packFlags(added)))
	x.noteChange(unsolicitedFigure|figure(party{member, account}.word()), int64(packFlags(p.Unsolicited)-packFlags(accounts.takesUnsolicited(account))))
	accounts.setUnsolicited(account, p.Unsolicited)
	return instruction.Settled
}

// locate returns where an account is in the ledger, with no asset chosen yet. It returns a refusal unless the account
// is open and its member may trade.
func (x *execution) locate(account instruction.Account) (place, instruction.Outcome) {
	member, _, refusal := x.parties(account.Member, account.Member)
	if refusal != unrefused {
		return place{}, refusal
	}
	return x.find(member, account.ID, &guess{})
}

// locateBoth locates an instruction's From and To accounts. It checks both members before either account, which decides
// the refusal if several things are wrong.
func (x *execution) locateBoth(p *prepared) (from, to place, refusal instruction.Outcome) {
	seller, buyer, refusal := x.parties(p.From.Member, p.To.Member)
	if refusal == unrefused {
		from, refusal = x.find(seller, p.From.ID, &p.fromGuess)
	}
	if refusal == unrefused {
		to, refusal = x.find(buyer, p.To.ID, &p.toGuess)
	}
	return from, to, refusal
}

// A guess is where prefetch expects an account and its position to be. It is checked before use, so a wrong guess only
// costs time.
type guess struct {
	party
	hint hint
}

func (x *execution) find(member uint32, id string, g *guess) (place, instruction.Outcome) {
	accounts := &x.ledger.books[member].accounts
	if accounts.isNamed(g.account, id) {
		return place{member, position{account: g.account}, g.hint}, unrefused
	}
	account, open := accounts.find(id)
	if !open {
		return place{}, instruction.UnknownAccount
	}
	return place{member: member, position: position{account: account}}, unrefused
}

// admitGift applies admitUnsolicited to a FOP or a Pay between two members. Only the giver signs those kinds.
func (x *execution) admitGift(kind instruction.Kind, securities, cash *leg) instruction.Outcome {
	gift := securities
	if kind == instruction.Pay {
		gift = cash
	}
	if kind != instruction.FOP && kind != instruction.Pay || gift.from.member == gift.to.member {
		return unrefused
	}
	return x.admitUnsolicited(gift.to, gift.target, kind == instruction.FOP)
}

// admitUnsolicited judges a credit that the account's member has not signed for. Other members could use such credits
// to fill that member's quota of positions with tiny ones.
//
// A bond needs the account to be marked as taking unsolicited bonds, even if the account holds that bond already:
// otherwise the outcome would tell the sender what the account holds. Cash needs no such consent, as there are few
// currencies and an empty account must be payable. Neither bonds nor cash may start a new position once the member has
// used half of its quota, so others can never keep the member from trading.
func (x *execution) admitUnsolicited(to place, held uint64, isBond bool) instruction.Outcome {
	switch {
	case isBond && !x.takesUnsolicited(party{to.member, to.account}):
		return instruction.NotAccepted
	case held == 0 && !x.hasRoomForUnsolicited(to.member, 1):
		return instruction.LimitReached
	}
	return unrefused
}

// hasRoomForUnsolicited reports whether a member would be within half of its quota with that many more positions.
func (x *execution) hasRoomForUnsolicited(member uint32, growth int) bool {
	return x.ledger.books[member].size+growth <= x.ledger.Limits.Unsolicited
}

func (x *execution) takesUnsolicited(p party) bool {
	present := packFlags(x.ledger.books[p.member].accounts.takesUnsolicited(p.account))
	return x.asOfNow(unsolicitedFigure|figure(p.word()), int(present)) != 0
}
