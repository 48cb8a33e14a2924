package workload

import (
	"math"
	"slices"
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

// ApplyTo returns the stakes after a SetStake. A change is invalid if it leaves no stake at all, or more than fits in
// 63 bits. It is still submitted, but the network must refuse it, so ApplyTo returns the stakes unchanged.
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
