package scenario

import (
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// VictimOrders lists the ways of choosing whom a fault hits.
var VictimOrders = []string{"largest", "smallest", "region", "roles", "random"}

// ranked lists all validators, those that the order prefers first.
func (g *generator) ranked(order string) []int {
	ranked := g.LargestFirst()
	switch order {
	case "smallest":
		slices.Reverse(ranked)
	case "region":
		ranked = slices.DeleteFunc(ranked, func(validator int) bool { return g.Validators[validator].Region != regionName(0) })
	case "random":
		g.random.Shuffle(len(ranked), func(a, b int) { ranked[a], ranked[b] = ranked[b], ranked[a] })
	}
	return ranked
}

func (g *generator) victims(order string, share float64) []int {
	return g.Take(g.ranked(order), g.Units(share))
}

// exactly returns victims that hold precisely that much stake. No table has such a set by luck, so it changes the
// table: the little stake that is missing moves from the largest other validator to one of the victims.
func (g *generator) exactly(stake uint64) ([]int, error) {
	victims := g.Take(g.ranked(g.Victims), stake)
	others := workload.Without(g.LargestFirst(), victims)
	missing := stake - g.Held(victims)
	if len(victims) == 0 || len(others) == 0 || g.Validators[others[0]].Stake <= missing {
		return nil, errors.New("the stake table is too coarse to cut at a third")
	}
	g.Validators[victims[0]].Stake += missing
	g.Validators[others[0]].Stake -= missing
	return victims, nil
}

// halves splits validators into two sides of nearly equal stake.
func (g *generator) halves(validators []int) [][]int {
	largestFirst := workload.Without(g.LargestFirst(), workload.Without(g.Everyone(), validators))
	half := g.Take(largestFirst, g.Held(validators)/2)
	return [][]int{half, workload.Without(validators, half)}
}
