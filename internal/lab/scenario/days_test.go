package scenario

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

func day(t *testing.T, name string, scale float64) *workload.Workload {
	asked := RecipeFor(name, scale)
	asked.Stakes = recipe(name).Stakes
	return generate(t, asked)
}

func countBy[Key comparable](rows []workload.Transfer, key func(workload.Transfer) Key) map[Key]int {
	counts := map[Key]int{}
	for _, row := range rows {
		counts[key(row)]++
	}
	return counts
}

func TestThePeakDayHasItsMarket(t *testing.T) {
	made := day(t, "peak-day", 0.02)
	peak := slices.DeleteFunc(slices.Clone(made.Transfers), func(row workload.Transfer) bool { return row.At < 10_000 || row.At >= 20_000 })
	if senders := countBy(peak, func(row workload.Transfer) uint64 { return row.From.Member }); len(peak) != 5000 || senders[0] <= 2500 {
		t.Errorf("the first peak has %d rows, %d of them from the busiest member", len(peak), senders[0])
	}
	kinds := countBy(made.Transfers, func(row workload.Transfer) workload.Kind { return row.Kind })
	if percent := 100 * kinds[workload.Matched] / (kinds[workload.Matched] + kinds[workload.DVP]); percent < 48 || percent > 52 {
		t.Errorf("the kinds are %v", kinds)
	}
	styles := slices.Collect(maps.Values(made.RandomRefs()))
	if counted := slices.DeleteFunc(styles, func(random bool) bool { return random }); len(counted) != 135 {
		t.Errorf("%d of 180 members count their refs", len(counted))
	}
}

func TestTheDeepBookHoldsEveryBond(t *testing.T) {
	made := day(t, "deep-book", 0.002)
	assets := map[string]bool{}
	for _, holding := range made.Holdings {
		assets[holding.Asset] = true
	}
	open := countBy(made.Transfers, func(row workload.Transfer) bool { return row.Waits() })[true]
	if len(assets) != 2000+3 || len(made.Holdings) < 40_000 || len(made.Accounts()) != 10_000 || open != 4000 {
		t.Errorf("%d assets, %d positions, %d accounts, %d open trades", len(assets), len(made.Holdings), len(made.Accounts()), open)
	}
	if wiped := made.Faults[1]; wiped.Action != workload.RestartEmptyDisk || made.Share(wiped.Validators) < 0.19 {
		t.Errorf("the second fault is %s", made.Describe(wiped))
	}
}

type position struct {
	account workload.Account
	asset   string
}

// After all the trades that are to settle, no position may be overdrawn, and every other trade must be short.
func TestTheNightsEndingsAddUp(t *testing.T) {
	made, held := day(t, "night", 0.02), map[position]int64{}
	for _, holding := range made.Holdings {
		held[position{holding.Account, holding.Asset}] += int64(holding.Quantity)
	}
	for _, row := range made.Transfers {
		if row.Expected == instruction.Settled {
			held[position{row.From, row.ISIN}] -= int64(row.Quantity)
			held[position{row.To, row.ISIN}] += int64(row.Quantity)
			held[position{row.To, row.Currency}] -= int64(row.Amount)
			held[position{row.From, row.Currency}] += int64(row.Amount)
		}
	}
	if lowest := slices.Min(slices.Collect(maps.Values(held))); lowest < 0 {
		t.Errorf("a position ends at %d", lowest)
	}
	for _, row := range made.Transfers {
		covered := held[position{row.From, row.ISIN}] >= int64(row.Quantity) && held[position{row.To, row.Currency}] >= int64(row.Amount)
		if row.Expected != 0 && row.Expected != instruction.Settled && covered || (row.Expected != 0) != (row.Due == 90_000 && row.At < nightEntry) {
			t.Fatalf("%+v", row)
		}
	}
	endings := countBy(made.Transfers, func(row workload.Transfer) instruction.Outcome { return row.Expected })
	if len(endings) != 5 || len(made.Transfers)-endings[0] != 10_000 {
		t.Errorf("the endings are %v", endings)
	}
}
