package overlay

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

const (
	// answerBurst is how many questions a peer may ask at once, after a quiet while.
	answerBurst = 3
	// A few bytes can ask for a change or handovers of a quarter of a megabyte. So those go at no more than
	// bulkPerPeer bytes a second to any one peer, and bulkInAll to all, which is a twelfth of a modest link.
	bulkPerPeer = 64 << 10
	bulkInAll   = 4 << 20
)

// allowances keep peers' questions, however many, from taking all of a validator's time. Each says how far
// it has been drawn on. Syncs and blocks have one each, or a peer that repeats its Sync in a stall would get no blocks.
type allowances struct {
	syncs, blocks, bulk map[stake.Index]time.Time
	allBulk             time.Time
	// served have had bulk since the last change was proposed or done. The others don't wait for allBulk,
	// or a crowd that kept asking could keep honest leaves from a change, and then start it without them.
	served stake.Set
}

func newAllowances() allowances {
	return allowances{syncs: map[stake.Index]time.Time{}, blocks: map[stake.Index]time.Time{}, bulk: map[stake.Index]time.Time{}}
}

// mayAnswer draws on an allowance. Another relay may ask more often than a leaf, since it may have a run of blocks to fetch.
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

// sendBulk may overdraw, so that even the largest message gets through.
func (r *Router) sendBulk(message Message, to stake.Index) {
	a, size := &r.allowances, time.Duration(len(message.Append(nil)))
	a.bulk[to], a.allBulk = r.draw(a.bulk[to], size*time.Second/bulkPerPeer), r.draw(a.allBulk, size*time.Second/bulkInAll)
	a.served.Add(to)
	r.send(message, to)
}
