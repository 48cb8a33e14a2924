package ledger

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// pledgeAccountsPerPage bounds the work of a page, since an owner can leave any number of them empty.
const pledgeAccountsPerPage = 8192

// ListPledged lists what other members have pledged to one, by owner and pledge account.
func (l *Ledger) ListPledged(listing Listing) (Page[Holding], error) {
	at, start, err := l.resume(listing.Token)
	if err != nil {
		return Page[Holding]{}, err
	}
	taker, _ := at.Members.Index(listing.Member)
	var items []Holding
	var next *bookmark
	accounts, room := 0, new(entryRoom)
	for key := range at.Pledges.From([1]uint64{max(start.number, state.PledgeKey(taker, state.Party{}))}) {
		pledgedTo, account := state.PledgeOf(key[0])
		if pledgedTo != taker {
			break
		}
		wanted := state.Span{From: state.Position{Account: account.Account, Asset: start.from.Asset}, End: state.Position{Account: account.Account, Asset: state.UnknownAsset}}
		if accounts++; accounts > pledgeAccountsPerPage || len(items) >= listing.Limit {
			next = &bookmark{number: key[0]}
			break
		}
		owner := at.Members.List[account.Member].ID
		names, _, _ := l.accountsAt(at, owner, "")
		// Where one read ends depends on later blocks, and every node must end the page alike.
		for entries := range l.readsOf(room, at, owner, wanted, listing.Limit) {
			fitting := min(len(entries), listing.Limit-len(items))
			if items = append(items, holdings(owner, entries[:fitting], &names, at.Assets)...); fitting < len(entries) {
				return Page[Holding]{at.Height, items, l.finish(at, &bookmark{from: entries[fitting].Position, number: key[0]})}, nil
			}
		}
		start = bookmark{}
	}
	return Page[Holding]{at.Height, items, l.finish(at, next)}, nil
}
