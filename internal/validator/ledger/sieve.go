package ledger

import "math/bits"

// A sieve is a Bloom filter. Every transfer asks whether a trade lacks what it credits. The
// answer is nearly always no, which takes a tree a dozen cache misses and the sieve one.
//
// Keys are never taken out, so once it is full another is made. What it lets through
// differs between validators, and must only ever cost time. The zero value is empty, and has no room.
type sieve struct {
	words []uint64
	// room is how many more keys it takes.
	room int
}

// keysPerWord lets about one absent key in a hundred through a full sieve.
const keysPerWord = 4

// newSieve has room for so many keys, and for as many again.
func newSieve(keys int) sieve {
	words := 2*keys/keysPerWord + 1
	return sieve{words: make([]uint64, words), room: words * keysPerWord}
}

func (s *sieve) place(hash uint64) (word *uint64, mask uint64) {
	home, _ := bits.Mul64(hash, uint64(len(s.words)))
	return &s.words[home], 1<<(hash>>8&63) | 1<<(hash>>14&63) | 1<<(hash>>20&63)
}

func (s *sieve) mayHold(hash uint64) bool {
	if s.words == nil {
		return false
	}
	word, mask := s.place(hash)
	return *word&mask == mask
}

func (s *sieve) add(hash uint64) {
	if word, mask := s.place(hash); *word&mask != mask {
		*word |= mask
		s.room--
	}
}
