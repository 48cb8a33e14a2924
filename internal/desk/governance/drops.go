package governance

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Leaves check an amendment's approvals by the table that it amends. So one that waits is dropped if that table no longer has enough
// of the keys that approved it. These say beforehand which would be.

// DroppedByList returns the waiting amendments that a new list of operators would leave with too few approvals. Only an upgrade can
// be: the other amendments start before the list, or with it.
func (s *State) DroppedByList(list *epoch.SetOperators) []*epoch.Amendment {
	next := epoch.Epoch{Operators: list.Operators, Threshold: list.Threshold}
	return slices.DeleteFunc(slices.Clone(s.Waiting), func(waiting *epoch.Amendment) bool {
		_, upgrades := waiting.Terms.(*epoch.Upgrade)
		return !upgrades || approvalsLeft(waiting, func(member uint64) bool {
			before, _ := s.Base().Operator(member)
			after, _ := next.Operator(member)
			return before.Key != after.Key
		}) >= next.Threshold
	})
}

// DroppedByNewKey returns the waiting amendments that need a member's old key: for its approval, or to appoint it.
func (s *State) DroppedByNewKey(member uint64, old genesis.Key) []*epoch.Amendment {
	sitting, _ := s.Base().Operator(member)
	return slices.DeleteFunc(slices.Clone(s.Waiting), func(waiting *epoch.Amendment) bool {
		switch terms := waiting.Terms.(type) {
		case *epoch.Convict, *epoch.ReplaceOperatorKey, *epoch.RotateKeys:
			return true
		case *epoch.SetOperators:
			if sitting.Key != old && slices.ContainsFunc(terms.Operators, func(o epoch.Operator) bool { return o.Member == member && o.Key == old }) {
				return false
			}
		case *epoch.SetBuilds, *epoch.SetRelays, *epoch.SetStakes, *epoch.Upgrade:
		}
		left := approvalsLeft(waiting, func(approver uint64) bool { return approver == member && sitting.Key == old })
		return int(left) == len(waiting.Approvals) || left >= s.JudgeOf(waiting).Threshold
	})
}

// DroppedAtOnce returns the waiting amendments that a ReplaceKey or a RevokeKey ends by itself, before the table has the new key.
func (s *State) DroppedAtOnce(in *instruction.Instruction) []*epoch.Amendment {
	sitting, _ := s.Base().Operator(in.By)
	var approved []*epoch.Amendment
	if in.Kind == instruction.RevokeKey {
		approved = s.DroppedByNewKey(in.By, sitting.Key)
	}
	isOutdated := func(o epoch.Operator) bool {
		return o.Member == in.By && o.Key != sitting.Key && o.Key != genesis.Key(in.Key)
	}
	return slices.DeleteFunc(slices.Clone(s.Waiting), func(waiting *epoch.Amendment) bool {
		list, appoints := waiting.Terms.(*epoch.SetOperators)
		return !slices.Contains(approved, waiting) && !(appoints && slices.ContainsFunc(list.Operators, isOutdated))
	})
}

// DroppedSince returns the amendments that waited in an earlier state, and are now neither under way nor in force.
func (s *State) DroppedSince(earlier *State) []*epoch.Amendment {
	kept := slices.Clone(s.UnderWay())
	for _, handover := range s.history.Handovers(0, int(s.Epoch.Number)) {
		kept = append(kept, handover.Change.StepsWithCarried()...)
	}
	return slices.DeleteFunc(slices.Clone(earlier.Waiting), func(waited *epoch.Amendment) bool { return Contains(kept, waited) })
}

func approvalsLeft(amendment *epoch.Amendment, isStruck func(member uint64) bool) (count uint32) {
	for _, approval := range amendment.Approvals {
		if !isStruck(approval.Member) {
			count++
		}
	}
	return count
}
