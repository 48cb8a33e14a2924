package adversary

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// shortestTrip and longestTrip are the least and the most time that the adversary allows for a message to arrive.
const shortestTrip, longestTrip = 40 * time.Millisecond, 90 * time.Millisecond

// A Plot is what attackers know beyond what they hear.
type Plot struct {
	// Accomplices are all who attack, whether or not their agents are in this coalition.
	Accomplices stake.Set
	// NextHeight is the first height of transfers that had yet to be proposed at the start. Only ShadowChain needs it.
	NextHeight uint64
	// Sides, if not nil, returns the sides of the partition that there is just now.
	Sides func() [][]int
	// NewTransfer returns a new transfer, signed by a member who is in the plot. Only some of the simulator's
	// strategies need it.
	NewTransfer func() []byte
	// SignAs signs with an accomplice's network key.
	SignAs func(accomplice stake.Index, message []byte) []byte
	// Patient equivocators use a partition for an ambush.
	Patient bool
}

// A Tactic installs one way of misbehaving in an attack.
type Tactic func(*Attack)

// An Attack is some agents, and the hooks that their tactics have installed. It knows everything public, the schedule
// of proposers, committees and collectors included. It can't sign for honest validators, delay their messages, or
// foresee their tickets and uplinks.
type Attack struct {
	*Coalition
	Plot
	ended bool
	// agents are all the attackers, and relays and leaves are the same by role. These lists and honestRelays are in
	// order of falling stake, as it was at the start.
	agents, relays, leaves []*Agent
	honestRelays           []stake.Index

	// A filter returns the payload that is to go out in place of a packet's, or nil. A listener reports whether a
	// packet is to reach the engine. Neither may modify the packet.
	filters   []func(agent *Agent, to stake.Index, sent packet) (instead []byte)
	listeners []func(agent *Agent, from stake.Index, arrived packet) (keep bool)
	// Each of onProposing returns the candidate that is to go to every relay in place of an agent's own, or nil.
	onProposing []func(agent *Agent, candidate *overlay.Candidate) (instead *overlay.Candidate)
	gifts       map[chain.Hash]*gift
	hostLies
	dropsSubmissions, forgesReceipts bool
}

// Launch sets agents to work. Any attack that they were in must have ended.
func (c *Coalition) Launch(plot Plot, agents []*Agent, tactics ...Tactic) *Attack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	network := c.network()
	a := &Attack{Coalition: c, Plot: plot, agents: slices.Clone(agents)}
	slices.SortStableFunc(a.agents, func(x, y *Agent) int { return cmp.Compare(network.Table.Of(y.self), network.Table.Of(x.self)) })
	a.honestRelays = slices.DeleteFunc(LargestRelays(network), plot.Accomplices.Has)
	for _, agent := range a.agents {
		agent.attack = a
		if agent.isRelay() {
			a.relays = append(a.relays, agent)
		} else {
			a.leaves = append(a.leaves, agent)
		}
		if !slices.ContainsFunc(c.keyholders, func(other *Agent) bool { return other.self == agent.self }) {
			c.keyholders = append(c.keyholders, agent)
		}
	}
	serveGifts(a)
	for _, install := range tactics {
		install(a)
	}
	return a
}

// End leaves the attack's validators to their engines.
func (a *Attack) End() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ended = true
	for _, agent := range a.agents {
		agent.attack = nil
	}
}

// after does something later, unless the attack has ended by then.
func (a *Attack) after(wait time.Duration, do func()) {
	a.world.After(wait, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if !a.ended {
			do()
		}
	})
}

// every repeats something until the attack ends.
func (a *Attack) every(period time.Duration, do func()) {
	do()
	a.after(period, func() { a.every(period, do) })
}

// mute keeps back some of the engines' consensus messages.
func (a *Attack) mute(trick string, mutes func(agent *Agent, to stake.Index, message overlay.Message) bool) {
	a.filters = append(a.filters, func(agent *Agent, to stake.Index, sent packet) []byte {
		if sent.message != nil && mutes(agent, to, sent.message) {
			agent.played(trick)
			return nil
		}
		return sent.payload
	})
}

