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

// standardBudget is about a second. A block that desks are waiting for has only a share.
const standardBudget, hurriedShare = 1_000_000_000, 16

// A Pace cuts the budget to what the network's machines can do without holding transfers back. Blocks' times show that,
// and are the same for all nodes. The zero value cuts nothing.
type Pace struct {
	// cut is in parts of wholePace.
	cut int
}

// A faulty proposer can make pairs of blocks slow, but can't take more than mostCut.
const wholePace, mostCut = 16, 12

// FirstPace begins each backlog. A closing block's cost shows only two pairs later, so it must suit the slowest network.
var FirstPace = Pace{mostCut}

// While the clock is behind, one pair of blocks follows another at once. Each should take from quickPair to slowPair
// milliseconds: transfers wait for about two pairs, and the votes of each leave the clock idle for a while.
const quickPair, slowPair = 1400, 2000

// After returns the pace once such a pair has taken so long. It grows by at most a half, since the pair may have been
// timed by a quick proposer.
func (p Pace) After(took int64) Pace {
	left := int64(wholePace - p.cut)
	wanted := left * min(max(took, quickPair), slowPair) / took
	return Pace{wholePace - int(min(max(wanted, wholePace-mostCut), left*3/2, wholePace))}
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
