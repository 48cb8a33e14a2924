package ledger

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

// search finds the account and the page of one side of an instruction, ahead of its turn.
type search struct {
	bisection
	book *book
	hash uint64 // of the account's identifier
	// account and hint are where the results go.
	account *uint64
	hint    *hint
}

// prefetch brings the memory that a stride will use into the cache, and changes no
// result. Each loop takes one step for every instruction. So no load in a loop
// depends on another, and the processor can wait for many of them at once.
func (x *execution) prefetch(window []prepared) {
	fetched := x.prefetchRefs(window)
	if indexes := &x.assets.indexes; indexes.used > 0 {
		for i := range window {
			fetched += byte(indexes.slots[indexes.home(window[i].bond)].value)
		}
	}
	searches := x.searchesFor(window)
	fetched += guessAccounts(searches)
	x.ledger.scratch.fetched = fetched + findPages(searches) + x.prefetchCredits(window)
}

// prefetchRefs loads each ref's slots in two hash tables: that of open trades, and that of its sender's used refs.
func (x *execution) prefetchRefs(window []prepared) (fetched byte) {
	open := x.register.byRef
	for i := range window {
		at, _ := open.home(window[i].key)
		fetched += byte(open.slots[at])
	}
	return fetched + x.refs.Prefetch(len(window), func(i int) refs.Name { return window[i].name() })
}

// prefetchCredits loads what noteCredit will ask about the buyer's bonds and the seller's cash.
func (x *execution) prefetchCredits(window []prepared) (fetched byte) {
	lacked := &x.queues.lacked
	for i := 0; i < len(window) && x.queues.short.size > 0; i++ {
		p := &window[i]
		bond, _ := lacked.place(positionKey{p.toGuess.party, p.bond}.words().hash())
		cash, _ := lacked.place(positionKey{p.fromGuess.party, p.cash}.words().hash())
		fetched += byte(*bond + *cash)
	}
	return fetched
}

// prefetchTrades is prefetch for at most a stride of open trades. It notes where each one's positions are.
func (x *execution) prefetchTrades(trades []*trade, near []hints) {
	searches := x.ledger.scratch.searches[:0]
	for i, t := range trades {
		asset := x.assets.index(cmp.Or(t.bond, t.cash))
		seller, buyer := x.ledger.books[t.seller.member], x.ledger.books[t.buyer.member]
		searches = append(searches,
			search{bisection: seller.bisect(position{t.seller.account, asset}), book: seller, hint: &near[i].seller},
			search{bisection: buyer.bisect(position{t.buyer.account, asset}), book: buyer, hint: &near[i].buyer})
	}
	x.ledger.scratch.fetched = findPages(searches)
}

func findPages(searches []search) (fetched byte) {
	longest := 0
	for i := range searches {
		longest = max(longest, searches[i].rest)
	}
	for ; longest > 1; longest -= longest / 2 {
		for i := range searches {
			searches[i].step()
		}
	}
	for i := range searches {
		s := &searches[i]
		s.hint.page = s.page
		fetched += s.book.page(&s.index[s.page]).touch()
	}
	return fetched
}

// searchesFor sets up a search for the From and the To account of each instruction. Each looks for the position in the
// bond, or in the currency if there is no bond. An account's cash is in the same page as its bonds, unless the account
// has very many positions.
func (x *execution) searchesFor(window []prepared) []search {
	searches := x.ledger.scratch.searches[:0]
	aim := func(account instruction.Account, asset uint32, result *guess) {
		if member, known := x.members.index(account.Member); known && x.ledger.books[member].accounts.size() > 0 {
			book := x.ledger.books[member]
			searches = append(searches, search{book.bisect(position{asset: asset}), book, hashID(account.ID), &result.account, &result.hint})
			result.member = member
		}
	}
	for i := range window {
		p := &window[i]
		asset := x.assets.index(cmp.Or(p.bond, p.cash))
		aim(p.From, asset, &p.fromGuess)
		aim(p.To, asset, &p.toGuess)
	}
	return searches
}

// guessAccounts guesses each search's account number, by taking the first slot that has the right eight bits of the
// hash. It doesn't compare identifiers, so a guess may be wrong.
func guessAccounts(searches []search) (fetched byte) {
	for i := range searches {
		accounts := &searches[i].book.accounts
		fetched += byte(accounts.slots[accounts.home(searches[i].hash)])
	}
	for i := range searches {
		s, accounts := &searches[i], &searches[i].book.accounts
		found := accounts.accountIn(accounts.candidate(accounts.home(s.hash), s.hash))
		s.wanted.account = min(found, uint64(accounts.size()-1))
		*s.account = s.wanted.account
	}
	for i := range searches {
		accounts, group := &searches[i].book.accounts, searches[i].wanted.account/groupSize
		fetched += byte(accounts.starts[group]) + accounts.unsolicited[group]
	}
	for i := range searches {
		fetched += searches[i].book.accounts.touch(searches[i].wanted.account)
	}
	return fetched
}
