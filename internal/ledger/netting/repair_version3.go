package netting

// candidates is how many of an overdrawn position's trades are compared in choosing one to drop.
const candidates = 24

// repairAll drops trades until nothing is overdrawn. Each position gets steps in proportion to its trades, so members
// who contrive a hard case among themselves spend only their own steps. A position that has run out of steps drops its
// least urgent trades without comparing them.
func (s *valueSearch) repairAll(budget int) {
	var overdrawn overdrafts
	allowance := make([]int, len(s.net))
	for position := range s.positions {
		allowance[position] = budget / (2*len(s.admitted) + 1) * len(s.positions[position].debits)
		s.noteIfOverdrawn(&overdrawn, int32(position))
	}
	unseen := s.countDebits()
	for position := s.nextOverdrawn(&overdrawn); position != none; position = s.nextOverdrawn(&overdrawn) {
		granted := min(allowance[position], Budget/2) // A drop can't pause.
		s.steps = granted
		number := s.cheapestDrop(position)
		s.spent += granted - s.steps
		allowance[position] -= granted - s.steps
		for number == none || !s.taken[number] {
			unseen[position]--
			number = s.positions[position].debits[unseen[position]]
		}
		s.flip(number)
		s.noteOverdrafts(&overdrawn, number)
	}
}

func (s *valueSearch) countDebits() []int {
	counts := make([]int, len(s.positions))
	for number := range counts {
		counts[number] = len(s.positions[number].debits)
	}
	return counts
}

func (s *valueSearch) noteIfOverdrawn(list *overdrafts, position int32) {
	switch {
	case s.net[position] >= 0:
	case s.positions[position].isCash:
		list.cash = append(list.cash, position)
	default:
		list.securities = append(list.securities, position)
	}
}

func (s *valueSearch) noteOverdrafts(list *overdrafts, toggled int32) {
	for _, leg := range s.trades[toggled].legs() {
		if leg.moves() {
			s.noteIfOverdrawn(list, leg.From)
			s.noteIfOverdrawn(list, leg.To)
		}
	}
}

func (s *valueSearch) nextOverdrawn(list *overdrafts) int32 {
	for _, queue := range [...]*[]int32{&list.securities, &list.cash} {
		for len(*queue) > 0 {
			position := (*queue)[0]
			*queue = (*queue)[1:]
			if s.net[position] < 0 {
				return position
			}
		}
	}
	return none
}

// cheapestDrop returns the trade whose dropping loses the least value for each unit of the overdraft that it removes, or none if the
// steps run out first. It goes round the position's trades from the least urgent, and carries on next time from where it stopped.
func (s *valueSearch) cheapestDrop(overdrawn int32) int32 {
	best, at := trial{trade: none}, &s.positions[overdrawn]
	debits := at.debits
	for seen, tried := 0, 0; seen < len(debits) && tried < candidates && !s.exhausted(); seen++ {
		s.steps--
		at.cursor = (at.cursor + len(debits) - 1) % len(debits)
		number := debits[at.cursor]
		if !s.taken[number] || number == s.kept {
			continue
		}
		tried++
		this, possible := s.tryDrop(overdrawn, number)
		if possible && (best.trade == none || this.cheaperThan(best)) {
			best = this
		}
	}
	return best.trade
}

func (s *valueSearch) tryDrop(overdrawn, number int32) (this trial, possible bool) {
	mark, value, net := len(s.trail), s.value, s.net[overdrawn]
	defer s.undo(mark)
	possible = s.dropWithDependants(number)
	return trial{trade: number, loss: value - s.value, relief: max(min(s.net[overdrawn], 0)-net, 0)}, possible
}

// dropWithDependants drops a trade, and the onward deliveries that needed its securities.
func (s *valueSearch) dropWithDependants(number int32) bool {
	leg := s.trades[number].Securities
	if !leg.moves() {
		s.toggle(number)
		return true
	}
	floor := min(s.net[leg.To], 0)
	s.toggle(number)
	for s.net[leg.To] < floor {
		onward := s.bestFit(s.positions[leg.To].debits, true, floor-s.net[leg.To])
		if onward == none || !s.dropWithDependants(onward) {
			return false
		}
	}
	return true
}

// bestFit returns the smallest delivery that covers a quantity, or the largest if none does. It looks
// only at trades that are in the set if taken is true, and only at dropped ones if it is false.
func (s *valueSearch) bestFit(among []int32, taken bool, needed int64) int32 {
	if s.exhausted() || len(among) > s.steps {
		s.steps = min(s.steps, 0)
		return none
	}
	s.steps -= len(among)
	best, size := int32(none), int64(0)
	for _, number := range among {
		if s.taken[number] != taken || number == s.kept {
			continue
		}
		quantity := s.trades[number].Securities.Quantity
		if size < needed && quantity > size || quantity >= needed && quantity < size {
			best, size = number, quantity
		}
	}
	return best
}
