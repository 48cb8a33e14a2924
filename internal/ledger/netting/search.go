package netting

import "slices"

// A search is a set of trades, and the balances that settling it would leave.
type search struct {
	*meter
	trades []Trade
	// admitted are the trades that may be taken, by priority.
	admitted []int32
	taken    []bool
	// ranks, unless it is nil, has a short position drop only the most junior of its trades.
	ranks []uint32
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

const none = -1

// newSearch starts with every trade taken.
func newSearch(trades []Trade, balances []int64, m *meter) *search {
	s := &search{
		meter: m, trades: trades, admitted: admissible(trades, balances, m), taken: make([]bool, len(trades)),
		net: slices.Clone(balances), positions: make([]position, len(balances)), kept: none,
	}
	debits, credits := listsOf(trades, s.admitted, len(balances), m)
	for i := range s.positions {
		m.spend(1)
		s.positions[i].debits, s.positions[i].credits = debits[i], credits[i]
	}
	for _, number := range s.admitted {
		m.spend(3)
		trade := &trades[number]
		if trade.Cash.moves() {
			s.positions[trade.Cash.From].isCash, s.positions[trade.Cash.To].isCash = true, true
		}
		s.flip(number)
	}
	return s
}

// listsOf lists each position's debits and credits among some trades, in order. All lists share one allocation.
func listsOf(trades []Trade, numbers []int32, positions int, m *meter) (debits, credits [][]int32) {
	counts, room := make([]struct{ debits, credits int32 }, positions), make([]int32, 4*len(numbers))
	for _, number := range numbers {
		m.spend(2)
		for leg := range trades[number].moving {
			counts[leg.From].debits++
			counts[leg.To].credits++
		}
	}
	debits, credits = make([][]int32, positions), make([][]int32, positions)
	for i, count := range counts {
		m.spend(1)
		debits[i], room = room[:0:count.debits], room[count.debits:]
		credits[i], room = room[:0:count.credits], room[count.credits:]
	}
	for _, number := range numbers {
		m.spend(4)
		for leg := range trades[number].moving {
			debits[leg.From], credits[leg.To] = append(debits[leg.From], number), append(credits[leg.To], number)
		}
	}
	return debits, credits
}

func (s *search) exhausted() bool { return s.steps <= 0 }

// toggle takes a dropped trade or drops a taken one, in a way that can be undone.
func (s *search) toggle(number int32) {
	s.trail = append(s.trail, number)
	s.flip(number)
}

func (s *search) undo(mark int) {
	for len(s.trail) > mark {
		last := len(s.trail) - 1
		s.flip(s.trail[last])
		s.trail = s.trail[:last]
	}
}

func (s *search) flip(number int32) {
	s.steps--
	trade, taken := &s.trades[number], !s.taken[number]
	s.taken[number] = taken
	s.value += signed(trade.value(), taken)
	trade.book(s.net, taken)
}
