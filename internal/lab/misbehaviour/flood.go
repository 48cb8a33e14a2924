package misbehaviour

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// Flooders share their victims' machines in most tests, so their rate is bounded:
// it should measure the victims' defences, not the scheduler. An honest leaf sends
// some 10 messages a second.
const (
	floodTick = 100 * time.Millisecond
	// The messages in each tick, from one flooder and from all together.
	maxBurst, maxJointBurst = 100, 1000
)

func (a *attacker) gather(_ stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	if channel == peer.Batch && isKind(payload, batchItself) {
		a.lastBatch.Store(&payload)
	} else if message, is := consensusMessage(channel, payload).(*overlay.Certified); is {
		a.lastCertificate.Store(message.Certificate)
	}
	return true
}

// flood sends one relay at a time what an honest peer might have sent once.
func (a *attacker) flood(ctx context.Context) {
	signature := a.signer.Sign([]byte("nothing"))
	for ticks := time.Tick(floodTick); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if plot, relays := a.plot(), a.network.Relays(); plot.Behaviour == workload.LieAndFlood {
			victim := relays[rand.IntN(len(relays))]
			a.floodConsensus(victim, min(maxBurst, maxJointBurst/len(plot.Accomplices)), signature)
			a.floodBatches(victim)
		}
	}
}

func (a *attacker) floodConsensus(victim stake.Index, count int, signature bls.Signature) {
	certificate := a.lastCertificate.Load()
	if certificate == nil {
		return
	}
	for range count / 4 {
		madeUp := chain.Statement{Kind: chain.Ratify, Height: certificate.Height + 1, Iteration: rand.Uint32N(16)}
		binary.BigEndian.PutUint64(madeUp.Block[:], rand.Uint64())
		for _, message := range []overlay.Message{
			&overlay.Votes{Statement: madeUp, Ballots: []overlay.Ballot{{Signer: a.self, Signature: signature}}},
			&overlay.Certified{Certificate: certificate, Spread: true},
			&overlay.BlockRequest{Block: certificate.Block},
			&overlay.Sync{Returning: true},
		} {
			if a.transport.Send(victim, peer.Consensus, message.Append(nil)) {
				a.count("flooded")
			}
		}
	}
	// A few bytes ask for a whole block.
	request := binary.BigEndian.AppendUint64([]byte{catchUpAskBatches}, rand.Uint64())
	request = binary.BigEndian.AppendUint64(request, 1+rand.Uint64N(max(1, certificate.Height)))
	const first, batches, patient = 0, 16, 0
	a.transport.Send(victim, peer.CatchUp, append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(request, first), batches), patient))
}

// floodBatches sends a batch that the victim has, and asks for it back.
func (a *attacker) floodBatches(victim stake.Index) {
	if payload := a.lastBatch.Load(); payload != nil {
		digest := sha256.Sum256(mempool.Unsigned((*payload)[1:]))
		a.transport.Send(victim, peer.Batch, *payload)
		a.transport.Send(victim, peer.Batch, chain.AppendHashes([]byte{batchRequest}, []chain.Hash{digest}))
	}
}
