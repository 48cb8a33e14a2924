package main

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
)

const (
	confirmWithin report.Wait = 10_000
	resumeWithin  report.Wait = 5_000
)

// A trial is one run of `tidelab bench`. Beyond its own demands, every trial
// must pass those in always.
type trial struct {
	name string
	// flags are for `tidelab workload`, and bench those for `tidelab bench`.
	flags, bench string
	// faults, if not empty, replaces the scenario's faults.json.
	faults string
	// environment is added to that of the bench and its validators.
	environment []string
	demands     []demand
	// forgery says that it goes beyond the promises, and is judged only by whether anyone was fooled.
	forgery bool
}

// A demand notes what a result misses.
type demand func(*result)

func matrix(seeds int) []trial {
	const usual = "--duration 60s --fault-at 12s --fault-for 24s "
	var trials []trial
	add := func(name, flags string, demands ...demand) {
		trials = append(trials, trial{name: name, flags: usual + flags, demands: demands})
	}
	add("healthy", "", everyoneInTime)
	for _, victims := range []string{"largest", "smallest", "region", "roles"} {
		add("kill-"+victims, "--scenario outage --victims "+victims, everyoneInTime)
		add("pause-"+victims, "--scenario outage --means pause --victims "+victims, everyoneInTime)
	}
	add("cut-region", "--scenario outage --means partition --victims region", everyoneInTime)
	add("second-wave", "--scenario second-wave --fault-for 15s --duration 70s", everyoneInTime)
	add("under-third", "--scenario under-third", keepsConfirming)
	add("third-killed", "--scenario third --fault-for 15s", stallsAndResumes)
	add("third-paused", "--scenario third --fault-for 15s --means pause", stallsAndResumes)
	add("split", "--scenario split --fault-for 15s", stallsAndResumes)
	add("stampede", "--scenario stampede", everyoneInTime)
	add("stampede-checkpoint", "--scenario stampede --fault-for 34s", everyoneInTime)
	trials[len(trials)-1].bench = "--parameter checkpoint_interval=8 --keep-blocks 64"
	// The least history that a validator may keep is 64 heights, about a minute, so only this outage outlasts it.
	add("stampede-pruned", "--scenario stampede --fault-for 170s --duration 205s", everyoneInTime)
	trials[len(trials)-1].bench = "--parameter checkpoint_interval=8 --keep-blocks 64"
	// These five have times of their own, and lengthen the run to fit.
	add("handover", "--scenario handover")
	add("dark", "--scenario dark")
	add("mass-return", "--scenario mass-return", everyoneInTime)
	add("rolling-upgrade", "--scenario rolling-upgrade", everyoneInTime, upgradesLast)
	add("bad-upgrade", "--scenario bad-upgrade --victims largest", everyoneInTime, haltsTheFlawed)
	add("long-stall", "--scenario outage --share 0.45 --fault-at 5s --fault-for 45s --duration 75s", stallsAndResumes)
	add("power-cut", "--scenario power-cut --fault-for 5s", stallsAndResumes)
	addAttacks(add)
	trials = append(trials, forgeBeyondAThird(usual+"--validators 30 "), trial{
		name: "observed-outage", flags: usual + "--scenario outage --means pause --victims largest", bench: "--observers 2",
		demands: []demand{everyoneInTime},
	})
	add("clocks", "--scenario clocks")
	add("clocks-all", "--scenario clocks --share 1")
	add("clocks-at-start", "--scenario clocks-at-start")
	add("clocks-at-start-all", "--scenario clocks-at-start --share 1")
	for seed := 1; seed <= seeds; seed++ {
		add(fmt.Sprintf("random-%02d", seed), fmt.Sprintf("--scenario random --seed %d", seed))
	}
	return trials
}

