package replica

import "slices"

const (
	// The readers together hold about maxReaderBytes at most. That is half a minute of blocks at 15,000 transfers a second.
	maxReaders, maxReaderBytes = 16, 64 << 20
	// groupBytes is what a group's leaves and tree take, without their bodies.
	groupBytes = groupSize * 112
)

// A readerCache keeps the readers of the blocks from which excerpts were last asked for, the latest last. To open one
// takes milliseconds, and desks' retries ask about the same few blocks hundreds of times a second.
type readerCache []*recordReader

func (c readerCache) find(height uint64) *recordReader {
	if at := slices.IndexFunc(c, func(r *recordReader) bool { return r.Final.Height == height }); at >= 0 {
		return c[at]
	}
	return nil
}

func (c *readerCache) keep(latest *recordReader) {
	all, size := append(slices.DeleteFunc(*c, func(r *recordReader) bool { return r == latest }), latest), 0
	for _, r := range all {
		size += r.size
	}
	for len(all) > maxReaders || len(all) > 1 && size > maxReaderBytes {
		size -= all[0].size
		all = slices.Delete(all, 0, 1)
	}
	*c = all
}
