package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
)

// AssetBits is enough for an asset's index.
const AssetBits = 20

// UnknownAsset is an index that no asset has, so nobody holds any of it.
const UnknownAsset = 1<<AssetBits - 1

// Assets numbers the bonds and currencies in the order of their creation.
type Assets struct {
	Codes   []uint64
	indexes hashtable.Table // code to index + 1
	// Owners holds each asset's issuer or cash agent, who alone changes its supply.
	Owners []uint64
}

func AssetCode(name string) uint64 { return portfolio.AssetCode(name) }

func AssetName(code uint64) string { return portfolio.AssetName(code) }

func (a *Assets) Index(code uint64) uint32 {
	if found := a.indexes.Get(code); found != 0 {
		return uint32(found - 1)
	}
	return UnknownAsset
}

func (a *Assets) Add(code uint64) uint32 {
	a.Codes = append(a.Codes, code)
	a.indexes.Set(code, uint64(len(a.Codes)))
	return uint32(len(a.Codes) - 1)
}

func (a *Assets) indexAfresh() {
	const ahead = 16
	a.indexes = hashtable.New(len(a.Codes))
	for index, code := range a.Codes {
		a.indexes.Prefetch(a.Codes[min(index+ahead, len(a.Codes)-1)])
		a.indexes.Set(code, uint64(index+1))
	}
}

func (a *Assets) clone() *Assets {
	return &Assets{slices.Clip(a.Codes), a.indexes.Clone(), slices.Clip(a.Owners)}
}

// mayChange reports whether the asset is the member's own, or is yet to be made.
func (a *Assets) mayChange(member, code uint64) bool {
	index := a.Index(code)
	return index == UnknownAsset || a.Owners[index] == member
}

// AssignOpeningOwners gives the opening bonds to the first issuer, and the opening
// currencies to the first cash agent. Otherwise any issuer could claim them. If there is no such
// member, they go to instruction.Anyone, which is no member's number.
func (a *Assets) AssignOpeningOwners(roles genesis.Roles) {
	a.Owners = make([]uint64, len(a.Codes))
	for index, code := range a.Codes {
		holders := roles.Issuers
		if code <= AssetCode("ZZZ") {
			holders = roles.CashAgents
		}
		a.Owners[index] = instruction.Anyone
		if len(holders) > 0 {
			a.Owners[index] = holders[0]
		}
	}
}

// Exists reports whether an asset has been made by now.
func (u *Update) Exists(asset uint32) bool {
	return int(asset) < u.AsOfNow(assetsFigure, len(u.Assets.Codes))
}