func addAttacks(add func(name, flags string, demands ...demand)) {
	add("equivocate", "--scenario equivocate", leavesEvidence, plays("proposed two blocks", "hid a block"))
	add("censor", "--scenario censor", everyoneInTime, plays("left transfers out", "dropped a submission"))
	add("silent", "--scenario silent", everyoneInTime, plays("withheld a proposal"))
	add("flood", "--scenario flood", everyoneInTime, bansLiars, plays("flooded", "forged a vote", "forged a receipt"))
	add("flood-smallest", "--scenario flood --victims smallest", everyoneInTime, bansLiars, plays("flooded", "forged a vote"))
	add("drop-votes", "--scenario drop-votes", everyoneInTime, plays("dropped votes"))
	add("false-roll", "--scenario false-roll", everyoneInTime, plays("called a false roll"))
	add("stuff", "--scenario stuff --victims largest", everyoneInTime, plays("stuffed a block"))
	add("swamp", "--scenario swamp", everyoneInTime, bansLiars, plays("swamped"))
	add("forge", "--scenario forge --victims largest", everyoneInTime, bansBadBatchers, plays("forged a transfer"))
}

// timedPromises are those of the audit that have a time limit.
var timedPromises = []string{"ten-seconds", "under-attack", "keeps-confirming", "resumes"}

func promptly(r *result) {
	r.require(r.Late == 0, "%d rows were late", r.Late)
	for _, promise := range timedPromises {
		r.require(!slices.Contains(r.broken, promise), "audit: %s", promise)
	}
}

func always(r *result) {
	r.require(r.Violations == 0, "violations: %q", r.Findings)
	for _, promise := range r.broken {
		r.require(slices.Contains(timedPromises, promise), "audit: %s", promise)
	}
	r.require(r.Unknown == 0, "%d rows were never answered", r.Unknown)
	r.require(len(r.Crashed) == 0, "validators %v crashed", r.Crashed)
	r.require(r.MembersCompared > 0, "no positions were compared")
	r.require(len(r.stragglers) == 0, "validators %v did not reach the end of the chain", r.stragglers)
	r.require(len(r.framed) == 0, "honest validators %v were banned by honest ones", r.framed)
	for _, fault := range r.Faults {
		r.require(fault.VotingAfter == nil || fault.VotingAfter.Unknown == 0, "not all voted again after %s", fault.Description)
	}
}

func everyoneInTime(r *result) { r.require(r.Max < confirmWithin, "the worst wait was %v", r.Max) }

func keepsConfirming(r *result) {
	r.require(r.Chain.LongestGap < confirmWithin, "nothing became final for %v", r.Chain.LongestGap)
}

// stallsAndResumes counts from the end of the fault, so starting and catching up are included.
func stallsAndResumes(r *result) {
	r.require(len(r.Stalls) > 0, "there was no stall")
	for _, stall := range r.Stalls {
		r.require(stall.ResumedAfter < resumeWithin, "it resumed after %v", stall.ResumedAfter)
	}
}

// upgradesLast demands the new version, but not before the last quarter of the stake has begun to install it.
func upgradesLast(r *result) {
	last := r.Faults[len(r.Faults)-1]
	took := len(r.Changes) == 1 && r.Changes[0].Version == devnet.NextVersion && r.Changes[0].Done != report.Forever
	r.require(took && r.Changes[0].Started > last.At, "the changes were %+v", r.Changes)
}

// The rest show that an attack was real.

func leavesEvidence(r *result) { r.require(len(r.Accused) > 0, "nobody holds evidence") }

func haltsTheFlawed(r *result) { r.require(r.alarms > 0, "no ledger node raised an alarm") }

func bansLiars(r *result) { r.require(r.bans > 0, "no liar was banned") }

func bansBadBatchers(r *result) { r.require(r.ledgerBans > 0, "no ledger node banned a forger") }

func plays(tricks ...string) demand {
	return func(r *result) {
		for _, trick := range tricks {
			r.require(r.tricks[trick], "no attacker %s", trick)
		}
	}
}
