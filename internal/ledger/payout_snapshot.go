package ledger

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func (e encoder) payouts(all *payouts) {
	e.numbers(all.numbered, uint64(len(all.byKey)))
	for _, p := range all.where(func(*payout) bool { return true }) {
		e.Write(wire.AppendBytes(e.AvailableBuffer(), p.body))
		e.numbers(packFlags(p.swept, p.deferred), p.number, p.newest.Height, uint64(p.newest.Leaf), uint64(p.step), uint64(p.due), uint64(p.lapse))
		e.numbers(uint64(p.cursor.member), p.cursor.account)
		e.numbers(p.supply.high, p.supply.low, p.reserved, p.paid.Quantity, p.paid.Amount, uint64(p.saved.size))
		for word, quantity := range p.saved.all() {
			holder := partyOf(word[0])
			e.numbers(uint64(holder.member), holder.account, quantity)
		}
	}
}

// payouts reads the open payouts. It adds the cash that they have reserved and not yet paid to the currencies'
// supplies, which so far count only positions.
func (d *decoder) payouts(state *registry, books []*book) *payouts {
	all := newPayouts()
	all.numbered = d.number()
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		p := d.payout(state, books)
		cash := state.assets.index(assetCode(p.terms.Currency))
		if d.err != nil || all.byKey[p.newest.Key] != nil || p.paid.Amount > p.reserved || cash == unknownAsset && p.step == instruction.Paying && p.reserved > 0 {
			d.fail("bad payout")
			break
		}
		if cash != unknownAsset {
			state.supplies[cash] = state.supplies[cash].plus(p.reserved - p.paid.Amount)
		}
		all.add(p)
	}
	return all
}

func (d *decoder) payout(state *registry, books []*book) *payout {
	p := new(payout)
	body := d.take(d.count(instruction.MaxSize))
	malformed := p.terms.ParseBody(body) != nil || !p.terms.Kind.IsPayout()
	member, known := state.members.index(p.terms.From.Member)
	if malformed || !known {
		d.fail("bad payout")
		return p
	}
	account, open := books[member].accounts.find(p.terms.From.ID)
	p.openInstruction = newOpenInstruction(&p.terms, body, member)
	d.flags(&p.swept, &p.deferred)
	p.payer, p.bond = party{member, account}, state.assets.index(assetCode(p.terms.ISIN))
	p.number, p.newest.Height, p.newest.Leaf = d.number(), d.number(), uint32(d.number())
	p.step, p.due, p.lapse = instruction.Outcome(d.number()), int64(d.number()), int64(d.number())
	p.cursor = party{uint32(d.number()), d.number()}
	p.supply, p.reserved, p.paid = supply{d.number(), d.number()}, d.number(), instruction.Movement{Quantity: d.number(), Amount: d.number()}
	sound := open && p.bond != unknownAsset
	for count := d.count(unlimited); count > 0 && sound; count-- {
		holder := party{uint32(d.number()), d.number()}
		sound = int(holder.member) < len(books) && holder.account < uint64(books[holder.member].accounts.size())
		p.saved.put([1]uint64{holder.word()}, d.number())
	}
	if !sound {
		d.fail("a payout names what doesn't exist")
	}
	return p
}
