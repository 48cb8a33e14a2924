package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// This file has outages that move from one victim to the next. The adversary's budget is the honest stake that it may
// keep away at any one moment.

const (
	// reactionTime is how long the adversary takes to hear of a candidate, and to cut someone off for it.
	reactionTime = 100 * time.Millisecond
	// downTime is how long a validator that it restarts is away.
	downTime = time.Second
)

// A saboteur keeps honest validators away during an attack. It sees what the judge sees.
type saboteur struct {
	*world
	// members are the adversary's own validators. budget is the rest of its share of stake, which it may use to keep
	// honest validators away.
	members stake.Set
	budget  uint64
	endsAt  time.Duration
}

func (s *saboteur) active() bool { return s.now < s.endsAt }

// every repeats something until the attack ends.
func (s *saboteur) every(period time.Duration, do func()) {
	if s.active() {
		do()
		s.after(period, func() { s.every(period, do) })
	}
}

func (s *saboteur) honestRelays() []stake.Index {
	return slices.DeleteFunc(adversary.LargestRelays(s.network), s.members.Has)
}

func (s *saboteur) holders(height uint64, roles ...adversary.Role) []stake.Index {
	return adversary.Holders(s.history.Current(), height, roles...)
}

// cutOff loses all messages to and from the victims, and lets everyone else back.
func (s *saboteur) cutOff(victims stake.Set) {
	for _, m := range s.machines {
		m.cutOff = victims.Has(m.index) && s.active()
	}
}

// affordable takes validators from order while they fit within the budget. Unlike choose, it adds none at random.
func (s *saboteur) affordable(order []stake.Index) stake.Set {
	wanted, chosen := stake.SetOf(order...), stake.Set{}
	for validator := range s.choose(order, s.budget).All() {
		if wanted.Has(validator) {
			chosen.Add(validator)
		}
	}
	return chosen
}

// openHeight returns the height of transfers that is being decided, or whose closing block is.
func (s *saboteur) openHeight() uint64 { return s.judge.ratified | 1 }

// follow cuts off the holders of some roles, from the end of each pair of heights to the end of the next.
func follow(roles ...adversary.Role) func(*saboteur) {
	return func(s *saboteur) {
		var height uint64
		s.every(lookEvery, func() {
			if open := s.openHeight(); open != height {
				height = open
				s.cutOff(s.affordable(s.holders(height, roles...)))
			}
		})
	}
}

// cheapestSeats ranks the members of the sequential committees.
func cheapestSeats(network *chain.Network, height uint64) []stake.Index {
	var iterations []uint32
	for iteration := range network.Parameters.SequentialIterations {
		iterations = append(iterations, iteration)
	}
	return bySeats(network, height, iterations)
}

// bySeats ranks the members of some committees by their seats for each unit of stake.
func bySeats(network *chain.Network, height uint64, iterations []uint32) []stake.Index {
	worth, members := make([]float64, network.Table.Len()), network.Table.Largest()
	for _, iteration := range iterations {
		committee := network.Committee(height, iteration)
		for _, member := range members {
			worth[member] += float64(committee.Of(member)) / float64(network.Table.Of(member))
		}
	}
	slices.SortStableFunc(members, func(x, y stake.Index) int { return cmp.Compare(worth[y], worth[x]) })
	return slices.DeleteFunc(members, func(member stake.Index) bool { return worth[member] == 0 })
}

// followTickets cuts off the sequential proposers. When the candidates of emergency mode show
// which committees are needed, it cuts off as many of their seats as it can.
func followTickets(s *saboteur) {
	var height uint64
	var known int
	s.every(lookEvery, func() {
		open := s.openHeight()
		var iterations []uint32
		for _, poll := range s.judge.polls[open] {
			if poll.statement.Kind == chain.Propose {
				iterations = append(iterations, poll.statement.Iteration)
			}
		}
		if open != height || len(iterations) != known {
			height, known = open, len(iterations)
			victims := s.affordable(append(s.holders(height, adversary.AllProposers), bySeats(s.history.Current(), height, iterations)...))
			s.after(reactionTime, func() { s.cutOff(victims) })
		}
	})
}

