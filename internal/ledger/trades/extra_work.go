package trades

// An instruction's room in a block pays for a few steps of work. But its links can lead to a hundred trades, a release can
// free a hundred claims, and a contest can search a queue. A block's instructions may do only so much of that. The rest
// await their turn, and the clock sees to them within its budget.

func (x *Run) chargeExtra(work int) {
	if x.Charge(work); !x.OnClock {
		x.extraWork += work
	}
}

func (x *Run) hasWorkedEnough() bool { return x.extraWork > x.Limits.Budget/4 && x.Protocol >= 3 }

// isAhead reports whether the next instruction is ahead of the clock, as it is once the block has worked enough.
func (x *Run) isAhead() bool {
	x.Overtaking = x.Overtaking || x.hasWorkedEnough()
	return x.Overtaking
}
