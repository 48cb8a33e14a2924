package netting

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestARehearsalOnlyDropsJuniorsAndNeedsNoFollowerThatItDoesNotReach(t *testing.T) {
	t.Parallel()
	drops := 0
	for seed := range *problems {
		r := rand.New(rand.NewPCG(seed, 2))
		p := drawProblem(r)
		var followers []Unit
		p.Units = slices.DeleteFunc(p.Units, func(u Unit) bool {
			if u.IsFollowed = true; r.IntN(2) == 0 {
				return false
			}
			followers = append(followers, u)
			return true
		})
		plan, first := DecideAll(p), len(p.Units)
		if p.Decided = plan.Slices; p.Decided == nil {
			continue
		}
		r.Shuffle(len(followers), reflect.Swapper(followers))
		for _, u := range followers {
			u.After = []uint64{r.Uint64N(uint64(len(p.Units))), r.Uint64N(uint64(len(p.Units)))}[r.IntN(2):]
			p.Units = append(p.Units, u)
		}
		for i := range p.Units {
			p.Units[i].IsFollowed, p.Names = true, append(p.Names, uint64(i))
		}
		rehearsed := DecideAll(p)
		before, after := book(t, &p, plan), book(t, &p, rehearsed)
		inAll, best := slices.Clone(after), uint32(math.MaxUint32)
		for _, b := range rehearsed.Drained {
			inAll[b.Unit], best = p.Units[b.Unit].sizeOf(b), min(best, p.Units[b.Unit].Rank)
		}
		if (pass{Problem: &p, after: inAll}).closing().overdraws() {
			t.Fatalf("seed %d expects the drain to overdraw a position", seed)
		}
		reached := p
		reached.Units, reached.Names = slices.Clone(p.Units[:first]), slices.Clone(p.Names[:first])
		for i, u := range slices.Backward(p.Units) {
			if after[i] != before[i] {
				if drops++; after[i] != (Size{}) || u.Rank <= best {
					t.Fatalf("seed %d changes unit %d, which is nobody's junior", seed, i)
				}
			}
			awaits := slices.ContainsFunc(u.After, func(leader uint64) bool { return inAll[leader] != p.Units[leader].whole() })
			if awaits && inAll[i] != (Size{}) {
				t.Fatalf("seed %d expects unit %d to settle without its leader", seed, i)
			}
			if i >= first && (!awaits || !slices.ContainsFunc(u.After, func(leader uint64) bool { return inAll[leader] == Size{} && before[leader] == Size{} })) {
				reached.Units, reached.Names = append(reached.Units, u), append(reached.Names, uint64(i))
			}
		}
		if !reflect.DeepEqual(DecideAll(reached).Slices, rehearsed.Slices) {
			t.Fatalf("seed %d depends on followers that are never ready", seed)
		}
	}
	if drops == 0 {
		t.Error("no junior has given way")
	}
}
