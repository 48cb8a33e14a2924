package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// handoverSteps is the number of changes in which half of the stake changes hands.
	handoverSteps = 3
	// stepEvery leaves time for a change that has to wait for stragglers.
	stepEvery = 40 * time.Second
	// changeTime is about how long a change takes from the operators' asking to the new table's first block.
	changeTime = 16 * time.Second
)

// Handover has half of all stake change hands in three steps, and drops the study's share during one of them.
// The victims hold at most that share of every table. Successive seeds take each step in turn, and each
// choice of victims. With a share of zero it measures the changes alone.
func (s Study) Handover(seed uint64) (Result, error) {
	s.Changes = true
	w, err := s.world(seed)
	if err != nil {
		return Result{}, err
	}
	tables := w.planHandover()
	struck, order := int(seed%handoverSteps), victimOrders[seed/handoverSteps%uint64(len(victimOrders))]
	w.begin()
	w.run(s.warmUp() + w.upTo(s.Parameters.BlockInterval.Duration()))
	for step := range handoverSteps {
		w.after(time.Duration(step)*stepEvery, func() { w.petition(w.setStakes(tables[step+1], false)) })
	}
	kind := "no outage"
	if s.Share > 0 {
		kind = order.name
		w.after(time.Duration(struck)*stepEvery+w.upTo(changeTime), func() {
			w.drop(w.chooseWithin(order.rank(w), s.Share, tables[struck:]), seed%2 == 1)
		})
	}
	result, err := w.measure(kind, w.now, w.now+handoverSteps*stepEvery)
	if done := w.finalState().current; err == nil && !slices.Equal(stakesOf(done), tables[handoverSteps]) {
		err = fmt.Errorf("seed %d (%s): only %d of the changes took effect", seed, kind, done.Number)
	}
	return result, err
}

// planHandover returns the first table and one for each step. In each, validators drawn at random give
// all that they have to some of the smallest. So about half of the relays leave, and as many leaves take their places.
func (w *world) planHandover() [][]uint64 {
	tables := [][]uint64{w.stakes}
	takers := smallest(w)[:len(w.stakes)/2]
	givers := slices.DeleteFunc(w.shuffled(), stake.SetOf(takers...).Has)
	var moved uint64
	for step := range uint64(handoverSteps) {
		stakes := slices.Clone(tables[step])
		for goal := sum(stakes) / (2 * handoverSteps) * (step + 1); moved < goal; takers = append(takers[1:], takers[0]) {
			amount := min(stakes[givers[0]], goal-moved)
			stakes[givers[0]] -= amount
			stakes[takers[0]] += amount
			moved += amount
			if stakes[givers[0]] == 0 {
				givers = givers[1:]
			}
		}
		tables = append(tables, stakes)
	}
	return tables
}

// chooseWithin takes validators in order, and then at random, while they fit within a share of every table.
func (w *world) chooseWithin(order []stake.Index, share float64, tables [][]uint64) (chosen stake.Set) {
	left := make([]uint64, len(tables))
	for i, stakes := range tables {
		left[i] = uint64(share * float64(sum(stakes)))
	}
	for _, validator := range slices.Concat(order, w.shuffled()) {
		fits := !chosen.Has(validator)
		for i, stakes := range tables {
			fits = fits && stakes[validator] <= left[i]
		}
		if !fits {
			continue
		}
		chosen.Add(validator)
		for i, stakes := range tables {
			left[i] -= stakes[validator]
		}
	}
	return chosen
}

// changeTable asks for a change unless one is under way. Honest validators swap their stakes, so the adversary has
// the same share of every table. If it may also keep some of them away, they only replace their keys, for the same reason.
func (a *adversary) changeTable() {
	state := a.finalState()
	if state.next != nil {
		return
	}
	stakes := stakesOf(state.current)
	honest := slices.DeleteFunc(a.shuffled(), func(validator stake.Index) bool { return !a.machines[validator].honest() })
	var amendments []*epoch.Amendment
	for _, validator := range honest[:min(len(honest), 8)] {
		amendments = append(amendments, a.rotate(validator, false))
	}
	if a.budget < sum(stakes)/100 {
		for i := 1; i < len(honest)/2; i += 2 {
			stakes[honest[i-1]], stakes[honest[i]] = stakes[honest[i]], stakes[honest[i-1]]
		}
		amendments = append(amendments, a.setStakes(stakes, false))
	}
	a.petition(amendments...)
}
