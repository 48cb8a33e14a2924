package workload

import (
	"math"
	"slices"
	"time"
)

// Amends reports whether any fault is played by submitting an amendment.
func (w *Workload) Amends() bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Action.Amends() })
}

// AsScheduled returns the workload with the stakes that it would have at a time, if
// each change took effect the moment that it was submitted.
func (w *Workload) AsScheduled(at Millis) *Workload {
	stakes := w.Stakes()
	for _, fault := range w.Faults {
		if fault.Action == SetStake && fault.At <= at {
			stakes, _ = fault.ApplyTo(stakes)
		}
	}
	changed := *w
	changed.Validators = slices.Clone(w.Validators)
	for validator := range stakes {
		changed.Validators[validator].Stake = stakes[validator]
	}
	return &changed
}

// Tables returns the stakes at the start, and after each change.
func (w *Workload) Tables() [][]uint64 {
	tables := [][]uint64{w.Stakes()}
	for _, fault := range w.Faults {
		if fault.Action == SetStake {
			tables = append(tables, w.AsScheduled(fault.At).Stakes())
		}
	}
	return tables
}

// ApplyTo returns the stakes after a SetStake. One that leaves no stake, or more
// than fits in 63 bits, is played all the same, and must change nothing.
func (f Fault) ApplyTo(stakes []uint64) (after []uint64, valid bool) {
	after = slices.Clone(stakes)
	for place, validator := range f.Validators {
		after[validator] = f.Stakes[place]
	}
	var total uint64
	for _, stake := range after {
		if stake > math.MaxInt64-total {
			return stakes, false
		}
		total += stake
	}
	if total == 0 {
		return stakes, false
	}
	return after, true
}

// rollingUpgrade never has more than 30% of stake away, unless one validator holds more. Each group
// of the good build counts as connected again before the next one stops.
func (g *generator) rollingUpgrade() error {
	const groups, firstGroup, groupGap = 4, 42_000, 12_000
	g.lastAtLeast(110 * time.Second)
	unlucky := g.victims("largest", 0.3)
	g.add(Fault{At: 5_000, Action: RequestVersion})
	for _, step := range []Fault{
		{At: 10_000, Action: Upgrade}, {At: 16_000, Action: Kill}, {At: 19_000, Action: Restart}, {At: 24_000, Action: Kill}, {At: 30_000, Action: Downgrade},
	} {
		step.Validators = unlucky
		g.add(step)
	}
	members, held := make([][]int, groups), make([]uint64, groups)
	for _, validator := range g.LargestFirst() {
		lightest := slices.Index(held, slices.Min(held))
		members[lightest], held[lightest] = append(members[lightest], validator), held[lightest]+g.Validators[validator].Stake
	}
	for group, validators := range members {
		g.add(Fault{At: firstGroup + Millis(group)*groupGap, Action: Upgrade, Validators: append([]int{}, validators...)})
	}
	return nil
}
