package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// framing is what TLS and the frame add to a message.
const framing = 30

// liars is the world as package adversary sees it. All the liars are in one coalition, so what one hears all know at
// once.
type liars struct {
	world *world
	// coalition is nil in a run that is to have no liars.
	coalition *adversary.Coalition
	attacks   []*adversary.Attack
	// informed is one liar's history. Unlike the judge's, it has the change that is proposed.
	informed *epoch.History
	// twins are second machines with a liar's keys, which no fault touches.
	twins []*machine
	// tricks counts the tricks that the liars have played, by name.
	tricks map[string]int
}

// expectLiars must come before any validator starts.
func (w *world) expectLiars() {
	w.liars = liars{world: w, informed: w.history, tricks: map[string]int{}}
	w.liars.coalition = adversary.NewCoalition(&w.liars, w.random.Uint64())
}

// Now implements adversary.World.
func (l *liars) Now() time.Time { return dawn.Add(l.world.now) }

// After implements adversary.World.
func (l *liars) After(wait time.Duration, do func()) { l.world.after(wait, do) }

// Network implements adversary.World.
func (l *liars) Network() *chain.Network { return l.informed.Current() }

func (l *liars) consult(p *process) {
	if p.faulty && p.history.Latest().Number >= l.informed.Latest().Number {
		l.informed = p.history
	}
}

// launch has some validators attack, as part of a plot.
func (l *liars) launch(plot adversary.Plot, attackers stake.Set, tactics ...adversary.Tactic) {
	var agents []*adversary.Agent
	for _, m := range l.world.machines {
		if attackers.Has(m.index) {
			l.corrupt(m)
			agents = append(agents, m.ownAgent())
		}
	}
	l.attacks = append(l.attacks, l.coalition.Launch(plot, agents, tactics...))
}

func (l *liars) corrupt(m *machine) {
	m.faulty = true
	l.world.judge.excuse(m.index)
}

// addTwin runs a second engine with a machine's keys. It takes half of the peers for itself.
func (l *liars) addTwin(m *machine) {
	w, machines, relays := l.world, l.world.machines, l.world.relays
	l.corrupt(m)
	m.twin = w.addMachine(m.index, m.keys[0])
	w.machines, w.relays, l.twins = machines, relays, append(l.twins, m.twin)
	m.twin.name, m.twin.faulty = m.name+"'", true
	for _, other := range machines {
		if w.chance(0.5) {
			m.twin.unseen.Add(other.index)
		}
	}
	w.note("%v has a twin", m)
	must.Do(engine.Found(m.twin.disk, dataDirectory))
	w.after(w.upTo(3*time.Second), m.twin.startUnlessHeld)
}

// reform ends every attack. The liars' engines carry on, and the judge still counts them as faulty.
func (l *liars) reform() {
	for _, attack := range l.attacks {
		attack.End()
	}
	for _, twin := range l.twins {
		twin.holdDown()
		l.world.machineOf(twin.index).holdDown()() // Its peers had taken the twin's connections in place of its own.
	}
	l.attacks, l.twins = nil, nil
}

func (m *machine) ownAgent() *adversary.Agent {
	if m.agent == nil {
		m.agent = m.world.liars.coalition.NewAgent(m.index, attacker{m})
	}
	return m.agent
}

// An attacker is a machine as its agent sees it.
type attacker struct{ *machine }

// Send implements adversary.Validator. It takes a turn on the loop, so an attacker pays for what it sends.
// In a Play each message is a packet, as it is from an agent on a real node.
func (a attacker) Send(channel peer.Channel, payload []byte, to ...stake.Index) {
	p := a.process
	if channel != peer.Consensus {
		p = a.ledgerNode
	}
	if p == nil || len(to) == 0 {
		return
	}
	p.after(0, func() {
		p.post(true, func(time.Time) {
			for _, validator := range to {
				p.send(validator, message{channel: channel, payload: payload, sentAt: p.world.now, alone: p.world.play != nil})
			}
		})
	})
}

// Sign implements adversary.Validator.
func (a attacker) Sign(electorate *chain.Network, message []byte) bls.Signature {
	keyring := chain.Signers{}
	for _, key := range a.keys {
		keyring[key.Vote] = key.Signer
	}
	if signer, found := electorate.Signer(a.index, keyring); found {
		return signer.Sign(message)
	}
	return bls.Signature{}
}

// Played implements adversary.Validator.
func (a attacker) Played(trick string) {
	tricks := a.world.liars.tricks
	if tricks[trick]++; bits.OnesCount(uint(tricks[trick])) == 1 {
		a.world.note("TRICK %v %s, which makes %d times", a, trick, tricks[trick])
	}
}

// tap puts an agent between a process and all else, in case its validator should turn to lying.
func (p *process) tap(config *surroundings) {
	w := p.world
	config.Transport = tappedTransport{config.Transport, p}
	if w.liars.coalition != nil {
		agent, watch, newVerifier := p.ownAgent(), config.WrapHost, config.NewVerifier
		config.WrapHost = func(host ledgernode.Host) ledgernode.Host { return watch(agent.WrapHost(host)) }
		config.NewVerifier = func(keys instruction.KeySource) replica.Verifier { return agent.WrapVerifier(newVerifier(keys)) }
	}
	if w.meddle != nil {
		w.meddle(p, config)
	}
}

type tappedTransport struct {
	engine.Transport
	process *process
}

func (t tappedTransport) Send(to stake.Index, channel peer.Channel, payload []byte) bool {
	p := t.process
	if p.faulty {
		p.votes.releaseSaved()
		p.world.liars.consult(p)
		if payload = p.agent.Outgoing(to, channel, payload); payload == nil {
			return true
		}
	}
	if channel == peer.Consensus {
		p.consensusBytes.sent += len(payload) + framing
	}
	return t.Transport.Send(to, channel, payload)
}

// hear gives the engine a message that has arrived, now or when the network's delays allow. The engine will own the payload.
func (p *process) hear(now time.Time, from stake.Index, channel peer.Channel, payload []byte) {
	w := p.world
	later := func(wait time.Duration, payload []byte) {
		p.after(wait, func() {
			p.post(channel == peer.Consensus, func(now time.Time) { p.overhear(now, from, channel, payload) })
		})
	}
	if channel == peer.Consensus {
		p.consensusBytes.received += len(payload) + framing
		w.judge.noteShown(payload)
	}
	if w.chance(w.delays.duplication) {
		later(w.upTo(holdUp), slices.Clone(payload))
	}
	if wait := w.delayOf(p.machine, channel, payload); wait > 0 {
		later(wait, payload)
	} else {
		p.overhear(now, from, channel, payload)
	}
}

func (p *process) overhear(now time.Time, from stake.Index, channel peer.Channel, payload []byte) {
	p.world.liars.consult(p)
	if !p.faulty || p.agent.Incoming(from, channel, payload) {
		p.state.Receive(now, from, channel, payload)
	}
}

// avoids reports whether all that a machine sends to another is lost, and all that it is sent.
func (m *machine) avoids(other *machine) bool {
	return m.cutOff || m.cutFromPeers && !m.isSameSite(other) || m.lostLink == other || m.unseen.Has(other.index)
}
