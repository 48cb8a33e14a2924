package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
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
	// During is, for misbehaviour or a grey fault, the waits of the rows from then until the next fault or the end.
	During *Waits `json:"during,omitempty"`
	// InForceAfter is, for a change of stakes or of the version, the time until the new table voted alone.
	InForceAfter *Wait `json:"in_force_after_ms,omitempty"`
	// VotingAfter is, for a restart, how long its validators took to say that they vote.
	VotingAfter *Waits `json:"voting_after,omitempty"`
	// FirstVote is, for a restart, the time from each process's start to its first vote. It has an entry for each of
	// returnGroups in which any validator restarted.
	FirstVote map[string]Waits `json:"first_vote,omitempty"`
	// CaughtUp is VotingAfter for each of the same groups. A first vote can come sooner.
	CaughtUp map[string]Waits `json:"caught_up,omitempty"`
}

// played is a fault as it happened.
type played struct {
	workload.Fault
	// done is when the last machine had played it.
	done workload.Millis
}

// Stall is a time in which the faults left no quorum.
type Stall struct {
	From  workload.Millis `json:"from_ms"`
	Until Wait            `json:"until_ms"`
	// ResumedAfter runs from Until to the first receipt for a new block.
	ResumedAfter Wait `json:"resumed_after_ms"`
	// The next three also run from Until: to the last answer to an ordinary row that was due by then, to the first moment
	// without a backlog, and to the end of a night that the stall held up.
	AnsweredAfter    Wait  `json:"answered_after_ms"`
	BacklogGoneAfter Wait  `json:"backlog_gone_after_ms"`
	NightEndedAfter  *Wait `json:"night_ended_after_ms,omitempty"`
}

// Chain counts the final blocks that were reported.
type Chain struct {
	Heights int `json:"heights"`
	// The next three count only blocks of transfers, since a closing block shares its parent's iteration. Retried
	// counts those won by a sequential iteration after the first, EmergencyMode those won by a parallel iteration, and
	// EmergencyBlocks the empty blocks that were made when no iteration won.
	Retried         int `json:"retried"`
	EmergencyMode   int `json:"emergency_mode"`
	EmergencyBlocks int `json:"emergency_blocks"`
	// LongestGap is the longest time between the first reports of two successive final heights.
	LongestGap Wait `json:"longest_gap_ms"`
}

// decision says how a height was decided.
type decision string

const (
	ordinary       decision = "ordinary"
	retried        decision = "retried"
	emergencyMode  decision = "emergency-mode"
	emergencyBlock decision = "emergency-block"
)

func (r *Report) decisionAt(iteration uint32) decision {
	parameters := r.record.Runs[0].Parameters
	switch {
	case iteration%chain.WaveLength == chain.WaveLength-1:
		return emergencyBlock
	case iteration >= parameters.SequentialIterations:
		return emergencyMode
	case iteration > 0:
		return retried
	}
	return ordinary
}

func (r *Report) summarizeChain() {
	decisions := map[decision]int{}
	var gap workload.Millis
	for index, final := range r.finals {
		if !chain.IsClosing(final.Height) {
			decisions[r.decisionAt(final.Iteration)]++
		}
		if index > 0 {
			gap = max(gap, final.At-r.finals[index-1].At)
		}
	}
	r.Summary.Chain = Chain{
		Heights: len(r.finals), LongestGap: Wait(gap),
		Retried: decisions[retried], EmergencyMode: decisions[emergencyMode], EmergencyBlocks: decisions[emergencyBlock],
	}
}

func (r *Report) gatherPlayed() {
	for index, fault := range r.workload.Faults {
		happened := played{Fault: fault, done: -1}
		if fault.RolesFirst {
			happened.Validators = nil
		}
		for _, event := range r.record.Events {
			if event.Kind == record.Played && event.Fault == index {
				happened.done = event.At
				if fault.RolesFirst {
					happened.Validators = slices.Compact(slices.Sorted(slices.Values(slices.Concat(happened.Validators, event.Validators))))
				}
			}
		}
		if happened.done >= 0 {
			r.played, r.end = append(r.played, happened), max(r.end, happened.done)
		}
	}
}

