package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
)

// assetBits is enough for an asset's index.
const assetBits = 20

// unknownAsset is an index that no asset has, so nobody holds any of it.
const unknownAsset = 1<<assetBits - 1

// assets numbers the bonds and currencies in the order of their creation.
type assets struct {
	codes   []uint64
	indexes table // code to index + 1
	// owners holds each asset's issuer or cash agent, who alone changes its supply.
	owners []uint64
}

func assetCode(name string) uint64 { return portfolio.AssetCode(name) }

func assetName(code uint64) string { return portfolio.AssetName(code) }

func (a *assets) index(code uint64) uint32 {
	if found := a.indexes.get(code); found != 0 {
		return uint32(found - 1)
	}
	return unknownAsset
}

func (a *assets) add(code uint64) uint32 {
	a.codes = append(a.codes, code)
	a.indexes.set(code, uint64(len(a.codes)))
	return uint32(len(a.codes) - 1)
}

func (a *assets) clone() *assets {
	return &assets{slices.Clip(a.codes), a.indexes.clone(), slices.Clip(a.owners)}
}

// mayChange reports whether the asset is the member's own, or is yet to be made.
func (a *assets) mayChange(member, code uint64) bool {
	index := a.index(code)
	return index == unknownAsset || a.owners[index] == member
}

// assignOpeningOwners gives the opening bonds to the first issuer, and the opening
// currencies to the first cash agent. Otherwise any issuer could claim them. If there is no such
// member, they go to instruction.Anyone, which is no member's number.
func (a *assets) assignOpeningOwners(roles genesis.Roles) {
	a.owners = make([]uint64, len(a.codes))
	for index, code := range a.codes {
		holders := roles.Issuers
		if code <= assetCode("ZZZ") {
			holders = roles.CashAgents
		}
		a.owners[index] = instruction.Anyone
		if len(holders) > 0 {
			a.owners[index] = holders[0]
		}
	}
}
