package scenario

import (
	"fmt"
	"sort"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// flatten moves every stake towards the mean, just far enough that the default parameters need so many relays. A
// table that needs as many already stays as it is.
func flatten(stakes []uint64, relays int) ([]uint64, error) {
	const steps = 1 << 16
	table, err := stake.NewTable(stakes)
	if err != nil {
		return nil, err
	}
	mean := float64(table.Total()) / float64(table.Holders())
	flattened := func(step int) []uint64 {
		flatter := make([]uint64, len(stakes))
		for validator, held := range stakes {
			if held > 0 {
				flatter[validator] = held + uint64(int64((mean-float64(held))*float64(step)/steps))
			}
		}
		return flatter
	}
	step := sort.Search(steps+1, func(step int) bool {
		table, err := stake.NewTable(flattened(step))
		return err == nil && len(chain.RelaysOf(table, genesis.DefaultParameters(), genesis.NewestVersion)) >= relays
	})
	if step > steps {
		return nil, fmt.Errorf("relays: even equal stakes for %d validators need fewer than %d", table.Holders(), relays)
	}
	return flattened(step), nil
}
