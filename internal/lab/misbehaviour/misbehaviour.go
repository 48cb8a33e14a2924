// Package misbehaviour makes a validator attack the others. Only tidelab
// includes it.
//
// The validator runs the ordinary node, and so always knows how far the chain
// is. An attacker sits on its wires with its key: it drops, alters and adds
// messages, and is bound by no signing rule.
package misbehaviour

import (
	"context"
	"log/slog"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/node"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// A Plot is what an attacker is to do.
type Plot struct {
	devnet.Plot
	// Patient equivocators use a partition for an ambush.
	Patient bool
}

type attacker struct {
	network   *chain.Network
	self      stake.Index
	signer    chain.Signer
	transport *peer.Transport
	log       *slog.Logger
	plot      func() Plot

	backed backed
	ambush ambush
	hoard  hoard
	// lastBatch and lastCertificate are raw material for forgeries.
	lastBatch       atomic.Pointer[[]byte]
	lastCertificate atomic.Pointer[chain.Certificate]
	// answers counts those given to validators that are catching up.
	answers atomic.Uint64
	tricks  sync.Map // from name to *atomic.Uint64
}

// Corrupt puts an attacker on a node's wires until ctx ends. It asks for the plot
// at every message, so that can change at any time.
func Corrupt(ctx context.Context, wiring *node.Wiring, plot func() devnet.Plot) {
	patient := os.Getenv("TIDEWATER_AMBUSH") != ""
	a := &attacker{
		network: wiring.Network, self: wiring.Self, signer: wiring.Signer, transport: wiring.Transport, log: wiring.Log,
		plot: func() Plot { return Plot{Plot: plot(), Patient: patient} },
	}
	wiring.Transport.Tap(a)
	wiring.WrapHost = func(host consensus.Host) consensus.Host { return censoringHost{host, a} }
	wiring.Pool = censoringPool{wiring.Pool, a}
	wiring.Interceptors = append(wiring.Interceptors, receiptForger{a})
	go a.flood(ctx)
	go a.replay(ctx)
	go a.tendAmbush(ctx)
}

func (a *attacker) is(behaviour workload.Behaviour) bool { return a.plot().Behaviour == behaviour }

// Outgoing implements peer.Tap.
func (a *attacker) Outgoing(to stake.Index, channel peer.Channel, payload []byte) []byte {
	switch behaviour := a.plot().Behaviour; {
	case behaviour == workload.LieAndFlood:
		return a.forge(to, channel, payload)
	case channel == peer.CatchUp && a.ambush.hidesHistory():
		return nil
	case channel != peer.Consensus:
	case behaviour == workload.Equivocate && !a.mayShow(to, decode(payload)):
		a.count("hid a block")
		return nil
	case behaviour == workload.Silent && a.isOwnCandidate(decode(payload)):
		a.count("withheld a proposal")
		return nil
	}
	return payload
}

// Incoming implements peer.Tap.
func (a *attacker) Incoming(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	switch a.plot().Behaviour {
	case workload.Equivocate:
		if channel == peer.Consensus {
			return a.overhear(from, decode(payload))
		}
	case workload.Censor:
		if channel == peer.Batch && isKind(payload, batchOffer) {
			a.count("dropped an offer")
			return false
		}
	case workload.Replay:
		if channel == peer.Batch && isKind(payload, batchItself) {
			a.hoard.add(payload[1:])
		}
	case workload.LieAndFlood:
		a.gather(channel, payload)
	}
	return true
}

// The first bytes of the messages that an attacker meddles with, in packages
// that keep their formats to themselves.
const (
	batchItself, batchOffer, batchWant = 1, 2, 3
	catchUpAskBatches, catchUpAnswer   = 3, 9
	// An answer's header is followed by five numbers, which say what its sender holds.
	catchUpHeaderSize, catchUpHoldings = 9, 5
)

func isKind(payload []byte, kind byte) bool { return len(payload) > 0 && payload[0] == kind }

// decode returns nil for what an accomplice has garbled.
func decode(payload []byte) overlay.Message {
	message, _ := overlay.Decode(payload)
	return message
}

func (a *attacker) isOwnCandidate(message overlay.Message) bool {
	candidate, is := message.(*overlay.Candidate)
	return is && candidate.Block.HasItsContents() && a.network.ProposerOf(candidate.Block) == a.self
}

func (a *attacker) vote(statement chain.Statement) *overlay.Votes {
	ballot := overlay.Ballot{Signer: a.self, Signature: a.signer.Sign(a.network.Message(statement))}
	return &overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{ballot}}
}

// count logs a trick the first time, and then each time that its count doubles.
func (a *attacker) count(trick string) {
	counter, _ := a.tricks.LoadOrStore(trick, new(atomic.Uint64))
	if times := counter.(*atomic.Uint64).Add(1); bits.OnesCount64(times) == 1 {
		a.log.Info("misbehaved", "trick", trick, "times", times)
	}
}
