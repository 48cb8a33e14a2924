package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// supply is how much of a bond or a currency an instruction creates or destroys.
type supply struct {
	code, quantity uint64
	// entitled are the issuers or the cash agents.
	entitled []uint64
	shortage instruction.Outcome
}

func (x *execution) supplyOf(p *prepared) supply {
	if p.Kind == instruction.Issue || p.Kind == instruction.Redeem {
		return supply{p.bond, p.Quantity, x.members.roles.Issuers, instruction.ShortOfSecurities}
	}
	return supply{p.cash, p.Amount, x.members.roles.CashAgents, instruction.ShortOfCash}
}

// permit returns an account's position in the asset, if sender may change its supply there.
func (x *execution) permit(sender uint64, s supply, account instruction.Account) (place, instruction.Outcome) {
	if !slices.Contains(s.entitled, sender) || !x.assets.mayChange(sender, s.code) {
		return place{}, instruction.NotPermitted
	}
	if _, _, refusal := x.parties(sender, account.Member); refusal != unrefused {
		return place{}, refusal
	}
	at, refusal := x.locate(account)
	at.asset = x.assets.index(s.code)
	return at, refusal
}

// create issues a bond or funds cash.
func (x *execution) create(p *prepared) instruction.Outcome {
	s := x.supplyOf(p)
	to, refusal := x.permit(p.By, s, p.To)
	if refusal != unrefused {
		return refusal
	}
	held := x.read(&to)
	if held == 0 && p.By != p.To.Member {
		refusal = x.admitUnsolicited(to, p.Kind == instruction.Issue)
	}
	switch {
	case refusal != unrefused:
		return refusal
	case held > MaxPosition-s.quantity:
		return instruction.Overflow
	case held == 0 && !x.hasRoom(to.member, 1):
		return instruction.LimitReached
	}
	if to.asset == unknownAsset {
		if len(x.assets.codes) >= x.ledger.Limits.Assets {
			return instruction.LimitReached
		}
		own := x.ownAssets()
		to.asset, own.owners = own.add(s.code), append(own.owners, p.By)
	}
	x.write(to, held+s.quantity)
	return instruction.Settled
}

// destroy redeems a bond or withdraws cash.
func (x *execution) destroy(p *prepared) instruction.Outcome {
	s := x.supplyOf(p)
	from, refusal := x.permit(p.By, s, p.From)
	if refusal != unrefused {
		return refusal
	}
	held := x.read(&from)
	if held < s.quantity {
		return s.shortage
	}
	x.write(from, held-s.quantity)
	return instruction.Settled
}

// ownAssets returns this block's own copy of the assets, to be changed.
func (x *execution) ownAssets() *assets {
	if x.assets == x.parent.assets {
		x.assets = x.assets.clone()
	}
	return x.assets
}
