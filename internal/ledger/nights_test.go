package ledger

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// drawNight returns trades that fall due together, among members that hold far too little. They have priorities, parts and links.
func drawNight(r *rand.Rand) string {
	var lines []string
	for i := range 60 + r.IntN(120) {
		size := 1 + r.IntN(8)/7
		for k := range size {
			from := r.IntN(4)
			kinds := [...]string{"DVP %d>%d bond=%d EUR=%d", "DVP %d>%d bond=%d EUR=%d", "FOP %d>%d bond=%[3]d", "PAY %d>%d EUR=%[4]d"}
			kind := r.IntN(len(kinds))
			line := fmt.Sprintf("t%d-%d ", i, k) + fmt.Sprintf(kinds[kind], from, (from+1+r.IntN(3))%4, 10+r.IntN(300), 100_00+r.IntN(3000_00))
			switch line += " due=5s" + [...]string{"", "", " high", " top"}[r.IntN(4)]; {
			case size == 2:
				line += fmt.Sprintf(" wait with=t%d-%d", i, 1-k)
			case kind < 3 && r.IntN(3) == 0:
				line += " wait partial"
			case r.IntN(2) == 0:
				line += " wait"
			}
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}

// Between any two blocks of the night, the ledger is restored from its checkpoint, or executes a block and undoes it.
func TestANightEndsTheSameAtEveryBudgetAndSliceSize(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 9))
			night, want := drawNight(r), map[string]string(nil)
			for _, c := range []struct{ budget, slice int }{{math.MaxInt, 1 << 15}, {math.MaxInt, 8}, {20_000, 8}, {100_000, 24}, {1_000_000, 1 << 15}} {
				s := newScript(t, math.MaxInt)
				s.block("1s", night)
				s.play.Limits.Budget, s.play.Limits.Window = c.budget, c.slice
				s.play.apply(Block{Time: parseTime("5s")})
				deciding, booking := s.play.finishNight(r, c.budget)
				if want == nil {
					want = s.play.fates
				}
				for _, ref := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(s.play.fates))) {
					if s.play.fates[ref] != want[ref] {
						t.Fatalf("at %+v, %s has had %q, and not %q", c, ref, s.play.fates[ref], want[ref])
					}
				}
				if c.budget == 20_000 && min(deciding, booking) < 2 {
					t.Fatalf("only %d blocks have decided, and %d have booked", deciding, booking)
				}
			}
		})
	}
}

// finishNight counts the blocks before the first that settles anything, and those that do. At a small budget the decision would take
// thousands of blocks. So a block has the largest budget of a few at which it still has no outcome, as undone ones have shown.
func (p *play) finishNight(r *rand.Rand, budget int) (deciding, booking int) {
	for p.last.Behind {
		p.upset(r.IntN(2) == 0)
		for p.Limits.Budget = budget << 10; p.Limits.Budget > budget; p.Limits.Budget /= 4 {
			effects := p.Apply(Block{Time: p.now})
			if p.Undo(); len(effects.Leaves) == 0 {
				break
			}
		}
		if strings.Contains(strings.Join(p.apply(Block{Time: p.now}), ""), "settled") {
			booking++
		} else if booking == 0 {
			deciding++
		}
	}
	return deciding, booking
}
