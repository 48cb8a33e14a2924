package payouts

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

func Encode(e codec.Encoder, all *Register) {
	e.Numbers(all.numbered, uint64(len(all.byKey)))
	for _, p := range all.where(func(*payout) bool { return true }) {
		e.Write(wire.AppendBytes(e.AvailableBuffer(), p.Body))
		e.Numbers(codec.PackFlags(p.swept, p.deferred, p.claiming), p.number, p.Newest.Height, uint64(p.Newest.Leaf), uint64(p.step), uint64(p.due), uint64(p.lapse))
		e.Numbers(uint64(p.cursor.Member), p.cursor.Account)
		if p.claiming {
			e.Numbers(p.nextClaim[:]...)
		}
		e.Numbers(p.supply.High, p.supply.Low, p.reserved, p.paid.Quantity, p.paid.Amount, uint64(p.saved.Len()))
		for word, quantity := range p.saved.All() {
			holder := state.PartyOf(word[0])
			e.Numbers(uint64(holder.Member), holder.Account, quantity)
		}
	}
}

// Decode reads the open payouts.
func Decode(d *codec.Decoder, at *state.Version, books []*state.Book) *Register {
	all := NewRegister()
	all.numbered = d.Number()
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		p := decodePayout(d, at, books)
		cash := at.Assets.Index(state.AssetCode(p.terms.Currency))
		if d.Err != nil || all.byKey[p.Newest.Key] != nil || p.paid.Amount > p.reserved || cash == state.UnknownAsset && p.step == instruction.Paying && p.reserved > 0 {
			d.Fail("bad payout")
			break
		}
		all.add(p)
	}
	return all
}

func decodePayout(d *codec.Decoder, at *state.Version, books []*state.Book) *payout {
	p := new(payout)
	body := d.Take(d.Count(instruction.MaxSize))
	malformed := p.terms.ParseBody(body) != nil || !p.terms.Kind.IsPayout()
	member, known := at.Members.Index(p.terms.From.Member)
	if malformed || !known {
		d.Fail("bad payout")
		return p
	}
	account, open := books[member].Accounts.Find(p.terms.From.ID)
	p.OpenInstruction = state.NewOpenInstruction(&p.terms, body, member)
	d.Flags(&p.swept, &p.deferred, &p.claiming)
	p.payer, p.bond = state.Party{Member: member, Account: account}, at.Assets.Index(state.AssetCode(p.terms.ISIN))
	p.number, p.Newest.Height, p.Newest.Leaf = d.Number(), d.Number(), uint32(d.Number())
	p.step, p.due, p.lapse = instruction.Outcome(d.Number()), int64(d.Number()), int64(d.Number())
	p.cursor = state.Party{Member: uint32(d.Number()), Account: d.Number()}
	if p.claiming {
		d.Words(p.nextClaim[:])
	}
	p.supply, p.reserved, p.paid = state.Supply{High: d.Number(), Low: d.Number()}, d.Number(), instruction.Movement{Quantity: d.Number(), Amount: d.Number()}
	sound := open && p.bond != state.UnknownAsset
	for count := d.Count(codec.Unlimited); count > 0 && sound; count-- {
		holder := state.Party{Member: uint32(d.Number()), Account: d.Number()}
		sound = int(holder.Member) < len(books) && holder.Account < uint64(books[holder.Member].Accounts.Size())
		p.saved.Put([1]uint64{holder.Word()}, d.Number())
	}
	if !sound {
		d.Fail("a payout names what doesn't exist")
	}
	return p
}
