// Package hashqueue works out the SHA-256 of many short messages together. The digests are those of crypto/sha256.
//
// One message keeps a processor waiting on itself, since each round needs the one before. With AVX-512, sixteen of the
// same length go through the rounds side by side, in under half the time each. With only the SHA extensions, two do.
// Elsewhere they are hashed one by one. journal/hot-path.md has the figures, and why no library does this for us.
package hashqueue

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	lanes     = 16
	blockSize = sha256.BlockSize
	// leastPadding is the marker's byte and the length's eight.
	leastPadding = 9
	// mostBlocks is the length of the longest message that is queued. Nearly all instructions and outcomes are within it.
	mostBlocks = 4
	// fewestTogether is how many messages it takes for all the lanes to cost less than hashing each alone.
	fewestTogether = 4
)

// A Digest is a SHA-256.
type Digest = [sha256.Size]byte

// A Queue holds messages until there are enough of one length. It is not safe for concurrent use.
type Queue struct {
	byBlocks [mostBlocks]rack
	// long is the last message that no rack takes. It has yet to be hashed if it has a longDigest.
	long       []byte
	longDigest *Digest
}

// A rack has messages that take the same number of blocks, each with its padding.
type rack struct {
	messages [lanes]message
	sizes    [lanes]int
	digests  [lanes]*Digest
	count    int
}

type message = [mostBlocks * blockSize]byte

var queues = sync.Pool{New: func() any { return new(Queue) }}

// New returns an empty queue. Close it.
func New() *Queue { return queues.Get().(*Queue) }

// Close flushes the queue, which must not be used again.
func (q *Queue) Close() {
	q.Flush()
	queues.Put(q)
}

// Add returns room for a message of some size, which the caller must fill before it uses the queue again. The digest is
// written at any time from then until the next Flush returns.
func (q *Queue) Add(digest *Digest, size int) []byte {
	blocks := (size + leastPadding + blockSize - 1) / blockSize
	if blocks > mostBlocks {
		q.hashLong()
		q.long, q.longDigest = slices.Grow(q.long[:0], size)[:size], digest
		return q.long
	}
	r := &q.byBlocks[blocks-1]
	if r.count == lanes {
		r.hash(blocks)
	}
	padded := r.messages[r.count][:blocks*blockSize]
	*(*[blockSize]byte)(padded[len(padded)-blockSize:]) = [blockSize]byte{}
	binary.LittleEndian.PutUint64(padded[size:], 0x80)
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(size))
	r.sizes[r.count], r.digests[r.count] = size, digest
	r.count++
	return padded[:size:size]
}

func (q *Queue) hashLong() {
	if q.longDigest != nil {
		*q.longDigest, q.longDigest = sha256.Sum256(q.long), nil
	}
}

// Flush writes the digests of all the messages so far.
func (q *Queue) Flush() {
	q.hashLong()
	for i := range q.byBlocks {
		if r := &q.byBlocks[i]; r.count > 0 {
			r.hash(i + 1)
		}
	}
}

func (r *rack) hash(blocks int) {
	switch {
	case hasLanes && r.count >= fewestTogether:
		var digests [lanes][blockSize]byte
		hashLanes(&digests, &r.messages, blocks)
		for lane, digest := range r.digests[:r.count] {
			*digest = Digest(digests[lane][:])
		}
	case hasPairs:
		for lane := 0; lane < r.count; lane += 2 {
			other := min(lane+1, r.count-1) // One that is left over pairs with itself.
			hashPair(r.digests[lane], r.digests[other], &r.messages[lane], &r.messages[other], blocks)
		}
	default:
		for lane, digest := range r.digests[:r.count] {
			*digest = sha256.Sum256(r.messages[lane][:r.sizes[lane]])
		}
	}
	r.count, r.digests = 0, [lanes]*Digest{}
}
