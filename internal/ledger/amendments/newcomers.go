package amendments

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// An amendment names validators by index, and a newcomer's index depends on the newcomers before it. Say that a table has
// 4 rows, A adds North, B adds South, and C gives validator 4 half of the stake. Without A, C would give that to South.
// So B and C go when A does. A draft of C then names no validator, and any other newcomer's amendment overtakes it.

// builtOn returns the pending amendments whose indexes would mean other validators without those that are leaving.
func (a *Pending) builtOn(isLeaving func(*epoch.Amendment) bool) (built []*epoch.Amendment) {
	if !a.Epoch.GuardsAmendments() {
		return nil
	}
	firm, hasGap := len(a.Base().Validators), false
	isPastGap := func(set epoch.Stake) bool { return int(set.Validator) >= firm }
	for _, amendment := range a.waiting {
		var listed []stake.Index
		switch terms := amendment.Terms.(type) {
		case *epoch.SetBuilds:
			listed = terms.Canaries
		case *epoch.SetRelays:
			listed = terms.Approved
		case *epoch.Convict, *epoch.ReplaceOperatorKey, *epoch.RotateKeys, *epoch.SetOperators, *epoch.SetStakes, *epoch.Upgrade:
		}
		switch terms, sets := amendment.Terms.(*epoch.SetStakes); {
		case hasGap && !isLeaving(amendment) && len(listed) > 0 && int(slices.Max(listed)) >= firm:
			built = append(built, amendment)
		case !sets:
		case isLeaving(amendment):
			hasGap = hasGap || len(terms.Newcomers) > 0
		case !hasGap:
			firm += len(terms.Newcomers)
		case len(terms.Newcomers) > 0 || slices.ContainsFunc(terms.Stakes, isPastGap):
			built = append(built, amendment)
		}
	}
	return built
}

// retractBuiltOn comes before some amendments leave without having started.
func (a *Pending) retractBuiltOn(isLeaving func(*epoch.Amendment) bool) {
	for _, amendment := range a.builtOn(isLeaving) {
		a.discard(itself(amendment))
	}
}
