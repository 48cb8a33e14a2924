package workload

import (
	"cmp"
	"math"
	"math/big"
	"slices"
)

// Take goes through the candidates in order and takes each whose stake still
// fits within limit, so that the result holds as near to it as they allow.
func (w *Workload) Take(candidates []int, limit uint64) []int {
	taken := []int{}
	seen := make([]bool, len(w.Validators))
	for _, validator := range candidates {
		if stake := w.Validators[validator].Stake; !seen[validator] && stake <= limit {
			taken, seen[validator] = append(taken, validator), true
			limit -= stake
		}
	}
	slices.Sort(taken)
	return taken
}

// Everyone lists all validators.
func (w *Workload) Everyone() []int {
	everyone := make([]int, len(w.Validators))
	for validator := range everyone {
		everyone[validator] = validator
	}
	return everyone
}

// Held returns the stake of the validators.
func (w *Workload) Held(validators []int) (stake uint64) {
	for _, validator := range validators {
		stake += w.Validators[validator].Stake
	}
	return stake
}

// Share returns the fraction of all stake that the validators hold.
func (w *Workload) Share(validators []int) float64 {
	return float64(w.Held(validators)) / float64(w.Held(w.Everyone()))
}

// Spare returns the most stake that can be absent while the remaining stake is still a quorum.
func (w *Workload) Spare() uint64 { return (w.Held(w.Everyone()) - 1) / 3 }

// Units converts a share of all stake, to a millionth, into units of stake.
func (w *Workload) Units(share float64) uint64 {
	units := new(big.Int).SetUint64(w.Held(w.Everyone()))
	units.Mul(units, big.NewInt(int64(math.Round(share*1e6))))
	return units.Div(units, big.NewInt(1e6)).Uint64()
}

// LargestFirst lists all validators by falling stake.
func (w *Workload) LargestFirst() []int {
	order := w.Everyone()
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(w.Validators[b].Stake, w.Validators[a].Stake) })
	return order
}

// Without returns, in their order, the validators that are not excluded.
func Without(validators, excluded []int) []int {
	isExcluded := make(map[int]bool, len(excluded))
	for _, validator := range excluded {
		isExcluded[validator] = true
	}
	return slices.DeleteFunc(slices.Clone(validators), func(validator int) bool { return isExcluded[validator] })
}
