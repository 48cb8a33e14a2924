package mempool

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay can't tell a lost answer from an answer that it has yet to read, so it asks again. On an overloaded machine
// all answers are read late, and every candidate and every inventory that names a batch would fetch another copy of
// it. That adds to the overload, which then outlasts its cause.
//
// So repeated requests share one rate limit, the ration. Once the ration is spent, a batch is requested only every
// maxRequestGap. One faulty peer can waste the ration, by listing batches that nobody has. So a block's fetch also
// earns repeats of its own, for each answer that it reads. The earned repeats cover what faulty hubs withhold, and an
// overloaded relay that reads no answers earns none.
//
// All that counts small batches. While answers are large, a repeat costs as many as their bytes come to, and the gap
// between requests grows with the time for which a batch has been missing.
const (
	// repeatRate is in batches a second, and repeatBurst is how many can be saved up.
	repeatRate, repeatBurst = 64, 192
	// smallAnswer is the bytes that one repeat pays for, and answerMemory about how many answers their usual size is a mean of.
	smallAnswer, answerMemory = 8 << 10, 32
	// repeatsPerAnswer allows for two tries at hubs of which half are faulty, and leaves some to spare.
	repeatsPerAnswer = 2
	// maxRemembered bounds the batches whose requests are remembered. It is several full blocks' worth.
	maxRemembered = 16 * maxDigests
)

type requests struct {
	of      map[chain.Hash]requested
	repeats *rate.Limiter
	// usualSize is a moving average of the sizes of answers.
	usualSize int
	// awaited has the answers that blocks and canvasses have asked each relay for since turnedAt, and in the answerTime
	// before that.
	awaited  [2]map[stake.Index]*awaited
	turnedAt time.Time
}

// awaited counts the answers that one relay may yet send. Those beyond maxRemembered batches are only counted, as others.
type awaited struct {
	of     map[key]int
	others int
}

// requested is what is remembered of the requests for one batch.
type requested struct {
	// madeAt is when the batch was last requested for any reason, and fetchedAt when a block's fetch last requested
	// it. They are kept apart so that a liar who keeps listing a batch can't keep a fetch from asking for it.
	madeAt, fetchedAt time.Time
	// missedAt is when the batch was first found missing while the links were full: see mayBeInLinks.
	missedAt time.Time
	// firstAt is when it was first requested.
	firstAt time.Time
}

func newRequests() requests {
	return requests{of: map[chain.Hash]requested{}, repeats: rate.NewLimiter(repeatRate, repeatBurst), awaited: [2]map[stake.Index]*awaited{{}, {}}}
}

func (p *Pool) updateRequest(digest chain.Hash, change func(*requested)) {
	r := &p.requests
	known, found := r.of[digest]
	if !found && len(r.of) >= maxRemembered {
		clear(r.of)
	}
	change(&known)
	r.of[digest] = known
}

// await notes that a relay has been asked for a batch, in a request whose answer goes on no tab. A canvass gives the
// claim that the batch must have, and a block gives noClaim.
func (p *Pool) await(from stake.Index, digest chain.Hash, said claim) {
	r := &p.requests
	if p.now.Sub(r.turnedAt) >= answerTime {
		r.awaited, r.turnedAt = [2]map[stake.Index]*awaited{{}, r.awaited[0]}, p.now
	}
	if r.awaited[0][from] == nil {
		r.awaited[0][from] = &awaited{of: map[key]int{}}
	}
	if a, k := r.awaited[0][from], p.answerKey(digest, said); a.of[k] > 0 || len(a.of) < maxRemembered {
		a.of[k]++
	} else {
		a.others++
	}
}

func (p *Pool) answerKey(digest chain.Hash, said claim) key {
	return key(maphash.Comparable(p.held.seed, offered{digest, said}))
}

// isAnswer reports whether a block or a canvass has asked this relay for this batch. Each request excuses one answer.
func (p *Pool) isAnswer(from stake.Index, batch *Batch) bool {
	for _, said := range []claim{noClaim, batch.claim} {
		k := p.answerKey(batch.Digest, said)
		for _, all := range slices.Backward(p.requests.awaited[:]) {
			if a := all[from]; a != nil && a.of[k] > 0 && (said == noClaim || p.hasClaim(&heldBatch{Batch: batch})) {
				a.of[k]--
				return true
			}
		}
	}
	for _, all := range slices.Backward(p.requests.awaited[:]) {
		if a := all[from]; a != nil && a.others > 0 {
			a.others--
			return true
		}
	}
	return false
}

// price is how many repeats one repeated request costs.
func (r *requests) price() int { return 1 + r.usualSize/smallAnswer }

func (r *requests) noteAnswer(b *Batch) { r.usualSize += (b.Size - r.usualSize) / answerMemory }

// timeFor returns how much longer so many answers may take than small ones would.
func (r *requests) timeFor(answers int) time.Duration {
	return time.Duration(answers*(r.price()-1)*smallAnswer) * time.Second / modestRate
}

// mayRepeat reports whether a batch that was last requested at that time may be requested again. That is paid for from
// the ration, unless the last request was long enough ago, or there was none.
func (p *Pool) mayRepeat(digest chain.Hash, last time.Time) bool {
	r, gap := &p.requests, maxRequestGap
	if r.price() > 1 {
		gap = min(max(gap, last.Sub(r.of[digest].firstAt)), mostCongestedGap/2)
	}
	return p.now.Sub(last) >= gap || r.repeats.AllowN(p.now, r.price())
}

// takeTurns returns those of a block's missing batches that may be requested now, and records the time. If several
// candidates name the same batch, a request for one candidate makes the others wait too.
func (p *Pool) takeTurns(f *fetch, missing []chain.Hash) (due []chain.Hash) {
	for _, digest := range missing {
		if p.mayBeInLinks(digest) {
			continue
		}
		if last := p.requests.of[digest].fetchedAt; p.now.Sub(last) >= minFetchWait+2*p.lag() && (p.mayRepeat(digest, last) || f.spendRepeats(p.requests.price())) {
			p.updateRequest(digest, func(r *requested) { r.fetchedAt = p.now })
			due = append(due, digest)
		}
	}
	return due
}

// spendRepeats uses up some of the repeats that the fetch has earned. It returns false if there are too few.
func (f *fetch) spendRepeats(count int) bool {
	if f.repeats < count {
		return false
	}
	f.repeats -= count
	return true
}

// mayRequestListed reports whether to request a batch from a relay that lists it. Liars could list the batch first
// and withhold it, every time. So even when the ration is spent, a relay is asked with a chance equal to its share of
// stake.
func (p *Pool) mayRequestListed(from stake.Index, digest chain.Hash) bool {
	last, table := p.requests.of[digest].madeAt, p.config.Network.Table
	if p.now.Sub(last) < minRequestGap+2*p.lag() {
		return false
	}
	return p.mayRepeat(digest, last) || p.random.Uint64N(table.Total()) < table.Of(from)
}

// request asks a relay for some batches. Unless wasListed is set, the answers go on no tab, and the caller must await them.
func (p *Pool) request(from stake.Index, digests []chain.Hash, wasListed bool) {
	for _, digest := range digests {
		p.updateRequest(digest, func(r *requested) { r.madeAt, r.firstAt = p.now, cmp.Or(r.firstAt, p.now) })
	}
	for some := range slices.Chunk(digests, maxDigests) {
		p.config.Peers.Send(from, message{kind: kindRequest, digests: some, wasListed: wasListed}.encode())
	}
}
