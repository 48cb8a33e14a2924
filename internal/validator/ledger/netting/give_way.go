package netting

import "slices"

// Select goes by value. So its set may spend what it brings to a position, although a trade of higher priority is
// waiting for just that. A trade of the set that would do so is a rival. Rivals are left out, with all that depends on
// them. But in a circle the position would get nothing without the rival. That rival stays, or else one hopeless trade
// with priority could stop a circle for good.

// Claims has, for the securities and for the cash of a trade, the least that a trade of higher priority needs of the
// position which that leg debits. It has 0 if no such trade is waiting.
type Claims [2]int64

// To find out that a rival must stay may take ownSteps, and whatever earlier rivals have left of spareSteps. If it takes
// more, the rival is left out.
const ownSteps, spareSteps = 64, Budget / 8

// A thinning is a set from which rivals are being taken out.
type thinning struct {
	trades []Trade
	claims []Claims
	taken  []bool
	// net is what the set leaves in each position, and gross is the same without any debits.
	net, gross []int64
	// debits has, for each position, the trades that may be dropped if it is overdrawn, in order of priority.
	debits [][]int
	spare  int
	// dropped is the trail of the rival in hand. shortened has a position for each trade that it has cut off debits.
	dropped   []int
	shortened []int32
}

// GiveWay returns the part of Select's set that can settle without taking anything from a trade of higher priority.
// budget is as for Select.
func GiveWay(trades []Trade, balances []int64, taken []bool, claims []Claims, budget int) []bool {
	s := &thinning{trades: trades, claims: claims, taken: make([]bool, len(trades)),
		net: slices.Clone(balances), gross: slices.Clone(balances), debits: make([][]int, len(balances)), spare: spareSteps}
	for number := range trades {
		if taken[number] {
			s.flip(number)
		}
	}
	others, hasRivals := make([]Trade, len(trades)), false
	for number, trade := range trades {
		if s.isRival(number) {
			hasRivals = true
		} else if taken[number] {
			others[number] = trade
		}
	}
	if !hasRivals {
		return taken
	}
	// What can settle without any rival is never dropped.
	for number, unrivalled := range Select(others, balances, budget) {
		if taken[number] && (!unrivalled || s.isRival(number)) {
			s.noteDebits(number)
		}
	}
	for number := range slices.Backward(trades) {
		if s.isRival(number) {
			s.tryWithout(number)
		}
	}
	return s.taken
}

func (s *thinning) noteDebits(number int) {
	for _, leg := range s.trades[number].legs() {
		if leg.moves() {
			s.debits[leg.From] = append(s.debits[leg.From], number)
		}
	}
}

func (s *thinning) isRival(number int) bool { return s.taken[number] && s.isOutranked(number) }

// isOutranked reports whether the set meets a claim on a position that a trade debits.
func (s *thinning) isOutranked(number int) bool {
	for i, leg := range s.trades[number].legs() {
		if claim := s.claims[number][i]; claim > 0 && s.gross[leg.From] >= claim {
			return true
		}
	}
	return false
}

// flip takes a trade into the set, or out of it.
func (s *thinning) flip(number int) {
	s.taken[number] = !s.taken[number]
	for _, leg := range s.trades[number].legs() {
		if !s.taken[number] {
			leg.Quantity = -leg.Quantity
		}
		s.net[leg.From] -= leg.Quantity
		s.net[leg.To] += leg.Quantity
		s.gross[leg.To] += leg.Quantity
	}
}

// tryWithout drops a rival, and then the last debit of any overdrawn position, until there is none. It takes them all
// again if the claim on the rival is no longer met.
func (s *thinning) tryWithout(rival int) {
	s.flip(rival)
	s.dropped, s.shortened = append(s.dropped[:0], rival), s.shortened[:0]
	for next := 0; next < len(s.dropped); next++ {
		for _, leg := range s.trades[s.dropped[next]].legs() {
			for s.net[leg.To] < 0 {
				s.dropLastDebit(leg.To)
			}
		}
		if len(s.shortened) <= ownSteps+s.spare && !s.isOutranked(rival) {
			s.spare -= max(len(s.shortened)-ownSteps, 0)
			s.restore()
			return
		}
	}
}

func (s *thinning) dropLastDebit(position int32) {
	debits := s.debits[position]
	s.debits[position], s.shortened = debits[:len(debits)-1], append(s.shortened, position)
	if last := debits[len(debits)-1]; s.taken[last] {
		s.flip(last)
		s.dropped = append(s.dropped, last)
	}
}

func (s *thinning) restore() {
	for _, number := range s.dropped {
		s.flip(number)
	}
	for _, position := range s.shortened {
		s.debits[position] = s.debits[position][:len(s.debits[position])+1]
	}
}
