package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// attackLength ends an attack that nothing else would, so that its cost can be measured.
const attackLength = time.Minute

// An adversary tries to keep desks waiting. It knows everything public, the schedule of
// proposers, committees and collectors included, and picks its stake accordingly. What one
// of its machines hears, all know at once. It can't sign for honest validators, delay their
// messages, or foresee their tickets and uplinks.
//
// Its machines run real cores, to follow the chain. Tactics tamper with what those hear and
// send, and strategies.go combines tactics.
type adversary struct {
	*world
	// budget is the honest stake that it may keep away, which is what it may hold and doesn't.
	budget uint64
	endsAt time.Duration
	// relays and leaves are its own, and honestRelays the other relays, by falling stake.
	relays, leaves []*process
	honestRelays   []stake.Index
	// uplinkOf has, for each leaf that has come to one of its relays, the last that it spoke to.
	uplinkOf []*process

	onHearing   []func(p *process, from stake.Index, message overlay.Message)
	onProposing []func(p *process, candidate *overlay.Candidate) (instead *overlay.Candidate)
	// mutes say which messages its cores don't get to send, and ignores which votes they don't get to count.
	mutes   []func(message overlay.Message) bool
	ignores []func(statement chain.Statement) bool
}

// A tactic installs one way of misbehaving.
type tactic func(*adversary)

// A strategy is a choice of validators, and what they do.
type strategy struct {
	name string
	// recruits is nil for an outage.
	recruits recruiter
	tactics  []tactic
}

// A recruiter picks the validators that the adversary owns, within an amount of stake.
type recruiter func(w *world, amount uint64) stake.Set

// Strategies returns the names of the attacks, in the order in which seeds take them.
func Strategies() (names []string) {
	for _, strategy := range strategies {
		names = append(names, strategy.name)
	}
	return names
}

// Attack has the study's share of stake attack for a minute, from any point of a height.
// Successive seeds take each strategy in turn, unless the study names one.
func (s Study) Attack(seed uint64) (Result, error) {
	chosen := int(seed % uint64(len(strategies)))
	if s.Strategy != "" {
		chosen = slices.Index(Strategies(), s.Strategy)
	}
	if chosen < 0 {
		return Result{}, fmt.Errorf("there is no strategy %q", s.Strategy)
	}
	measured := after
	if strategies[chosen].name == falseReady {
		s.Changes, measured = true, attackLength
	}
	w, err := s.world(seed)
	if err != nil {
		return Result{}, err
	}
	interval := s.Parameters.BlockInterval.Duration()
	w.begin()
	w.run(s.warmUp() + interval + w.upTo(interval))
	w.launch(strategies[chosen], s.amount(w))
	return w.measure(strategies[chosen].name, w.now-interval, w.now+measured)
}

func (w *world) launch(strategy strategy, budget uint64) {
	a := &adversary{world: w, budget: budget, endsAt: w.now + attackLength, uplinkOf: make([]*process, len(w.machines))}
	var members stake.Set
	if strategy.recruits != nil {
		members = strategy.recruits(w, budget)
		a.budget -= w.network.Table.Sum(members)
	}
	for _, validator := range w.network.Table.Largest() {
		switch p := w.machines[validator].process; {
		case members.Has(validator) && p.relay:
			a.relays = append(a.relays, p)
		case members.Has(validator):
			a.leaves = append(a.leaves, p)
		case p.relay:
			a.honestRelays = append(a.honestRelays, validator)
		}
	}
	for member := range members.All() {
		w.corrupt(w.machines[member], conduct{adversary: a})
	}
	w.note("ATTACK %q by %d relays and %d leaves", strategy.name, len(a.relays), len(a.leaves))
	for _, install := range strategy.tactics {
		install(a)
	}
	if w.changing && strategy.name != falseReady {
		a.every(w.parameters.BlockInterval.Duration(), a.changeTable)
	}
}

func (a *adversary) active() bool { return a != nil && a.now < a.endsAt }

