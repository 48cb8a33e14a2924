package ledger

// search finds the page of one side of an instruction, ahead of its turn.
type search struct {
	bisection
	result *hint
}

// prefetch loads the memory that a window is going to use, and changes no result.
// Each of its loops takes one step for every instruction, so that no load in it
// depends on another and the processor waits for many at once.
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
		fetched += s.book.pages[s.page].count
	}
	for i := range searches {
		fetched += searches[i].book.pages[searches[i].page].touch()
	}
	x.ledger.scratch.fetched = fetched
}

// searchesFor aims at the bonds. An account's cash is nearly always in the same page.
func (x *execution) searchesFor(window []prepared) []search {
	searches := x.ledger.scratch.searches[:0]
	for i := range window {
		p := &window[i]
		bond := x.assets.index(p.bond)
		if seller, known := x.members.index(p.From.Member); known {
			searches = append(searches, search{x.ledger.books[seller].bisect(position{p.From.Number, bond}), &p.fromHint})
		}
		if buyer, known := x.members.index(p.To.Member); known {
			searches = append(searches, search{x.ledger.books[buyer].bisect(position{p.To.Number, bond}), &p.toHint})
		}
	}
	return searches
}
