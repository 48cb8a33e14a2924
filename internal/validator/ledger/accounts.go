package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// Account is an open account.
type Account struct {
	instruction.Account
	// Unsolicited says that other members may deliver it bonds that its own member has not signed for.
	Unsolicited bool
}

// open opens an account. If it is open already, only what it accepts can change.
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
	accounts.setUnsolicited(account, p.Unsolicited)
	return instruction.Settled
}

// locate returns an account's place, with no asset yet, if it is open and its member may trade.
func (x *execution) locate(account instruction.Account) (place, instruction.Outcome) {
	member, _, refusal := x.parties(account.Member, account.Member)
	if refusal != unrefused {
		return place{}, refusal
	}
	return x.find(member, account.ID, &guess{})
}

// locateBoth is locate for an instruction's From and To. It judges both members before either account.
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

// A guess is where prefetch expects an account and its position to be. A wrong one only costs time.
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

// admitGift applies admitUnsolicited to the trades that only the giver signs.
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

// admitUnsolicited judges a credit that the account's member has not signed for. Others could use such credits to fill its
// quota with tiny positions. A bond needs the account's standing consent, even if it is held there already: otherwise the
// answer would tell the sender whether it is. Cash does not, as there are few currencies and an empty account must be
// payable. Neither may start a position in the second half of the member's quota, so others can never keep it from trading.
func (x *execution) admitUnsolicited(to place, held uint64, isBond bool) instruction.Outcome {
	book := x.ledger.books[to.member]
	switch {
	case isBond && !book.accounts.takesUnsolicited(to.account):
		return instruction.NotAccepted
	case held == 0 && book.size >= x.ledger.Limits.Unsolicited:
		return instruction.LimitReached
	}
	return unrefused
}
