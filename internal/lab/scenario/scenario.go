package scenario

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// Outages lists the means by which validators drop out.
var Outages = []string{"kill", "pause", "partition", "power"}

// Scenario is a named schedule of faults.
type Scenario struct {
	Name, Summary string
	schedule      func(*generator) error
}

// Scenarios lists what Recipe.Scenario can name.
var Scenarios = []Scenario{
	{"healthy", "no faults", func(*generator) error { return nil }},
	{"peak-day", "10,000 a second, with peaks of 25,000 as three teams of victims drop out and return", (*generator).peakDay},
	{"night", "500,000 dated trades with certain endings fall due as the victims drop out", (*generator).night},
	{"repo-night", "the night, with 100,000 of its trades the closing legs of repos", (*generator).night},
	{"deep-book", "20 million positions and 2 million open trades; most victims return on empty disks, and others drop out", (*generator).deepBook},
	{"grey-day", "victims are slow, stutter, lose a link, lose packets, have slow disks and miscompute, while a member floods", (*generator).greyDay},
	{"overlap", "three outages at peaks, with a second outage, slow disks or a cut during each, and chains of transfers", (*generator).overlap},
	{"breach", "20% of stake lies, gets new keys and is restored; all are upgraded, and victims drop out as the version changes", (*generator).breach},
	{"lost-region", "with 20 million positions, a region never returns; the table is mended, and then others drop out", (*generator).lostRegion},
	{"black-start", "all is dark for 20 s, a million trades fall due meanwhile, and 70% of stake restarts", (*generator).blackStart},
	{"rough-start", "a black start from which stake returns in groups, a tenth on empty disks, and a fifth fails again", (*generator).roughStart},
	{"crowded-day", "440 relays; 20% of stake plays four attacks, while the table changes twice and 12% returns on old disks", (*generator).crowdedDay},
	{"upgrade-day", "all are upgraded in uneven groups at 10,000 a second, while keys change and others drop out", (*generator).upgradeDay},
	{"outage", "the victims drop out by the given means, then return (above a third of stake: a stall)", (*generator).outage},
	{"absence", "the victims drop out for good", (*generator).absence},
	{"three-outages", "a region is killed, then the largest validators, then others are cut off silently", (*generator).threeOutages},
	{"four-outages", "those three in quicker succession, and then the coming proposers and collectors are paused", (*generator).fourOutages},
	{"second-wave", "the victims return, and just afterwards as much other stake drops out", (*generator).secondWave},
	{"starve", "an outage, during which a tenth of the ledger nodes have a tenth of a core (compare with outage)", (*generator).starve},
	{"crash-loop", "the victims are killed and started again every 2 to 6 s", (*generator).crashLoop},
	{"deadlines", "the victims freeze just as 20,000 trades fall due, and again as 20,000 lapse (lasts 80 s)", (*generator).deadlines},
	{"under-third", "an outage of the most stake that still leaves a quorum", func(g *generator) error { return g.edge(0) }},
	{"third", "an outage of one unit of stake more than that", func(g *generator) error { return g.edge(1) }},
	{"split", "an even partition", (*generator).split},
	{"stampede", "40% of the validators return together: a quarter with empty disks, a quarter with old ones", (*generator).stampede},
	{"mass-return", "80% of the validators return like that after 2 minutes (lasts 3 minutes)", (*generator).massReturn},
	{"long-absence", "the smallest fifth of the validators return after 10 minutes (lasts 11 minutes)", (*generator).longAbsence},
	{"handover", "the smallest 30% of stake returns, some with empty disks, and then the largest 30% is killed (lasts 150 s)", (*generator).handover},
	{"dark", "everything loses power, and for a minute only 70% of stake is back (lasts 150 s)", (*generator).dark},
	{"rolling-upgrade", "a new build crashes on 30% of stake and is rolled back, and then a good one takes effect (lasts 110 s)", (*generator).rollingUpgrade},
	{"bad-upgrade", "the victims install a build that computes wrong results, and later go back (lasts 70 s)", (*generator).badUpgrade},
	{"power-cut", "every validator loses power", (*generator).powerCut},
	{"equivocate", "33% of stake equivocates across an even partition of the rest", (*generator).equivocate},
	{"double-sign", "the victims equivocate, with no partition", misbehave(workload.Equivocate)},
	{"censor", "the victims leave all that they can out of their blocks, and drop submissions", misbehave(workload.Censor)},
	{"silent", "the victims vote but never propose", misbehave(workload.Silent)},
	{"flood", "the victims send forgeries and bad signatures", misbehave(workload.LieAndFlood)},
	{"replay", "the victims stuff their batches with instructions that they have seen", misbehave(workload.Replay)},
	{"drop-votes", "the victims cast no votes, and drop those that they should carry or count", misbehave(workload.DropVotes)},
	{"false-roll", "the victims report the next proposers and collectors absent", misbehave(workload.LieInRollCall)},
	{"stuff", "the victims fill their blocks with tiny batches", misbehave(workload.Stuff)},
	{"swamp", "the victims drop votes, and keep a few honest relays at a time busy with forgeries", misbehave(workload.Swamp)},
	{"forge", "the victims propose and sign blocks with a transfer that no desk signed", misbehave(workload.Forge)},
	{"forge-results", "the victims sign for false results", misbehave(workload.ForgeResults)},
	{"attacks", "the victims play seven attacks in turn, for a minute each (lasts over 7 minutes)", (*generator).attacks},
	{"greedy-members", "ten more members together offer every relay 100,000 instructions a second", (*generator).greedyMembers},
	{"siege", "the victims are killed, while a member floods and the smallest leaves send forgeries (see scripts/siege.py)", (*generator).siege},
	{"clocks", "the victims' clocks are wrong by minutes, half ahead and half behind", (*generator).clocks},
	{"clocks-at-start", "the same, and the victims restart at each change, since a running node doesn't follow a jump", (*generator).clocksAtStart},
	{"burst", "no faults, but 15 s at the burst rate", (*generator).burst},
	{"overload", "no faults, but the burst rate for as long as trouble lasts", (*generator).overload},
	{"random", "a schedule drawn from the seed", (*generator).randomFaults},
	{"soak", "random, with a fixed set of positions, and the third largest validator never restarted", (*generator).soak},
}

