package state

import "github.com/tidewater-clearing/tidewater/instruction"

// Unrefused is what the checks below return when they find no reason to refuse.
const Unrefused instruction.Outcome = 0

// Place is a position in one member's book.
type Place struct {
	Member uint32
	Position
}

// leg is a movement of one asset, with the quantities that it starts from.
type leg struct {
	from, to       Place
	quantity       uint64
	source, target uint64
	// fromCell and toCell are where plan has found those.
	fromCell, toCell uint32
}

func legOf(asset uint32, from, to Place) leg {
	from.Asset, to.Asset = asset, asset
	return leg{from: from, to: to}
}

func (u *Update) Read(at *Place) uint64 {
	return u.Books[at.Member].get(at.Position)
}

// parties returns the indexes of two members, if both may trade.
func (u *Update) parties(first, second uint64) (uint32, uint32, instruction.Outcome) {
	a, firstKnown := u.Members.Index(first)
	b, secondKnown := u.Members.Index(second)
	switch {
	case !firstKnown || !secondKnown:
		return 0, 0, instruction.UnknownMember
	case u.IsSuspended(a) || u.IsSuspended(b):
		return 0, 0, instruction.MemberSuspended
	}
	return a, b, Unrefused
}

// IsSuspended reports whether the member with an index is, as of now.
func (u *Update) IsSuspended(member uint32) bool {
	hasChangedSince := u.OnClock && u.leadOf(suspendedFigure|Figure(member)).net != 0
	return u.Members.List[member].Suspended != hasChangedSince
}

// SetSuspended suspends or reinstates a member. In protocol version 2, a clock that is behind sees that at once.
func (u *Update) SetSuspended(id uint64, suspended bool) {
	index, _ := u.Members.Index(id)
	member, change := &u.OwnMembers().List[index], int64(-1)
	if member.Suspended == suspended {
		return
	}
	if member.Suspended = suspended; suspended {
		member.SuspendedAt, change = u.Height, 1
	}
	if u.Protocol >= 3 && !u.noteChange(suspendedFigure|Figure(index), change) && !suspended {
		u.CreditWatcher.Lift(Suspension, uint64(index))
	}
}

// An Exchange is securities and cash that move in opposite directions. One of the two may be absent.
type Exchange struct {
	Kind          instruction.Kind
	Seller, Buyer Place
	Bond, Cash    uint64 // asset codes
	instruction.Movement
	SellersCash, BuyersCash CashAccount
}

// cashLeg returns the leg of an exchange's cash, without its quantities.
func (u *Update) cashLeg(e *Exchange) leg {
	return legOf(u.Assets.Index(e.Cash), e.BuyersCash.For(e.Buyer.Party()).Place(), e.SellersCash.For(e.Seller.Party()).Place())
}

// Transfer carries out a plain transfer.
func (u *Update) Transfer(p *Prepared, body []byte) instruction.Outcome {
	seller, buyer, refusal := u.LocateBoth(p)
	if refusal == Unrefused {
		_, refusal = u.CheckTrade(p)
	}
	if refusal != Unrefused {
		return refusal
	}
	if p.Quantity == 0 {
		seller, buyer = buyer, seller
	}
	return u.TransferBetween(p, body, seller, buyer)
}

// TransferBetween is the rest of Transfer, once the accounts and the assets have passed their checks.
func (u *Update) TransferBetween(p *Prepared, body []byte, seller, buyer Place) instruction.Outcome {
	if u.SessionOf(0, p.Amount > 0).Due != 0 {
		return instruction.MissedCutOff
	}
	e := Exchange{Kind: p.Kind, Seller: seller, Buyer: buyer, Bond: p.Bond, Cash: p.Cash, Movement: instruction.Movement{Quantity: p.Quantity, Amount: p.Amount}}
	if p.Kind == instruction.DVP && (u.CashAccounts.Len() > 0 || u.OnClock) {
		e.SellersCash, e.BuyersCash = u.CashAccountOf(seller.Party()), u.CashAccountOf(buyer.Party())
	}
	if outcome := u.Settle(&e); outcome != instruction.Settled || e.SellersCash|e.BuyersCash == 0 {
		return outcome
	}
	return u.settledWith(p, body, instruction.Progress{Moved: e.Movement, Total: e.Movement,
		FromCash: u.NameOfCash(seller.Member, e.SellersCash), ToCash: u.NameOfCash(buyer.Member, e.BuyersCash)})
}

// Settle moves both the securities and the cash, or neither.
// A bond is never a currency, so the two legs can't touch the same position.
func (u *Update) Settle(e *Exchange) instruction.Outcome {
	if u.Members.HasEverFrozen && e.Kind != instruction.Unlock { // A lock's payment may have been made.
		if refusal := u.FreezeOnExchange(e); refusal != Unrefused {
			return refusal
		}
	}
	var securities, cash leg
	seller, buyer := e.Seller, e.Buyer
	if e.Quantity > 0 {
		securities = legOf(u.Assets.Index(e.Bond), seller, buyer)
		u.plan(&securities, e.Quantity)
	}
	if e.Quantity > 0 && u.BondWatcher.IsFrozen(securities.from.Asset) {
		return instruction.BeingRepaid
	}
	if u.Usable(securities.from, securities.source) < e.Quantity {
		return instruction.ShortOfSecurities
	}
	if e.Amount > 0 {
		cash = u.cashLeg(e)
		u.plan(&cash, e.Amount)
		if u.Usable(cash.from, cash.source) < e.Amount {
			return instruction.ShortOfCash
		}
	}
	if securities.overflows() || cash.overflows() {
		return instruction.Overflow
	}
	if refusal := u.admitGift(e.Kind, &securities, &cash); refusal != Unrefused {
		return refusal
	}
	// Both legs count together: within one member, each may open a position.
	for _, member := range [...]uint32{seller.Member, buyer.Member} {
		if !u.HasRoom(member, securities.growth(member)+cash.growth(member)) {
			return instruction.LimitReached
		}
	}
	u.move(&securities)
	u.move(&cash)
	return instruction.Settled
}

func (u *Update) plan(l *leg, quantity uint64) {
	l.quantity = quantity
	l.source, l.fromCell = u.Books[l.from.Member].look(l.from.Position)
	l.target, l.toCell = u.Books[l.to.Member].look(l.to.Position)
}

// moves reports whether a leg is between two different positions. An account that delivers to itself must hold the
// quantity, but nothing moves. Nothing moves in the absent cash leg of a free transfer either.
func (l *leg) moves() bool { return l.from.Member != l.to.Member || l.from.Position != l.to.Position }

func (l *leg) overflows() bool { return l.moves() && l.target > MaxPosition-l.quantity }

// growth returns how many more non-zero positions a member has after the leg.
func (l *leg) growth(member uint32) (positions int) {
	if !l.moves() {
		return 0
	}
	if l.to.Member == member && l.target == 0 {
		positions++
	}
	if l.from.Member == member && l.source == l.quantity {
		positions--
	}
	return positions
}

// HasRoom reports whether a member may hold that many more positions.
func (u *Update) HasRoom(member uint32, growth int) bool {
	return growth <= 0 || u.Books[member].Size+growth <= u.Limits.Positions+u.Members.List[member].ExtraRoom
}

func (u *Update) move(l *leg) {
	if l.moves() {
		u.writeAt(&l.from, l.fromCell, l.source-l.quantity)
		u.writeAt(&l.to, l.toCell, l.target+l.quantity)
	}
}
