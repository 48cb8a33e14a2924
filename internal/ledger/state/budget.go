package state

// A block's budget decides where the settlement clock pauses, and nothing else: no rule reads it. Work is counted and
// never timed, so that all nodes pause at the same point.

// What each piece of work counts against the budget: about its nanoseconds on one core. A leaf's count includes what
// the node does with it outside the ledger. journal/settlement-clock.md has the measurements.
const (
	ScanWork      = 5
	NettingWork   = 8
	EventWork     = 200
	SeekWork      = 400
	AdmitWork     = 1500
	LeafWork      = 1500
	CandidateWork = 2500
	ChangeWork    = 2500
	TryWork       = 1500
)

// standardBudget is for a block without instructions. One with instructions has a hurriedShare of it, since desks are
// waiting for that block.
const standardBudget, hurriedShare = 1_000_000_000, 16

type budget struct {
	limit, spent int
	hurried      bool
}

func budgetFor(instructions, limit int) budget {
	if instructions > 0 {
		return budget{limit: max(limit/hurriedShare, 1), hurried: true}
	}
	return budget{limit: limit}
}

func (b *budget) IsSpent() bool { return b.spent >= b.limit }

// Admits reports whether a piece of work may start that can't be paused. Any piece may start in the first half of a
// block without instructions, so the clock always gets on.
func (b *budget) Admits(expected int) bool {
	return expected <= b.limit-b.spent || !b.hurried && b.spent <= b.limit/2
}

// Charge counts work against the budget, if it is the clock's.
func (u *Update) Charge(work int) {
	if u.OnClock {
		u.Budget.spent += work
	}
}
