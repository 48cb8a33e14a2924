package hashtable

import "slices"

// An Index gives keys their numbers. It finds a low key, as most members' are, without hashing it.
type Index struct {
	// low has the numbers plus one, by key.
	low  []uint32
	high Table
}

const lowKeys = 1 << 14

// None is the number of a key that has none.
const None = 1<<32 - 1

// Get returns a key's number, or None.
func (x *Index) Get(key uint64) uint32 {
	if key < uint64(len(x.low)) {
		return x.low[key] - 1
	}
	return x.getHigh(key)
}

//go:noinline
func (x *Index) getHigh(key uint64) uint32 { return uint32(x.high.Get(key)) - 1 }

func (x *Index) Set(key uint64, number uint32) {
	if key >= lowKeys {
		x.high.Set(key, uint64(number)+1)
		return
	}
	x.low = append(x.low, make([]uint32, max(int(key)+1-len(x.low), 0))...)
	x.low[key] = number + 1
}

func (x *Index) Clone() Index { return Index{slices.Clone(x.low), x.high.Clone()} }
