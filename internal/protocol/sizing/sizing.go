// Package sizing warns of a stake table that needs unusual hardware, or that leans on one region.
package sizing

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// testedRelays is how many relays the sizes in docs/operating.md were measured with.
	testedRelays = 200
	// leavesPerCore is how many leaves' votes a relay carries on one core.
	leavesPerCore = 64
	// promisedOutage is the percentage of stake that may be lost at once.
	promisedOutage = 30
)

// Doubts says what hardware a stake table needs, if that is unusual, and names each region that the network could not
// do without. regions has those of the first validators, and "" for one that is unknown.
func Doubts(table *stake.Table, parameters genesis.Parameters, version uint32, regions []string) (doubts []string) {
	percent := func(held uint64) float64 { return 100 * float64(held) / float64(table.Total()) }
	relays := chain.RelaysOf(table, parameters, version)
	if count := len(relays); count > testedRelays {
		doubts = append(doubts, fmt.Sprintf("this table is so flat that it needs %d relays, each with a ledger node: give each two cores of its own, "+
			"and %d Mbit/s at 3,000 transfers a second; with %d%% of stake away, ledger nodes with %.1f%% may be slow",
			count, 30+count/5, promisedOutage, percent(chain.LedgerSlackOf(table, parameters, version))))
	}
	if leaves := (table.Holders() - len(relays)) * int(parameters.Uplinks) / len(relays); leaves > 2*leavesPerCore {
		doubts = append(doubts, fmt.Sprintf("each of the %d relays serves about %d leaves: give it %d more cores for that", len(relays), leaves, (leaves+leavesPerCore-1)/leavesPerCore))
	}
	held := map[string]uint64{}
	for validator, region := range regions {
		held[region] += table.Of(stake.Index(validator))
	}
	for _, region := range slices.Sorted(maps.Keys(held)) {
		if region != "" && percent(held[region]) > promisedOutage {
			doubts = append(doubts, fmt.Sprintf("the region %q has %.1f%% of stake: transfers keep their 10 s only through the loss of %d%%, and stall without a third",
				region, percent(held[region]), promisedOutage))
		}
	}
	return doubts
}
