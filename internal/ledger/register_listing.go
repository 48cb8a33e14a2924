package ledger

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// ListOpenTrades lists the open trades that a member is a party to, oldest first, then its payouts, and then what it
// has signed that awaits approval. Of a matched trade it gives the member's own instruction. A page covers at most Limit instructions, or one trade.
// With Refs there is only one page.
func (l *Ledger) ListOpenTrades(listing Listing) (Page[OpenTrade], error) {
	at, start, err := l.resumeTrades(listing.Member, listing.Token)
	if err != nil {
		return Page[OpenTrade]{}, err
	}
	if len(listing.Refs) > 0 {
		return Page[OpenTrade]{Height: at.Height, Items: l.nameCash(at, listing.Member, at.listNamed(listing))}, nil
	}
	items, next := at.listOpen(nil, listing, start)
	if l.nameCash(at, listing.Member, items); next == nil {
		return Page[OpenTrade]{Height: at.Height, Items: items}, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.listed.keep(at, listing.Member, l.layers[l.final].instant())
	return Page[OpenTrade]{at.Height, items, next.token(at.Height)}, nil
}

// nameCash gives items the names of their cash accounts. Desks compare nodes' pages, so all nodes begin to do that at once,
// with protocol version 4.
func (l *Ledger) nameCash(at *registry, member uint64, items []OpenTrade) []OpenTrade {
	if at.amendments.Epoch.Version < genesis.Version4 || !slices.ContainsFunc(items, func(t OpenTrade) bool { return t.Cash[0]|t.Cash[1] != 0 }) {
		return items
	}
	index, _ := at.Members.Index(member)
	l.mutex.Lock()
	names := l.store.Books[index].Accounts.Names()
	l.mutex.Unlock()
	for i := range items {
		items[i].FromCash, items[i].ToCash = items[i].Cash[0].Name(&names), items[i].Cash[1].Name(&names)
	}
	return items
}

func (l *Ledger) resumeTrades(member uint64, token []byte) (*registry, bookmark, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(token) == 0 {
		return new(l.layers[l.final].registry), bookmark{}, nil
	}
	height, start, err := readToken(token)
	at := l.listed.find(member, height)
	if err == nil && at == nil {
		err = ErrListingExpired
	}
	return at, start, err
}

// afterTrades is added to a payout's number in a bookmark, since a member's payouts follow its trades.
// afterPayouts does the same for what awaits approval.
const afterTrades, afterPayouts = 2 << 62, 3 << 62

// OpenTrades returns every page of ListOpenTrades at once, and the height that they are as of.
func (l *Ledger) OpenTrades(member uint64) (uint64, []OpenTrade) {
	page, _ := l.ListOpenTrades(Listing{Member: member, Limit: math.MaxInt}) // Only a token can be wrong.
	return page.Height, page.Items
}

func (r *registry) wants(listing Listing) func(other uint32) bool {
	return func(other uint32) bool { return listing.Only == nil || *listing.Only == r.Members.List[other].ID }
}

// listOpen uses the memory of room, which may be nil.
func (r *registry) listOpen(room []OpenTrade, listing Listing, start bookmark) ([]OpenTrade, *bookmark) {
	member, _ := r.Members.Index(listing.Member)
	items, next, left := r.register.List(room[:0], member, start.number, listing.Limit, r.wants(listing))
	if next != 0 {
		return items, &bookmark{number: next}
	}
	if listing.Only == nil {
		trades := len(items)
		if items, next = r.payouts.AppendListed(items, member, max(start.number, afterTrades)-afterTrades, left); next != 0 {
			return items, &bookmark{number: afterTrades + next}
		}
		if items, next = r.users.AppendListed(items, listing.Member, max(start.number, afterPayouts)-afterPayouts, left-(len(items)-trades)); next != 0 {
			return items, &bookmark{number: afterPayouts + next}
		}
	}
	return items, nil
}

// listNamed tries each ref under each sender, so its time doesn't depend on the size of the member's book.
func (r *registry) listNamed(listing Listing) (items []OpenTrade) {
	member, _ := r.Members.Index(listing.Member)
	var keys []instruction.RefKey
	for _, ref := range listing.Refs {
		for i := range r.Members.List {
			if key := instruction.KeyOfRef(r.Members.List[i].ID, ref); r.openUnder(key) != nil {
				keys = append(keys, key)
			}
		}
	}
	items = r.register.ListNamed(member, keys, r.wants(listing))
	if listing.Only == nil { // A member has few of these.
		items, _ = r.payouts.AppendListed(items, member, 0, math.MaxInt)
		items, _ = r.users.AppendListed(items, listing.Member, 0, math.MaxInt)
	}
	return slices.DeleteFunc(items, func(item OpenTrade) bool {
		_, ref := instruction.NameOf(item.Body)
		return !slices.Contains(listing.Refs, ref)
	})
}
