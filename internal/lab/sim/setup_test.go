package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// unstarted returns a world with a load that a test may still change before it begins.
func unstarted(t *testing.T, parameters genesis.Parameters, stakes ...uint64) *world {
	t.Helper()
	return unstartedIn(t, genesis.NewestVersion, parameters, stakes...)
}

// unstartedIn is for a test that needs particular draws. They follow from the chain's id, and so from its first version.
func unstartedIn(t *testing.T, version genesis.Version, parameters genesis.Parameters, stakes ...uint64) *world {
	t.Helper()
	t.Parallel()
	w, err := Study{Stakes: stakes, Parameters: parameters, Version: version}.world(0)
	must.Succeed(t, err)
	return w
}

func withRelays(relays uint32) genesis.Parameters {
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays = relays
	return parameters
}

func (w *world) warmUp() *world {
	w.beginStudy(transferEvery)
	w.run(warmUp + time.Second)
	return w
}

func running(t *testing.T, relays uint32, stakes ...uint64) *world {
	t.Helper()
	return unstarted(t, withRelays(relays), stakes...).warmUp()
}

func expect(t *testing.T, w *world, within time.Duration, what string, done func() bool) {
	t.Helper()
	if !w.runUntil(within, done) {
		t.Fatalf("not within %v: %s (%v)", within, what, w.failure)
	}
}

func expectTransfer(t *testing.T, w *world, within time.Duration) {
	t.Helper()
	sent := w.load.newTransfer()
	w.load.submit(sent)
	expect(t, w, within, "a transfer is confirmed", func() bool { return sent.confirmedAt != 0 })
}

// stepUntil stops at the very event that makes a condition hold.
func (w *world) stepUntil(done func() bool) {
	for end := w.now + time.Minute; !done() && w.step(end); {
	}
}

// hasSigned reports whether anyone has signed a kind of statement at a height.
func (w *world) hasSigned(kind chain.Kind, height uint64) bool {
	return slices.ContainsFunc(w.judge.polls[height], func(p *poll) bool { return p.statement.Kind == kind })
}

// finalBlocks returns those above a height.
func (w *world) finalBlocks(after uint64) (blocks []*chain.Block) {
	for height := after + 1; height <= w.judge.highest; height++ {
		header := w.judge.final[height]
		blocks = append(blocks, cmp.Or(w.judge.blocks[header.Hash()], &chain.Block{Header: header}))
	}
	return blocks
}

// A spy watches what every engine asks of its transport.
type spy struct {
	// kept are the peers that each validator last wanted links to. A leaf's are its uplinks.
	kept map[stake.Index][]stake.Index
	// lets, if not nil, is shown each message, and reports whether it is to go out.
	lets func(from, to stake.Index, channel peer.Channel, payload []byte) bool
}

// spy must be called before the world begins.
func (w *world) spy() *spy {
	s := &spy{kept: map[stake.Index][]stake.Index{}}
	w.meddle = func(p *process, config *surroundings) {
		config.Transport = spiedTransport{config.Transport, s, p.index, p.parent == nil}
	}
	return s
}

// onMessages is shown each message of consensus.
func (s *spy) onMessages(see func(from, to stake.Index, message overlay.Message)) {
	s.lets = func(from, to stake.Index, channel peer.Channel, payload []byte) bool {
		if channel == peer.Consensus {
			see(from, to, must.Get(overlay.Decode(payload)))
		}
		return true
	}
}

type spiedTransport struct {
	engine.Transport
	*spy
	self        stake.Index
	ofValidator bool
}

func (t spiedTransport) Keep(peers []stake.Index) {
	if t.ofValidator {
		t.kept[t.self] = slices.Clone(peers)
	}
	t.Transport.Keep(peers)
}

func (t spiedTransport) Send(to stake.Index, channel peer.Channel, payload []byte) bool {
	return t.lets != nil && !t.lets(t.self, to, channel, payload) || t.Transport.Send(to, channel, payload)
}

// slowLedger makes the jobs of some ledgers take longer.
type slowLedger struct {
	job.Runner
	extra func() time.Duration
}

func (w *world) slowLedgers(extra func(*machine) time.Duration) {
	w.meddle = func(p *process, config *surroundings) {
		config.Jobs = slowLedger{config.Jobs, func() time.Duration { return extra(p.machine) }}
	}
}

func (s slowLedger) Start(next job.Job) {
	if next.Lane == job.Ledger {
		next.Cost += s.extra()
	}
	s.Runner.Start(next)
}
