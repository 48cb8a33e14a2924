package mempool

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay can't tell a lost answer from one that it has yet to read, so it asks again. On an overloaded machine all
// answers are read late, and every candidate and every inventory that names a batch would fetch another copy of it. That adds
// to the overload, which then outlasts its cause.
//
// So repeats are rationed. Once the ration is spent, a batch is requested only every maxRequestGap. One faulty peer can waste
// it, by listing what nobody has. So a block's fetch also earns repeats of its own, with each answer that it reads.
// Those cover what faulty hubs withhold, and a relay that reads nothing earns none.
const (
	// repeatRate is in batches a second, and repeatBurst is how many can be saved up.
	repeatRate, repeatBurst = 64, 192
	// repeatsPerAnswer allows for two tries at hubs of which half are faulty, and leaves some to spare.
	repeatsPerAnswer = 2
	// maxRemembered requests are those of several full blocks.
	maxRemembered = 16 * maxDigests
)

type requests struct {
	of      map[chain.Hash]requested
	repeats *rate.Limiter
}

// requested is what is remembered of the requests for one batch.
type requested struct {
	// madeAt is when it was last requested, and fetchedAt when that was last for a block. They are
	// apart so that a liar who keeps listing a batch can't use up a fetch's turns.
	madeAt, fetchedAt time.Time
}

func newRequests() requests {
	return requests{map[chain.Hash]requested{}, rate.NewLimiter(repeatRate, repeatBurst)}
}

func (r requests) update(digest chain.Hash, change func(*requested)) {
	known, found := r.of[digest]
	if !found && len(r.of) >= maxRemembered {
		clear(r.of)
	}
	change(&known)
	r.of[digest] = known
}

// mayRepeat draws on the ration, unless the last request was long ago or there was none.
func (p *Pool) mayRepeat(last time.Time) bool {
	return p.now.Sub(last) >= maxRequestGap || p.requests.repeats.AllowN(p.now, 1)
}

// takeTurns returns those of a block's missing batches that may be requested now. Candidates that name the same batch share its turns.
func (p *Pool) takeTurns(f *fetch, missing []chain.Hash) (due []chain.Hash) {
	for _, digest := range missing {
		if last := p.requests.of[digest].fetchedAt; p.now.Sub(last) >= minFetchWait+2*p.lag() && (p.mayRepeat(last) || f.spendRepeat()) {
			p.requests.update(digest, func(r *requested) { r.fetchedAt = p.now })
			due = append(due, digest)
		}
	}
	return due
}

// spendRepeat reports whether the fetch had earned one.
func (f *fetch) spendRepeat() bool {
	if f.repeats == 0 {
		return false
	}
	f.repeats--
	return true
}

// mayRequestListed says whether to request a batch from a relay that lists it. Liars could list it first and withhold it, every
// time. So a relay is also asked out of turn, with a chance that is its share of stake.
func (p *Pool) mayRequestListed(from stake.Index, digest chain.Hash) bool {
	last, table := p.requests.of[digest].madeAt, p.config.Network.Table
	if p.now.Sub(last) < minRequestGap+2*p.lag() {
		return false
	}
	return p.mayRepeat(last) || p.random.Uint64N(table.Total()) < table.Of(from)
}

func (p *Pool) request(from stake.Index, digests []chain.Hash) {
	for _, digest := range digests {
		p.requests.update(digest, func(r *requested) { r.madeAt = p.now })
	}
	for some := range slices.Chunk(digests, maxDigests) {
		p.config.Peers.Send(from, message{kind: kindRequest, digests: some}.encode())
	}
}
