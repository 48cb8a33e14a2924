package ledger

import (
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A supply is the total quantity of an asset. It takes two words, since the opening positions may add up to more than
// one word holds.
type supply struct{ high, low uint64 }

func (s supply) plus(quantity uint64) supply {
	low, carry := bits.Add64(s.low, quantity, 0)
	return supply{s.high + carry, low}
}

func (s supply) minus(quantity uint64) supply {
	low, borrow := bits.Sub64(s.low, quantity, 0)
	return supply{s.high - borrow, low}
}

// following returns the supply after the same change as another has had.
func (s supply) following(before, after supply) supply {
	return supply{s.high + after.high - before.high, s.low}.plus(after.low).minus(before.low)
}

func (s supply) exceeds(limit uint64) bool { return s.high > 0 || s.low > limit }

// supplyOf is zero for an asset that is yet to be made.
func (r *registry) supplyOf(asset uint32) supply {
	if int(asset) >= len(r.supplies) {
		return supply{}
	}
	return r.supplies[asset]
}

func (x *execution) setSupply(asset uint32, changed supply) {
	if !x.ownsSupplies {
		x.supplies, x.ownsSupplies = slices.Clone(x.supplies), true
	}
	if int(asset) == len(x.supplies) {
		x.supplies = append(x.supplies, supply{})
	}
	before := x.supplies[asset]
	x.supplies[asset] = changed
	for _, key := range x.payouts.byBond[asset] {
		if !x.isRecorded(x.payouts.byKey[key]) {
			p := x.ownPayout(key)
			p.supply = p.supply.following(before, changed)
		}
	}
}

// An issuance is how much of a bond or a currency an instruction creates or destroys.
type issuance struct {
	code, quantity uint64
	// entitled are the members who may do so: the issuers for a bond, and the cash agents for a currency.
	entitled []uint64
	shortage instruction.Outcome
}

func (x *execution) issuanceOf(p *prepared) issuance {
	if p.Kind == instruction.Issue || p.Kind == instruction.Redeem {
		return issuance{p.bond, p.Quantity, x.members.roles.Issuers, instruction.ShortOfSecurities}
	}
	return issuance{p.cash, p.Amount, x.members.roles.CashAgents, instruction.ShortOfCash}
}

// permit returns an account's position in the asset, if sender may change its supply there.
func (x *execution) permit(sender uint64, s issuance, account instruction.Account) (place, instruction.Outcome) {
	if !slices.Contains(s.entitled, sender) || !x.assets.mayChange(sender, s.code) {
		return place{}, instruction.NotPermitted
	}
	if _, _, refusal := x.parties(sender, account.Member); refusal != unrefused {
		return place{}, refusal
	}
	at, refusal := x.locate(account)
	at.asset = x.assets.index(s.code)
	if refusal == unrefused && x.isFrozen(at.asset) {
		refusal = instruction.BeingRepaid
	}
	return at, refusal
}

// create issues a bond or funds cash.
func (x *execution) create(p *prepared) instruction.Outcome {
	s := x.issuanceOf(p)
	to, refusal := x.permit(p.By, s, p.To)
	if refusal != unrefused {
		return refusal
	}
	held, before := x.read(&to), x.supplyOf(to.asset)
	grown := before.plus(s.quantity)
	// Funding may not take a currency's supply beyond what one position can hold. While the supply is within that,
	// crediting a holder with its share of a payout can't overflow.
	if held > MaxPosition-s.quantity || p.Kind == instruction.Fund && grown.exceeds(MaxPosition) && !before.exceeds(MaxPosition) {
		return instruction.Overflow
	}
	if p.By != p.To.Member {
		refusal = x.admitUnsolicited(to, held, p.Kind == instruction.Issue)
	}
	switch {
	case refusal != unrefused:
		return refusal
	case held == 0 && !x.hasRoom(to.member, 1):
		return instruction.LimitReached
	}
	if to.asset == unknownAsset {
		if !x.ledger.Limits.mayMakeAsset(x.members.find(p.By).assetsMade, len(x.assets.codes)) {
			return instruction.LimitReached
		}
		x.ownMembers().find(p.By).assetsMade++
		x.noteChange(assetsFigure, 1)
		own := x.ownAssets()
		to.asset, own.owners = own.add(s.code), append(own.owners, p.By)
	}
	x.write(to, held+s.quantity)
	x.setSupply(to.asset, grown)
	return instruction.Settled
}

// destroy redeems a bond or withdraws cash.
func (x *execution) destroy(p *prepared) instruction.Outcome {
	s := x.issuanceOf(p)
	from, refusal := x.permit(p.By, s, p.From)
	if refusal != unrefused {
		return refusal
	}
	held := x.read(&from)
	if held < s.quantity {
		return s.shortage
	}
	x.write(from, held-s.quantity)
	x.setSupply(from.asset, x.supplies[from.asset].minus(s.quantity))
	return instruction.Settled
}

// ownAssets returns this block's own copy of the assets, to be changed.
func (x *execution) ownAssets() *assets {
	if x.assets == x.parent.assets {
		x.assets = x.assets.clone()
	}
	return x.assets
}