// onPackets is told of everything that reaches an agent.
func (a *Attack) onPackets(hear func(agent *Agent, from stake.Index, arrived packet)) {
	a.listeners = append(a.listeners, func(agent *Agent, from stake.Index, arrived packet) bool {
		hear(agent, from, arrived)
		return true
	})
}

// onVotes is told of all the votes that reach an agent.
func (a *Attack) onVotes(hear func(agent *Agent, from stake.Index, statement chain.Statement, ballots []overlay.Ballot)) {
	a.onPackets(func(agent *Agent, from stake.Index, arrived packet) {
		if statement, ballots := votesIn(arrived.message); len(ballots) > 0 {
			hear(agent, from, statement, ballots)
		}
	})
}

// onCandidate adds a hook that may replace or withhold each candidate that an agent's engine proposes.
func (a *Attack) onCandidate(decide func(agent *Agent, candidate *overlay.Candidate) (instead *overlay.Candidate)) {
	if a.onProposing = append(a.onProposing, decide); len(a.onProposing) > 1 {
		return
	}
	replaced := map[forest.Place]bool{}
	a.mute("withheld a proposal", func(agent *Agent, _ stake.Index, message overlay.Message) bool {
		candidate, is := message.(*overlay.Candidate)
		if !is || !agent.proposed(candidate.Block) {
			return false
		}
		place := forest.Place{Height: candidate.Block.Height, Iteration: candidate.Block.Iteration}
		if _, decided := replaced[place]; !decided && candidate.Block.HasItsContents() {
			replaced[place] = a.replace(agent, candidate)
		}
		return replaced[place]
	})
}

// ByTurns makes its tactics take turns over the attackers' candidates, one height of transfers each. Whatever else
// the tactics do applies all the time.
func ByTurns(tactics ...Tactic) Tactic {
	return func(a *Attack) {
		for turn, install := range tactics {
			before := len(a.onProposing)
			install(a)
			for i, decide := range a.onProposing[before:] {
				a.onProposing[before+i] = func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
					if int(candidate.Block.Height/2)%len(tactics) != turn {
						return candidate
					}
					return decide(agent, candidate)
				}
			}
		}
	}
}

// replace runs the hooks on an engine's candidate, and sends any replacement to the relays. It reports whether the
// original is to be withheld.
func (a *Attack) replace(agent *Agent, original *overlay.Candidate) bool {
	candidate := original
	for _, decide := range a.onProposing {
		if candidate = decide(agent, candidate); candidate == nil {
			return true
		}
	}
	if candidate != original {
		agent.tellRelays(candidate)
	}
	return candidate != original
}

// publish sends out a certificate or block that an agent has collected. The agent's own engine must learn of it too,
// so an accomplice sends it there.
func (a *Attack) publish(agent *Agent, message overlay.Message, to ...stake.Index) {
	agent.tell(message, to...)
	if other := slices.IndexFunc(a.relays, func(other *Agent) bool { return other != agent }); other >= 0 {
		a.relays[other].tell(message, agent.self)
	}
}

// tellLeaves sends a message to the leaves that have one of the attack's relays for an uplink. It can reach no
// others, since a relay can't dial a leaf.
func (a *Attack) tellLeaves(message overlay.Message) {
	leavesOf := map[*Agent][]stake.Index{}
	for _, leaf := range slices.Sorted(maps.Keys(a.uplinkOf)) {
		leavesOf[a.uplinkOf[leaf]] = append(leavesOf[a.uplinkOf[leaf]], leaf)
	}
	for _, uplink := range a.relays {
		uplink.tell(message, leavesOf[uplink]...)
	}
}

func (a *Attack) accomplices() []stake.Index { return slices.Collect(a.Accomplices.All()) }

// spare is the honest stake that a quorum can do without, when the accomplices don't vote.
func (a *Attack) spare() uint64 {
	table := a.network().Table
	return table.Total() - min(table.Total(), stake.Quorum(table.Total())+table.Sum(a.Accomplices))
}

// collects reports whether the accomplices are all of the collectors of a statement about a height's first block.
func (a *Attack) collects(statement chain.Statement) bool {
	return a.Accomplices.HasAll(stake.SetOf(collectorsOf(a.network(), statement)...))
}
