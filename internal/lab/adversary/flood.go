package adversary

import (
	"encoding/binary"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/catchup"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Flooders share their victims' machines in most tests, so their rate is bounded: a test should measure the victims'
// defences, not the scheduler. An honest leaf sends some 10 messages a second.
const (
	floodTick = 100 * time.Millisecond
	// maxBurst bounds the messages in each tick from one flooder, and maxJointBurst those from all together.
	maxBurst, maxJointBurst = 100, 1000
	// farIteration is above any real one, so that a made-up attestation contradicts no other vote, which would end the flood.
	farIteration = 1 << 20
)

// flood sends one relay at a time many messages, of kinds that an honest peer might have sent once.
func flood(a *Attack) {
	var lastBatch []byte
	a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) {
		if arrived.isBatch() {
			lastBatch = mempool.PushOf(nil, arrived.batches()[0])
		}
	})
	signatures := map[*Agent]bls.Signature{}
	for _, agent := range a.agents {
		signatures[agent] = agent.wrongSignature()
	}
	a.every(floodTick, func() {
		for _, agent := range a.agents {
			victim := pick(a.random, a.network().Relays()...)
			if a.tip != nil {
				agent.floodConsensus(victim, min(maxBurst, maxJointBurst/a.Accomplices.Len()), signatures[agent])
			}
			if lastBatch != nil { // The victim has it, and is asked for it back.
				agent.validator.Send(peer.Batch, lastBatch, victim)
				agent.validator.Send(peer.Batch, mempool.RequestOf(digestOf(lastBatch)), victim)
			}
		}
	})
}

func (a *Agent) floodConsensus(victim stake.Index, count int, signature bls.Signature) {
	for range count / 4 {
		madeUp := chain.Statement{Kind: chain.Attest, Electorate: a.tip.Electorate, Height: a.tip.Height + 1, Iteration: farIteration + a.random.Uint32N(16)}
		binary.BigEndian.PutUint64(madeUp.Block[:], a.random.Uint64())
		a.tell(a.votes(madeUp, overlay.Ballot{Signer: a.self, Signature: signature}), victim)
		a.tell(certified(a.tip), victim)
		a.tell(&overlay.BlockRequest{Block: a.tip.Block}, victim)
		a.tell(greeting(chain.Nonce{}), victim)
		a.played("flooded")
	}
	a.validator.Send(peer.CatchUp, catchup.RequestForBatches(a.random.Uint64(), 1+a.random.Uint64N(max(1, a.tip.Height)), 16), victim)
}
