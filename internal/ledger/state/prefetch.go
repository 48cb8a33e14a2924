package state

import "github.com/tidewater-clearing/tidewater/instruction"

// A guess is the account that Prefetch has found for one side of an instruction. It is sure if the identifier fits in a
// slot. One that was not found may yet be opened by an earlier instruction of the stride.
type guess struct {
	Party
	found bool
}

// A search finds the account and the positions of one side of an instruction, ahead of its turn.
type search struct {
	book       *Book
	name       name
	bond, cash uint32
	result     *guess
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
	for i := range searches {
		accounts := &searches[i].book.Accounts
		fetched += byte(accounts.slots[accounts.home(searches[i].name.hash)].head)
	}
	found := searches[:0]
	for _, s := range searches {
		accounts := &s.book.Accounts
		if slot := accounts.slots[accounts.candidate(accounts.home(s.name.hash), &s.name)]; !slot.isEmpty() {
			s.result.Account, s.result.found, found = slot.account(), true, append(found, s)
		}
	}
	u.scratch.fetched = fetched + touchIdentifiers(found) + u.touchPositions(found)
}

// searchesFor sets up a search for the From and the To account of each instruction.
func (u *Update) searchesFor(window []Prepared) []search {
	searches := u.scratch.searches[:0]
	var bond, cash uint32
	aim := func(account instruction.Account, result *guess) {
		member, known := u.Members.Index(account.Member)
		if *result = (guess{Party: Party{Member: member}}); known && u.Books[member].Accounts.Size() > 0 {
			searches = append(searches, search{u.Books[member], nameOf(account.ID), bond, cash, result})
		}
	}
	for i := range window {
		p := &window[i]
		bond, cash = u.indexesOf(p.Bond, p.Cash)
		aim(p.From, &p.FromGuess)
		aim(p.To, &p.ToGuess)
	}
	return searches
}

// indexesOf returns the indexes of a trade's two assets, or that of its only one twice.
func (u *Update) indexesOf(bond, cash uint64) (uint32, uint32) {
	if bond == 0 || cash == 0 {
		only := u.Assets.Index(bond | cash)
		return only, only
	}
	return u.Assets.Index(bond), u.Assets.Index(cash)
}

// PrefetchExchanges is Prefetch for at most a stride of exchanges, whose accounts are known.
func (u *Update) PrefetchExchanges(count int, exchange func(int) Exchange) {
	searches := u.scratch.searches[:0]
	for i := range count {
		e := exchange(i)
		bond, cash := u.indexesOf(e.Bond, e.Cash)
		for _, at := range [...]Place{e.Seller, e.Buyer} {
			known := &u.scratch.known[len(searches)]
			known.Account, searches = at.Account, append(searches, search{book: u.Books[at.Member], bond: bond, cash: cash, result: known})
		}
	}
	u.scratch.fetched = u.touchPositions(searches)
}

func (u *Update) touchPositions(searches []search) (fetched byte) {
	tables := u.scratch.tables[:len(searches)]
	for i := range searches {
		book, account := searches[i].book, searches[i].result.Account
		tables[i], fetched = book.table(account), fetched+book.Accounts.unsolicited[account/GroupSize]
	}
	for i, t := range tables {
		if fetched += t.touch(searches[i].bond); len(t) > listSize {
			fetched += t.touch(searches[i].cash)
		}
	}
	clear(tables) // They would keep an array alive that its book has left.
	return fetched
}

// touchIdentifiers loads the text of the identifiers that are too long for a slot.
func touchIdentifiers(searches []search) (fetched byte) {
	for i := range searches {
		if s := &searches[i]; !s.name.isWhole() {
			fetched += byte(s.book.Accounts.starts[s.result.Account/GroupSize])
		}
	}
	for i := range searches {
		if s := &searches[i]; !s.name.isWhole() {
			fetched += s.book.Accounts.touch(s.result.Account)
		}
	}
	return fetched
}