const (
	// recovery is the quiet time between outages. It gives the victims time to come back, and then leaves the 10 s
	// before the next outage from which that outage's waits are measured.
	recovery workload.Millis = 40_000
	// quickRecovery is a shorter quiet time. It is not a multiple of the block interval, so that each outage strikes at
	// a different point of a height.
	quickRecovery workload.Millis = 22_450
	// justAfter is the time that a few restarted validators need to vote again.
	justAfter   workload.Millis = 12_000
	surgeLength workload.Millis = 15_000
	// firstFlooder is the lowest number of a member that only floods.
	firstFlooder = 1 << 40
)

func (g *generator) span() (from, until workload.Millis) {
	return workload.MillisOf(g.FaultAt), workload.MillisOf(g.FaultAt + g.FaultFor)
}

func (g *generator) add(faults ...workload.Fault) { g.Faults = append(g.Faults, faults...) }

// dropOut returns the faults that take the victims away and bring them back.
func (g *generator) dropOut(victims []int, means string, from, until workload.Millis) []workload.Fault {
	switch means {
	case "pause":
		return []workload.Fault{{At: from, Action: workload.Pause, Validators: victims}, {At: until, Action: workload.Resume, Validators: victims}}
	case "partition":
		sides := [][]int{victims, workload.Without(g.Everyone(), victims)}
		return []workload.Fault{{At: from, Action: workload.Partition, Sides: sides}, {At: until, Action: workload.Heal}}
	}
	return []workload.Fault{{At: from, Action: workload.Kill, Validators: victims, PowerLoss: means == "power"}, {At: until, Action: workload.Restart, Validators: victims}}
}

