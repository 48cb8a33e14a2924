package scenario

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// The four disasters have the days' market. In each, one trouble comes on top of another.

// overlap has three outages, each at a peak. During each, other validators meet a second trouble. Together they hold
// Share of the stake.
func (g *generator) overlap() error {
	const first, turn, away workload.Millis = 12_000, 38_300, 20_000
	g.lastAtLeast(130 * time.Second)
	for index, episode := range []struct {
		means string
		// part is the first outage's part of Share, and lag the time until the second trouble.
		part   float64
		lag    workload.Millis
		second trouble
	}{
		{"kill", 0.5, 1_200, g.outageBy("pause")},
		{"power", 0.67, 4_000, slowDisks},
		{"pause", 0.5, 2_500, g.outageBy("partition")},
	} {
		from, order := first+turn*workload.Millis(index), g.ranked("random")
		team := g.Take(order, g.Units(g.Recipe.Share*episode.part))
		others := g.Take(workload.Without(order, team), g.Units(g.Recipe.Share)-g.Held(team))
		g.add(g.dropOut(team, episode.means, from, from+away)...)
		g.add(episode.second(others, from+episode.lag, from+episode.lag+away)...)
		g.peakAt(from)
	}
	return nil
}

func (g *generator) outageBy(means string) trouble {
	return func(victims []int, from, until workload.Millis) []workload.Fault {
		return g.dropOut(victims, means, from, until)
	}
}

func slowDisks(victims []int, from, until workload.Millis) []workload.Fault {
	begin, end := grey(workload.SlowDisk, slowDisk)(victims)
	begin.At, end.At = from, until
	return []workload.Fault{begin, end}
}

// breach has two thirds of Share lie. Their operators stop them, replace their keys, and restore their disks from before
// the breach. Once they count again everyone is upgraded, and the victims drop out as the new version comes in.
func (g *generator) breach() error {
	const backedUp, breached, stopped, restored workload.Millis = 5_000, 10_000, 25_000, 45_000
	const upgraded, requested, drop, back workload.Millis = 76_000, 124_000, 128_000, 148_000
	g.lastAtLeast(170 * time.Second)
	liars := g.victims("random", g.Recipe.Share*2/3)
	sides := g.halves(liars)
	g.add(
		workload.Fault{At: breached, Action: workload.Byzantine, Validators: sides[0], Behaviour: workload.LieAndFlood},
		workload.Fault{At: breached, Action: workload.Byzantine, Validators: sides[1], Behaviour: workload.Equivocate},
		workload.Fault{At: stopped, Action: workload.Kill, Validators: liars},
		workload.Fault{At: stopped, Action: workload.RotateKeys, Validators: liars},
		workload.Fault{At: restored, Action: workload.RestartOldDisk, Validators: liars, DiskFrom: new(backedUp)},
		workload.Fault{At: requested, Action: workload.RequestVersion},
	)
	g.upgradeEveryone(upgraded)
	g.add(g.dropOut(g.victims("random", g.Recipe.Share), g.Means, drop, back)...)
	return nil
}

// lostRegion kills the first region for good. The operators take all its validators out of the table, and give the
// stakes of the largest tenth to standbys in the other regions. A minute later Share of the new table drops out, which
// leaves a quorum only if that table is in force.
func (g *generator) lostRegion() error {
	const loss, requested, drop, back workload.Millis = 15_000, 20_000, 80_000, 110_000
	g.lastAtLeast(130 * time.Second)
	lost := g.ranked("region")
	if len(lost) == 0 || g.Recipe.Regions < 2 {
		return errors.New("it needs two regions, and a validator whose stake fits within the share")
	}
	mend := workload.Fault{At: requested, Action: workload.SetStake, Validators: slices.Clone(lost), Stakes: make([]uint64, len(lost))}
	for place, replaced := range lost[:(len(lost)+9)/10] {
		mend.Validators, mend.Stakes = append(mend.Validators, len(g.Validators)), append(mend.Stakes, g.Validators[replaced].Stake)
		g.Validators = append(g.Validators, workload.Validator{Region: regionName(1 + place%(g.Recipe.Regions-1))})
	}
	g.add(workload.Fault{At: loss, Action: workload.Kill, Validators: lost, PowerLoss: true}, mend)
	mended := g.AsScheduled(requested)
	g.add(g.dropOut(mended.Take(workload.Without(g.ranked("random"), lost), mended.Units(g.Recipe.Share)), g.Means, drop, back)...)
	return nil
}

// blackStart cuts all power just before the night falls due. The victims never come back.
func (g *generator) blackStart() error {
	const lead, darkness, afterwards workload.Millis = 5_000, 20_000, 70_000
	dark := g.nightDue() - lead
	g.lastAtLeast((dark + darkness + afterwards).Duration())
	g.add(
		workload.Fault{At: dark, Action: workload.Kill, Validators: g.Everyone(), PowerLoss: true},
		workload.Fault{At: dark + darkness, Action: workload.Restart, Validators: workload.Without(g.Everyone(), g.victims("random", g.Recipe.Share))},
	)
	return nil
}
