package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// readsPerHoldersPage bounds the work of a page. Each read holds execution up for as long as a page of positions does.
const readsPerHoldersPage = 128

// ListHolders lists how much of an asset the members hold, in the order of their admission. A member may have several
// rows in turn, which add up. No row names an account. The listing's Limit is how many positions are read at a time.
func (l *Ledger) ListHolders(listing Listing, asset string) (Page[Holding], error) {
	at, next, err := l.resume(listing.Token)
	if err != nil {
		return Page[Holding]{}, err
	}
	var items []Holding
	index, room, members := at.Assets.Index(state.AssetCode(asset)), new(entryRoom), uint64(len(at.Members.List))
	for reads := 0; reads < readsPerHoldersPage && next.number < members; reads++ {
		holder := instruction.Account{Member: at.Members.List[next.number].ID}
		wanted := state.Span{From: next.from, End: state.Position{Account: math.MaxUint64, Asset: state.UnknownAsset}}
		entries, read := l.entriesAt(l.locked, room, at, holder.Member, wanted, listing.Limit)
		for _, held := range entries {
			switch last := len(items) - 1; {
			case held.Asset != index:
			case last >= 0 && items[last].Account == holder && held.Quantity <= state.MaxPosition-items[last].Quantity:
				items[last].Quantity += held.Quantity
			default:
				items = append(items, Holding{holder, asset, held.Quantity})
			}
		}
		if next.from = read.End; read == wanted {
			next = bookmark{number: next.number + 1}
		}
	}
	if next.number >= members {
		return Page[Holding]{at.Height, items, l.finish(at, nil)}, nil
	}
	return Page[Holding]{at.Height, items, l.finish(at, &next)}, nil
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
