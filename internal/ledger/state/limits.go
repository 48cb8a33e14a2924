package state

import (
	"cmp"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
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
	// SpareOpen is how many trades the network may have open beyond the members' shares, and Borrowed how many
	// instructions one member may have among them. A few members do most of the trading, and equal shares would refuse
	// their night. The room is lent only to trades that fall due as a later business day starts. Otherwise a member
	// could refill it all day, and keep the clock behind. But see ImmediateParts.
	SpareOpen, Borrowed int
	// Aside is how many of a member's instructions may await their turn without taking any other room, and AllAside how
	// many of the network's. Read them with RoomAside.
	Aside, AllAside int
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
	// Work scales how many revoked trades a block sees to, and how many holders a tick pays. It must be positive.
	Work int
	// Window is how many trades are netted together. It must be at least 8.
	Window int
	// Misses and Places are what each member may use from one regular cycle to the next: retries that fail, and places
	// in windows that are full.
	Misses, Places int
	// Owed is what a position must owe less than, for a trade that debits it to count as funded.
	Owed int
	// Budget is the clock's work in a block without instructions. It must be positive. Unlike all the above, it decides
	// only when outcomes come. With math.MaxInt the clock is never behind.
	Budget int
}

const mostAssetsMade = 1 << 15

// StandardLimits are part of the ledger's rules, as docs/specification/ledger.md states them.
var StandardLimits = Limits{
	Members: 1 << 16, Assets: UnknownAsset, AssetsMade: mostAssetsMade, SpareAssets: UnknownAsset - allAssetsMade,
	Accounts: genesis.MostAccounts, Positions: genesis.MostPositions, Unsolicited: genesis.MostPositions / 2,
	KeyVersions: instruction.FirstUser, Open: genesis.DefaultMaxOpen, Unagreed: genesis.DefaultMaxOpen / UnagreedParts,
	Aside: 1 << 20, AllAside: 1 << 22, Payouts: 4096, Work: 4096, Window: 1 << 15, Owed: 1 << 47, Budget: standardBudget,
}

// The founding members have equal shares of these, unless the genesis file sets their quotas. A fixed share, unlike a
// common pool, can't be used up by others. A quarter of the assets is left for the opening, and as SpareAssets.
const allOpen, allAccounts, allPositions, allAssetsMade = 1 << 21, 1 << 25, 1 << 28, 3 << (AssetBits - 2)

// The founding members have equal shares of these too. Nobody pays for this work with an instruction, so with the
// sweeps it must fit well within half of a budget. The clock then catches up, however many members are hostile.
const allMisses, allPlaces = 1 << 14, 1 << 12

// spareOpen and mostBorrowed are the SpareOpen and Borrowed of a network that sets no quota of open instructions.
const spareOpen, mostBorrowed = 1 << 21, 1 << 20

// UnagreedParts is the number by which Limits.Open is divided to give Limits.Unagreed.
const UnagreedParts = 8

// ImmediateParts divides Limits.Borrowed for the sides of immediate trades, which wait only for their match and so give
// the clock little work. At a peak one member has 11,000 of those, and 39,000 if the other sides are 10 s late.
const ImmediateParts = 32

// LimitsOf returns the standard limits, with a network's own quotas.
func LimitsOf(file *genesis.File) Limits {
	limits, settlement, members := StandardLimits, &file.Settlement, max(len(file.Members), 1)
	limits.Open = cmp.Or(int(settlement.MaxOpen), min(limits.Open, allOpen/members))
	limits.Accounts = cmp.Or(int(settlement.MaxAccounts), min(limits.Accounts, allAccounts/members))
	limits.Positions = cmp.Or(int(settlement.MaxPositions), min(limits.Positions, allPositions/members))
	limits.Unsolicited, limits.AssetsMade = limits.Positions/2, min(limits.AssetsMade, allAssetsMade/members)
	limits.Unagreed = max(limits.Open/UnagreedParts, 1024)
	limits.Misses, limits.Places = allMisses/members, allPlaces/members
	if settlement.MaxOpen == 0 {
		limits.SpareOpen, limits.Borrowed = spareOpen, mostBorrowed
	}
	return limits
}

// RoomAside returns Aside and AllAside as they are in a protocol version.
func (l *Limits) RoomAside(version uint32) (own, all int) {
	if rule.AWindowHasRoomToWait.HoldsIn(version) {
		return l.Aside, l.AllAside
	}
	return min(l.Aside, 1<<17), min(l.AllAside, 1<<20)
}

// MayMakeAsset reports whether a member that has made some of the network's assets may make one more.
func (l *Limits) MayMakeAsset(made, all int) bool {
	return all < l.Assets && (made < l.AssetsMade || made < mostAssetsMade && all < l.SpareAssets)
}
