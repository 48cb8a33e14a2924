package node

import (
	"log/slog"
	"math"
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
