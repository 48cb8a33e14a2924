package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/netting"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Each cycle nets the trades that are due in one run. It lists them, copies what package netting needs to know of them, has
// that decide which settle, and books those in slices. A night's run takes many blocks, so each stage can pause.
//
// The decision is a function of the copy alone, and counts its steps. The register keeps the copy, and how many steps the
// blocks have paid for. So all nodes have the decision in the same block, also one that has undone blocks, or has loaded a
// checkpoint and must take those steps again. journal/one-run.md says why.

// A stage is how far a run has got.
type stage uint8

const (
	choosing stage = iota
	listingQueued
	listingDue
	copying
	deciding
	listingFollowers
	seekingSeniors
	booking
	stages
)

// A nettingRun is one cycle's netting. Successive versions of the register share its arrays, in which a block only ever
// writes beyond its parent's.
type nettingRun struct {
	stage  stage
	roster roster
	input  input
	// following is zero until the first decision.
	following following
	// plans counts those that the decision has given, and paid is the steps that blocks have given it for the next. decision only
	// saves taking those again.
	plans, paid int
	decision    *netting.Decision
	// slices is what has been decided, and has yet to be booked.
	slices [][]decided
	// isRepeated says that an earlier run of this moment was discarded, and suspects who may have caused that.
	isRepeated bool
	suspects   btree.Tree[[1]uint64, suspicion]
}

// fork is as Register.Fork. The run may be nil.
func (n *nettingRun) fork() *nettingRun {
	if n == nil {
		return nil
	}
	next := *n
	next.roster, next.input, next.suspects = n.roster.fork(), n.input.fork(), n.suspects.Fork()
	next.following = n.following.fork()
	return &next
}

// inherit takes over the decision of a ledger that skips ahead to this run's checkpoint, if that has the same input. Otherwise a
// node that lags would begin it again at each checkpoint. Either run may be nil.
func (n *nettingRun) inherit(earlier *nettingRun) {
	if n != nil && earlier != nil && earlier.decision != nil && (n.stage == deciding || n.plans > 0) && n.plans == earlier.plans && n.input.equals(&earlier.input) {
		n.decision = earlier.decision
	}
}

// stepRun does the run's next piece of work. It reports false if that must wait for another block.
func (x *Run) stepRun() bool {
	switch n := x.register.run; n.stage {
	case choosing:
		return x.chooseTrades(n)
	case listingQueued:
		if !x.listQueued(&n.roster) {
			n.stage = listingDue
		}
	case listingDue:
		if !x.listDue(&n.roster) {
			n.stage = copying
		}
	case copying:
		if !x.copyNext(n) {
			x.beginDecision(n)
		}
	case deciding:
		x.decide(n)
	case listingFollowers:
		if !x.listNextFollower(n) {
			x.endFollowing(n)
		}
	case seekingSeniors:
		if !x.seekSenior(&n.roster) {
			n.endSeeking()
		}
	case booking:
		return x.bookNext(n)
	}
	return true
}

func (x *Run) endRun() { x.register.phase, x.register.run = admitting, nil }

func (x *Run) beginDecision(n *nettingRun) {
	if n.input.seal(); len(n.input.Units) == 0 {
		x.endRun()
		return
	}
	n.input.Thorough, n.input.Slice = x.register.cycle == RegularCycle, min(x.Limits.Window, usualSlice)
	if n.stage = deciding; !n.roster.isPartial {
		n.roster = roster{}
	}
}

// usualSlice is how many trades are booked at once, unless a circle has more. They fit into a block with instructions.
const usualSlice = 1 << 13

// leastGrant has a decision get on, however small the budget is.
const leastGrant = 1 << 12

func (n *nettingRun) needDecision() *netting.Decision {
	if n.decision == nil {
		n.decision = netting.Decide(n.input.Problem, n.plans)
	}
	return n.decision
}

// Resume takes some of the steps again that the blocks before a checkpoint have paid for, and reports whether none are left.
func (r *Register) Resume() bool {
	n := r.run
	return n == nil || n.plans == 0 && n.paid == 0 || n.needDecision().Approach(n.plans, n.paid)
}

