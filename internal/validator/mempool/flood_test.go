package mempool

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// emptyBatch costs its sender some 15 bytes, and a block one of its places.
func (n *node) emptyBatch(serial uint64) []byte { return batchPayload(Encode(n.index, serial, nil)) }

func TestRelaysThatFillTheBacklogDoNotShutDesksOut(t *testing.T) {
	w := newWorld(t, 20, 0, func(f *genesis.File) { f.Parameters.MaxBlockBatches = 256 })
	honest, flooders := w.relays[:14], w.relays[14:]
	var serial uint64
	var flood func()
	flood = func() {
		for _, flooder := range flooders {
			serial++
			payload := flooder.emptyBatch(serial)
			for _, n := range honest {
				flooder.Send(n.index, peer.Batch, payload)
			}
		}
		w.after(20*ms, flood)
	}
	for _, flooder := range flooders {
		flooder.absent = true
	}
	flood()
	w.run(15 * second)
	if !honest[0].state.shelf.congested() {
		t.Fatal("the flood is too weak to show anything")
	}
	w.load(100, 10*second, honest...)
	w.run(20 * second)
	w.expectWithin(3*w.interval(), included)
}

// Whatever a candidate names is taken in, though the block turns out too large.
func TestCandidatesThatLoseDoNotPileUpBatches(t *testing.T) {
	const perBlock = 16
	w := newQuietWorld(t, 2, 0, func(f *genesis.File) { f.Parameters.MaxBlockBatches = perBlock })
	n, proposer := w.relays[0], w.relays[1]
	for height := range uint64(40) {
		for place := range uint64(2 * perBlock) {
			nonce := nonceItem(Nonce(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), place)))
			payload := batchPayload(Encode(proposer.index, 0, [][]byte{nonce}))
			n.fetch(proposer, digestOf(payload))
			proposer.Send(n.index, peer.Batch, payload)
			w.run(time.Millisecond)
		}
		n.pass(1)
		if held := len(n.state.shelf.held); held > 3*backlogBlocks*perBlock {
			t.Fatalf("it holds %d batches after %d heights", held, height+1)
		}
	}
}
