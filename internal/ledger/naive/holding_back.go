package naive

import (
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// KnowingOfLoss returns the same state, told the time of the last restart that may have lost receipts.
func (n *Ledger) KnowingOfLoss(declaredAt int64) *Ledger {
	told := *n
	told.Amendments.possibleLossAt = declaredAt
	return &told
}

// holdBack is "After a possible loss" in docs/specification/restart.md.
func (n *Ledger) holdBack(parentTime int64) {
	declaredAt, terms := n.Amendments.possibleLossAt, n.Amendments.terms
	begins := terms != nil && declaredAt != 0 && terms.Time == uint64(declaredAt) || parentTime < declaredAt && declaredAt <= n.blockTime
	if !begins || !rule.ALossHoldsBackDueTimes.HoldsIn(n.protocol) {
		return
	}
	until := max(n.blockTime, declaredAt) + epoch.RenewalTime.Milliseconds()
	n.now = parentTime
	for _, p := range slices.Clone(n.payouts) {
		if p.step == instruction.Paying || p.due >= until {
			continue
		}
		if p.due = until; until > p.lapse {
			n.reportPayout(p, instruction.Lapsed, instruction.Progress{})
		} else if p.step != instruction.AwaitingDate {
			n.reportPayout(p, instruction.AwaitingDate, instruction.Progress{})
		}
	}
	for _, t := range n.where(func(t *trade) bool {
		return t.due < until && !t.isLocked()
	}) {
		if t.due = until; t.step == instruction.Unmatched || t.isSweep() {
			continue
		}
		if ending := n.roll(t); ending != 0 {
			n.step(t, ending)
		} else if t.due > n.lapse(t) {
			n.step(t, instruction.Lapsed)
		} else if t.step != instruction.AwaitingDate && t.progress.Held == 0 {
			outcome, _ := n.advance(t, false)
			n.step(t, outcome)
		}
	}
	n.dateFrom(0)
	n.moment(occasion{})
	n.now, n.notices, n.supervisors = n.blockTime, maps.Clone(n.notices), maps.Clone(n.supervisors)
	for member, running := range n.notices {
		if running.until >= parentTime {
			n.notices[member] = notice{running.key, max(running.until, until)}
		}
	}
	for member, end := range n.supervisors {
		if end >= parentTime && end != 0 {
			n.supervisors[member] = max(end, until)
		}
	}
}
