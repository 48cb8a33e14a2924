package record

import (
	"maps"
	"slices"
	"sync"
)

// SortByBlock sorts entries by the height of their block, and those of one block as compare has it. One block's entries
// fit in a core's cache, so this is several times as quick as one sort of millions, and it uses every core.
func SortByBlock[Entry any](entries []Entry, heightOf func(Entry) uint64, compare func(a, b Entry) int) {
	blocks := map[uint64][]Entry{}
	for _, entry := range entries {
		height := heightOf(entry)
		blocks[height] = append(blocks[height], entry)
	}
	var sorting sync.WaitGroup
	for _, height := range slices.Sorted(maps.Keys(blocks)) {
		block := entries[:copy(entries, blocks[height])]
		entries = entries[len(block):]
		sorting.Go(func() { slices.SortFunc(block, compare) })
	}
	sorting.Wait()
}
