// Package live puts an agent of package adversary on the wires of a real node, for the bench.
package live

import (
	"context"
	"crypto/ed25519"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// lookEvery is how often the plot is looked at while no message passes.
const lookEvery = 100 * time.Millisecond

// A host is one process's part in an attack: the world of a coalition of one, and the validator of its agent.
type host struct {
	ctx       context.Context
	wiring    *node.Wiring
	plot      func() devnet.Plot
	coalition *adversary.Coalition
	agent     *adversary.Agent
	// tricks counts the tricks that have been played, by name. The coalition's lock guards it.
	tricks map[string]uint64

	mutex sync.Mutex
	// followed is the plot that attack carries out. attack is nil while the validator is honest.
	attack   *adversary.Attack
	followed devnet.Plot
}

// Corrupt puts an attacker on a node's wires until ctx ends. It asks for the plot
// at every message, so that can change at any time.
func Corrupt(ctx context.Context, wiring *node.Wiring, plot func() devnet.Plot) {
	h := &host{ctx: ctx, wiring: wiring, plot: plot, tricks: map[string]uint64{}}
	h.coalition = adversary.NewCoalition(h, rand.Uint64())
	h.agent = h.coalition.NewAgent(wiring.Self, h)
	wiring.Tap = h
	wiring.WrapHost = h.agent.WrapHost
	wiring.NewVerifier = func(keys instruction.KeySource) replica.Verifier {
		return h.agent.WrapVerifier(instruction.NewVerifier(h.Network().ID, keys))
	}
	wiring.WrapPool = h.agent.WrapPool
	wiring.Interceptors = append(wiring.Interceptors, receiptForger{h.agent})
	h.keepLooking()
}

func (h *host) keepLooking() {
	h.After(lookEvery, func() {
		h.followPlot()
		h.keepLooking()
	})
}

// followPlot starts a new attack when the behaviour or the accomplices change. A change of partition alone doesn't
// restart it.
func (h *host) followPlot() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	plot := h.plot()
	if plot.Behaviour == h.followed.Behaviour && slices.Equal(plot.Accomplices, h.followed.Accomplices) {
		return
	}
	if h.attack != nil {
		h.attack.End()
	}
	h.attack, h.followed = nil, plot
	if plot.Behaviour == "" {
		return
	}
	// TIDEWATER_AMBUSH makes equivocators wait for their turn to propose, with which four of ten replaced a block
	// within 4 to 7 s in 18 runs. It is off by default, because they are honest meanwhile. Set it to show that a fork
	// would be noticed. See journal/faults.md.
	known := adversary.Plot{Sides: func() [][]int { return h.plot().Sides }, Patient: os.Getenv("TIDEWATER_AMBUSH") != ""}
	known.SignAs = func(_ stake.Index, message []byte) []byte { return ed25519.Sign(h.wiring.NetworkKey, message) }
	for _, accomplice := range plot.Accomplices {
		known.Accomplices.Add(stake.Index(accomplice))
	}
	h.attack = h.coalition.Launch(known, []*adversary.Agent{h.agent}, adversary.Behaviours[plot.Behaviour]...)
}

// Outgoing implements peer.Tap.
func (h *host) Outgoing(to stake.Index, channel peer.Channel, payload []byte) []byte {
	h.followPlot()
	return h.agent.Outgoing(to, channel, payload)
}

// Incoming implements peer.Tap.
func (h *host) Incoming(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	h.followPlot()
	return h.agent.Incoming(from, channel, payload)
}

// Now implements adversary.World.
func (*host) Now() time.Time { return time.Now() }

// After implements adversary.World.
func (h *host) After(wait time.Duration, do func()) {
	time.AfterFunc(wait, func() {
		if h.ctx.Err() == nil {
			do()
		}
	})
}

// Network implements adversary.World. On the bench, attackers go by the table of the genesis.
func (h *host) Network() *chain.Network { return h.wiring.Network }

// Send implements adversary.Validator.
func (h *host) Send(channel peer.Channel, payload []byte, to ...stake.Index) {
	for _, validator := range to {
		if transport := h.wiring.Transport(channel); transport != nil {
			transport.SendPastTap(validator, channel, payload)
		}
	}
}

// Sign implements adversary.Validator.
func (h *host) Sign(_ *chain.Network, message []byte) bls.Signature {
	return h.wiring.Signer.Sign(message)
}

// Played implements adversary.Validator. It logs a trick the first time, and then each time that its count doubles.
func (h *host) Played(trick string) {
	h.tricks[trick]++
	if times := h.tricks[trick]; bits.OnesCount64(times) == 1 {
		h.wiring.Log.Info("misbehaved", "trick", trick, "times", times)
	}
}
