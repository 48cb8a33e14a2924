package ledger

import (
	"math/bits"
	"sync/atomic"

	"github.com/google/btree"
)

// A sieve is a Bloom filter in front of one of the register's trees. Every transfer asks whether its ref
// is open, and whether a trade lacks what it credits. The answer is nearly always no, which
// takes the tree a dozen cache misses and the sieve one.
//
// Keys are never taken out, so all versions of a tree can share one sieve, and undoing a block leaves it
// true. Once it is full, the newest version makes itself another. What it lets through differs between
// validators, and must only ever cost time.
type sieve struct {
	// words are atomic since desks' questions read them while a block is executed.
	words []atomic.Uint64
	// room is how many more keys it takes.
	room int
}

// keysPerWord lets about one absent key in a hundred through a full sieve.
const keysPerWord = 4

// newSieve has room for a tree's entries, and for as many again.
func newSieve(entries int) *sieve {
	words := 2*entries/keysPerWord + 1
	return &sieve{words: make([]atomic.Uint64, words), room: words * keysPerWord}
}

func (s *sieve) place(key uint64) (word *atomic.Uint64, mask uint64) {
	hash := scramble(key)
	home, _ := bits.Mul64(hash, uint64(len(s.words)))
	return &s.words[home], 1<<(hash>>8&63) | 1<<(hash>>14&63) | 1<<(hash>>20&63)
}

func (s *sieve) mayHold(key uint64) bool {
	word, mask := s.place(key)
	return word.Load()&mask == mask
}

func (s *sieve) add(key uint64) {
	if word, mask := s.place(key); word.Or(mask)&mask != mask {
		s.room--
	}
}

// sift notes an entry that has just joined a tree, and returns the tree's sieve from now on.
func sift[Entry interface{ sieveKey() uint64 }](s *sieve, tree *btree.BTreeG[Entry], joined Entry) *sieve {
	if s.room > 0 {
		s.add(joined.sieveKey())
		return s
	}
	fresh := newSieve(tree.Len())
	tree.Ascend(func(entry Entry) bool {
		fresh.add(entry.sieveKey())
		return true
	})
	return fresh
}
