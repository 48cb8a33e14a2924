package scenario

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The four days are the target: the ways in which a real depository is harder than a steady load with clean outages.
// Unlike the other scenarios, each has its own sizes and its own market. Their faults come at fixed times.

// daySizes turn the default recipe into that of each day, disaster and climb.
var daySizes = map[string]func(*Recipe){
	"peak-day":   func(r *Recipe) { r.Rate, r.BurstRate, r.Duration = 10_000, 25_000, 110*time.Second },
	"night":      func(r *Recipe) { r.Rate, r.Dated, r.Duration = 5_000, 500_000, 150*time.Second },
	"repo-night": func(r *Recipe) { r.Rate, r.Dated, r.Repos, r.Duration = 5_000, 400_000, 100_000, 150*time.Second },
	"deep-book": func(r *Recipe) {
		r.Accounts, r.Bonds, r.Waiting, r.Cold = 5_000_000, 1_000_000, 2_000_000, 0.5
		r.Rate, r.Duration = 6_000, 130*time.Second
	},
	"grey-day": func(r *Recipe) { r.Rate, r.Duration = 10_000, 170*time.Second },

	"overlap": func(r *Recipe) { r.Rate, r.BurstRate, r.Chains, r.Duration = 10_000, 25_000, 20, 130*time.Second },
	"breach":  func(r *Recipe) { r.Rate, r.Chains, r.Duration = 10_000, 20, 170*time.Second },
	"lost-region": func(r *Recipe) {
		r.Accounts, r.Bonds, r.Cold = 5_000_000, 1_000_000, 0.5
		r.Rate, r.Chains, r.Duration = 10_000, 20, 130*time.Second
	},
	"black-start": func(r *Recipe) { r.Rate, r.Dated, r.Duration = 10_000, 1_000_000, 150*time.Second },

	"rough-start": func(r *Recipe) { r.Rate, r.Dated, r.Duration = 10_000, 1_000_000, 150*time.Second },
	"crowded-day": func(r *Recipe) { r.Rate, r.Relays, r.Duration = 3_000, 440, 150*time.Second },
	"upgrade-day": func(r *Recipe) { r.Rate, r.Duration = 10_000, 120*time.Second },
}

// RecipeFor is DefaultRecipe with a scenario's own sizes. scale multiplies its rates, and its numbers of accounts,
// bonds and trades. It changes no time.
func RecipeFor(scenario string, scale float64) Recipe {
	r := DefaultRecipe()
	r.Scenario = scenario
	if setSizes, isDay := daySizes[scenario]; isDay {
		r.Accounts, r.Bonds, r.BusyMembers, r.Matched, r.RandomRefs = 1_000_000, 50_000, true, 0.5, 0.25
		setSizes(&r)
	}
	for _, size := range []*int{&r.Rate, &r.BurstRate, &r.WaitingRate, &r.Accounts, &r.Bonds, &r.Waiting, &r.Dated, &r.Repos, &r.Chains} {
		*size = max(min(*size, 1), int(float64(*size)*scale+0.5))
	}
	return r
}

// teams draws groups that each hold Share of the stake, and have no validator in common.
func (g *generator) teams(count int) (teams [][]int) {
	rest := g.ranked("random")
	for range count {
		team := g.Take(rest, g.Units(g.Recipe.Share))
		teams, rest = append(teams, team), workload.Without(rest, team)
	}
	return teams
}

// peakDay has three teams drop out in turn. Each leaves 15 s after the last has come back, so those who returned are
// needed. A peak begins just before each drop and each return.
func (g *generator) peakDay() error {
	g.lastAtLeast(95 * time.Second)
	teams := g.teams(3)
	g.add(g.dropOut(teams[0], "power", 12_000, 37_000)...)
	g.add(g.dropOut(teams[1], "pause", 52_000, 72_000)...)
	g.add(workload.Fault{At: 87_000, Action: workload.Kill, Validators: teams[2]})
	for _, fault := range g.Faults {
		g.peakAt(fault.At)
	}
	return nil
}

// peakAt has one member's peak begin just before a time.
func (g *generator) peakAt(at workload.Millis) {
	const lead, length workload.Millis = 2_000, 10_000
	g.surges = append(g.surges, surge{from: at - lead, until: at - lead + length, ofOneMember: true})
}

