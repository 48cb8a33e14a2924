package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The scenarios in this file fix the times of their faults, and ignore FaultAt and FaultFor, so that their results can
// be compared from one version to the next. Each lengthens a run that is too short for it.

func (g *generator) lastAtLeast(duration time.Duration) { g.Duration = max(g.Duration, duration) }

// massReturn has four fifths of the validators leave and return together. It starts from the smallest, and swaps some
// of those for others drawn at random, as long as their stake stays within Share. So relays return too.
func (g *generator) massReturn() error {
	g.lastAtLeast(3 * time.Minute)
	limit, smallest := g.Units(g.Recipe.Share), g.ranked("smallest")
	away := g.Take(smallest[:len(smallest)*4/5], limit)
	g.random.Shuffle(len(away), func(a, b int) { away[a], away[b] = away[b], away[a] })
	held := g.Held(away)
	for index, other := range workload.Without(g.ranked("random"), away) {
		if index >= len(away) {
			break
		}
		if traded := held - g.Validators[away[index]].Stake + g.Validators[other].Stake; traded <= limit {
			away[index], held = other, traded
		}
	}
	g.random.Shuffle(len(away), func(a, b int) { away[a], away[b] = away[b], away[a] })
	g.returnTogether(away, 20_000, 140_000)
	return nil
}

func (g *generator) longAbsence() error {
	g.lastAtLeast(11 * time.Minute)
	absent := g.Take(g.ranked("smallest")[:(len(g.Validators)+4)/5], g.Units(g.Recipe.Share))
	g.add(g.dropOut(absent, "kill", 20_000, 620_000)...)
	return nil
}

// handover brings the smallest validators back, and then kills the largest, so that there is a quorum only if those
// that have just returned vote.
func (g *generator) handover() error {
	g.lastAtLeast(150 * time.Second)
	small, large := g.smallAndLarge()
	wiped := []int{}
	for index := 0; index < len(small); index += 5 {
		wiped = append(wiped, small[index])
	}
	g.add(
		workload.Fault{At: 10_000, Action: workload.Kill, Validators: small},
		workload.Fault{At: 70_000, Action: workload.Restart, Validators: workload.Without(small, wiped)},
		workload.Fault{At: 70_000, Action: workload.RestartEmptyDisk, Validators: wiped},
	)
	g.add(g.dropOut(large, "kill", 90_000, 135_000)...)
	return nil
}

func (g *generator) dark() error {
	g.lastAtLeast(150 * time.Second)
	_, large := g.smallAndLarge()
	g.add(
		workload.Fault{At: 20_000, Action: workload.Kill, Validators: g.Everyone(), PowerLoss: true},
		workload.Fault{At: 65_000, Action: workload.Restart, Validators: workload.Without(g.Everyone(), large)},
		workload.Fault{At: 120_000, Action: workload.Restart, Validators: large},
	)
	return nil
}

// smallAndLarge returns two sets that each hold about Share of the stake: the smallest validators, smallest first, and
// the largest of the others.
func (g *generator) smallAndLarge() (small, large []int) {
	order := g.Everyone()
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(g.Validators[a].Stake, g.Validators[b].Stake) })
	small = workload.Without(order, workload.Without(order, g.Take(order, g.Units(g.Recipe.Share))))
	slices.Reverse(order)
	return small, g.Take(workload.Without(order, small), g.Units(g.Recipe.Share))
}
