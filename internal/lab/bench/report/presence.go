package report

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

// played is a fault as it happened.
type played struct {
	workload.Fault
	// done is when the last machine had played it.
	done workload.Millis
}

// presence is what the faults have left of the network, from a time on.
type presence struct {
	from workload.Millis
	// connected is the fraction of stake that is voting and can all talk.
	connected float64
	// hopeless means that no quorum can possibly form.
	hopeless bool
	// attacked means that some validator misbehaves or has a wrong clock.
	attacked bool
}

// standing is one validator's part in presence.
type standing struct{ down, paused, returning, byzantine, skewed bool }

func (s standing) running() bool { return !s.down && !s.paused }
func (s standing) voting() bool  { return s.running() && !s.returning }

// network follows the effect of faults.
type network struct {
	*workload.Workload
	standings []standing
	partition workload.Fault
}

// followFaults works out who was present when. A crash that no fault asked for
// changes nothing here: it is no excuse for a late answer.
func (r *Report) followFaults() {
	r.gatherPlayed()
	type change struct {
		at    workload.Millis
		apply func()
	}
	state := network{Workload: r.workload, standings: make([]standing, len(r.workload.Validators))}
	changes := []change{{0, func() {}}}
	for _, fault := range r.played {
		changes = append(changes, change{fault.At, func() { state.apply(fault.Fault) }})
	}
	for _, event := range r.record.Events {
		if event.Kind == record.Voting {
			changes = append(changes, change{event.At, func() { state.standings[event.Validators[0]].returning = false }})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for index, change := range changes {
		if change.apply(); index == len(changes)-1 || changes[index+1].at > change.at {
			r.presence = append(r.presence, state.presence(change.at))
		}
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
				if happened.done = event.At; fault.RolesFirst {
					happened.Validators = slices.Compact(slices.Sorted(slices.Values(slices.Concat(happened.Validators, event.Validators))))
				}
			}
		}
		if happened.done >= 0 {
			r.played, r.end = append(r.played, happened), max(r.end, happened.done)
		}
	}
}

func (n *network) apply(fault workload.Fault) {
	if fault.Action == workload.Partition || fault.Action == workload.Heal {
		n.partition = fault
		return
	}
	for _, validator := range fault.Validators {
		switch s := &n.standings[validator]; fault.Action {
		case workload.Kill:
			*s = standing{down: true, skewed: s.skewed}
		case workload.Pause, workload.Resume:
			s.paused = fault.Action == workload.Pause
		case workload.Byzantine:
			s.byzantine = true
		case workload.Clock:
			s.skewed = fault.Offset != 0
		default:
			*s = standing{returning: true, skewed: s.skewed}
		}
	}
}

func (n *network) presence(from workload.Millis) presence {
	total := n.Held(n.Everyone())
	running, bridged := n.largestGroup(standing.running)
	// A validator that hears two sides can carry votes between them.
	if bridged || n.partition.OneWay {
		running = n.stake(n.Everyone(), standing.running)
	}
	voting, _ := n.largestGroup(standing.voting)
	return presence{
		from:      from,
		connected: float64(voting) / float64(total),
		hopeless:  total-running > n.Spare(),
		attacked:  slices.ContainsFunc(n.standings, func(s standing) bool { return s.byzantine || s.skewed }),
	}
}

// largestGroup returns the most stake that counts and can all talk, and whether
// any of it is on no side of the partition.
func (n *network) largestGroup(counts func(standing) bool) (stake uint64, bridged bool) {
	sides := n.partition.Sides
	if n.partition.Action != workload.Partition {
		sides = nil
	} else if n.partition.OneWay {
		sides = sides[:2]
	}
	var onSides, largest uint64
	for _, side := range sides {
		held := n.stake(side, counts)
		onSides, largest = onSides+held, max(largest, held)
	}
	free := n.stake(n.Everyone(), counts) - onSides
	return free + largest, free > 0
}

func (n *network) stake(validators []int, counts func(standing) bool) (stake uint64) {
	for _, validator := range validators {
		if counts(n.standings[validator]) {
			stake += n.Validators[validator].Stake
		}
	}
	return stake
}

// span is a stretch of time. Until is Forever if it never ended.
type span struct{ from, until workload.Millis }

// spans returns the stretches of time in which the condition held.
func (r *Report) spans(holds func(presence) bool) (spans []span) {
	open := false
	for _, presence := range r.presence {
		switch {
		case holds(presence) && !open:
			spans = append(spans, span{presence.from, workload.Millis(Forever)})
		case !holds(presence) && open:
			spans[len(spans)-1].until = presence.from
		}
		open = holds(presence)
	}
	return spans
}
