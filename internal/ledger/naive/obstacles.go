package naive

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// This file is the obstacles of docs/specification/settlement.md.

// An obstacle is named by the refusal that it gives, and has a member or else a bond.
type obstacle struct {
	refusal instruction.Outcome
	member  uint64
	bond    string
}

func (n *Ledger) isDebt(t *trade) bool { return (t.progress.Closing || t.isClaim()) && n.protocol >= 3 }

func (n *Ledger) waitsForObstacles(t *trade) bool {
	return n.isDebt(t) || t.waits() && !t.isOneMembers() && n.protocol >= 3
}

func (n *Ledger) obstaclesOf(t *trade, refusal instruction.Outcome) []obstacle {
	// The rest go by the parties.
	//exhaustive:ignore
	switch refusal {
	case instruction.BeingRepaid, instruction.BondFrozen:
		return []obstacle{{refusal: instruction.BeingRepaid, bond: t.transfer().ISIN}}
	case instruction.AccountFrozen:
		refusal = instruction.MemberSuspended
	}
	from, to := partiesOf(t.terms())
	return slices.DeleteFunc([]obstacle{{refusal: refusal, member: from}, {refusal: refusal, member: to}}, func(o obstacle) bool {
		return refusal == instruction.LimitReached && len(n.Holdings(o.member))+16 <= n.quotaOf(o.member)
	})
}

func (n *Ledger) obstruct(t *trade, refusal, step instruction.Outcome) {
	t.park()
	t.step, t.obstacles = step, n.obstaclesOf(t, refusal)
}

func (n *Ledger) noteLeftOut(t *trade, met ...obstacle) {
	if t.wakes == 0 && n.protocol >= 3 {
		t.obstacles = met
	}
}

func (n *Ledger) filedUnder(o obstacle, first int) []*trade {
	return n.where(func(t *trade) bool { return t.number >= first && slices.Contains(t.obstacles, o) })
}

func (n *Ledger) lift(o obstacle) {
	if len(n.filedUnder(o, 0)) > 0 {
		n.lifted[o] = 0
	}
}

func (n *Ledger) setPosition(at position, quantity uint64) {
	before := n.positions[at]
	if n.positions[at] = quantity; min(before, 1) != min(quantity, 1) {
		n.lift(obstacle{refusal: instruction.LimitReached, member: at.account.Member})
	}
	n.isStirred = n.isStirred || quantity > before && slices.ContainsFunc(n.trades, func(t *trade) bool { return t.queued && t.lacks() == at })
	n.owesCycle = n.owesCycle || quantity > before && n.wasMadeUp && slices.ContainsFunc(n.trades, (*trade).isQueued)
	if before > max(quantity, math.MaxInt64/8) {
		n.lift(obstacle{refusal: instruction.Overflow, member: at.account.Member})
	}
}

// wakeTrades comes before each notice, and each piece of the clock's work.
func (n *Ledger) wakeTrades() {
	kinds := []instruction.Outcome{instruction.MemberSuspended, instruction.BeingRepaid, instruction.LimitReached, instruction.Overflow}
	for len(n.lifted) > 0 {
		o := slices.MinFunc(slices.Collect(maps.Keys(n.lifted)), func(a, b obstacle) int {
			return cmp.Or(slices.Index(kinds, a.refusal)-slices.Index(kinds, b.refusal), byAsset(a.bond, b.bond), slices.Index(n.admitted, a.member)-slices.Index(n.admitted, b.member))
		})
		if t := cmp.Or(n.filedUnder(o, n.lifted[o])...); t == nil {
			delete(n.lifted, o)
		} else {
			n.lifted[o] = t.number + 1
			n.wake(t, slices.Contains(kinds[2:], o.refusal))
		}
	}
}

func (n *Ledger) wake(t *trade, isMiss bool) {
	if !t.queued && t.wakes == 0 {
		t.joinQueue()
	}
	if t.fresh, t.obstacles = true, nil; isMiss && (n.now <= n.lapse(t) || n.protocol < 4) {
		n.miss(t)
	}
	if t.hasLinks() {
		if t.queued, t.fresh = false, false; t.wakes == 0 {
			n.consider(t, false)
		}
	}
}
