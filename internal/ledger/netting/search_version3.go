package netting

import "slices"

// A valueSearch is a set of trades, and the balances that settling it would leave.
type valueSearch struct {
	trades []Trade
	// admitted are the trades that may be taken, by priority.
	admitted []int32
	taken    []bool
	// net is negative where the set overdraws a position.
	net       []int64
	positions []position

	value int64
	// trail lists the trades that were taken or dropped, so that a trial can be undone.
	trail []int32
	// kept is a trade that is being tried again, and so may not be dropped; otherwise none.
	kept int32
	// steps is what the piece of work in hand may still spend, and spent what all pieces have spent.
	steps, spent int
}

type position struct {
	// debits are the admitted trades that take from the position, and credits those that add to it. Both are in order
	// of priority.
	debits, credits []int32
	// cursor is the last of the debits that was considered for dropping.
	cursor int
	isCash bool
}

// newSearch starts with every trade taken.
func newSearch(trades []Trade, balances []int64) *valueSearch {
	s := &valueSearch{
		trades: trades, admitted: admissible(trades, balances, nil), taken: make([]bool, len(trades)),
		net: slices.Clone(balances), positions: make([]position, len(balances)), kept: none,
	}
	debits, credits := listsOf(trades, s.admitted, len(balances), nil)
	for i := range s.positions {
		s.positions[i].debits, s.positions[i].credits = debits[i], credits[i]
	}
	for _, number := range s.admitted {
		trade := &trades[number]
		if trade.Cash.moves() {
			s.positions[trade.Cash.From].isCash, s.positions[trade.Cash.To].isCash = true, true
		}
		s.flip(number)
	}
	return s
}

func (s *valueSearch) exhausted() bool { return s.steps <= 0 }

// toggle takes a dropped trade or drops a taken one, in a way that can be undone.
func (s *valueSearch) toggle(number int32) {
	s.trail = append(s.trail, number)
	s.flip(number)
}

func (s *valueSearch) undo(mark int) {
	for len(s.trail) > mark {
		last := len(s.trail) - 1
		s.flip(s.trail[last])
		s.trail = s.trail[:last]
	}
}

func (s *valueSearch) flip(number int32) {
	s.steps--
	trade, taken := &s.trades[number], !s.taken[number]
	s.taken[number] = taken
	s.value += signed(trade.value(), taken)
	trade.book(s.net, taken)
}

// searchByValue finds a valuable set that overdraws nothing, in about so many steps. The trades' order decides between those that do
// equally well.
//
//  1. Take every trade.
//  2. While a position is overdrawn, drop the trade that removes most overdraft for the value that is lost.
//  3. Try each dropped trade again, repair what that overdraws, and keep the result if it is worth more.
//
// A buyer that doesn't get its securities can't deliver them onward. So the value that a drop loses includes the rest
// of the chain, and taking a trade again brings the rest of its chain back.
func searchByValue(trades []Trade, balances []int64, budget int) *valueSearch {
	s := newSearch(trades, balances)
	s.repairAll(budget / 2)
	s.improve(budget / 2)
	return s
}

func (s *solver) takeByValue(balances []int64) {
	trades := make([]Trade, len(s.admitted))
	for i, number := range s.admitted {
		trades[i] = s.candidates[number].Trade
	}
	byValue := searchByValue(trades, balances, s.effort.Value)
	s.spent += byValue.spent
	for i, taken := range byValue.taken {
		if taken {
			s.flip(s.admitted[i])
		}
	}
}
