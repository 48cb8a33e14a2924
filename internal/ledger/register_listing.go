package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// An OpenTrade is an open instruction, and how its trade stands.
type OpenTrade struct {
	Body []byte
	// Step is why the trade is open: Unmatched, AwaitingDate, OnHold, AwaitingSecurities or AwaitingCash. A payout may
	// be Paying.
	Step     instruction.Outcome
	Progress instruction.Progress
	// Lapse is the last block time at which the trade is open. It may change if an unmatched trade is matched.
	Lapse int64
}

// ListOpenTrades lists the open trades that a member is a party to, oldest first, and then its payouts. Of a matched
// trade it gives the member's own instruction. A page covers at most Limit instructions, or one trade.
func (l *Ledger) ListOpenTrades(listing Listing) (Page[OpenTrade], error) {
	at, start, err := l.resume(listing.Token)
	if err != nil {
		return Page[OpenTrade]{}, err
	}
	var items []OpenTrade
	var next *bookmark
	member, _ := at.members.index(listing.Member)
	left := listing.Limit
	for t := range at.register.tradesOf(member, start.number) {
		if left < len(t.instructions()) && left < listing.Limit {
			next = &bookmark{number: t.number}
			break
		}
		left -= len(t.instructions())
		if other := t.members[0] ^ t.members[1] ^ member; listing.Only == nil || *listing.Only == at.members.list[other].id {
			items = t.appendListed(items, member)
		}
	}
	if next == nil && listing.Only == nil {
		items, next = at.payouts.appendListed(items, member, start, left)
	}
	return Page[OpenTrade]{at.height, items, l.finish(at, next)}, nil
}

// afterTrades is added to a payout's number in a bookmark, since a member's payouts follow its trades.
const afterTrades = 1 << 63

func (all *payouts) appendListed(items []OpenTrade, member uint32, start bookmark, room int) ([]OpenTrade, *bookmark) {
	for i, p := range all.where(func(p *payout) bool { return p.payer.member == member && afterTrades+p.number >= start.number }) {
		if i >= room {
			return items, &bookmark{number: afterTrades + p.number}
		}
		items = append(items, OpenTrade{Body: p.body, Step: p.step, Lapse: p.lapse})
	}
	return items, nil
}

func (t *trade) appendListed(items []OpenTrade, member uint32) []OpenTrade {
	for _, open := range t.instructions() {
		if open.sender == member || !t.matched {
			items = append(items, OpenTrade{open.body, t.step, t.progress(), t.lapse})
		}
	}
	return items
}

// OpenTrades returns every page of ListOpenTrades at once, and the height that they are as of.
func (l *Ledger) OpenTrades(member uint64) (uint64, []OpenTrade) {
	page, _ := l.ListOpenTrades(Listing{Member: member, Limit: math.MaxInt}) // Only a token can be wrong.
	return page.Height, page.Items
}
