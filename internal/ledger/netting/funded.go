package netting

// Funded returns the largest set of trades whose credits bring the surplus of each position that it debits up to zero.
// A surplus has all the position's debits taken off it already. Those of a trade that is marked in doubled, which may be
// nil, have been taken off twice, and the second counts only if the set lacks that trade.
//
// It takes every trade, and drops all the debits of each position that falls short. So it searches for nothing, and
// takes time in proportion to the trades. It overwrites surplus.
func Funded(trades []Trade, surplus []int64, doubled []bool) (taken []bool) {
	var changed []int32
	taken, debits := make([]bool, len(trades)), make([][]int32, len(surplus))
	flip := func(number int32) {
		taken[number] = !taken[number]
		for leg := range trades[number].moving {
			if surplus[leg.To] += signed(leg.Quantity, taken[number]); doubled != nil && doubled[number] {
				surplus[leg.From] += signed(leg.Quantity, taken[number])
			}
			changed = append(changed, leg.From, leg.To)
		}
	}
	for number := range int32(len(trades)) {
		flip(number)
		for leg := range trades[number].moving {
			debits[leg.From] = append(debits[leg.From], number)
		}
	}
	for ; len(changed) > 0; changed = changed[1:] {
		if at := changed[0]; surplus[at] < 0 {
			for _, number := range debits[at] {
				if taken[number] {
					flip(number)
				}
			}
			debits[at] = nil
		}
	}
	return taken
}
