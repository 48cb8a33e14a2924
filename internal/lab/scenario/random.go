package scenario

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// randomFaults strings episodes together, with a short quiet after each. Every
// episode stays within what the promises assume: under a third of stake
// misbehaves or loses its disk, and everything is repaired before the end.
func (g *generator) randomFaults() error {
	const longestEpisode, shortestQuiet workload.Millis = 18_000, 10_000
	end := workload.MillisOf(g.Duration)
	for from := g.between(2_000, 6_000); from+longestEpisode+shortestQuiet <= end; {
		until := from + g.between(longestEpisode/4, longestEpisode)
		if g.random.IntN(4) == 0 {
			g.randomStall(from, until)
		} else {
			g.randomTroubles(from, until)
		}
		from = until + g.between(shortestQuiet, shortestQuiet*3/2)
	}
	return nil
}

// soak is randomFaults for finding what grows over a long run. A restart would hide a leak, so one relay is spared all
// restarts, and is only ever paused or cut off.
func (g *generator) soak() error {
	g.FixedPositions = true
	if err := g.randomFaults(); err != nil {
		return err
	}
	spared := g.LargestFirst()[min(2, len(g.Validators)-1)]
	var faults []workload.Fault
	for _, fault := range g.Faults {
		if slices.Contains([]workload.Action{workload.Kill, workload.Restart, workload.RestartEmptyDisk, workload.RestartOldDisk, workload.Byzantine}, fault.Action) {
			fault.Validators = workload.Without(fault.Validators, []int{spared})
		}
		if len(fault.Validators) > 0 || fault.Action == workload.Partition || fault.Action == workload.Heal {
			faults = append(faults, fault)
		}
	}
	g.Faults = faults
	return nil
}

func (g *generator) between(least, most workload.Millis) workload.Millis {
	return least + workload.Millis(g.random.Int64N(int64(most-least)+1))
}

func (g *generator) pick(choices []string) string { return choices[g.random.IntN(len(choices))] }

// randomStall takes away over a third of stake, but leaves every disk intact.
func (g *generator) randomStall(from, until workload.Millis) {
	means, share := g.pick(Outages), 0.36+0.3*g.random.Float64()
	if means == "power" && g.random.IntN(2) == 0 {
		share = 1
	}
	g.add(g.dropOut(g.victims("random", share), means, from, until)...)
}

// randomTroubles overlaps up to three troubles, each with its own victims.
func (g *generator) randomTroubles(from, until workload.Millis) {
	candidates := g.ranked(g.pick([]string{"largest", "smallest", "random", "random"}))
	troubles := g.troubles()
	count := 1 + g.random.IntN(3)
	each := g.Units(0.15+0.18*g.random.Float64()) / uint64(count)
	for _, drawn := range g.random.Perm(len(troubles))[:count] {
		victims := g.Take(candidates, each)
		candidates = workload.Without(candidates, victims)
		if slack := (until - from) / 3; len(victims) > 0 {
			g.add(troubles[drawn](victims, from+g.between(0, slack), until-g.between(0, slack))...)
		}
	}
}

// trouble returns the faults that start and end one sort of trouble.
type trouble func(victims []int, from, until workload.Millis) []workload.Fault

func (g *generator) troubles() []trouble {
	outage := func(means string, vary func(start, end *workload.Fault)) trouble {
		return func(victims []int, from, until workload.Millis) []workload.Fault {
			faults := g.dropOut(victims, means, from, until)
			vary(&faults[0], &faults[1])
			return faults
		}
	}
	plain := func(_, _ *workload.Fault) {}
	return []trouble{
		outage("kill", plain),
		outage("power", plain),
		outage("pause", plain),
		outage("partition", func(start, _ *workload.Fault) {
			start.OneWay = g.random.IntN(2) == 0
			if g.random.IntN(2) == 0 {
				start.Sides[0], start.Sides[1] = start.Sides[1], start.Sides[0]
			}
		}),
		outage("kill", func(_, end *workload.Fault) { end.Action = workload.RestartEmptyDisk }),
		outage("kill", func(start, end *workload.Fault) {
			end.Action, end.DiskFrom = workload.RestartOldDisk, new(g.between(0, start.At))
		}),
		outage("kill", func(start, _ *workload.Fault) {
			start.Action, start.Behaviour = workload.Byzantine, drawnBehaviours[g.random.IntN(len(drawnBehaviours))]
		}),
		outage("kill", func(start, end *workload.Fault) {
			start.Action, start.Offset, end.Action = workload.Clock, g.between(-300_000, 300_000), workload.Clock
		}),
	}
}

// drawnBehaviours are the behaviours that random schedules draw from. Don't change the list, or a seed would no longer
// give the same schedule.
var drawnBehaviours = []workload.Behaviour{workload.Equivocate, workload.Censor, workload.LieAndFlood, workload.Silent}