// every repeats something until the attack ends.
func (a *adversary) every(period time.Duration, do func()) {
	if a.active() {
		do()
		a.after(period, func() { a.every(period, do) })
	}
}

// hear returns what a machine's core is to receive in place of a message.
func (a *adversary) hear(p *process, from stake.Index, message overlay.Message) overlay.Message {
	if p.relay && !a.network.IsRelay(from) {
		a.uplinkOf[from] = p
	}
	for _, hear := range a.onHearing {
		hear(p, from, message)
	}
	votes, is := message.(*overlay.Votes)
	if is && anyHolds(a.ignores, votes.Statement) {
		return &overlay.Votes{} // The core must go on serving the leaf, or that would leave.
	}
	return message
}

// lets reports whether what a machine's core wants to send is to go out as it is.
func (a *adversary) lets(p *process, envelope overlay.Envelope) bool {
	candidate, is := envelope.Message.(*overlay.Candidate)
	if !is || len(a.onProposing) == 0 || a.network.ProposerOf(candidate.Block) != p.index {
		return !anyHolds(a.mutes, envelope.Message)
	}
	if !a.network.IsRelay(envelope.To[0]) {
		return false
	}
	for _, change := range a.onProposing {
		candidate = change(p, candidate)
		if candidate == nil {
			return false
		}
	}
	p.tellRelays(candidate)
	return false
}

func anyHolds[Item any](tests []func(Item) bool, item Item) bool {
	return slices.ContainsFunc(tests, func(test func(Item) bool) bool { return test(item) })
}

// onVotes is told of all the votes that reach its machines.
func (a *adversary) onVotes(hear func(p *process, from stake.Index, votes *overlay.Votes)) {
	a.onHearing = append(a.onHearing, func(p *process, from stake.Index, message overlay.Message) {
		if votes, is := message.(*overlay.Votes); is && len(votes.Ballots) > 0 {
			hear(p, from, votes)
		}
	})
}

func (p *process) tell(message overlay.Message, to ...stake.Index) {
	p.send(overlay.Envelope{To: to, Message: message})
}

func (p *process) tellRelays(message overlay.Message) { p.tell(message, p.world.network.Relays()...) }

// tellLeaves reaches only those that have one of its relays for an uplink, since a relay can't dial a leaf.
func (a *adversary) tellLeaves(message overlay.Message) {
	leavesOf := map[*process][]stake.Index{}
	for leaf, uplink := range a.uplinkOf {
		leavesOf[uplink] = append(leavesOf[uplink], stake.Index(leaf))
	}
	for _, uplink := range a.relays {
		uplink.tell(message, leavesOf[uplink]...)
	}
}

// revise returns a proposer's candidate with a change, signed again.
func (p *process) revise(candidate *overlay.Candidate, change func(*chain.Block)) *overlay.Candidate {
	block := *candidate.Block
	change(&block)
	block.Contents = chain.ContentsHash(block.Batches, block.Nonces...)
	return &overlay.Candidate{Candidate: consensus.Candidate{Block: &block, Signature: p.sign(block.Statement(chain.Propose))}, Parent: candidate.Parent}
}

// status is that of the largest honest relay, which anyone may ask for.
func (a *adversary) status() overlay.Status {
	return a.machines[a.honestRelays[0]].process.router.Status()
}

// spare is the honest stake that a quorum can do without, when the adversary doesn't vote.
func (a *adversary) spare() uint64 {
	table := a.network.Table
	return table.Total() - stake.Quorum(table.Total()) - table.Sum(a.coalition.members)
}

// firstCollectors returns those that a height's votes go to while all seem present.
func (w *world) firstCollectors(height uint64) []stake.Index {
	order := w.network.Collectors(height)
	return order[:min(len(order), int(w.parameters.Collectors))]
}

func (w *world) byStake(a, b stake.Index) int {
	return cmp.Compare(w.network.Table.Of(a), w.network.Table.Of(b))
}
