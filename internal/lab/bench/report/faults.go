package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// A fault's window runs from this long before it to this long after.
const windowBefore, windowAfter workload.Millis = 10_000, 30_000

// Fault is how the network took one fault.
type Fault struct {
	At          workload.Millis `json:"at_ms"`
	Done        workload.Millis `json:"done_ms"`
	Description string          `json:"description"`
	// Window is the waits of the rows from 10 s before to 30 s after.
	Window Waits `json:"window"`
	// VotingAfter is, for a restart, how long its validators took to say that they vote.
	VotingAfter *Waits `json:"voting_after,omitempty"`
	// FirstVote is, for a restart, the time from each process's start to its first vote.
	// Its groups are those of returnGroups that have any validator.
	FirstVote map[string]Waits `json:"first_vote,omitempty"`
}

// Stall is a time in which the faults left no quorum.
type Stall struct {
	From  workload.Millis `json:"from_ms"`
	Until Wait            `json:"until_ms"`
	// ResumedAfter runs from Until to the first receipt for a new block.
	ResumedAfter Wait `json:"resumed_after_ms"`
}

// Chain counts the final blocks that were reported.
type Chain struct {
	Heights int `json:"heights"`
	// Retried were won by a later sequential iteration, EmergencyMode by a
	// parallel one, and EmergencyBlocks by none.
	Retried         int `json:"retried"`
	EmergencyMode   int `json:"emergency_mode"`
	EmergencyBlocks int `json:"emergency_blocks"`
	// LongestGap is between the first reports of two final heights.
	LongestGap Wait `json:"longest_gap_ms"`
}

// pace says how a height was decided.
type pace string

const (
	ordinary       pace = "ordinary"
	retried        pace = "retried"
	emergencyMode  pace = "emergency-mode"
	emergencyBlock pace = "emergency-block"
)

func (r *Report) paceOf(iteration uint32) pace {
	parameters := r.record.Runs[0].Parameters
	wave := parameters.SequentialIterations + parameters.ParallelIterations + 1
	switch {
	case iteration%wave == wave-1:
		return emergencyBlock
	case iteration >= parameters.SequentialIterations:
		return emergencyMode
	case iteration > 0:
		return retried
	}
	return ordinary
}

func (r *Report) summarizeChain() {
	paces := map[pace]int{}
	var gap workload.Millis
	for index, final := range r.finals {
		if paces[r.paceOf(final.Iteration)]++; index > 0 {
			gap = max(gap, final.At-r.finals[index-1].At)
		}
	}
	r.Summary.Chain = Chain{
		Heights: len(r.finals), LongestGap: Wait(gap),
		Retried: paces[retried], EmergencyMode: paces[emergencyMode], EmergencyBlocks: paces[emergencyBlock],
	}
}

func (r *Report) summarizeFaults() {
	r.Summary.Faults, r.Summary.Stalls = []Fault{}, []Stall{}
	for index, fault := range r.played {
		summary := Fault{
			At: fault.At, Done: fault.done, Description: r.workload.Describe(fault.Fault),
			Window: r.waitsBetween(fault.At-windowBefore, fault.At+windowAfter),
		}
		if fault.Action.Restarts() {
			summary.VotingAfter, summary.FirstVote = new(r.votingAfter(fault.Fault)), r.firstVotes(fault.Fault, r.played[index+1:])
		}
		r.Summary.Faults = append(r.Summary.Faults, summary)
	}
	for _, stall := range r.stalls() {
		r.Summary.Stalls = append(r.Summary.Stalls, Stall{From: stall.from, Until: Wait(stall.until), ResumedAfter: r.resumedAfter(stall.until)})
	}
	r.Summary.Crashed, r.Summary.Accused = r.named(record.Crashed), r.named(record.Accused)
}

func (r *Report) stalls() []span { return r.spans(func(p presence) bool { return p.hopeless }) }

// named lists the validators in all events of a kind.
func (r *Report) named(kind record.EventKind) []int {
	named := []int{}
	for _, event := range r.record.Events {
		if event.Kind == kind {
			named = append(named, event.Validators...)
		}
	}
	slices.Sort(named)
	return slices.Compact(named)
}

func (r *Report) votingAfter(restart workload.Fault) Waits {
	took := map[int]Wait{}
	for _, event := range slices.Backward(r.record.Events) {
		if event.Kind == record.Voting && event.At >= restart.At {
			took[event.Validators[0]] = Wait(event.At - restart.At)
		}
	}
	var waits []Wait
	for _, validator := range restart.Validators {
		wait, voted := took[validator]
		if !voted {
			wait = Forever
		}
		waits = append(waits, wait)
	}
	return Summarize(waits)
}

const leaves, relaysWithDisk, relaysWithoutDisk = "leaves", "relays_with_disk", "relays_without_disk"

var returnGroups = []string{leaves, relaysWithDisk, relaysWithoutDisk}

// firstVotes counts only the processes that this restart began. One that was
// ended before it could vote has waited for ever.
func (r *Report) firstVotes(restart workload.Fault, later []played) map[string]Waits {
	restartedAgain, took := map[int]workload.Millis{}, map[int]Wait{}
	for _, fault := range slices.Backward(later) {
		for _, validator := range fault.Validators {
			if fault.Action.Restarts() {
				restartedAgain[validator] = fault.At
			}
		}
	}
	for _, event := range slices.Backward(r.record.Events) {
		if event.Kind != record.Voted || event.Started < restart.At {
			continue
		}
		if next, again := restartedAgain[event.Validators[0]]; !again || event.Started < next {
			took[event.Validators[0]] = Wait(event.At - event.Started)
		}
	}
	waits := map[string][]Wait{}
	for _, validator := range restart.Validators {
		wait, voted := took[validator]
		if !voted {
			wait = Forever
		}
		group := r.returnGroup(validator, restart.Action)
		waits[group] = append(waits[group], wait)
	}
	groups := map[string]Waits{}
	for group, waits := range waits {
		groups[group] = Summarize(waits)
	}
	return groups
}

func (r *Report) returnGroup(validator int, action workload.Action) string {
	switch {
	case !slices.Contains(r.record.Runs[0].Relays, validator):
		return leaves
	case action == workload.Restart:
		return relaysWithDisk
	}
	return relaysWithoutDisk
}

// FirstVotes says in words how long each group took to vote.
func (f Fault) FirstVotes() (lines []string) {
	for _, group := range returnGroups {
		if waits, returned := f.FirstVote[group]; returned {
			lines = append(lines, fmt.Sprintf("%s: median %v, last %v", strings.ReplaceAll(group, "_", " "), waits.P50, waits.Max))
		}
	}
	return lines
}

func (r *Report) resumedAfter(end workload.Millis) Wait {
	stalledAt, resumed := r.finalHeightAt(end), Forever
	for _, answer := range r.answers {
		if answer.Height > stalledAt && answer.Answered >= end {
			resumed = min(resumed, Wait(answer.Answered-end))
		}
	}
	return resumed
}

// finalHeightAt returns the highest height that anyone had reported final.
func (r *Report) finalHeightAt(at workload.Millis) (height uint64) {
	for _, final := range r.finals {
		if final.At <= at {
			height = final.Height
		}
	}
	return height
}
