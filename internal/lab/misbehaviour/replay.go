package misbehaviour

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

const (
	// maxHoard bounds the instructions that an attacker keeps.
	maxHoard = 1 << 16
	// replayedBatches full ones are sent each second by all attackers together: some 80,000 instructions.
	replayedBatches = 100
)

// A hoard is members' instructions, soundly signed, that an attacker has seen in batches.
type hoard struct {
	mutex        sync.Mutex
	instructions [][]byte
}

func (h *hoard) add(encodedBatch []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if batch, err := mempool.Decode(encodedBatch); err == nil && len(h.instructions) < maxHoard {
		h.instructions = append(h.instructions, batch.Whole()...)
	}
}

func (a *attacker) hoardInstructions(_ stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	if channel == peer.Batch && isKind(payload, batchItself) {
		a.hoard.add(payload[1:])
	}
	return true
}

// oldest returns nil if the hoard is empty.
func (h *hoard) oldest() []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.instructions) == 0 {
		return nil
	}
	return h.instructions[0]
}

// draw returns enough to fill a batch, or nothing if the hoard is empty.
func (h *hoard) draw() (drawn [][]byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for size := 0; len(h.instructions) > 0 && size < mempool.MaxSize*15/16; {
		one := h.instructions[rand.IntN(len(h.instructions))]
		drawn, size = append(drawn, one), size+len(one)+instruction.Surcharge(one)
	}
	return drawn
}

// replay sends every relay batch after batch of what it has hoarded. Nothing in them is forged.
func (a *attacker) replay(ctx context.Context) {
	for {
		select {
		case <-time.After(max(time.Second*time.Duration(len(a.plot().Accomplices))/replayedBatches, floodTick/4)):
		case <-ctx.Done():
			return
		}
		instructions := a.hoard.draw()
		if !a.is(workload.Replay) || len(instructions) == 0 {
			continue
		}
		a.sendBatch(instructions, a.network.Relays())
		a.count("replayed a batch")
	}
}