// night kills the victims as the dated trades fall due, and has them return in the midst of those.
func (g *generator) night() error {
	const away workload.Millis = 15_000
	due := g.nightDue()
	if g.lastAtLeast((due + away).Duration()); g.nightEntry() > nightEntry {
		g.lastAtLeast(2 * due.Duration()) // Its trades are allowed as long as they took to enter.
	}
	first := g.victims(g.Victims, g.Recipe.Share)
	g.add(g.dropOut(first, g.Means, due, due+away)...)
	if g.SecondOutage {
		from := due + away + justAfter
		g.lastAtLeast((from + away).Duration())
		g.add(g.dropOut(g.Take(workload.Without(g.LargestFirst(), first), g.Units(g.Recipe.Share)), g.Means, from, from+away)...)
	}
	return nil
}

// deepBook has two thirds of the victims' stake return on empty disks. A minute later a quorum needs all of them.
func (g *generator) deepBook() error {
	const drop, back, nextDrop workload.Millis = 20_000, 40_000, 100_000
	g.lastAtLeast(nextDrop.Duration())
	teams := g.teams(2)
	wiped := g.Take(workload.Without(g.LargestFirst(), workload.Without(g.Everyone(), teams[0])), g.Units(g.Recipe.Share*2/3))
	g.add(
		workload.Fault{At: drop, Action: workload.Kill, Validators: teams[0]},
		workload.Fault{At: back, Action: workload.RestartEmptyDisk, Validators: wiped},
		workload.Fault{At: back, Action: workload.Restart, Validators: workload.Without(teams[0], wiped)},
		workload.Fault{At: nextDrop, Action: workload.Kill, Validators: teams[1]},
	)
	return nil
}

// greyDay plays six troubles in turn, each on victims that are drawn afresh. All the while a member floods, and some
// clocks are wrong.
func (g *generator) greyDay() error {
	const first, length, turn workload.Millis = 15_000, 20_000, 25_000
	troubles := []func(victims []int) (begin, end workload.Fault){
		grey(workload.Slow, workload.Grey{Factor: 4}),
		grey(workload.Stutter, workload.Grey{Freeze: 800, Every: 3_100}),
		g.loseOneLink,
		grey(workload.LosePackets, workload.Grey{Loss: 0.05}),
		grey(workload.SlowDisk, slowDisk),
		miscompute,
	}
	g.lastAtLeast((first + turn*workload.Millis(len(troubles))).Duration())
	g.add(workload.Fault{Action: workload.Flood, Members: []uint64{firstFlooder}, Rate: max(1, 2*g.Rate), Until: workload.MillisOf(g.Duration)})
	g.setSomeClocksWrong()
	for index, trouble := range troubles {
		begin, end := trouble(g.victims("random", g.Recipe.Share))
		begin.At = first + turn*workload.Millis(index)
		end.At = begin.At + length
		g.add(begin, end)
	}
	return nil
}

var slowDisk = workload.Grey{Sync: 250, WriteRate: 20}

func grey(action workload.Action, figures workload.Grey) func([]int) (begin, end workload.Fault) {
	return func(victims []int) (begin, end workload.Fault) {
		return workload.Fault{Action: action, Validators: victims, Grey: figures}, workload.Fault{Action: action, Validators: victims}
	}
}

// loseOneLink cuts the victims off from the rest of the first region. Both still reach all others.
func (g *generator) loseOneLink(victims []int) (begin, end workload.Fault) {
	sides := [][]int{victims, workload.Without(g.ranked("region"), victims)}
	return workload.Fault{Action: workload.Partition, Sides: sides}, workload.Fault{Action: workload.Heal}
}

func miscompute(victims []int) (begin, end workload.Fault) {
	return workload.Fault{Action: workload.Miscompute, Validators: victims}, workload.Fault{Action: workload.Downgrade, Validators: victims}
}

// setSomeClocksWrong puts the clocks of a tenth of the stake off by as much as a running node follows, and those of a
// little more stake off by minutes. The latter restart, since a running node doesn't follow such a jump.
func (g *generator) setSomeClocksWrong() {
	const slightly, far workload.Millis = 1_500, 3 * 60_000
	sides := g.halves(g.victims("random", 0.1))
	lost := g.victims("random", 0.02)
	g.add(
		workload.Fault{Action: workload.Clock, Validators: sides[0], Offset: slightly},
		workload.Fault{Action: workload.Clock, Validators: sides[1], Offset: -slightly},
		workload.Fault{Action: workload.Clock, Validators: lost, Offset: far},
		workload.Fault{Action: workload.Restart, Validators: lost},
	)
}
