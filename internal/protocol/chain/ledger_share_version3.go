package chain

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// coreShare is the least ledger share in protocol versions 2 and 3. It is the stake of the core relays, less what a quorum
// can spare. The core is those who would be relays if the parameters asked for no more than these figures.
func coreShare(table *stake.Table, parameters genesis.Parameters) uint64 {
	parameters.RelayStakePercent = min(parameters.RelayStakePercent, 75)
	parameters.PreferredRelays = min(parameters.PreferredRelays, 200)
	parameters.MinimumRelays = min(parameters.MinimumRelays, 8)
	core := table.Sum(stake.SetOf(RelaysOf(table, parameters, genesis.Version3)...))
	return core - (table.Total() - stake.Quorum(table.Total()))
}
