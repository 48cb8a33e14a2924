package observer

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// sources is how many relays send the chain at once. Each block is taken from whichever is first,
// so losing one, or two, costs no time. An outage of 30% of stake takes all three about one time in 16.
const sources = 3

// A relay is one that the observer could follow.
type relay struct {
	number stake.Index
	api    string
	stake  uint64

	inUse     bool
	restUntil time.Time
}

type relays struct {
	mutex sync.Mutex
	all   []*relay
}

func newRelays(network *chain.Network, apis []string) *relays {
	r := new(relays)
	for _, number := range network.Relays() {
		if apis[number] != "" {
			r.all = append(r.all, &relay{number: number, api: apis[number], stake: network.Table.Of(number)})
		}
	}
	return r
}

// draw picks a relay that is not resting, or returns nil. It goes by stake, since faults are
// bounded in stake and not in number. Unless shared is set, the relay is the caller's until released.
func (r *relays) draw(shared bool) (drawn *relay) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, least := time.Now(), math.Inf(1)
	for _, each := range r.all {
		lot := rand.ExpFloat64() / float64(each.stake)
		if (shared || !each.inUse) && now.After(each.restUntil) && lot < least {
			drawn, least = each, lot
		}
	}
	if drawn != nil && !shared {
		drawn.inUse = true
	}
	return drawn
}

func (r *relays) release(used *relay, rest time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	used.inUse, used.restUntil = false, time.Now().Add(rest)
}

// followRelays follows one relay after another, until ctx ends or the observer can't go on.
func (o *Observer) followRelays(ctx context.Context) error {
	for factor := time.Duration(1); pause(ctx, redialPause); {
		source := o.relays.draw(false)
		if source == nil {
			continue
		}
		before, failure := o.replica.Final().Height, error(nil)
		s := &stream{Observer: o, relay: source, next: before + 1, firstPatience: factor * o.patience()}
		ended := s.run(ctx, func(block *wholeBlock) error {
			failure = o.apply(block)
			return failure
		})
		if failure != nil {
			return failure
		}
		o.streamEnded(source, ended)
		// A link that is slow for the size of the next block must get it through in the end.
		if o.replica.Final().Height > before {
			factor = 1
		} else if errors.Is(ended, errLate) {
			factor = min(2*factor, maxPatienceFactor)
		}
	}
	return nil
}

func (o *Observer) streamEnded(source *relay, why error) {
	rest := relayRest
	if errors.Is(why, errLie) {
		rest = liarRest
		o.config.Log.Warn("a relay lied", "relay", source.number, "error", why)
	}
	o.config.Log.Debug("a stream ended", "relay", source.number, "error", why)
	o.relays.release(source, rest)
	o.noteTrouble(source, why)
}

func (o *Observer) patience() time.Duration {
	return o.config.Network.Parameters.BlockInterval.Duration() + lagMargin
}

// pause reports false if ctx has ended.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
