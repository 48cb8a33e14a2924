package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// readsPerHoldersPage is the work after which a page ends with the member that it has reached. Each read holds execution
// up for as long as a page of positions does.
const readsPerHoldersPage = 128

// ListHolders lists how much of an asset the members hold, in the order of their admission. The listing's Limit is how
// many positions are read at a time.
//
// An issuer may learn each member's sum, and nothing of its accounts. So a page begins and ends between members, whatever
// its token says, and a sum that is too large for one row fills as many as it needs.
func (l *Ledger) ListHolders(listing Listing, asset string) (Page[Holding], error) {
	at, start, err := l.resume(listing.Token)
	if err != nil {
		return Page[Holding]{}, err
	}
	var items []Holding
	index, room, reads := at.Assets.Index(state.AssetCode(asset)), new(entryRoom), 0
	for number := start.number; number < uint64(len(at.Members.List)); number++ {
		if reads >= readsPerHoldersPage {
			return Page[Holding]{at.Height, items, l.finish(at, &bookmark{number: number})}, nil
		}
		sum := Holding{Account: instruction.Account{Member: at.Members.List[number].ID}, Asset: asset}
		positions := 0
		for entries := range l.readsOf(room, at, sum.Account.Member, everyPosition, listing.Limit) {
			positions += len(entries)
			for _, held := range entries {
				if held.Asset != index {
					continue
				}
				if sum.Quantity += held.Quantity; sum.Quantity > state.MaxPosition { // Neither is over 2^63 - 1.
					items, sum.Quantity = append(items, Holding{sum.Account, asset, state.MaxPosition}), sum.Quantity-state.MaxPosition
				}
			}
		}
		reads += max(1, (positions+listing.Limit-1)/listing.Limit) // The real count depends on later blocks, and every node must end the page alike.
		if sum.Quantity > 0 {
			items = append(items, sum)
		}
	}
	return Page[Holding]{at.Height, items, l.finish(at, nil)}, nil
}

// ListFrozen lists the frozen accounts, which have no asset, and then the frozen bonds, which have no account.
// It leaves out the accounts that the reader may not see before it counts, so that not even a page's length tells of them.
func (l *Ledger) ListFrozen(listing Listing, shows func(instruction.Account) bool) (Page[Holding], error) {
	at, start, err := l.resume(listing.Token)
	if err != nil {
		return Page[Holding]{}, err
	}
	var items []Holding
	var names state.Directory
	named, seen := uint32(math.MaxUint32), uint64(0)
	for figure := range at.Members.Frozen.All() {
		var item Holding
		if account, bond, isAccount := state.Figure(figure[0]).Frozen(); !isAccount {
			item.Asset = state.AssetName(at.Assets.Codes[bond])
		} else {
			owner := at.Members.List[account.Member].ID
			if named != account.Member {
				names, _, _ = l.accountsAt(at, owner, "")
			}
			if named, item.Account = account.Member, (instruction.Account{Member: owner, ID: names.ID(account.Account)}); !shows(item.Account) {
				continue
			}
		}
		if len(items) == listing.Limit {
			return Page[Holding]{at.Height, items, l.finish(at, &bookmark{number: seen})}, nil
		} else if seen++; seen > start.number {
			items = append(items, item)
		}
	}
	return Page[Holding]{at.Height, items, l.finish(at, nil)}, nil
}
