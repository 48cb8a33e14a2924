package replica

import (
	"slices"
	"sync"
)

// The readers' outlines together take about maxOutlineBytes at most, and what they have read maxFilledBytes. An outline
// is 2.5 bytes a leaf, so the outlines reach back four minutes at 50,000 leaves a second.
const maxReaders, maxOutlineBytes, maxFilledBytes = 256, 32 << 20, 48 << 20

// A readerCache keeps the readers of the blocks from which excerpts were last asked for. To open one reads the block's
// whole record, and desks' retries ask about the same blocks thousands of times a second. It serves one caller at a time.
type readerCache struct {
	mutex   sync.Mutex
	readers []*recordReader // the latest last
}

// excerpt returns some leaves of a block, and calls open if it has no reader for that. A reader that fails is dropped.
func (c *readerCache) excerpt(height uint64, indexes []int, open func() (*recordReader, error)) (_ *Excerpt, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reader, filled := c.take(height), -1
	if reader != nil {
		filled = reader.filled
	} else if reader, err = open(); err != nil {
		return nil, err
	}
	defer reader.source.Rest()
	for _, index := range indexes {
		if err := reader.include(index); err != nil {
			return nil, err
		}
	}
	if c.readers = append(c.readers, reader); reader.filled != filled {
		c.trim()
	}
	return reader.Excerpt, nil
}

func (c *readerCache) take(height uint64) *recordReader {
	for at, reader := range slices.Backward(c.readers) {
		if reader.Final.Height == height {
			c.readers = slices.Delete(c.readers, at, at+1)
			return reader
		}
	}
	return nil
}

// trim empties the older readers, and drops the oldest. It leaves the latest as it is.
func (c *readerCache) trim() {
	var outlines, filled int
	for at, reader := range slices.Backward(c.readers) {
		outlines, filled = outlines+reader.outlineSize(), filled+reader.filled
		switch age := len(c.readers) - 1 - at; {
		case age == 0:
		case age >= maxReaders || outlines > maxOutlineBytes:
			c.readers = slices.Delete(c.readers, 0, at+1)
			return
		case filled > maxFilledBytes && reader.filled > 0:
			reader.empty()
		}
	}
}