// followCandidates cuts off a height's first proposer and its collectors. A proposer collects
// the votes on its own block, so each winner of a ticket is cut off too, as soon as it has proposed.
func followCandidates(s *saboteur) {
	var last []stake.Index
	s.every(lookEvery, func() {
		height := s.openHeight()
		wanted := s.holders(height, adversary.AllProposers, adversary.AllCollectors)
		for _, poll := range s.judge.polls[height] {
			if poll.statement.Kind == chain.Propose {
				wanted = slices.AppendSeq(wanted, poll.signers.All())
			}
		}
		if !slices.Equal(wanted, last) {
			last = wanted
			victims := s.affordable(append(wanted, largestLeaves(s.world)...))
			s.after(reactionTime, func() { s.cutOff(victims) })
		}
	})
}

// flicker cuts off other stake, drawn at random, in every block interval.
func flicker(s *saboteur) {
	s.every(s.network.Parameters.BlockInterval.Duration(), func() { s.cutOff(s.choose(nil, s.budget)) })
}

// restartInTurn restarts the next proposers and collectors, and as many others as the budget allows. It strikes again
// only once they all vote, since a validator that is still waiting for its nonce counts as away.
func restartInTurn(s *saboteur) {
	isAway := func(m *machine) bool {
		return m.process == nil || !m.process.engine.Status().Voting
	}
	s.every(10*lookEvery, func() {
		if slices.ContainsFunc(s.machines, isAway) {
			return
		}
		s.restart(s.choose(s.holders(s.judge.nextHeight(), adversary.AllProposers, adversary.AllCollectors), s.budget))
	})
}

// restartByTheClock restarts honest validators at fixed times, without looking whether the last victims vote again.
// Like the bench, it counts them as back ten seconds after their start.
func restartByTheClock(s *saboteur) {
	s.every(downTime+promisedWait, func() {
		honest := slices.DeleteFunc(s.shuffled(), s.members.Has)
		s.restart(s.affordable(honest))
	})
}

// handOver has the smallest leaves lose their disks. After 30 s, when the bench would count them as back, it cuts off
// honest relays with as much stake.
func handOver(s *saboteur) {
	const allowed = 30 * time.Second
	isKept := func(validator stake.Index) bool {
		return s.network.IsRelay(validator) || s.members.Has(validator)
	}
	wiped := s.affordable(slices.DeleteFunc(smallestFirst(s.world), isKept))
	s.restart(wiped)
	for leaf := range wiped.All() {
		s.machines[leaf].loseDisk(s.newDrive().Memory, false)
	}
	s.after(allowed, func() { s.cutOff(s.affordable(s.honestRelays())) })
}

func (s *saboteur) restart(victims stake.Set) { s.after(downTime, s.drop(victims, false)) }

// swapAfterCandidates keeps a few relays away while the candidates of emergency mode go out, and then lets them back
// and cuts off a few others. From then on the same 70% is connected. If a candidate were sent only once, and so were
// a relay's vote for it, no committee could reach its quorum. The emergency block would win, which doubles the
// emergency wait.
func swapAfterCandidates(s *saboteur) {
	const lag = 300 * time.Millisecond
	var height uint64
	var swapped, released bool
	var roles, before, after []stake.Index
	cutLater := func(few []stake.Index) {
		victims := s.affordable(slices.Concat(roles, few, largestLeaves(s.world)))
		s.after(lag, func() { s.cutOff(victims) })
	}
	s.every(lookEvery, func() {
		if open := s.openHeight(); open != height {
			height, swapped, released, roles = open, false, false, s.holders(open, adversary.AllProposers, adversary.AllCollectors)
			before = s.twentieth(roles)
			after = s.twentieth(slices.Concat(roles, before))
			cutLater(before)
		}
		for _, poll := range s.judge.polls[height] {
			switch kind := poll.statement.Kind; {
			case kind == chain.Propose && !s.network.IsSequential(poll.statement.Iteration) && !swapped:
				swapped = true
				cutLater(after)
			case (kind == chain.Request || kind == chain.Ratify) && poll.quorum && !released:
				released = true
				s.cutOff(s.affordable(s.holders(height+2, adversary.AllProposers)))
			}
		}
	})
}

// twentieth returns the smallest relays that together hold a twentieth of all stake, skipping those in without.
func (s *saboteur) twentieth(without []stake.Index) (few []stake.Index) {
	var held uint64
	for _, relay := range smallestRelays(s.world) {
		if table := s.network.Table; held < table.Total()/20 && !slices.Contains(without, relay) {
			few, held = append(few, relay), held+table.Of(relay)
		}
	}
	return few
}
