// Package misbehaviour makes a validator attack the others. Only tidelab
// includes it.
//
// The validator runs the ordinary node, and so always knows how far the chain
// is. An attacker with its key stands between it and its peers. The attacker
// drops, alters and adds messages, and is bound by no signing rule.
package misbehaviour

import (
	"context"
	"log/slog"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/node"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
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

	// backed is the blocks that have been voted for, and hidden the votes for those that one camp is not shown.
	backed  blockSet
	hidden  tallies
	ambush  ambush
	hoard   hoard
	roll    tally
	forgery forgery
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
	wiring.WrapHost = func(host consensus.Host) consensus.Host { return corruptHost{host, a} }
	wiring.NewVerifier = func(keys instruction.KeySource) replica.Verifier {
		return blindVerifier{instruction.NewVerifier(a.network.ID, keys), a}
	}
	wiring.Pool = censoringPool{wiring.Pool, a}
	wiring.Interceptors = append(wiring.Interceptors, receiptForger{a})
	go a.flood(ctx)
	go a.replay(ctx)
	go a.swamp(ctx)
	go a.tendAmbush(ctx)
}

func (a *attacker) is(behaviour workload.Behaviour) bool { return a.plot().Behaviour == behaviour }

// A tap is what one behaviour does to the messages that leave and arrive. Either half may be nil.
type tap struct {
	outgoing func(a *attacker, to stake.Index, channel peer.Channel, payload []byte) []byte
	incoming func(a *attacker, from stake.Index, channel peer.Channel, payload []byte) (keep bool)
}

var taps = map[workload.Behaviour]tap{
	workload.Equivocate:    {(*attacker).hideBlocks, (*attacker).overhear},
	workload.Censor:        {nil, (*attacker).ignoreRequests},
	workload.Silent:        {(*attacker).withholdProposals, nil},
	workload.LieAndFlood:   {(*attacker).lie, (*attacker).gather},
	workload.Replay:        {nil, (*attacker).hoardInstructions},
	workload.DropVotes:     {(*attacker).dropOutgoingVotes, (*attacker).dropIncomingVotes},
	workload.LieInRollCall: {(*attacker).hideTrueRoll, (*attacker).callFalseRoll},
	workload.Stuff:         {nil, (*attacker).hoardInstructions},
	workload.Swamp:         {(*attacker).dropTrueVotes, (*attacker).watchHeight},
	workload.Forge:         {nil, (*attacker).hoardInstructions},
	workload.ForgeResults:  {nil, (*attacker).certifyFalseClosing},
}

// Outgoing implements peer.Tap.
func (a *attacker) Outgoing(to stake.Index, channel peer.Channel, payload []byte) []byte {
	if outgoing := taps[a.plot().Behaviour].outgoing; outgoing != nil {
		return outgoing(a, to, channel, payload)
	}
	return payload
}

// Incoming implements peer.Tap.
func (a *attacker) Incoming(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	incoming := taps[a.plot().Behaviour].incoming
	return incoming == nil || incoming(a, from, channel, payload)
}

func (a *attacker) withholdProposals(_ stake.Index, channel peer.Channel, payload []byte) []byte {
	if a.isOwnCandidate(consensusMessage(channel, payload)) {
		a.count("withheld a proposal")
		return nil
	}
	return payload
}

// ignoreRequests gives nobody a batch that they have missed.
func (a *attacker) ignoreRequests(_ stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	return channel != peer.Batch || !isKind(payload, batchRequest)
}

func (a *attacker) accomplices() (accomplices []stake.Index) {
	for _, accomplice := range a.plot().Accomplices {
		accomplices = append(accomplices, stake.Index(accomplice))
	}
	return accomplices
}

// tell sends a message of the attacker's own. It passes through the tap like any other.
func (a *attacker) tell(message overlay.Message, to ...stake.Index) {
	payload := message.Append(nil)
	for _, validator := range to {
		a.transport.Send(validator, peer.Consensus, payload)
	}
}

// The first bytes of the messages that an attacker meddles with, in packages
// that keep their formats to themselves.
const (
	batchItself, batchRequest        = 1, 3
	catchUpAskBatches, catchUpAnswer = 3, 9
	// An answer's header is followed by five numbers, which say what its sender holds.
	catchUpHeaderSize, catchUpHoldings = 9, 5
)

func isKind(payload []byte, kind byte) bool { return len(payload) > 0 && payload[0] == kind }

// consensusMessage returns nil for one of another channel, and for what an accomplice has garbled.
func consensusMessage(channel peer.Channel, payload []byte) overlay.Message {
	if channel != peer.Consensus {
		return nil
	}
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