// decide spends the rest of the block's budget on the decision's next plan, or what that still takes. Once a plan takes longer,
// those before it are booked, unless followers or seniors outside the run may yet change them. Not sooner, since the input is much of
// a checkpoint until the last.
func (x *Run) decide(n *nettingRun) {
	in, grant := &n.input, max(x.Budget.Left()/state.NettingWork, leastGrant)
	plan := n.needDecision().Within(n.plans, n.paid+grant)
	if plan == nil {
		if n.paid += grant; in.Decided == nil && len(n.slices) > 0 {
			n.stage = booking
		}
		x.Charge(max(grant*state.NettingWork, x.Budget.Left()))
		return
	}
	x.Charge((plan.Steps - n.paid) * state.NettingWork)
	if n.plans, n.paid = n.plans+1, 0; plan.IsLast {
		n.plans, n.decision = 0, nil
	}
	switch {
	case in.Decided != nil:
		n.slices, n.following.drained = x.slicesOf(in, plan.Slices...), slices.Concat(x.slicesOf(in, plan.Drained)...)
		x.beginFollowing(n, [][]netting.Booking{plan.Drained})
	case in.hasLeaders || n.roster.mayLackSeniors():
		if in.gathered = append(in.gathered, plan.Slices...); plan.IsLast {
			in.Decided, in.gathered, n.slices = in.gathered, nil, x.slicesOf(in, in.gathered...)
			x.beginFollowing(n, in.Decided)
		}
	default:
		if n.slices = append(n.slices, x.slicesOf(in, plan.Slices...)...); plan.IsLast {
			n.stage, *in = booking, input{}
		}
	}
}

// endFollowing has the run decide again if it has found a follower.
func (x *Run) endFollowing(n *nettingRun) {
	if len(n.input.Units) > n.following.known {
		n.stage = deciding
		return
	}
	if n.stage = booking; n.roster.mayLackSeniors() && len(n.slices) > 0 {
		n.stage = seekingSeniors
		x.beginSeeking(&n.roster, append(slices.Clip(n.slices), n.following.drained), n.input.worstDecidedRank())
	}
	n.input, n.following = input{}, following{}
}

// endSeeking has the run decide again if it has found a senior.
func (n *nettingRun) endSeeking() {
	if n.stage = booking; n.roster.hasGrown {
		n.stage, n.slices = copying, nil
	}
}

// Two things don't wait for the clock, and so can stop a trade that a run has decided on: a revocation, and a hold that
// finds no room to wait. The rest of the set is then discarded, and the run begins again, so that no trade is refused for it.
// A member could keep the clock from ever getting on that way, so after mostStrikes its trades are left out. Neither
// moves anything, so it can then stop no more of the run.
const mostStrikes = 3

// A suspicion counts the discarded runs in which a member has done one of those things, and says whether it has in this one.
type suspicion struct {
	strikes  int
	isActive bool
}

// suspect notes that a member has. The run may be nil.
func (n *nettingRun) suspect(member uint32) {
	if key := [1]uint64{uint64(member)}; n != nil {
		n.suspects.Put(key, suspicion{n.suspects.Get(key).strikes, true})
	}
}

func (n *nettingRun) isStruckOut(member uint32) bool {
	return n.suspects.Len() > 0 && n.suspects.Get([1]uint64{uint64(member)}).strikes >= mostStrikes
}

// discardRun begins the run again. Only the first can fail without a suspect: protocol version 2 let a transfer take what the
// backlog needed. If a later one does, to go on might never end.
func (x *Run) discardRun(n *nettingRun) {
	next, isExplained := &nettingRun{isRepeated: true}, !n.isRepeated
	for member, s := range n.suspects.All() {
		if s.isActive && (s.strikes < mostStrikes || !rule.OnlyAHoldOvertakes.HoldsIn(x.Protocol)) {
			s, isExplained = suspicion{strikes: s.strikes + 1}, true
		}
		next.suspects.Put(member, s)
	}
	if x.register.run = next; !isExplained {
		x.endRun()
	}
}
