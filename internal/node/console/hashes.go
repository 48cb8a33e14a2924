package console

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// maxIndexed is how many blocks can be found by their hashes. It is a day of heights, which is as long as a relay
// keeps blocks by default.
const maxIndexed = 86_400

// A hashIndex leads from the start of a hash to a height. It is only in memory, so it knows which heights it has: those
// from before a restart, or that were fetched in bulk, are read from the disk when a search first needs them.
type hashIndex struct {
	mutex sync.Mutex
	// prefixes are those of the heights from lowest on, without a gap.
	lowest   uint64
	prefixes []uint32
}

func prefixOf(hash chain.Hash) uint32 { return binary.BigEndian.Uint32(hash[:]) }

// addNewest forgets all that it has if there would be a gap.
func (x *hashIndex) addNewest(height uint64, hash chain.Hash) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if height != x.lowest+uint64(len(x.prefixes)) {
		x.lowest, x.prefixes = height, nil
	}
	if len(x.prefixes) == maxIndexed {
		x.lowest, x.prefixes = x.lowest+1, x.prefixes[1:]
	}
	x.prefixes = append(x.prefixes, prefixOf(hash))
}

// extend reads up to so many blocks below the lowest. It reports whether there may be more to read.
func (x *hashIndex) extend(count int, read func(height uint64) (chain.FinalBlock, bool)) (more bool) {
	lowest, highest := x.span()
	var older []uint32 // the highest first
	for height := lowest - 1; len(older) < count && lowest > 0 && height > 0 && highest-height < maxIndexed; height-- {
		block, found := read(height)
		if !found {
			break
		}
		older = append(older, prefixOf(block.Hash()))
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(older) > 0 && x.lowest == lowest && len(older)+len(x.prefixes) <= maxIndexed {
		slices.Reverse(older)
		x.lowest, x.prefixes = lowest-uint64(len(older)), append(older, x.prefixes...)
	}
	return len(older) == count
}

// span returns zeros if the index is empty.
func (x *hashIndex) span() (lowest, highest uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.lowest, max(x.lowest+uint64(len(x.prefixes)), 1) - 1
}

func (x *hashIndex) heightsWith(prefix uint32) (heights []uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i, each := range x.prefixes {
		if each == prefix {
			heights = append(heights, x.lowest+uint64(i))
		}
	}
	return heights
}
