package observer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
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
	// failedAt is when a stream of it last ended without a block, or zero if that is forgiven.
	failedAt time.Time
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

// take picks a relay for the caller alone, or returns nil. It draws by stake, since faults are bounded in
// stake and not in number. But none gets a second chance until all have had a first, so even a small relay
// is soon found if it alone has the next block, as an archive may.
func (r *relays) take() (taken *relay, failedBefore bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, least := time.Now(), 0.0
	for _, each := range r.all {
		if each.inUse || now.Before(each.restUntil) {
			continue
		}
		lot := rand.ExpFloat64() / float64(each.stake)
		if taken == nil || cmp.Or(each.failedAt.Compare(taken.failedAt), cmp.Compare(lot, least)) < 0 {
			taken, least = each, lot
		}
	}
	if taken == nil {
		return nil, false
	}
	taken.inUse = true
	return taken, !taken.failedAt.IsZero()
}

func (r *relays) release(used *relay, delivered, lied bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	used.inUse, used.failedAt = false, time.Now()
	if lied {
		used.restUntil = time.Now().Add(liarRest)
	} else if delivered {
		used.failedAt = time.Time{}
	}
}

// forgive is for when the observer has the newest block. Any relay may well have the next.
func (r *relays) forgive() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, each := range r.all {
		each.failedAt = time.Time{}
	}
}

// followRelays follows one relay after another, until ctx ends or the observer can't go on.
func (o *Observer) followRelays(ctx context.Context) error {
	for factor := time.Duration(1); pause(ctx, redialPause); {
		source, failedBefore := o.relays.take()
		if source == nil || failedBefore && !pause(ctx, secondChancePause) {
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
		o.streamEnded(source, s.next > before+1, ended)
		// A link that is slow for the size of the next block must get it through in the end.
		if o.replica.Final().Height > before {
			factor = 1
		} else if errors.Is(ended, errLate) {
			factor = min(2*factor, maxPatienceFactor)
		}
	}
	return nil
}

func (o *Observer) streamEnded(source *relay, delivered bool, why error) {
	level, lied := slog.LevelDebug, errors.Is(why, errLie)
	if lied {
		level = slog.LevelWarn
	}
	o.config.Log.Log(context.Background(), level, "a relay's stream has ended", "relay", source.number, "reason", why)
	o.relays.release(source, delivered, lied)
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