func (g *generator) outage() error {
	from, until := g.span()
	victims := g.victims(g.Victims, g.Recipe.Share)
	if len(victims) == 0 {
		return errors.New("no validator's stake fits within the share")
	}
	if g.Victims == "roles" && g.Means == "partition" {
		return errors.New("victims chosen by role can be killed or paused, but not partitioned")
	}
	for _, fault := range g.dropOut(victims, g.Means, from, until) {
		fault.RolesFirst = g.Victims == "roles"
		g.add(fault)
	}
	return nil
}

func (g *generator) absence() error {
	err := g.outage()
	if err == nil {
		g.Faults = g.Faults[:1]
	}
	return err
}

// outages are the kinds that matter most, as victims and means.
var outages = [][2]string{{"region", "kill"}, {"largest", "kill"}, {"random", "partition"}, {"roles", "pause"}}

func (g *generator) threeOutages() error { return g.inTurn(outages[:3], recovery) }

func (g *generator) fourOutages() error {
	g.lastAtLeast(g.FaultAt + 4*g.FaultFor + 3*quickRecovery.Duration())
	return g.inTurn(outages, quickRecovery)
}

func (g *generator) inTurn(outages [][2]string, quiet workload.Millis) error {
	from, until := g.span()
	for _, outage := range outages {
		for _, fault := range g.dropOut(g.victims(outage[0], g.Recipe.Share), outage[1], from, until) {
			fault.RolesFirst = outage[0] == "roles"
			g.add(fault)
		}
		from, until = until+quiet, until+quiet+until-from
	}
	return nil
}

func (g *generator) secondWave() error {
	from, until := g.span()
	first := g.victims(g.Victims, g.Recipe.Share)
	second := g.Take(workload.Without(g.LargestFirst(), first), g.Units(g.Recipe.Share))
	g.add(g.dropOut(first, g.Means, from, until)...)
	g.add(g.dropOut(second, g.Means, until+justAfter, until+justAfter+until-from)...)
	return nil
}

func (g *generator) edge(excess uint64) error {
	victims, err := g.exactly(g.Spare() + excess)
	from, until := g.span()
	g.add(g.dropOut(victims, g.Means, from, until)...)
	return err
}

func (g *generator) split() error {
	from, until := g.span()
	g.add(g.dropOut(g.halves(g.Everyone())[0], "partition", from, until)...)
	return nil
}

func (g *generator) stampede() error {
	from, until := g.span()
	g.returnTogether(g.drawWithinShare(len(g.Validators)*2/5), from, until)
	return nil
}

func (g *generator) returnTogether(away []int, from, until workload.Millis) {
	quarter, before := len(away)/4, from/2
	g.add(
		workload.Fault{At: from, Action: workload.Kill, Validators: away},
		workload.Fault{At: until, Action: workload.RestartEmptyDisk, Validators: away[:quarter]},
		workload.Fault{At: until, Action: workload.RestartOldDisk, Validators: away[quarter : 2*quarter], DiskFrom: &before},
		workload.Fault{At: until, Action: workload.Restart, Validators: away[2*quarter:]},
	)
}

// drawWithinShare draws that many validators at random. It then swaps the largest of them for the smallest that were
// not drawn, until together they hold no more than Share.
func (g *generator) drawWithinShare(size int) []int {
	away := g.ranked("random")[:size]
	largestInside := workload.Without(g.LargestFirst(), workload.Without(g.Everyone(), away))
	smallestOutside := workload.Without(g.ranked("smallest"), away)
	for trade := 0; trade < size && g.Held(away) > g.Units(g.Recipe.Share); trade++ {
		away[slices.Index(away, largestInside[trade])] = smallestOutside[trade]
	}
	return g.Take(away, g.Units(g.Recipe.Share))
}

func (g *generator) powerCut() error {
	from, until := g.span()
	g.add(g.dropOut(g.Everyone(), "power", from, until)...)
	return nil
}

