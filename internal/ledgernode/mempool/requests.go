package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// answerTime is how long an answer is awaited at least. It is far above what the queues on its way can add up to.
	answerTime = 30 * time.Second
	// maxAwaited bounds the answers that are awaited from one relay.
	maxAwaited = 16 * maxDigests
)

// requests asks for batches, and remembers whom it has asked, so that an answer that comes late is not held against them.
type requests struct {
	*surroundings
	// awaited counts the answers that each relay owes, by digest or by slot: since turnedAt, and in the time before that.
	awaited  [2]map[stake.Index]map[request]int
	turnedAt time.Time
}

type request struct {
	digest chain.Hash
	slot   Slot
}

func (r *requests) askForDigests(from stake.Index, kind kind, digests []chain.Hash) {
	for _, digest := range digests {
		r.await(from, request{digest, noSlot})
	}
	for some := range slices.Chunk(digests, maxDigests) {
		r.send(from, message{kind: kind, digests: some})
	}
}

// askForSlots takes slots in rising order, which may be none. On congested links it waits until a block names them.
func (r *requests) askForSlots(from stake.Index, slots []Slot) {
	if len(slots) > 0 && r.isCongested() {
		return
	}
	for _, slot := range slots {
		r.await(from, request{slot: slot})
	}
	if len(slots) > 0 {
		r.send(from, message{kind: kindRequest, slots: slots})
	}
}

func (r *requests) await(from stake.Index, what request) {
	if r.now.Sub(r.turnedAt) >= answerTime {
		r.awaited, r.turnedAt = [2]map[stake.Index]map[request]int{{}, r.awaited[0]}, r.now
	}
	if r.awaited[0][from] == nil {
		r.awaited[0][from] = map[request]int{}
	}
	if len(r.awaited[0][from]) < maxAwaited {
		r.awaited[0][from][what]++
	}
}

// answered reports whether a relay has been asked for a batch. Each request stands for one answer.
func (r *requests) answered(from stake.Index, b *Batch) bool {
	for _, what := range []request{{b.Digest, noSlot}, {slot: b.claimedSlot()}} {
		for _, all := range r.awaited {
			if owed := all[from]; owed[what] > 0 {
				if owed[what]--; owed[what] == 0 {
					delete(owed, what)
				}
				return true
			}
		}
	}
	return false
}
