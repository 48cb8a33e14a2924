package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// answerBurst is how many questions a peer may ask at once, after a quiet while.
	answerBurst = 3
	// A few bytes can ask for a change or handovers of a quarter of a megabyte. So those go at no more than
	// bulkPerPeer bytes a second to any one peer, and bulkInAll to all, which is a twelfth of a modest link.
	bulkPerPeer = 64 << 10
	bulkInAll   = 4 << 20
)

// allowances are rate limits on answering peers, so that their questions, however many, can't take all of a
// validator's time. Each limit is kept as a time. Every answer moves that time forward by its cost, and answers stop
// when it reaches the present. Syncs and block requests have separate limits, or a peer that repeats its Sync in a
// stall would get no blocks. bulk is for large answers to each peer, and allBulk for those to all peers together.
type allowances struct {
	syncs, blocks, bulk map[stake.Index]time.Time
	allBulk             time.Time
	// served is the peers that have had a large answer since the last change was proposed or done. Other peers don't
	// wait for allBulk. Otherwise a crowd that kept asking could keep honest leaves from fetching a change, and then
	// start the change without them.
	served stake.Set
}

func newAllowances() allowances {
	return allowances{syncs: map[stake.Index]time.Time{}, blocks: map[stake.Index]time.Time{}, bulk: map[stake.Index]time.Time{}}
}

// mayAnswer reports whether a peer's rate limit allows one more answer, and if so counts it. A relay may ask four
// times as often as a leaf, since it may have a run of blocks to fetch.
func (r *Router) mayAnswer(allowance map[stake.Index]time.Time, peer stake.Index) bool {
	gap := r.answerGap()
	if r.core.IsRelay(peer) {
		gap /= 4
	}
	drawnTo := r.draw(allowance[peer], gap)
	if drawnTo.After(r.clock.Now) {
		return false
	}
	allowance[peer] = drawnTo
	return true
}

func (r *Router) draw(drawnTo time.Time, cost time.Duration) time.Time {
	return timer.Later(drawnTo, r.clock.Now.Add(-answerBurst*r.answerGap())).Add(cost)
}

func (r *Router) maySendBulk(to stake.Index) bool {
	a := &r.allowances
	return !a.bulk[to].After(r.clock.Now) && (!a.served.Has(to) || !a.allBulk.After(r.clock.Now))
}

// sendBulk sends a large message, and counts its size against the rate limits. It may exceed them, so that even the
// largest message gets through.
func (r *Router) sendBulk(message Message, to stake.Index) {
	a, size := &r.allowances, time.Duration(len(message.Append(nil)))
	a.bulk[to], a.allBulk = r.draw(a.bulk[to], size*time.Second/bulkPerPeer), r.draw(a.allBulk, size*time.Second/bulkInAll)
	a.served.Add(to)
	r.send(message, to)
}