func (r *Report) summarizeFaults() {
	r.Summary.Faults = []Fault{}
	for index, fault := range r.played {
		summary := Fault{
			At: fault.At, Done: fault.done, Description: r.workload.Describe(fault.Fault),
			Window: r.waitsBetween(fault.At-windowBefore, fault.At+windowAfter),
		}
		if fault.Action == workload.SetStake || fault.Action == workload.RequestVersion {
			summary.InForceAfter = new(r.inForceAt(fault.Fault).since(fault.At))
		}
		if fault.Action.Restarts() {
			ready := r.votingAfter(fault.Fault)
			fault.Validators = r.owingAVote(fault.Fault, ready)
			summary.VotingAfter = new(Summarize(waitsOf(fault.Validators, ready)))
			summary.CaughtUp = r.byReturnGroup(fault.Fault, ready)
			summary.FirstVote = r.byReturnGroup(fault.Fault, r.firstVotes(fault.Fault, r.played[index+1:]))
		}
		if fault.Action == workload.Byzantine || fault.Action == workload.Miscompute || fault.Grey != (workload.Grey{}) {
			summary.During = new(r.waitsBetween(fault.At, nextAfter(fault.At, r.played[index+1:])))
		}
		r.Summary.Faults = append(r.Summary.Faults, summary)
	}
	r.summarizeStalls()
	r.Summary.Crashed, r.Summary.Accused = r.named(record.Crashed), r.named(record.Accused)
}

// owingAVote returns those of a restart's validators whose return is timed. That leaves out any that had no stake, and
// any that lost it before they had voted again.
func (r *Report) owingAVote(restart workload.Fault, voted map[int]Wait) []int {
	remaining := r.withStake(restart.Validators, math.MaxInt64)
	return slices.DeleteFunc(r.withStake(restart.Validators, restart.At), func(validator int) bool {
		_, hasVoted := voted[validator]
		return !hasVoted && !slices.Contains(remaining, validator)
	})
}

// nextAfter returns the time of the first of these faults that comes later, or the end of time.
func nextAfter(at workload.Millis, faults []played) workload.Millis {
	for _, fault := range faults {
		if fault.At > at {
			return fault.At
		}
	}
	return math.MaxInt64
}

func (r *Report) summarizeStalls() {
	stalls, stalled := []Stall{}, false
	for _, presence := range r.Summary.Audit.Presence {
		switch {
		case presence.Stalled && !stalled:
			stalls = append(stalls, Stall{From: presence.From, Until: Forever, ResumedAfter: Forever})
		case stalled && !presence.Stalled:
			last := &stalls[len(stalls)-1]
			last.Until, last.ResumedAfter = Wait(presence.From), r.resumedAfter(presence.From)
		}
		stalled = presence.Stalled
	}
	r.Summary.Stalls = stalls
}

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

func (r *Report) votingAfter(restart workload.Fault) map[int]Wait {
	took := map[int]Wait{}
	for _, event := range slices.Backward(r.record.Events) {
		if event.Kind == record.Voting && event.At >= restart.At {
			took[event.Validators[0]] = Wait(event.At - restart.At)
		}
	}
	return took
}

// waitsOf returns each validator's wait from took, or Forever for a validator that is not in it.
func waitsOf(validators []int, took map[int]Wait) (waits []Wait) {
	for _, validator := range validators {
		wait, ended := took[validator]
		if !ended {
			wait = Forever
		}
		waits = append(waits, wait)
	}
	return waits
}

const leaves, relaysWithDisk, relaysWithoutDisk = "leaves", "relays_with_disk", "relays_without_disk"

var returnGroups = []string{leaves, relaysWithDisk, relaysWithoutDisk}

// firstVotes returns how long each process that this restart began took to send its first vote. Processes from later
// restarts don't count. A process that was ended before it could vote has no entry, and so counts as waiting for ever.
func (r *Report) firstVotes(restart workload.Fault, later []played) map[int]Wait {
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
	return took
}

func (r *Report) byReturnGroup(restart workload.Fault, took map[int]Wait) map[string]Waits {
	members, groups := map[string][]int{}, map[string]Waits{}
	for _, validator := range restart.Validators {
		group := r.returnGroup(validator, restart)
		members[group] = append(members[group], validator)
	}
	for group, validators := range members {
		groups[group] = Summarize(waitsOf(validators, took))
	}
	return groups
}

func (r *Report) returnGroup(validator int, restart workload.Fault) string {
	switch {
	case !slices.Contains(r.termAt(restart.At).relays, validator):
		return leaves
	case !restart.Action.LosesDisk():
		return relaysWithDisk
	}
	return relaysWithoutDisk
}

// FirstVotes says in words how long each group took to vote.
func (f Fault) FirstVotes() (lines []string) {
	for _, group := range returnGroups {
		if waits, returned := f.FirstVote[group]; returned {
			lines = append(lines, fmt.Sprintf("%s: median %v, last %v; all caught up after %v",
				strings.ReplaceAll(group, "_", " "), waits.P50, waits.Max, f.CaughtUp[group].Max))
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
