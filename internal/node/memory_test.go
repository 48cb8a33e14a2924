package node

import (
	"log/slog"
	"math"
	"runtime/debug"
	"strings"
	"testing"
)

func TestANodeSaysAtItsStartThatItsMemoryIsTooSmallForFullBlocks(t *testing.T) {
	for limit, isShort := range map[uint64]bool{32 << 20: true, 512 << 20: true, 16 << 30: false, math.MaxUint64: false} {
		var log strings.Builder
		budget := budgetWithin(limit)
		budget.warnIfShort(slog.New(slog.NewTextHandler(&log, nil)), 48<<20)
		if strings.Contains(log.String(), "too little memory") != isShort || budget <= 0 || uint64(budget) >= limit {
			t.Errorf("under a limit of %d it has a budget of %d, and logs %q", limit, budget, log.String())
		}
	}
}

// Bug 768. The budget is so large that it slows no other test.
func TestTheCollectorKeepsToTheBudgetUnlessTheOperatorHasSetALimit(t *testing.T) {
	const usual, budget = 1 << 51, 1 << 50
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(usual))
	for setting, want := range map[string]int64{"": budget, "2048TiB": usual} {
		t.Setenv("GOMEMLIMIT", setting)
		memoryBudget(budget).enforce()
		if got := debug.SetMemoryLimit(usual); got != want {
			t.Errorf("with GOMEMLIMIT=%q the limit is %d, want %d", setting, got, want)
		}
	}
}
