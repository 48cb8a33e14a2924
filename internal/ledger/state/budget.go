package state

// A block's budget decides where the settlement clock pauses, and nothing else: no rule reads it. Work is counted and
// never timed, so that all nodes pause at the same point.

// What each piece of work counts against the budget: about its nanoseconds on one core. A leaf's count includes what
// the node does with it outside the ledger. journal/settlement-clock.md has the measurements.
const (
	ScanWork      = 5
	NettingWork   = 16
	EventWork     = 200
	JudgeWork     = 500
	SeekWork      = 600
	AdmitWork     = 2500
	LeafWork      = 1500
	ListWork      = 1000
	CopyWork      = 2000
	CandidateWork = 4000
	ClaimWork     = 4000
	ChangeWork    = 2500
	TryWork       = 1000
)

// SpareRoomWork is added for a dated trade in spare room, as it is admitted, and twice for each outcome. On a night all
// desks fetch receipts at once, and leave execution only part of a core. Its trades may take longer, and transfers not.
const SpareRoomWork = 9000

// standardBudget is about a second, so that a closing block is done before the next height gives up on its proposers.
const standardBudget, hurriedShare = 1_000_000_000, 16

// A Pace cuts the budget on a network whose machines are too slow for it, so that the clock's work doesn't hold back
// transfers. Blocks' times show that, and are the same for all nodes. The zero value cuts nothing.
type Pace struct {
	// cut is in parts of wholePace.
	cut int
}

const (
	// A faulty proposer can make pairs of blocks slow, but can't take more than mostCut.
	wholePace, mostCut, recovery = 16, 12, 2
	// toleratedDelay is how many milliseconds more than the interval a pair of blocks may take.
	toleratedDelay = 1000
)

// After returns the pace once a pair of blocks that left the clock behind has taken so many milliseconds. A slow pair cuts
// the budget to what would have made it just tolerable, but at most by half. A punctual one gives some back.
func (p Pace) After(took, interval int64) Pace {
	switch tolerated, left := interval+toleratedDelay, wholePace-p.cut; {
	case took > tolerated:
		left = max(int(int64(left)*tolerated/took), left/2)
		return Pace{min(wholePace-left, mostCut)}
	case took <= interval:
		return Pace{max(p.cut-recovery, 0)}
	}
	return p
}

// Of returns what is left of a budget.
func (p Pace) Of(limit int) int { return limit - limit/wholePace*p.cut }

// A Budget is how much work one block may do for the settlement clock.
type Budget struct {
	limit, spent int
	hurried      bool
}

// BudgetOf returns a whole budget, or the share of a block that desks are waiting for.
func BudgetOf(limit int, hurried bool) Budget {
	if hurried {
		return Budget{limit: max(limit/hurriedShare, 1), hurried: true}
	}
	return Budget{limit: limit}
}

func (b *Budget) IsSpent() bool { return b.spent >= b.limit }

func (b *Budget) Left() int { return b.limit - b.spent }

// Fits reports whether a piece of work may start that can't be paused. Any piece may be the first of a whole budget, so the
// clock always gets on.
func (b *Budget) Fits(expected int) bool { return expected <= b.Left() || !b.hurried && b.spent == 0 }

// Admits is Fits for a window of protocol versions 2 and 3, which may start anywhere in the first half.
func (b *Budget) Admits(expected int) bool {
	return expected <= b.Left() || !b.hurried && b.spent <= b.limit/2
}

// Charge counts work against the budget, if it is the clock's.
func (u *Update) Charge(work int) {
	if u.OnClock {
		u.Budget.spent += work
	}
}
