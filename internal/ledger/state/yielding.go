package state

// After an outage, desks have hundreds of thousands of transfers waiting, and a night may have fallen due meanwhile. The transfers
// were promised within seconds, and the night's trades end the same whenever the clock comes to them. So the transfers go first:
// in their pairs of blocks the clock has about a millisecond. journal/transfers-first.md has the measurements.

// Yielding says which pairs do that. Like a Pace, it goes only by the chain, and begins afresh once the clock has caught up.
type Yielding struct {
	// wanted is how many more closing blocks the transfers so far have asked for.
	wanted int
	// debt grows by yieldCost with each block that yields, and falls by one with each that doesn't.
	debt int
	// isOn says that the last closing block has yielded.
	isOn bool
}

const (
	// A flood looks just like a backlog, and a faulty proposer can make a gap look like a stall. So the clock yields only mostYields
	// times running, and from then on once for every yieldCost blocks in which it works.
	mostYields, yieldCost = 16, 4
	// A block that is stallDelay milliseconds overdue ends a stall. It may be nearly empty, since relays have only just returned, so
	// stallYields blocks yield whatever they close.
	stallDelay, stallYields = 4000, 2
)

// YieldedBudget returns what a block that yields has of a whole budget.
func YieldedBudget(limit int) Budget {
	const share = 64
	return BudgetOf(limit/share, true)
}

// AfterTransfers takes a block that desks wait for: the milliseconds since its parent's time, those that are usual, and whether
// it has many instructions. A large block alone shows no backlog, since a quick network may have one in every pair.
func (y Yielding) AfterTransfers(gap, interval int64, isLarge bool) Yielding {
	switch {
	case gap > interval+stallDelay:
		y.wanted = stallYields
	case isLarge && (gap > slowPair+mostStretch || y.isOn && gap > quickPair):
		y.wanted = max(y.wanted, 1)
	}
	return y
}

// IsWanted reports whether the pair in hand should yield, if the clock has a night before it.
func (y Yielding) IsWanted() bool { return y.wanted > 0 && y.debt <= (mostYields-1)*yieldCost }

// AfterClosing takes a closing block, and whether it has yielded.
func (y Yielding) AfterClosing(hasYielded bool) Yielding {
	next := Yielding{wanted: max(y.wanted-1, 0), debt: max(y.debt-1, 0), isOn: hasYielded}
	if hasYielded {
		next.debt = y.debt + yieldCost
	}
	return next
}

// number is zero for the zero value, and yieldingOf is its reverse.
func (y Yielding) number() uint64 {
	number := uint64(y.debt<<3 | y.wanted<<1)
	if y.isOn {
		number++
	}
	return number
}

func yieldingOf(number uint64) (y Yielding, isValid bool) {
	y = Yielding{wanted: int(number >> 1 & 3), debt: int(number >> 3), isOn: number&1 == 1}
	return y, y.wanted <= stallYields && y.debt <= mostYields*yieldCost
}
