package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// search finds the account and the page of one side of an instruction, ahead of its turn.
type search struct {
	bisection
	book   *book
	hash   uint64 // of the account's identifier
	result *guess
}

// prefetch brings the memory that a stride will use into the cache, and changes no
// result. Each loop takes one step for every instruction. So no load in a loop
// depends on another, and the processor can wait for many of them at once.
func (x *execution) prefetch(window []prepared) {
	var fetched byte
	if indexes := &x.assets.indexes; indexes.used > 0 {
		for i := range window {
			fetched += byte(indexes.slots[indexes.home(window[i].bond)].value)
		}
	}
	searches := x.searchesFor(window)
	fetched += guessAccounts(searches)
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
		s.result.hint.page = s.page
		fetched += s.book.page(&s.index[s.page]).touch()
	}
	x.ledger.scratch.fetched = fetched
}

// searchesFor aims at the bonds. An account's cash is nearly always in the same page.
func (x *execution) searchesFor(window []prepared) []search {
	searches := x.ledger.scratch.searches[:0]
	aim := func(account instruction.Account, bond uint32, result *guess) {
		if member, known := x.members.index(account.Member); known && x.ledger.books[member].accounts.size() > 0 {
			book := x.ledger.books[member]
			searches = append(searches, search{book.bisect(position{asset: bond}), book, hashID(account.ID), result})
		}
	}
	for i := range window {
		p := &window[i]
		bond := x.assets.index(p.bond)
		aim(p.From, bond, &p.fromGuess)
		aim(p.To, bond, &p.toGuess)
	}
	return searches
}

// guessAccounts takes each account to be the first whose slot has the right bits of the hash.
func guessAccounts(searches []search) (fetched byte) {
	for i := range searches {
		accounts := &searches[i].book.accounts
		fetched += byte(accounts.slots[accounts.home(searches[i].hash)])
	}
	for i := range searches {
		s, accounts := &searches[i], &searches[i].book.accounts
		found := accounts.accountIn(accounts.candidate(accounts.home(s.hash), s.hash))
		s.wanted.account = min(found, uint64(accounts.size()-1))
		s.result.account = s.wanted.account
	}
	for i := range searches {
		fetched += byte(searches[i].book.accounts.starts[searches[i].wanted.account/groupSize])
	}
	for i := range searches {
		accounts := &searches[i].book.accounts
		fetched += accounts.text[accounts.starts[searches[i].wanted.account/groupSize]]
	}
	return fetched
}