func (g *generator) equivocate() error {
	from, until := g.span()
	liars := g.victims(g.Victims, 0.33)
	g.add(
		workload.Fault{At: from, Action: workload.Byzantine, Validators: liars, Behaviour: workload.Equivocate},
		workload.Fault{At: from, Action: workload.Partition, Sides: g.halves(workload.Without(g.Everyone(), liars))},
		workload.Fault{At: until, Action: workload.Heal},
	)
	return nil
}

func misbehave(behaviour workload.Behaviour) func(*generator) error {
	return func(g *generator) error {
		g.add(workload.Fault{At: workload.MillisOf(g.FaultAt), Action: workload.Byzantine, Validators: g.victims(g.Victims, g.Recipe.Share), Behaviour: behaviour})
		return nil
	}
}

// attacks plays seven attacks in turn, for a minute each. The two for which attackers get banned come last, since a
// banned attacker can do little.
func (g *generator) attacks() error {
	at, attackers := g.FaultAt, g.victims(g.Victims, g.Recipe.Share)
	for _, behaviour := range []workload.Behaviour{workload.Equivocate, workload.Censor, workload.LieInRollCall, workload.DropVotes, workload.Stuff, workload.Swamp, workload.LieAndFlood} {
		g.add(workload.Fault{At: workload.MillisOf(at), Action: workload.Byzantine, Validators: attackers, Behaviour: behaviour})
		at += time.Minute
	}
	g.lastAtLeast(at)
	return nil
}

// greedyMembers has ten extra members flood the relays. They have no rows of their own, so every wait that is measured
// is another member's.
func (g *generator) greedyMembers() error {
	const members, rate = 10, 100_000
	from, until := g.span()
	flood := workload.Fault{At: from, Action: workload.Flood, Rate: rate, Until: until}
	for member := range uint64(members) {
		flood.Members = append(flood.Members, firstFlooder+member)
	}
	g.add(flood)
	return nil
}

// siege leaves the attackers' leaves so little stake that the others keep a quorum without them.
func (g *generator) siege() error {
	const leavesShare, rate = 0.02, 10_000
	from, until := g.span()
	leaves := g.victims("smallest", leavesShare)
	victims := g.Take(workload.Without(g.ranked(g.Victims), leaves), g.Units(g.Recipe.Share))
	if len(victims) == 0 {
		return errors.New("no validator's stake fits within the share")
	}
	g.add(workload.Fault{At: from, Action: workload.Kill, Validators: victims})
	if len(leaves) > 0 {
		g.add(workload.Fault{At: from, Action: workload.Byzantine, Validators: leaves, Behaviour: workload.LieAndFlood})
	}
	g.add(workload.Fault{At: from, Action: workload.Flood, Members: []uint64{firstFlooder}, Rate: rate, Until: until})
	return nil
}

func (g *generator) clocks() error {
	g.setClocksWrong(g.victims(g.Victims, g.Recipe.Share))
	return nil
}

func (g *generator) clocksAtStart() error {
	from, until := g.span()
	victims := g.victims(g.Victims, g.Recipe.Share)
	g.setClocksWrong(victims)
	g.add(
		workload.Fault{At: from, Action: workload.Restart, Validators: victims},
		workload.Fault{At: until, Action: workload.Restart, Validators: victims},
	)
	return nil
}

func (g *generator) setClocksWrong(victims []int) {
	const wrongBy workload.Millis = 3 * 60_000
	from, until := g.span()
	sides := g.halves(victims)
	g.add(
		workload.Fault{At: from, Action: workload.Clock, Validators: sides[0], Offset: wrongBy},
		workload.Fault{At: from, Action: workload.Clock, Validators: sides[1], Offset: -wrongBy},
		workload.Fault{At: until, Action: workload.Clock, Validators: victims},
	)
}

func (g *generator) burst() error {
	from, _ := g.span()
	g.surges = []surge{{from: from, until: from + surgeLength}}
	return nil
}
