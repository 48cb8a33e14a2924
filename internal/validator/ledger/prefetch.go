package ledger

import "github.com/tidewater-clearing/tidewater/instruction"

// search finds the page of one side of an instruction, ahead of its turn.
type search struct {
	bisection
	book   *book
	result *hint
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
		s.result.page = s.page
		fetched += s.book.page(&s.index[s.page]).touch()
	}
	x.ledger.scratch.fetched = fetched
}

// searchesFor aims at the bonds. An account's cash is nearly always in the same page.
func (x *execution) searchesFor(window []prepared) []search {
	searches := x.ledger.scratch.searches[:0]
	aim := func(account instruction.Account, bond uint32, result *hint) {
		if member, known := x.members.index(account.Member); known {
			book := x.ledger.books[member]
			searches = append(searches, search{book.bisect(position{account.Number, bond}), book, result})
		}
	}
	for i := range window {
		p := &window[i]
		bond := x.assets.index(p.bond)
		aim(p.From, bond, &p.fromHint)
		aim(p.To, bond, &p.toHint)
	}
	return searches
}
