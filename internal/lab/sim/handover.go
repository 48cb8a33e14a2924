package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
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
func (s Study) Handover(seed uint64) (Measurement, error) {
	s.Changes = true
	w, err := s.world(seed)
	if err != nil {
		return Measurement{}, err
	}
	tables := w.planHandover()
	struck, order := int(seed%handoverSteps), victimOrders[seed/handoverSteps%uint64(len(victimOrders))]
	w.beginStudy(transferEvery)
	w.run(s.warmUp() + w.upTo(s.Parameters.BlockInterval.Duration()))
	for step := range handoverSteps {
		w.after(time.Duration(step)*stepEvery, func() { w.operators.askForStakes(tables[step+1]) })
	}
	kind, bringBack := "no outage", nothing
	if s.Share > 0 {
		kind = order.name
		w.after(time.Duration(struck)*stepEvery+w.upTo(changeTime), func() {
			bringBack = w.drop(w.chooseWithin(order.rank(w), s.Share, tables[struck:]), seed%2 == 1)
		})
	}
	result, err := w.measure(kind, w.now, w.now+handoverSteps*stepEvery)
	isDone := func() bool { return slices.Equal(stakesOf(w.history.Latest()), tables[handoverSteps]) }
	if err == nil && w.operators.newRelaysStayAway() { // Such a change waits for them, and must go on once they are back.
		bringBack()
		w.runUntil(handoverSteps*stepEvery, isDone)
		err = w.failure
	}
	if err == nil && !isDone() {
		err = fmt.Errorf("seed %d (%s): only %d of the changes took effect", seed, kind, w.history.Latest().Number)
	}
	return result, err
}

// planHandover returns the first stake table and one more for each step. In each step, validators drawn at random
// give all their stake to some of the smallest. So about half of the relays leave, and as many leaves take their
// places.
func (w *world) planHandover() [][]uint64 {
	tables := [][]uint64{w.Stakes}
	takers := smallestFirst(w)[:len(w.Stakes)/2]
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

// askForStakes gives every validator its stake in a list.
func (o *operators) askForStakes(stakes []uint64) {
	terms := new(epoch.SetStakes)
	for validator, held := range stakesOf(o.epoch()) {
		if stakes[validator] != held {
			terms.Stakes = append(terms.Stakes, epoch.Stake{Validator: stake.Index(validator), Amount: stakes[validator]})
		}
	}
	if len(terms.Stakes) > 0 {
		o.stakesUntil = o.amend(o.approve(terms))
	}
}

func stakesOf(of *epoch.Epoch) (stakes []uint64) {
	for _, validator := range of.Validators {
		stakes = append(stakes, validator.Stake)
	}
	return stakes
}

func sum(stakes []uint64) (total uint64) {
	for _, held := range stakes {
		total += held
	}
	return total
}

// changeTable asks for a change unless one is under way. Honest validators swap their stakes, so that the adversary
// has the same share of every table. If the adversary may also keep honest validators away, a swap could alter the
// stake that is away, so they only replace their keys.
func (s *saboteur) changeTable() {
	if !s.operators.mayChangeStakes() || len(s.judge.ledger.Amendments.Waiting) > 0 || !s.desks.allAnswered() {
		return
	}
	stakes, honest := stakesOf(s.operators.epoch()), slices.DeleteFunc(s.shuffled(), s.members.Has)
	if s.budget >= sum(stakes)/100 || s.chance(0.3) {
		for _, validator := range honest[:min(len(honest), 8)] {
			s.operators.rotate(validator)
		}
		return
	}
	for i := 1; i < len(honest)/2; i += 2 {
		stakes[honest[i-1]], stakes[honest[i]] = stakes[honest[i]], stakes[honest[i-1]]
	}
	s.operators.askForStakes(stakes)
}

// falseReady is the one strategy that asks for a change of the table by itself. It needs the attack's whole length to
// play out.
const falseReady = "false-ready"

// promoteSlowly has the operators move a fifth of all stake from honest relays to honest leaves, which take as long
// as they may to fetch the ledger. The adversary keeps its share, so 70% of both tables is honest and connected.
func promoteSlowly(s *saboteur) {
	// ledgerTime is all that a relay with an empty disk is allowed.
	const ledgerTime = 30 * time.Second
	stakes, left := stakesOf(s.operators.epoch()), s.network.Table.Total()/5
	takers := slices.DeleteFunc(reversed(adversary.LargestLeaves(s.network)), s.members.Has)
	if len(takers) == 0 {
		return
	}
	for i, giver := range s.honestRelays() {
		amount, taker := min(stakes[giver]-1, left), takers[i%len(takers)]
		stakes[giver], stakes[taker], left = stakes[giver]-amount, stakes[taker]+amount, left-amount
		s.machines[taker].withoutHistoryUntil = s.now + ledgerTime
	}
	s.operators.askForStakes(stakes)
}
