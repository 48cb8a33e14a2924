package ledger

import (
	"math"
)

// ListOpenTrades lists the open trades that a member is a party to, oldest first, then its payouts, and then what it
// has signed that awaits approval. Of a matched trade it gives the member's own instruction. A page covers at most Limit instructions, or one trade.
func (l *Ledger) ListOpenTrades(listing Listing) (Page[OpenTrade], error) {
	at, start, err := l.resume(listing.Token)
	if err != nil {
		return Page[OpenTrade]{}, err
	}
	items, next := at.listOpen(nil, listing, start)
	return Page[OpenTrade]{at.Height, items, l.finish(at, next)}, nil
}

// afterTrades is added to a payout's number in a bookmark, since a member's payouts follow its trades.
// afterPayouts does the same for what awaits approval.
const afterTrades, afterPayouts = 2 << 62, 3 << 62

// OpenTrades returns every page of ListOpenTrades at once, and the height that they are as of.
func (l *Ledger) OpenTrades(member uint64) (uint64, []OpenTrade) {
	page, _ := l.ListOpenTrades(Listing{Member: member, Limit: math.MaxInt}) // Only a token can be wrong.
	return page.Height, page.Items
}

// listOpen uses the memory of room, which may be nil.
func (at *layer) listOpen(room []OpenTrade, listing Listing, start bookmark) ([]OpenTrade, *bookmark) {
	member, _ := at.Members.Index(listing.Member)
	isWanted := func(other uint32) bool { return listing.Only == nil || *listing.Only == at.Members.List[other].ID }
	items, next, left := at.register.List(room[:0], member, start.number, listing.Limit, isWanted)
	if next != 0 {
		return items, &bookmark{number: next}
	}
	if listing.Only == nil {
		trades := len(items)
		if items, next = at.payouts.AppendListed(items, member, max(start.number, afterTrades)-afterTrades, left); next != 0 {
			return items, &bookmark{number: afterTrades + next}
		}
		if items, next = at.users.AppendListed(items, listing.Member, max(start.number, afterPayouts)-afterPayouts, left-(len(items)-trades)); next != 0 {
			return items, &bookmark{number: afterPayouts + next}
		}
	}
	return items, nil
}
