package stored

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// waiting are the amendments that were accepted, and that no handover has made. Those of a change that had started are
// among them, since nobody can have relied on a table without its handover.
type waiting []*format1.Amendment

func (w *waiting) drop(named func(*format1.Amendment) bool) { *w = slices.DeleteFunc(*w, named) }

// accept adds an amendment, or the approvals of a copy to its original's.
func (w *waiting) accept(amendment *format1.Amendment) {
	at := slices.IndexFunc(*w, func(other *format1.Amendment) bool { return other.Signed == amendment.Signed })
	if at < 0 {
		*w = append(*w, amendment)
		return
	}
	all := slices.Concat((*w)[at].Approvals, amendment.Approvals)
	slices.SortStableFunc(all, func(a, b epoch.Approval) int { return cmp.Compare(a.Member, b.Member) })
	(*w)[at].Approvals = slices.CompactFunc(all, func(a, b epoch.Approval) bool { return a.Member == b.Member })
}

func (w *waiting) dropDone(table *format1.Table) {
	for _, done := range table.Amendments {
		w.drop(func(a *format1.Amendment) bool {
			return a.Signed == done.Signed || changesTable(a) && changesTable(done) && a.Serial < done.Serial
		})
	}
}

// retract drops the operators' amendment with a serial, or for 0 every replacement of a key.
func (w *waiting) retract(serial uint64) {
	w.drop(func(a *format1.Amendment) bool {
		_, isEvidence := a.Terms.(*epoch.Convict)
		return isOperators(a) && a.Serial == serial || !isOperators(a) && !isEvidence && serial == 0
	})
}

// dropLists drops each list of operators that has such an operator.
func (w *waiting) dropLists(such func(epoch.Operator) bool) {
	w.drop(func(a *format1.Amendment) bool {
		terms, appoints := a.Terms.(*epoch.SetOperators)
		return appoints && slices.ContainsFunc(terms.Operators, such)
	})
}

// disown takes back all that a member had approved before it revoked its key.
func (w *waiting) disown(member uint64) {
	w.drop(func(a *format1.Amendment) bool {
		if isOperators(a) {
			a.Approvals = slices.DeleteFunc(a.Approvals, func(approval epoch.Approval) bool { return approval.Member == member })
		}
		terms, replaces := a.Terms.(*epoch.ReplaceOperatorKey)
		return replaces && terms.Member == member
	})
}

func changesTable(a *format1.Amendment) bool {
	// Format 1 gains no kinds.
	//exhaustive:ignore
	switch a.Terms.(type) {
	case *epoch.SetStakes, *epoch.SetOperators:
		return true
	}
	return false
}

func isOperators(a *format1.Amendment) bool {
	_, upgrades := a.Terms.(*epoch.Upgrade)
	return upgrades || changesTable(a)
}

// Amendments returns those that still wait, by serial. It leaves out what the ledger dropped without an outcome: lists
// of operators with a replaced key, approvals by a replaced key, and what then has too few approvals.
func (s *State) Amendments() (still []format1.Amendment) {
	s.waiting.dropLists(func(named epoch.Operator) bool {
		keys := s.members[named.Member].Keys
		return named.Key != s.Table.OperatorKey(named.Member) && named.Key != genesis.Key(keys[len(keys)-1].Key)
	})
	for _, amendment := range s.waiting {
		a := *amendment
		if isOperators(&a) {
			a.Approvals = slices.DeleteFunc(slices.Clone(a.Approvals), func(approval epoch.Approval) bool {
				return !a.IsApprovedBy(s.file.ChainID(), s.Table.OperatorKey(approval.Member), approval)
			})
		}
		if !isOperators(&a) || len(a.Approvals) >= int(s.Table.Threshold) {
			still = append(still, a)
		}
	}
	slices.SortFunc(still, func(a, b format1.Amendment) int {
		return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Signed, b.Signed))
	})
	return still
}
