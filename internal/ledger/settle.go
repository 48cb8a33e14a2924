package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// unrefused is what the checks below return when they find no reason to refuse.
const unrefused instruction.Outcome = 0

// place is a position in one member's book.
type place struct {
	member uint32
	position
	hint hint
}

// leg is a movement of one asset, with the quantities that it starts from.
type leg struct {
	from, to       place
	quantity       uint64
	source, target uint64
}

func legOf(asset uint32, from, to place) leg {
	from.asset, to.asset = asset, asset
	return leg{from: from, to: to}
}

func (x *execution) read(at *place) uint64 {
	return x.ledger.books[at.member].get(at.position, &at.hint)
}

// parties returns the indexes of two members, if both may trade.
func (x *execution) parties(first, second uint64) (uint32, uint32, instruction.Outcome) {
	a, firstKnown := x.members.index(first)
	b, secondKnown := x.members.index(second)
	switch {
	case !firstKnown || !secondKnown:
		return 0, 0, instruction.UnknownMember
	case x.members.list[a].suspended || x.members.list[b].suspended:
		return 0, 0, instruction.MemberSuspended
	}
	return a, b, unrefused
}

// An exchange is securities and cash that move in opposite directions. One of the two may be absent.
type exchange struct {
	kind          instruction.Kind
	seller, buyer place
	bond, cash    uint64 // asset codes
	instruction.Movement
}

func (x *execution) transfer(p *prepared) instruction.Outcome {
	seller, buyer, refusal := x.locateBoth(p)
	if refusal != unrefused {
		return refusal
	}
	if p.Kind == instruction.Pay {
		seller, buyer = buyer, seller
	}
	return x.settle(&exchange{p.Kind, seller, buyer, p.bond, p.cash, instruction.Movement{Quantity: p.Quantity, Amount: p.Amount}})
}

// settle moves both the securities and the cash, or neither.
// A bond is never a currency, so the two legs can't touch the same position.
func (x *execution) settle(e *exchange) instruction.Outcome {
	var securities, cash leg
	seller, buyer := e.seller, e.buyer
	if e.kind != instruction.Pay {
		securities = legOf(x.assets.index(e.bond), seller, buyer)
		x.plan(&securities, e.Quantity)
		seller.hint, buyer.hint = securities.from.hint, securities.to.hint
	}
	if e.Quantity > 0 && x.isFrozen(securities.from.asset) {
		return instruction.BeingRepaid
	}
	if x.usable(securities.from, securities.source) < e.Quantity {
		return instruction.ShortOfSecurities
	}
	if e.Amount > 0 {
		cash = legOf(x.assets.index(e.cash), buyer, seller)
		x.plan(&cash, e.Amount)
		if x.usable(cash.from, cash.source) < e.Amount {
			return instruction.ShortOfCash
		}
	}
	if securities.overflows() || cash.overflows() {
		return instruction.Overflow
	}
	if refusal := x.admitGift(e.kind, &securities, &cash); refusal != unrefused {
		return refusal
	}
	// Both legs count together: within one member, each may open a position.
	for _, member := range [...]uint32{seller.member, buyer.member} {
		if !x.hasRoom(member, securities.growth(member)+cash.growth(member)) {
			return instruction.LimitReached
		}
	}
	x.move(&securities)
	x.move(&cash)
	return instruction.Settled
}

func (x *execution) plan(l *leg, quantity uint64) {
	l.quantity, l.source, l.target = quantity, x.read(&l.from), x.read(&l.to)
}

// moves reports whether a leg is between two different positions. An account that delivers to itself must hold the
// quantity, but nothing moves. Nothing moves in the absent cash leg of a free transfer either.
func (l *leg) moves() bool { return l.from.member != l.to.member || l.from.position != l.to.position }

func (l *leg) overflows() bool { return l.moves() && l.target > MaxPosition-l.quantity }

// growth returns how many more non-zero positions a member has after the leg.
func (l *leg) growth(member uint32) (positions int) {
	if !l.moves() {
		return 0
	}
	if l.to.member == member && l.target == 0 {
		positions++
	}
	if l.from.member == member && l.source == l.quantity {
		positions--
	}
	return positions
}

// hasRoom reports whether a member may hold that many more positions.
func (x *execution) hasRoom(member uint32, growth int) bool {
	return growth <= 0 || x.ledger.books[member].size+growth <= x.ledger.Limits.Positions+x.members.list[member].extraRoom
}

func (x *execution) move(l *leg) {
	if l.moves() {
		x.write(l.from, l.source-l.quantity)
		x.write(l.to, l.target+l.quantity)
	}
}
