package adversary

import (
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
)

// ForecastFalsely tells each honest relay another beginning of the next block, with a time that is likely or absurd.
func ForecastFalsely(a *Attack) {
	var toldFor uint64
	a.every(a.timeout()/3, func() {
		if a.tip == nil || mempool.RoundAfter(a.tip.Height) == toldFor {
			return
		}
		toldFor = mempool.RoundAfter(a.tip.Height)
		var order []mempool.Slot
		for _, relay := range a.honestRelays {
			order = append(order, mempool.NewSlot(toldFor, relay, false, 0))
		}
		for _, agent := range a.relays {
			if agent.self != a.network().Proposer(2*toldFor+1, 0) && agent.self != a.network().Proposer(2*toldFor+1, 1) {
				continue
			}
			agent.played("forecast falsely")
			for _, relay := range a.honestRelays {
				a.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
				near := uint64(a.world.Now().Add(a.upTo(4*time.Second) - time.Second).UnixMilli())
				dated := pick(a.random, near, near, near, near, 1, near+365*86_400_000, math.MaxInt64, math.MaxInt64+1)
				agent.validator.Send(peer.Batch, mempool.ForecastOf(toldFor, dated, order), relay)
			}
		}
	})
}
