package scenario

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The three climbs try how a network gets out of trouble on machines that the trouble has filled. They have the days'
// market, and fixed shares of stake.

// groups deals all validators out at random into groups with those shares of stake, and a last one with the rest.
// No run of groups from the first holds more than its shares.
func (g *generator) groups(shares ...float64) (groups [][]int) {
	rest, dealt := g.ranked("random"), []int{}
	var sum float64
	for _, share := range shares {
		sum += share
		group := g.Take(rest, g.Units(sum)-g.Held(dealt))
		groups, dealt, rest = append(groups, group), append(dealt, group...), workload.Without(rest, group)
	}
	return append(groups, rest)
}

// roughStart is a black start from which stake returns in groups. The first two make just 70%. A fifth follows, and
// a tenth on empty disks. As soon as that fifth counts, another fifth fails, so that just 70% is left again.
func (g *generator) roughStart() error {
	const lead, early, darkness workload.Millis = 5_000, 6_000, 20_000
	const others, relapse, mended, end workload.Millis = 13_000, 24_000, 50_000, 85_000
	dark := g.nightDue() - lead
	quorum := dark + darkness
	g.lastAtLeast((quorum + end).Duration())
	groups := g.groups(0.1, 0.2, 0.3)
	wiped, late, second, first := groups[0], groups[1], groups[2], groups[3]
	g.add(
		workload.Fault{At: dark, Action: workload.Kill, Validators: g.Everyone(), PowerLoss: true},
		workload.Fault{At: quorum - early, Action: workload.Restart, Validators: first},
		workload.Fault{At: quorum, Action: workload.Restart, Validators: second},
		workload.Fault{At: quorum + others, Action: workload.Restart, Validators: late},
		workload.Fault{At: quorum + others, Action: workload.RestartEmptyDisk, Validators: wiped},
	)
	failing := g.Take(slices.Concat(first, second), g.Units(0.3)-g.Held(wiped))
	g.add(g.dropOut(failing, "kill", quorum+relapse, quorum+mended)...)
	return nil
}

// crowdedDay has a fifth of stake play four attacks in turn. Meanwhile a tenth is cut off and heals, the table changes
// twice, and an eighth returns on old disks, so that a quorum needs nearly all the rest.
func (g *generator) crowdedDay() error {
	const first, turn workload.Millis = 10_000, 25_000
	const backedUp, firstChange, cut, healed, secondChange, rolledBack workload.Millis = 5_000, 15_000, 30_000, 50_000, 72_000, 88_000
	g.lastAtLeast(150 * time.Second)
	groups := g.groups(0.2, 0.12, 0.1)
	liars, restored, cutOff, bystanders := groups[0], groups[1], groups[2], groups[3]
	at := first
	for _, behaviour := range []workload.Behaviour{workload.Swamp, workload.Censor, workload.Equivocate, workload.LieAndFlood} {
		g.add(workload.Fault{At: at, Action: workload.Byzantine, Validators: liars, Behaviour: behaviour})
		at += turn
	}
	g.add(g.dropOut(g.Take(cutOff, g.Units(0.3)-g.Held(liars)), "partition", cut, healed)...)
	g.add(
		workload.Fault{At: rolledBack, Action: workload.RestartOldDisk, Validators: restored, DiskFrom: new(backedUp)},
		workload.Fault{At: at, Action: workload.Restart, Validators: liars},
	)
	bystanders = g.swapStakes(firstChange, bystanders, 0.04)
	g.swapStakes(secondChange, bystanders, 0.15)
	return nil
}

// swapStakes draws that share from the largest fifth of some validators, and has them change stakes with the smallest.
// That makes new relays, and leaves every other share as it was. It returns the validators that took no part.
func (g *generator) swapStakes(at workload.Millis, among []int, share float64) []int {
	ranked := workload.Without(g.LargestFirst(), workload.Without(g.Everyone(), among))
	change := workload.Fault{At: at, Action: workload.SetStake}
	drawn := workload.Without(g.ranked("random"), workload.Without(g.Everyone(), ranked[:len(ranked)/5]))
	for place, large := range g.Take(drawn, g.Units(share)) {
		small := ranked[len(ranked)-1-place]
		change.Validators = append(change.Validators, large, small)
		change.Stakes = append(change.Stakes, g.Validators[small].Stake, g.Validators[large].Stake)
	}
	if len(change.Validators) > 0 {
		g.add(change)
	}
	return workload.Without(among, change.Validators)
}

// upgradeDay installs the next build in five uneven groups, each of which counts again before the next stops. Meanwhile
// a tenth of stake replaces its keys, and others that have been upgraded drop out.
func (g *generator) upgradeDay() error {
	const first, gap workload.Millis = 15_000, 12_000
	const rotated, drop, back, requested workload.Millis = 24_000, 53_000, 80_000, 92_000
	g.lastAtLeast(120 * time.Second)
	groups := g.groups(0.3, 0.2, 0.25, 0.1)
	for place, group := range groups {
		g.add(workload.Fault{At: first + workload.Millis(place)*gap, Action: workload.Upgrade, Validators: group})
	}
	away := min(g.Units(0.3), max(g.Held(groups[3]), g.Held(groups[4])))
	g.add(g.dropOut(g.Take(slices.Concat(groups[1], groups[0]), g.Units(0.3)-away), "kill", drop, back)...)
	g.add(
		workload.Fault{At: rotated, Action: workload.RotateKeys, Validators: g.victims("random", 0.1)},
		workload.Fault{At: requested, Action: workload.RequestVersion},
	)
	return nil
}
