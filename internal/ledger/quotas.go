package ledger

import (
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// FitQuotas sets each quota that a genesis file leaves out, if a member's share of it would be less than is needed. A
// quota can't be raised later.
func FitQuotas(file *genesis.File, needed Limits) {
	limits, settlement := state.LimitsOf(file), &file.Settlement
	fit := func(quota *uint32, share, need, most int) {
		if *quota == 0 && min(need, most) > share {
			*quota = uint32(min(need, most))
		}
	}
	if needed.Open > limits.Open { // A quota that is set has no spare room, so it must be generous.
		needed.Open = max(needed.Open, genesis.DefaultMaxOpen)
	}
	fit(&settlement.MaxOpen, limits.Open, needed.Open, math.MaxInt32)
	fit(&settlement.MaxAccounts, limits.Accounts, needed.Accounts, genesis.MostAccounts)
	fit(&settlement.MaxPositions, limits.Positions, needed.Positions, genesis.MostPositions)
}
