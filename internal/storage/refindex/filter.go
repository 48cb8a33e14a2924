package refindex

const (
	filterBitsPerEntry = 12
	filterBlockSize    = 32
)

// filter is a Bloom filter that keeps an entry's eight bits in one cache line.
// Blocks are in fingerprint order, so filling one from a run is sequential.
type filter [][filterBlockSize / 8]uint64

func newFilter(entries uint64) filter {
	return make(filter, entries*filterBitsPerEntry/(8*filterBlockSize)+1)
}

// twoBits returns a word with two bits set, or one if they coincide. The low twelve bits of choice say which.
func twoBits(choice uint64) uint64 { return 1<<(choice&63) | 1<<(choice>>6&63) }

func (f filter) add(print uint64) {
	block, choice := &f[scale(print, uint64(len(f)))], print*spreader
	block[0] |= twoBits(choice >> 16)
	block[1] |= twoBits(choice >> 28)
	block[2] |= twoBits(choice >> 40)
	block[3] |= twoBits(choice >> 52)
}

// mayHold returns false if the fingerprint is surely not in the filter. It tests all four words without a branch, so
// that the processor can wait for the cache misses of several keys at once.
func (f filter) mayHold(print uint64) bool {
	block, choice := &f[scale(print, uint64(len(f)))], print*spreader
	lacking := twoBits(choice>>16)&^block[0] | twoBits(choice>>28)&^block[1] |
		twoBits(choice>>40)&^block[2] | twoBits(choice>>52)&^block[3]
	return lacking == 0
}
