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

// These count only from protocol version 4. ServingWork is for each leaf: on a machine that is short of cores, to hash it, store it
// and send it to its members takes the clock's time too. QueueWork is for a trade that joins the queues, which a night makes large.
const ServingWork, QueueWork = 3000, 2000

// SettleWork is what a matched trade counts as it settles, and leastSettleWork one with a single instruction.
const leastSettleWork, SettleWork = TryWork + ChangeWork + LeafWork + ServingWork, leastSettleWork + LeafWork + ServingWork

// standardBudget is about a second. A block that desks are waiting for has only a share.
const standardBudget, hurriedShare = 1_000_000_000, 16

// A Pace cuts the budget to what the network's machines can do without holding transfers back. Blocks' times show that,
// and are the same for all nodes. The zero value cuts nothing.
type Pace struct {
	// cut is in parts of wholePace.
	cut int
	// stretch is how many milliseconds longer than usual a pair of blocks may take, because its votes are slow.
	stretch int64
}

// A faulty proposer can make pairs of blocks slow, but can't take more than mostCut. unmeasured takes as much.
const wholePace, mostCut, unmeasured = 16, 12, 13

// FirstPace begins each backlog. A closing block's cost shows only two pairs later, so it must suit the slowest network.
var FirstPace = Pace{cut: unmeasured}

// While the clock is behind, one pair of blocks follows another at once. Each should take from quickPair to slowPair
// milliseconds: transfers wait for about two pairs, and the votes of each leave the clock idle for half a second.
const quickPair, slowPair = 1600, 2100

// After returns the pace once such a pair has taken so long. It at most doubles, since a quick proposer may have timed the pair.
// A backlog's first gap shows nothing: it is from a block that was not dated back to one that is.
func (p Pace) After(took int64) Pace {
	if p == FirstPace {
		return Pace{cut: mostCut}
	}
	left := int64(wholePace - p.cut)
	wanted := min((left*min(max(took, quickPair+p.stretch), slowPair+p.stretch)+took-1)/took, 2*left)
	p.cut = min(max(wholePace-int(wanted), 0), mostCut)
	return p
}

// A pair may take leeway longer than it does at the least pace, which about doubles that pace on a slow machine. But no pair is
// stretched by over mostStretch, since a transfer waits twice that much longer.
const leeway, mostStretch = 400, 500

// AllowingForVotes comes before After. While a third of stake is away, the votes alone can make a pair slow. The clock would then
// stay at its least pace, with the ledger nodes idle for most of the time. So what a pair takes at that pace is put down to the votes,
// until a quicker pair shows otherwise.
func (p Pace) AllowingForVotes(took int64) Pace {
	if shown := min(max(took+leeway-quickPair, 0), mostStretch); p.cut == mostCut || shown < p.stretch {
		p.stretch = shown
	}
	return p
}

// paceBits is the width of a pace's number, of which the cut has the lowest cutBits.
const paceBits, cutBits = 16, 4

func (p Pace) number() uint64 { return uint64(p.stretch)<<cutBits | uint64(p.cut) }

func paceOf(number uint64) (p Pace, isValid bool) {
	p = Pace{int(number % (1 << cutBits)), int64(number >> cutBits)}
	return p, p.cut <= unmeasured && p.stretch <= mostStretch
}

// IsQuick reports whether the network has borne three quarters of a budget.
func (p Pace) IsQuick() bool { return p.cut <= wholePace/4 }

// Of returns what is left of a budget.
func (p Pace) Of(limit int) int { return limit - limit/wholePace*min(p.cut, mostCut) }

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

// ChargeNew is Charge, from protocol version 4.
func (u *Update) ChargeNew(work int) {
	if u.Protocol >= 4 {
		u.Charge(work)
	}
}
