package misbehaviour

import (
	"crypto/sha256"
	"math/rand/v2"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// stuffing fills a block's list with batches of one replayed instruction each, and sends
// them to every relay. The block then has no room for desks, which is not censorship.
func (a *attacker) stuffing() (digests []chain.Hash) {
	old := a.hoard.oldest()
	if old == nil {
		return nil
	}
	for range a.network.Parameters.MaxBlockBatches {
		digests = append(digests, a.sendBatch([][]byte{old}, a.network.Relays()))
	}
	a.count("stuffed a block")
	return digests
}

// sendBatch makes a batch that the attacker's own node knows nothing of, and returns its digest.
func (a *attacker) sendBatch(instructions [][]byte, to []stake.Index) chain.Hash {
	encoded := mempool.Encode(a.self, rand.Uint64(), instructions)
	payload := append([]byte{batchItself}, encoded...)
	for _, relay := range to {
		a.transport.Send(relay, peer.Batch, payload)
	}
	return sha256.Sum256(mempool.Unsigned(encoded))
}
