package replica

import (
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// maxQueuedRefs take 32 MB. They last for 40 s at 25,000 transfers a second.
const maxQueuedRefs, maxQueuedBlocks = 1 << 20, 1 << 12

// A refsQueue has the refs of the newest final blocks, until an archive has indexed them. To work a block's refs out again
// takes three times as long as to index them, just when the machine is too busy to keep up. It is safe for concurrent use.
type refsQueue struct {
	mutex sync.Mutex
	// blocks are of the heights in a row from first on.
	first  uint64
	blocks [][]ledger.Ref
	count  int
}

// add takes the next final block. The oldest make room for it.
func (q *refsQueue) add(height uint64, refs []ledger.Ref) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if height != q.first+uint64(len(q.blocks)) {
		q.first, q.blocks, q.count = height, nil, 0
	}
	q.blocks, q.count = append(q.blocks, refs), q.count+len(refs)
	for q.count > maxQueuedRefs && len(q.blocks) > 1 || len(q.blocks) > maxQueuedBlocks {
		q.dropFirst()
	}
}

// hasRoom reports whether the index can wait for a few more large blocks, without losing any from the queue.
func (q *refsQueue) hasRoom() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.count < maxQueuedRefs/2 && len(q.blocks) < maxQueuedBlocks/2
}

func (q *refsQueue) dropFirst() {
	q.count, q.blocks[0] = q.count-len(q.blocks[0]), nil
	q.first, q.blocks = q.first+1, q.blocks[1:]
}

// from drops the blocks below a height, and returns that height's refs if it has them.
func (q *refsQueue) from(height uint64) (_ []ledger.Ref, queued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.blocks) > 0 && q.first < height {
		q.dropFirst()
	}
	if len(q.blocks) == 0 || q.first != height {
		return nil, false
	}
	return q.blocks[0], true
}
