package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// Outages that move. The adversary's budget is the honest stake that it may keep away at any one moment.

const (
	// lookEvery is how often the adversary looks at the chain.
	lookEvery = 10 * time.Millisecond
	// reactionTime is what it takes to hear of a candidate, and to cut someone off for it.
	reactionTime = 100 * time.Millisecond
	// downTime is how long a validator that it restarts is away.
	downTime = time.Second
)

// cutOff loses all messages to and from the victims, and lets everyone else back.
func (a *adversary) cutOff(victims stake.Set) {
	for _, m := range a.machines {
		m.cutOff = victims.Has(m.index) && a.active()
	}
}

// affordable takes validators in order while they fit within the budget, and no others.
func (a *adversary) affordable(order []stake.Index) stake.Set {
	wanted, chosen := stake.SetOf(order...), stake.Set{}
	for validator := range a.choose(order, a.budget).All() {
		if wanted.Has(validator) {
			chosen.Add(validator)
		}
	}
	return chosen
}

// openHeight returns the height of transfers that the foremost relay is at, or has just ratified.
func (a *adversary) openHeight() uint64 {
	var ratified uint64
	for _, relay := range a.network.Relays() {
		ratified = max(ratified, a.machines[relay].process.router.Status().Ratified)
	}
	return ratified | 1
}

// follow cuts off the holders of some roles, from the end of each pair of heights to the end of the next.
func follow(roles ...role) tactic {
	return func(a *adversary) {
		var height uint64
		a.every(lookEvery, func() {
			if open := a.openHeight(); open != height {
				height = open
				a.cutOff(a.affordable(a.holders(roles, height)))
			}
		})
		a.after(attackLength, func() { a.cutOff(nil) })
	}
}

// cheapestSeats ranks the members of the sequential committees.
func cheapestSeats(w *world, height uint64) []stake.Index {
	var iterations []uint32
	for iteration := range w.parameters.SequentialIterations {
		iterations = append(iterations, iteration)
	}
	return w.bySeats(height, iterations)
}

// bySeats ranks the members of some committees by their seats for each unit of stake.
func (w *world) bySeats(height uint64, iterations []uint32) []stake.Index {
	worth, members := make([]float64, w.network.Table.Len()), largest(w)
	for _, iteration := range iterations {
		committee := w.network.Committee(height, iteration)
		for _, member := range members {
			worth[member] += float64(committee.Of(member)) / float64(w.network.Table.Of(member))
		}
	}
	slices.SortStableFunc(members, func(x, y stake.Index) int { return cmp.Compare(worth[y], worth[x]) })
	return slices.DeleteFunc(members, func(member stake.Index) bool { return worth[member] == 0 })
}

// followTickets cuts off the sequential proposers. When the candidates of emergency mode show
// which committees are needed, it cuts off as many of their seats as it can.
func followTickets(a *adversary) {
	var height uint64
	var known int
	a.every(lookEvery, func() {
		open := a.openHeight()
		var iterations []uint32
		for _, poll := range a.judge.polls[open] {
			if poll.statement.Kind == chain.Propose {
				iterations = append(iterations, poll.statement.Iteration)
			}
		}
		if open != height || len(iterations) != known {
			height, known = open, len(iterations)
			victims := a.affordable(append(allProposers(a.world, height), a.bySeats(height, iterations)...))
			a.after(reactionTime, func() { a.cutOff(victims) })
		}
	})
	a.after(attackLength, func() { a.cutOff(nil) })
}

// flicker cuts off other stake, drawn at random, in every block interval.
func flicker(a *adversary) {
	a.every(a.parameters.BlockInterval.Duration(), func() { a.cutOff(a.choose(nil, a.budget)) })
	a.after(attackLength, func() { a.cutOff(nil) })
}

// restartInTurn restarts those with roles and as many others as it may. It strikes again as soon as
// they all vote, since a validator that is still waiting for its nonce counts as away.
func restartInTurn(a *adversary) {
	isAway := func(m *machine) bool {
		return m.process == nil || m.process.router.Status().Standing != consensus.Voting
	}
	a.every(10*lookEvery, func() {
		if slices.ContainsFunc(a.machines, isAway) {
			return
		}
		a.restart(a.choose(a.holders([]role{allProposers, allCollectors}, a.nextHeight()), a.budget))
	})
}

// restartByTheClock doesn't look whether the last victims vote. Like the bench, it counts them
// as back ten seconds after their start.
func restartByTheClock(a *adversary) {
	a.every(downTime+promised, func() {
		honest := slices.DeleteFunc(a.shuffled(), a.coalition.members.Has)
		a.restart(a.affordable(honest))
	})
}

// handOver has the smallest leaves lose their disks. When the bench would count them as back, it takes as much other stake away.
func handOver(a *adversary) {
	const allowed = 30 * time.Second
	isKept := func(validator stake.Index) bool {
		return a.network.IsRelay(validator) || a.coalition.members.Has(validator)
	}
	wiped := a.affordable(slices.DeleteFunc(smallest(a.world), isKept))
	a.restart(wiped)
	for leaf := range wiped.All() {
		m := a.machines[leaf]
		m.disk, m.forgotThrough = disk{final: a.network.Origin}, m.signedThrough
	}
	a.after(allowed, func() { a.cutOff(a.affordable(a.honestRelays)) })
	a.after(attackLength, func() { a.cutOff(nil) })
}

func (a *adversary) restart(victims stake.Set) {
	a.drop(victims, false)
	a.after(downTime, func() {
		for victim := range victims.All() {
			a.start(a.machines[victim])
		}
	})
}
