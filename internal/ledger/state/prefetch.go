package state

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// search finds the account and the page of one side of an instruction, ahead of its turn.
type search struct {
	bisection
	book *Book
	hash uint64 // of the account's identifier
	// account and hint are where the results go.
	account *uint64
	hint    *Hint
}

// Prefetch brings the memory that a stride will use into the cache, and changes no
// result. Each loop takes one step for every instruction. So no load in a loop
// depends on another, and the processor can wait for many of them at once.
func (u *Update) Prefetch(window []Prepared) {
	var fetched byte
	for i := range window {
		fetched += u.Assets.indexes.Touch(window[i].Bond)
	}
	searches := u.searchesFor(window)
	fetched += guessAccounts(searches)
	u.scratch.fetched = fetched + findPages(searches)
}

// PrefetchPlaces is prefetch for at most two strides of places. It sets their hints.
func (u *Update) PrefetchPlaces(places []Place) {
	searches := u.scratch.searches[:0]
	for i := range places {
		book := u.Books[places[i].Member]
		searches = append(searches, search{bisection: book.bisect(places[i].Position), book: book, hint: &places[i].Hint})
	}
	u.scratch.fetched = findPages(searches)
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
func (u *Update) searchesFor(window []Prepared) []search {
	searches := u.scratch.searches[:0]
	aim := func(account instruction.Account, asset uint32, result *guess) {
		if member, known := u.Members.Index(account.Member); known && u.Books[member].Accounts.Size() > 0 {
			book := u.Books[member]
			searches = append(searches, search{book.bisect(Position{Asset: asset}), book, hashID(account.ID), &result.Account, &result.hint})
			result.Member = member
		}
	}
	for i := range window {
		p := &window[i]
		asset := u.Assets.Index(cmp.Or(p.Bond, p.Cash))
		aim(p.From, asset, &p.FromGuess)
		aim(p.To, asset, &p.ToGuess)
	}
	return searches
}

// guessAccounts guesses each search's account number, by taking the first slot that has the right eight bits of the
// hash. It doesn't compare identifiers, so a guess may be wrong.
func guessAccounts(searches []search) (fetched byte) {
	for i := range searches {
		accounts := &searches[i].book.Accounts
		fetched += byte(accounts.slots[accounts.home(searches[i].hash)])
	}
	for i := range searches {
		s, accounts := &searches[i], &searches[i].book.Accounts
		found := accounts.accountIn(accounts.candidate(accounts.home(s.hash), s.hash))
		s.wanted.Account = min(found, uint64(accounts.Size()-1))
		*s.account = s.wanted.Account
	}
	for i := range searches {
		accounts, group := &searches[i].book.Accounts, searches[i].wanted.Account/GroupSize
		fetched += byte(accounts.starts[group]) + accounts.unsolicited[group]
	}
	for i := range searches {
		fetched += searches[i].book.Accounts.touch(searches[i].wanted.Account)
	}
	return fetched
}
