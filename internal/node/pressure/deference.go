package pressure

import (
	"math"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A block waits for ledger nodes with 42% of stake, and every ledger node does the same work for it. If those on one
// machine share its cores evenly, all finish last. So they share them by stake: the large ones finish first, and the small ones
// no later than they would have. When dozens of small relays return, the blocks then hardly notice.
const (
	// weightPerStep is how much less of a contested core the kernel gives for each step of niceness.
	weightPerStep = 1.25
	// mostDeference keeps a small relay's blocks level with a large one's background jobs.
	mostDeference = 6
	// Among up to fewRelays, an outage needs nearly all that are left, and a low priority would only favour other programs.
	fewRelays = 32
)

// Deference returns how many steps nicer a validator's ledger node is than that of a relay with the relays' mean stake.
func Deference(network *chain.Network, self stake.Index) int {
	relays := network.Relays()
	if len(relays) <= fewRelays || !network.IsRelay(self) {
		return 0
	}
	mean := float64(network.Table.Sum(stake.SetOf(relays...))) / float64(len(relays))
	steps := math.Log(mean/float64(network.Table.Of(self))) / math.Log(weightPerStep)
	return int(min(max(steps, 0), mostDeference))
}
