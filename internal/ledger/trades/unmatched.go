package trades

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// unmatched finds the trades that wait for their other side. Nearly always just one has given mandatory terms, and a hash
// of those finds it. Any further ones go in a tree, which keeps a search short however many there are.
//
// Which trade is kept where depends on undone blocks and restarts, so it must never decide a match.
type unmatched struct {
	byTerms hashtable.Map[alike]
	others  btree.Set[matchKey]
	// hasPassed says that a search has taken keys out of others: see restorePassed.
	hasPassed bool
}

// alike are the trades whose mandatory terms have one hash.
type alike struct {
	first *record
	// others counts their keys in the tree.
	others int
}

// hash has two chains, which the processor works out side by side.
func (k *matchKey) hash() uint64 {
	scramble := hashtable.Scramble
	return scramble(scramble(scramble(k[0])^k[1])^k[2]) + scramble(scramble(k[3])^k[4])
}

func (u *unmatched) like(key matchKey) alike { return u.byTerms.Get(key.hash()) }

func (u *unmatched) add(t *trade) {
	hash := new(t.matchKey(t.kind)).hash()
	if like := u.byTerms.Get(hash); like.first == nil {
		u.byTerms.Set(hash, alike{t.record, like.others})
		return
	}
	for key := range t.matchKeys {
		u.change(key, u.others.Add)
	}
}

func (u *unmatched) remove(t *trade) {
	hash := new(t.matchKey(t.kind)).hash()
	like := u.byTerms.Get(hash)
	if like.first == t.record {
		u.byTerms.Set(hash, alike{nil, like.others})
	}
	if like.others > 0 {
		for key := range t.matchKeys {
			u.change(key, u.others.Remove)
		}
	}
}

// change adds a key to the tree or removes it, and keeps count.
func (u *unmatched) change(key matchKey, addOrRemove func(matchKey)) {
	like, before := u.like(key), u.others.Len()
	addOrRemove(key)
	u.byTerms.Set(key.hash(), alike{like.first, like.others + u.others.Len() - before})
}
