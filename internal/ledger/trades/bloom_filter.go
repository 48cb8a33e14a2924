package trades

import (
	"math/bits"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// A bloomFilter tells quickly that a key is not in a set. Every transfer asks whether some short trade is waiting for
// the position that it credits. The answer is nearly always no, which takes a tree a dozen cache misses, and the filter
// one: each key sets three bits of a single word.
//
// Keys are never taken out, so a full filter is replaced by a new one. False positives differ between validators, and
// must only ever cost time. The zero value is empty, and has no room.
type bloomFilter struct {
	words []uint64
	// room is how many more keys it takes.
	room int
}

// keysPerWord lets about one absent key in a hundred through a full filter.
const keysPerWord = 4

// newBloomFilter returns a filter with room for twice the given number of keys.
func newBloomFilter(keys int) bloomFilter {
	words := 2*keys/keysPerWord + 1
	return bloomFilter{words: make([]uint64, words), room: words * keysPerWord}
}

func (f *bloomFilter) place(hash uint64) (word *uint64, mask uint64) {
	home, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[home], 1<<(hash>>8&63) | 1<<(hash>>14&63) | 1<<(hash>>20&63)
}

func (f *bloomFilter) mayHold(hash uint64) bool {
	if f.words == nil {
		return false
	}
	word, mask := f.place(hash)
	return *word&mask == mask
}

func (f *bloomFilter) add(hash uint64) {
	if word, mask := f.place(hash); *word&mask != mask {
		*word |= mask
		f.room--
	}
}

func (f *bloomFilter) prefetch(hash uint64) {
	if f.words != nil {
		word, _ := f.place(hash)
		prefetch.Start(word)
	}
}
