package state

import (
	"math/bits"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Supply is the total quantity of an asset. It takes two words, since the opening positions may add up to more than
// one word holds.
type Supply struct{ High, Low uint64 }

func (s Supply) Plus(quantity uint64) Supply {
	low, carry := bits.Add64(s.Low, quantity, 0)
	return Supply{s.High + carry, low}
}

func (s Supply) Minus(quantity uint64) Supply {
	low, borrow := bits.Sub64(s.Low, quantity, 0)
	return Supply{s.High - borrow, low}
}

// ChangedBy adds a quantity, or takes it off if it is negative.
func (s Supply) ChangedBy(change int64) Supply {
	if change < 0 {
		return s.Minus(uint64(-change))
	}
	return s.Plus(uint64(change))
}

// Following returns the supply after the same change as another has had.
func (s Supply) Following(before, after Supply) Supply {
	return Supply{s.High + after.High - before.High, s.Low}.Plus(after.Low).Minus(before.Low)
}

func (s Supply) Exceeds(limit uint64) bool { return s.High > 0 || s.Low > limit }

// SupplyOf is zero for an asset that is yet to be made.
func (v *Version) SupplyOf(asset uint32) Supply {
	if int(asset) >= len(v.Supplies) {
		return Supply{}
	}
	return v.Supplies[asset]
}

func (u *Update) SetSupply(asset uint32, changed Supply) {
	if !u.ownsSupplies {
		u.Supplies, u.ownsSupplies = slices.Clone(u.Supplies), true
	}
	if int(asset) == len(u.Supplies) {
		u.Supplies = append(u.Supplies, Supply{})
	}
	before := u.Supplies[asset]
	u.Supplies[asset] = changed
	u.BondWatcher.SupplyChanged(asset, before, changed)
}

// An issuance is how much of a bond or a currency an instruction creates or destroys.
type issuance struct {
	code, quantity uint64
	// entitled is the role that it takes.
	entitled instruction.Role
	shortage instruction.Outcome
}

func (u *Update) issuanceOf(p *Prepared) issuance {
	if p.Kind == instruction.Issue || p.Kind == instruction.Redeem {
		return issuance{p.Bond, p.Quantity, instruction.Issuer, instruction.ShortOfSecurities}
	}
	return issuance{p.Cash, p.Amount, instruction.CashAgent, instruction.ShortOfCash}
}

// permit returns an account's position in the asset, if an instruction's sender may change its supply there.
func (u *Update) permit(p *Prepared, s issuance, account instruction.Account) (Place, instruction.Outcome) {
	sender := p.By
	if !u.Members.Roles.Has(sender, s.entitled) || !u.Assets.mayChange(sender, s.code) {
		return Place{}, instruction.NotPermitted
	}
	if _, _, refusal := u.parties(sender, account.Member); refusal != Unrefused {
		return Place{}, refusal
	}
	at, refusal := u.Locate(account)
	at.Asset = u.Assets.Index(s.code)
	switch {
	case refusal != Unrefused:
	case p.Kind.HasFrom() || u.OnClock: // One that has awaited its turn has kept to the terms of its own block.
		_, refusal = u.CheckAssets(p)
	case at.Asset != UnknownAsset:
		_, refusal = u.CheckTrade(p)
	}
	if refusal == Unrefused {
		refusal = u.FreezeOn(p.Bond, at.Party())
	}
	if refusal == Unrefused && u.BondWatcher.IsFrozen(at.Asset) {
		refusal = instruction.BeingRepaid
	}
	return at, refusal
}

// LocateSupply returns the position of an Issue, a Fund, a Redeem or a Withdraw, also if it is refused as BeingRepaid.
func (u *Update) LocateSupply(p *Prepared) (Place, instruction.Outcome) {
	if p.Kind.HasFrom() {
		return u.permit(p, u.issuanceOf(p), p.From)
	}
	return u.permit(p, u.issuanceOf(p), p.To)
}

// Create issues a bond or funds cash.
func (u *Update) Create(p *Prepared) instruction.Outcome {
	s := u.issuanceOf(p)
	to, refusal := u.permit(p, s, p.To)
	if refusal != Unrefused {
		return refusal
	}
	held, before := u.Read(&to), u.SupplyOf(to.Asset)
	grown := before.Plus(s.quantity)
	// Funding may not take a currency's supply beyond what one position can hold. While the supply is within that,
	// crediting a holder with its share of a payout can't overflow.
	if held > MaxPosition-s.quantity || p.Kind == instruction.Fund && grown.Exceeds(MaxPosition) && !before.Exceeds(MaxPosition) {
		return instruction.Overflow
	}
	if p.By != p.To.Member {
		refusal = u.AdmitUnsolicited(to, held, p.Kind == instruction.Issue)
	}
	switch {
	case refusal != Unrefused:
		return refusal
	case held == 0 && !u.HasRoom(to.Member, 1):
		return instruction.LimitReached
	}
	if to.Asset == UnknownAsset {
		if to.Asset = u.makeAsset(p.By, s.code); to.Asset == UnknownAsset {
			return instruction.LimitReached
		}
	}
	u.Write(to, held+s.quantity)
	u.SetSupply(to.Asset, grown)
	return instruction.Settled
}

// makeAsset returns a new asset's index, or UnknownAsset if its owner is at its quota.
func (u *Update) makeAsset(owner, code uint64) uint32 {
	if !u.Limits.MayMakeAsset(u.Members.Find(owner).AssetsMade, len(u.Assets.Codes)) {
		return UnknownAsset
	}
	u.OwnMembers().Find(owner).AssetsMade++
	u.noteChange(assetsFigure, 1)
	own := u.ownAssets()
	own.Owners = append(own.Owners, owner)
	return own.Add(code)
}

// Destroy redeems a bond or withdraws cash.
func (u *Update) Destroy(p *Prepared) instruction.Outcome {
	s := u.issuanceOf(p)
	from, refusal := u.permit(p, s, p.From)
	if refusal != Unrefused {
		return refusal
	}
	held := u.Read(&from)
	if u.Usable(from, held) < s.quantity {
		return s.shortage
	}
	u.Write(from, held-s.quantity)
	u.SetSupply(from.Asset, u.Supplies[from.Asset].Minus(s.quantity))
	return instruction.Settled
}

// ownAssets returns this block's own copy of the assets, to be changed.
func (u *Update) ownAssets() *Assets {
	if u.Assets == u.parent.Assets {
		u.Assets = u.Assets.clone()
	}
	return u.Assets
}

// SetOwner gives an asset another issuer or cash agent.
func (u *Update) SetOwner(asset uint32, owner uint64) {
	own := u.ownAssets()
	if !u.ownsOwners {
		own.Owners, u.ownsOwners = slices.Clone(own.Owners), true
	}
	own.Owners[asset] = owner
}
