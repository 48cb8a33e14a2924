package overlay

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// answerBurst is how many questions a leaf may ask at once, after a quiet while. A relay may ask relayFactor times
	// as many and as often, since it may have a run of blocks to fetch.
	answerBurst, relayFactor = 3, 4
	// A few bytes can ask for a change or handovers of a quarter of a megabyte. So those go at no more than
	// bulkPerPeer bytes a second to any one peer, and bulkInAll to all, which is a twelfth of a modest link.
	bulkPerPeer, bulkInAll = 64 << 10, 4 << 20
	// bulkSeconds is how many seconds' worth may go at once. For one peer that is the largest message.
	bulkSeconds = 4
)

// allowances are rate limits on answering peers, so that their questions, however many, can't take all of a
// validator's time. Syncs and block requests have separate limits, or a peer that repeats its Sync in a stall would get
// no blocks. bulk is for large answers to each peer, and allBulk for those to all peers together.
type allowances struct {
	*station

	syncs, blocks, bulk limiters
	allBulk             *rate.Limiter
	// served is the peers that have had a large answer since the last change was proposed or done. Other peers don't
	// wait for allBulk. Otherwise a crowd that kept asking could keep honest leaves from fetching a change, and then
	// start the change without them.
	served stake.Set
}

type limiters map[stake.Index]*rate.Limiter

// of returns a peer's limiter. Its rate follows the timeout and the peer's role, and so is given each time.
func (all limiters) of(peer stake.Index, now time.Time, limit rate.Limit, burst int) *rate.Limiter {
	switch limiter := all[peer]; {
	case limiter == nil:
		all[peer] = rate.NewLimiter(limit, burst)
	case limiter.Limit() != limit:
		limiter.SetLimitAt(now, limit)
		limiter.SetBurstAt(now, burst)
	}
	return all[peer]
}

func newAllowances(s *station) *allowances {
	return &allowances{station: s, syncs: limiters{}, blocks: limiters{}, bulk: limiters{}, allBulk: rate.NewLimiter(bulkInAll, bulkSeconds*bulkInAll)}
}

// mayAnswer reports whether a peer's rate limit allows one more answer, and if so counts it.
func (a *allowances) mayAnswer(allowance limiters, peer stake.Index) bool {
	limit, burst := rate.Every(a.waits.AnswerGap()), answerBurst
	if a.core.IsRelay(peer) {
		limit, burst = relayFactor*limit, relayFactor*burst
	}
	return allowance.of(peer, a.clock.Now, limit, burst).AllowN(a.clock.Now, 1)
}

func (a *allowances) bulkTo(peer stake.Index) *rate.Limiter {
	return a.bulk.of(peer, a.clock.Now, bulkPerPeer, bulkSeconds*bulkPerPeer)
}

func (a *allowances) maySendBulk(to stake.Index) bool {
	return a.bulkTo(to).TokensAt(a.clock.Now) >= 0 && (!a.served.Has(to) || a.allBulk.TokensAt(a.clock.Now) >= 0)
}

// sendBulk sends a large message, and counts its size against the rate limits, which it may overdraw.
func (a *allowances) sendBulk(message Message, to stake.Index) {
	size := min(len(message.Append(nil)), bulkSeconds*bulkPerPeer)
	a.bulkTo(to).ReserveN(a.clock.Now, size)
	a.allBulk.ReserveN(a.clock.Now, size)
	a.served.Add(to)
	a.send(message, to)
}
