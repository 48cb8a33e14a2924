package netting

import (
	"cmp"
	"slices"
)

// improve tries the dropped trades again, the most valuable first, until a whole round gains nothing.
func (s *valueSearch) improve(budget int) {
	if !slices.Contains(s.taken, false) {
		return
	}
	s.spent += budget
	defer func() { s.spent -= budget }()
	order := slices.Clone(s.admitted)
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(s.trades[b].value(), s.trades[a].value()), cmp.Compare(a, b))
	})
	for before := int64(-1); s.value > before && budget > 0; {
		before = s.value
		budget -= len(order)
		for _, number := range order {
			if !s.taken[number] && budget > 0 {
				allowance := min(budget, stepsPerRetry)
				s.steps = allowance
				s.retry(number)
				budget -= allowance - s.steps
			}
		}
	}
}

// stepsPerRetry bounds the steps that go on trying one dropped trade again, so that a few hopeless trades can't use up
// the budget.
const stepsPerRetry = 250_000

// retry takes one dropped trade back, drops others to repair what that overdraws, and undoes it all
// unless the set is now worth more.
func (s *valueSearch) retry(number int32) {
	before := s.value
	s.kept = number
	if !s.takeWithSupplies(number) || !s.repairAbove(before) {
		s.undo(0)
	}
	s.trail, s.kept = s.trail[:0], none
}

// repairAbove drops trades until nothing is overdrawn, and gives up as soon as the set is worth no more than floor.
func (s *valueSearch) repairAbove(floor int64) bool {
	s.takeOnwardDeliveries(s.kept)
	var overdrawn overdrafts
	for _, number := range s.trail {
		s.noteOverdrafts(&overdrawn, number)
	}
	for s.value > floor {
		position := s.nextOverdrawn(&overdrawn)
		if position == none {
			return true
		}
		number := s.cheapestDrop(position)
		if number == none {
			return false
		}
		s.toggle(number)
		s.noteOverdrafts(&overdrawn, number)
	}
	return false
}

// takeWithSupplies takes a trade into the set, and with it the dropped deliveries that bring its seller the securities.
// It reports whether it found enough of them.
func (s *valueSearch) takeWithSupplies(number int32) bool {
	s.toggle(number)
	leg := s.trades[number].Securities
	for leg.moves() && s.net[leg.From] < 0 {
		supply := s.bestFit(s.positions[leg.From].credits, false, -s.net[leg.From])
		if supply == none || !s.takeWithSupplies(supply) {
			return false
		}
	}
	return true
}

// takeOnwardDeliveries takes the dropped trades that a trade's buyer can now deliver, and so on down the chain.
func (s *valueSearch) takeOnwardDeliveries(number int32) {
	leg := s.trades[number].Securities
	if !leg.moves() || s.exhausted() {
		return
	}
	deliveries := s.positions[leg.To].debits
	s.steps -= len(deliveries)
	for _, onward := range deliveries {
		if !s.taken[onward] && s.trades[onward].Securities.Quantity <= s.net[leg.To] {
			s.toggle(onward)
			s.takeOnwardDeliveries(onward)
		}
	}
}
