package ledger

import (
	"cmp"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// MaxPosition is the most of one asset that one account can hold.
const MaxPosition = math.MaxInt64

// Limits bound the size of the state. Execution refuses whatever would exceed
// them, and nothing else checks them. In particular Restore does not: if
// execution ever overshot a limit, every validator would hold the same state,
// and a stricter Restore would keep all of them from starting again.
type Limits struct {
	Members int
	// Assets counts the bonds and currencies that have ever existed.
	Assets int
	// These five limits apply to each member. Positions counts only positions that are not zero. Open counts the
	// member's open instructions for trades, and Payouts its open payouts.
	Accounts, Positions, KeyVersions, Open, Payouts int
	// SpareOpen is the number of open trades in the network below which a member may go beyond Open, up to
	// genesis.DefaultMaxOpen. A few members do most of the trading, and equal shares would refuse them on an empty ledger.
	SpareOpen int
	// Unagreed is how many open trades one member may have that name one other, which has not signed for them. That
	// other finds them all in its lists.
	Unagreed int
	// AssetsMade is how many assets a member is sure to be able to make. No asset is ever removed, so without this limit
	// one issuer could use up the whole limit of Assets. While there are fewer than SpareAssets in all, it may make up
	// to mostAssetsMade, since on most networks a few members issue all the bonds.
	AssetsMade, SpareAssets int
	// Unsolicited is the number of positions at which a member stops getting new ones from credits that it has not
	// signed for.
	Unsolicited int
	// Work scales all that a block does for open trades and payouts, beyond its instructions. It must be positive.
	Work int
}

const mostAssetsMade = 1 << 15

// standardLimits are part of the ledger's rules, as docs/ledger.md states them.
var standardLimits = Limits{
	Members: 1 << 16, Assets: unknownAsset, AssetsMade: mostAssetsMade, SpareAssets: unknownAsset - allAssetsMade,
	Accounts: genesis.MostAccounts, Positions: genesis.MostPositions, Unsolicited: genesis.MostPositions / 2,
	KeyVersions: 1 << 10, Open: genesis.DefaultMaxOpen, Unagreed: genesis.DefaultMaxOpen / UnagreedParts,
	Payouts: 4096, Work: 4096,
}

// The founding members have equal shares of these, unless the genesis file sets their quotas. A fixed share, unlike a
// common pool, can't be used up by others. A quarter of the assets is left for the opening, and as SpareAssets.
const allOpen, allAccounts, allPositions, allAssetsMade = 1 << 21, 1 << 25, 1 << 28, 3 << (assetBits - 2)

// spareOpen is the SpareOpen of a network that sets no quota of open instructions.
const spareOpen = 1 << 20

// UnagreedParts is the number by which Limits.Open is divided to give Limits.Unagreed.
const UnagreedParts = 8

// limitsOf returns the standard limits, with a network's own quotas.
func limitsOf(file *genesis.File) Limits {
	limits, settlement, members := standardLimits, &file.Settlement, max(len(file.Members), 1)
	limits.Open = cmp.Or(int(settlement.MaxOpen), min(limits.Open, allOpen/members))
	limits.Accounts = cmp.Or(int(settlement.MaxAccounts), min(limits.Accounts, allAccounts/members))
	limits.Positions = cmp.Or(int(settlement.MaxPositions), min(limits.Positions, allPositions/members))
	limits.Unsolicited, limits.AssetsMade = limits.Positions/2, min(limits.AssetsMade, allAssetsMade/members)
	limits.Unagreed = max(limits.Open/UnagreedParts, 1024)
	if settlement.MaxOpen == 0 {
		limits.SpareOpen = spareOpen
	}
	return limits
}

// FitQuotas sets each quota that a genesis file leaves out, if a member's share of it would be less than is needed. A
// quota can't be raised later.
func FitQuotas(file *genesis.File, needed Limits) {
	limits, settlement := limitsOf(file), &file.Settlement
	fit := func(quota *uint32, share, need, most int) {
		if *quota == 0 && min(need, most) > share {
			*quota = uint32(min(need, most))
		}
	}
	if needed.Open > limits.Open { // A quota that is set has no spare room, so it must allow as much as that would.
		needed.Open = max(needed.Open, genesis.DefaultMaxOpen)
	}
	fit(&settlement.MaxOpen, limits.Open, needed.Open, math.MaxInt32)
	fit(&settlement.MaxAccounts, limits.Accounts, needed.Accounts, genesis.MostAccounts)
	fit(&settlement.MaxPositions, limits.Positions, needed.Positions, genesis.MostPositions)
}

// mayOpen reports whether a member with some open instructions may have one more, on a network with some open trades.
func (l *Limits) mayOpen(own, all int) bool {
	return own < l.Open || own < genesis.DefaultMaxOpen && all < l.SpareOpen
}

// mayMakeAsset reports whether a member that has made some of the network's assets may make one more.
func (l *Limits) mayMakeAsset(made, all int) bool {
	return all < l.Assets && (made < l.AssetsMade || made < mostAssetsMade && all < l.SpareAssets)
}
