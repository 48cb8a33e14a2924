package ledger

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// An Asset is a bond or a currency in the register.
type Asset struct {
	Name string
	// Owner is its issuer or cash agent, or instruction.Anyone if it has none.
	Owner uint64
	// Terms is nil unless it is a bond whose terms have been registered.
	Terms  *instruction.BondTerms
	Repaid bool
}

// Height returns that of the block which the membership is as of.
func (m *Membership) Height() uint64 { return m.height }

// HasRole reports whether a member is an issuer, or a cash agent.
func (m *Membership) HasRole(member uint64, role instruction.Role) bool {
	return m.members.Roles.Has(member, role)
}

// Operators returns their members. They must not be changed.
func (m *Membership) Operators() []uint64 { return m.members.Roles.Operators }

// Holidays returns those that the operators have added, in order. They must not be changed.
func (m *Membership) Holidays() []instruction.Date { return m.holidays }

// HolidayHeight returns that of the block which added one, or 0 if that was before protocol version 3.
func (m *Membership) HolidayHeight(date instruction.Date) uint64 { return m.addedAt[date] }

// CutOffs returns the changes that the operators have made, in order. They must not be changed.
func (m *Membership) CutOffs() []genesis.CutOffChange { return m.cutOffs }

// Assets yields the register's assets in order, but for the first few.
func (m *Membership) Assets(skip uint32) iter.Seq[Asset] {
	return func(yield func(Asset) bool) {
		for index := skip; uint64(index) < uint64(len(m.assets.Codes)) && yield(m.assetAt(index)); index++ {
		}
	}
}

// Asset looks up a valid ISIN or currency.
func (m *Membership) Asset(name string) (_ Asset, registered bool) {
	if index := m.assets.Index(state.AssetCode(name)); index != state.UnknownAsset {
		return m.assetAt(index), true
	}
	return Asset{}, false
}

func (m *Membership) assetAt(index uint32) Asset {
	terms := m.terms.Of(index)
	asset := Asset{Name: state.AssetName(m.assets.Codes[index]), Owner: m.assets.Owners[index], Repaid: terms.Repaid}
	if terms.Currency != 0 {
		asset.Terms = &instruction.BondTerms{Currency: state.AssetName(uint64(terms.Currency)), Maturity: instruction.Date(terms.Maturity),
			Minimum: terms.Minimum, Multiple: terms.Multiple, FaceDecimals: terms.FaceDecimals}
	}
	return asset
}

// Members yields the members in the order of their admission, but for the first few, each with the name that it was
// admitted under. A founder's name is in the genesis file.
func (m *Membership) Members(skip uint32) iter.Seq2[Member, string] {
	return func(yield func(Member, string) bool) {
		for index := uint64(skip); index < uint64(len(m.members.List)); index++ {
			if member, _ := m.members.List[index].Describe(); !yield(member, m.members.List[index].Name) {
				return
			}
		}
	}
}
