package observer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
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
	// isStandby marks the address of its second ledger node.
	isStandby bool

	inUse     bool
	restUntil time.Time
	// failedAt is when a stream from this relay last ended without delivering a block. It is zero if that has not
	// happened, or has been forgiven.
	failedAt time.Time
	// verdict says whether this relay last accepted or refused the observer's permit. forgive clears it, unless the
	// relay is in use.
	verdict verdict
}

type verdict int

const (
	noVerdict verdict = iota
	accepted
	refused
)

type relays struct {
	mutex sync.Mutex
	known *roster.Roster
	all   []*relay
	// standbys is as in Config.
	standbys map[stake.Index]string
	// left is the relay that was last left only for a change. fallsBack is set if another has been silent since.
	left      *relay
	fallsBack bool
}

func newRelays(known *roster.Roster, standbys map[stake.Index]string) *relays {
	r := &relays{known: known, standbys: standbys}
	r.list()
	return r
}

// follow brings the list of relays up to date with the history of stake tables. final is the electorate of the
// observer's final block.
func (r *relays) follow(final chain.Electorate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next := r.known.Next(final, 0); next != r.known {
		r.known = next
		r.list()
	}
}

// list rebuilds the list of relays from the roster. A relay whose number and address are unchanged keeps its record of
// failures. A standby is listed with the least stake, so it is tried once the others have failed.
func (r *relays) list() {
	before, table := r.all, r.known.Latest.Table()
	r.all = nil
	for _, number := range r.known.Relays {
		first := r.known.Addresses(number)[0].API
		for _, each := range []*relay{{number: number, api: first, stake: max(table.Of(number), 1)}, {number: number, api: r.standbys[number], stake: 1, isStandby: true}} {
			if at := slices.IndexFunc(before, func(old *relay) bool {
				return old.number == number && old.api == each.api && old.isStandby == each.isStandby
			}); at >= 0 {
				before[at].stake, each = each.stake, before[at]
			}
			if client.CheckValidatorAddress(each.api) == nil {
				r.all = append(r.all, each)
			}
		}
	}
}

func (r *relays) roster() *roster.Roster {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.known
}

// copies returns the relays as they are now.
func (r *relays) copies() (all []relay) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, each := range r.all {
		all = append(all, *each)
	}
	return all
}

func (r *relays) addresses() (all []string) {
	for _, each := range r.copies() {
		all = append(all, each.api)
	}
	return all
}

// any returns a relay at random, or nil if none offers an API.
func (r *relays) any() *relay {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.all) == 0 {
		return nil
	}
	return r.all[rand.IntN(len(r.all))]
}

// take picks a relay that no other stream uses, or returns nil. It draws by stake, since the faulty validators are
// bounded in stake and not in number. But a relay that has failed gets no second chance until all the others have had a
// first. So even a small relay is soon found if it alone has the next block, as an archive may. Standbys get one stream at most,
// since they may all be dark. So do a relay's two addresses together, which may lead to one ledger node,
// unless the one in use has been failing.
func (r *relays) take() (taken *relay, failedBefore bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, least := time.Now(), 0.0
	used := slices.DeleteFunc(slices.Clone(r.all), func(each *relay) bool { return !each.inUse })
	isBarred := func(each *relay) bool {
		return slices.ContainsFunc(used, func(other *relay) bool {
			return other == each || other.number == each.number && other.failedAt.IsZero() || other.isStandby && each.isStandby
		})
	}
	for _, each := range r.all {
		if isBarred(each) || now.Before(each.restUntil) {
			continue
		}
		draw := rand.ExpFloat64() / float64(each.stake)
		if taken == nil || cmp.Or(each.failedAt.Compare(taken.failedAt), cmp.Compare(draw, least)) < 0 {
			taken, least = each, draw
		}
	}
	if r.fallsBack && !isBarred(r.left) && r.left.failedAt.IsZero() && !now.Before(r.left.restUntil) && slices.Contains(r.all, r.left) {
		taken = r.left
	}
	if taken == nil {
		return nil, false
	} else if taken == r.left {
		r.left, r.fallsBack = nil, false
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

// noteEnding makes a change of relays cost one silence at most. In an outage the relay that was left may be the only one
// that serves observers, among dozens that each take greetingTime to give up on.
func (r *relays) noteEnding(of *relay, why error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if errors.Is(why, errRotation) {
		r.left, r.fallsBack = of, false
	} else if errors.Is(why, errLate) {
		r.fallsBack = r.left != nil
	}
}

// forgive forgets which relays have failed. It is called when the observer has the newest block, since
// any relay may well have the next.
func (r *relays) forgive() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, each := range r.all {
		each.failedAt = time.Time{}
		if !each.inUse {
			each.verdict = noVerdict
		}
	}
}

func (r *relays) noteVerdict(of *relay, given verdict) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	of.verdict = given
}

// refusePermit reports whether more stake has refused the permit than has accepted it. It counts only the relays that
// have answered, since few relays may have chosen to serve observers at all.
func (r *relays) refusePermit() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var stakes [refused + 1]uint64
	for _, each := range r.all {
		stakes[each.verdict] += each.stake
	}
	return stakes[refused] > stakes[accepted]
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
		ended := s.run(ctx, func(block *wholeBlock) (err error) {
			if err := o.checkAncestry(ctx, source, block); err != nil {
				return o.explainAncestry(ctx, source, block, err)
			}
			if block.Height > o.replica.Final().Height {
				if block, err = o.newDoubt.resolveInTurn(block, source.number, time.Now()); err != nil {
					return err
				}
			}
			failure = o.apply(ctx, block)
			return failure
		})
		if failure == nil && s.next == before+1 && (failedBefore && !source.isStandby || errors.Is(ended, errOtherKey)) {
			failure = o.lookForRelays(ctx, source)
		}
		if failure = cmp.Or(failure, o.heedFork(ctx, source, ended)); failure != nil {
			return failure
		}
		o.streamEnded(source, s.next > before+1 && !errors.Is(ended, errLongProof) && !errors.Is(ended, errUnvouched), ended)
		// The patience doubles while no block gets through, so that even a large block on a slow link arrives in the
		// end.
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
	o.log.Log(context.Background(), level, "a relay's stream has ended", "relay", source.number, "reason", why)
	// A ban of observers, like the end of a permit, leaves the chain going on without this one. A relay that just serves
	// none gives the same code, so it takes a handover to show a ban.
	if code := connect.CodeOf(why); code == connect.CodeUnauthenticated || code == connect.CodeFailedPrecondition && !o.history.Latest().Parameters.Observers {
		o.relays.noteVerdict(source, refused)
	}
	o.relays.noteEnding(source, why)
	o.relays.release(source, delivered, lied)
	o.noteTrouble(source, why)
}

func (o *Observer) patience() time.Duration {
	return o.longestGap() + lagMargin
}

// pause waits for a duration, or until ctx ends. It reports false if ctx has ended.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
