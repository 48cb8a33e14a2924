package netting

import (
	"math"
	"slices"
)

// Select goes by value. So its set may spend what it brings to a position, although a trade of higher priority is
// waiting for just that. A trade of the set that would do so is a rival. Rivals are left out, with all that depends on
// them. But in a circle the position would get nothing without the rival. That rival stays, or else one hopeless trade
// with priority could stop a circle for good. And if the position ends up with too little even so, all its rivals stay,
// or else a member with a hopeless trade and many circles would settle only one of them in each cycle.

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
	// dropped is the trail of the position in hand. shortened has a position for each trade that it has cut off debits.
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
	positions, rivals := s.contested()
	for _, position := range positions {
		s.makeRoom(position, rivals[position])
	}
	return s.taken
}

// A rival is a trade, with the claim on one position that it debits.
type rival struct {
	number int
	claim  int64
}

// contested returns the positions that rivals debit, and the rivals of each. Both have the last rival first.
func (s *thinning) contested() (positions []int32, rivals map[int32][]rival) {
	rivals = map[int32][]rival{}
	for number, trade := range slices.Backward(s.trades) {
		for i, leg := range trade.legs() {
			if r := (rival{number, s.claims[number][i]}); s.competes(r, leg.From) {
				if rivals[leg.From] == nil {
					positions = append(positions, leg.From)
				}
				rivals[leg.From] = append(rivals[leg.From], r)
			}
		}
	}
	return positions, rivals
}

func (s *thinning) noteDebits(number int) {
	for _, leg := range s.trades[number].legs() {
		if leg.moves() {
			s.debits[leg.From] = append(s.debits[leg.From], number)
		}
	}
}

func (s *thinning) isRival(number int) bool {
	legs, claims := s.trades[number].legs(), s.claims[number]
	return s.competes(rival{number, claims[0]}, legs[0].From) || s.competes(rival{number, claims[1]}, legs[1].From)
}

// competes reports whether a trade is in the set, and the set meets the claim on a position that it debits.
func (s *thinning) competes(r rival, position int32) bool {
	return s.taken[r.number] && r.claim > 0 && s.gross[position] >= r.claim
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

// makeRoom tries the set without each of a position's rivals. It takes them all again if that leaves too little for any claim.
func (s *thinning) makeRoom(position int32, rivals []rival) {
	s.dropped, s.shortened = s.dropped[:0], s.shortened[:0]
	least := int64(math.MaxInt64)
	for _, r := range rivals {
		if least = min(least, r.claim); s.competes(r, position) {
			s.tryWithout(r, position)
		}
	}
	if s.net[position] < least && len(s.shortened) <= ownSteps*len(rivals) {
		s.restore(0, 0)
	}
}

// tryWithout drops a rival, and then the last debit of any overdrawn position, until there is none. It takes them all
// again if the claim on the rival is no longer met, or if the position was left with enough for it and no longer is.
func (s *thinning) tryWithout(r rival, position int32) {
	dropped, shortened, wasCovered := len(s.dropped), len(s.shortened), s.net[position] >= r.claim
	s.flip(r.number)
	s.dropped = append(s.dropped, r.number)
	for next := dropped; next < len(s.dropped); next++ {
		for _, leg := range s.trades[s.dropped[next]].legs() {
			for s.net[leg.To] < 0 {
				s.dropLastDebit(leg.To)
			}
		}
		if s.gross[position] < r.claim && s.tryRestore(dropped, shortened) {
			return
		}
	}
	if wasCovered && s.net[position] < r.claim {
		s.tryRestore(dropped, shortened)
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

// tryRestore restores one rival's part of the trail, unless that has taken too many steps.
func (s *thinning) tryRestore(dropped, shortened int) bool {
	beyond := max(len(s.shortened)-shortened-ownSteps, 0)
	if beyond > s.spare {
		return false
	}
	s.spare -= beyond
	s.restore(dropped, shortened)
	return true
}

// restore goes back to where the trail had the given lengths.
func (s *thinning) restore(dropped, shortened int) {
	for _, number := range s.dropped[dropped:] {
		s.flip(number)
	}
	for _, position := range s.shortened[shortened:] {
		s.debits[position] = s.debits[position][:len(s.debits[position])+1]
	}
	s.dropped, s.shortened = s.dropped[:dropped], s.shortened[:shortened]
}
