package mempool

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A relay that lacks a few of a block's batches asks the relay that showed it the block.
//
// If it lacks many, all the other relays may lack them too: they may have just come back together, or a faulty
// batcher may have sent the batches to the proposer alone. No proposer could send 200 copies of a whole block in
// time. So each batch has a hub, a relay that is picked by the batch's digest and the block's hash. The hub asks
// whoever showed it the block, and everyone else asks the hub, which answers as soon as it has the batch.
//
// A hub can fail, so the second try goes to another hub. Later tries go to the relays that are likeliest to have the
// batch. While the block has no Check certificate, every third try goes to whoever showed it.
//
// A block that has its Check certificate may be ratified, and then the chain waits until most relays have its
// batches. Four in five of that certificate's signers may be faulty, and so may whoever showed the block. So many
// signers are asked at once, and no answer of theirs can put off the next try for long.
const (
	// fewBatches is the most missing batches for which a relay skips the hubs at first, and asks whoever showed the
	// block.
	fewBatches = 4
	// hubTries is how many tries go to hubs.
	hubTries = 2
	// fallbackCount is how many relays a try goes to when it doesn't go to hubs. If the block has its Check
	// certificate and many batches are missing, the try is shared out among signerCount of the signers. At worst, all
	// of those are faulty once in 30 tries.
	fallbackCount, signerCount = 4, 16
	// modestRate, in bytes a second, is that of a slow link, of 50 Mbit/s.
	modestRate = 6 << 20
	// triesPerDoubling is how many tries are made before the wait between them doubles.
	triesPerDoubling = 3
	// maxFetches bounds the blocks being fetched that are not ratified.
	maxFetches = 64
)

// A fetch is the search for one block's batches.
type fetch struct {
	block *chain.Block
	hash  chain.Hash
	// from showed the block, and so should have its batches. It may be nobody.
	from stake.Index
	// wanted has the batches that were missing at the last try and have not come since, each with the relay that was
	// asked.
	wanted map[chain.Hash]stake.Index
	// answered is the relays that have sent a batch which they were asked for. failed is the relays that were asked
	// for a batch and had not sent it by the next try.
	answered, failed stake.Set
	// room is how many more bytes may come before the block is known to be too large.
	room int
	// searchedStore says that this relay's own store has been asked, and none of the block's batches has been dropped
	// since: see stored.go.
	searchedStore bool
	// tries counts the tries so far. missed is how many batches were missing at the last try.
	tries, missed int
	// repeats is how many repeated requests this fetch has earned, beyond the relay's own limit on those: see
	// requests.go.
	repeats int
	// askAt is when to try again. Answers put that off, but not beyond endsAt.
	askedAt, askAt, endsAt time.Time
}

// Fetch gets those of a block's batches that are missing, until its height is final.
func (p *Pool) Fetch(now time.Time, block *chain.Block, from stake.Index) {
	p.now = now
	if block.Height <= p.chain.final || p.Holds(block) != chain.Missing {
		return
	}
	if !p.intake.gatherUntil.IsZero() {
		p.startChecks()
	}
	if from == p.config.Self || !slices.Contains(p.others, from) {
		from = nobody
	}
	hash := block.Hash()
	if known := slices.IndexFunc(p.fetches, func(f *fetch) bool { return f.hash == hash }); known >= 0 {
		f := p.fetches[known]
		if from != nobody {
			f.from = from
		}
		if block.Check != nil {
			f.block = block
		}
		return
	}
	p.makeRoomToFetch()
	f := &fetch{block: block, hash: hash, from: from}
	p.fetches = append(p.fetches, f)
	if p.lag() == 0 {
		p.ask(f)
	} else {
		p.takeStock(f)
		f.askedAt, f.askAt = now, now.Add(p.lag())
	}
}

// lag is the extra time to wait before requesting a batch that may be on its way. It is zero unless this relay is
// short of processor time. Such a relay reads a block before the batches that arrived ahead of the block, and its
// neighbours are probably just as slow to pass batches on or to answer.
func (p *Pool) lag() time.Duration {
	return min(2*max(p.turnaround-quickTurnaround, 0), maxFetchWait/2)
}

// makeRoomToFetch drops one fetch if there are too many. It drops the candidate that has been tried most often, whose
// batches are the likeliest never to have existed. It never drops a ratified block, whose batches do exist.
func (p *Pool) makeRoomToFetch() {
	if len(p.fetches) < maxFetches+len(p.chain.ratified) {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(p.fetches), func(f *fetch) bool {
		return slices.ContainsFunc(p.chain.ratified, func(block *chain.Block) bool { return block.Hash() == f.hash })
	})
	hopeless := slices.MaxFunc(candidates, func(a, b *fetch) int { return cmp.Compare(a.tries, b.tries) })
	p.fetches = slices.DeleteFunc(p.fetches, func(f *fetch) bool { return f == hopeless })
}

func (p *Pool) askIfDue() {
	p.fetches = slices.DeleteFunc(p.fetches, func(f *fetch) bool {
		return timer.HasPassed(f.askAt, p.now) && p.Holds(f.block) != chain.Missing
	})
	for _, f := range p.fetches {
		if timer.HasPassed(f.askAt, p.now) {
			p.ask(f)
		}
	}
}

// ask makes one try, unless the relay is catching up (see behind.go) or lacks a key that the block needs.
func (p *Pool) ask(f *fetch) {
	if p.config.CatchingUp(p.now) || p.awaitsKey(f.block) {
		f.askAt = p.now.Add(catchUpPoll)
		return
	}
	for _, silent := range f.wanted {
		if silent != nobody {
			f.failed.Add(silent)
		}
	}
	missing := p.takeStock(f)
	f.askedAt, f.askAt = p.now, p.now.Add(min(minFetchWait<<min(f.tries/triesPerDoubling, 8)+2*p.lag()+p.requests.timeFor(len(missing)), maxFetchWait))
	if len(missing) > 0 && !f.searchedStore {
		f.searchedStore = true
		p.searchStore(f, missing)
	}
	if len(missing) == 0 || len(p.others) == 0 {
		return // They are being checked, but may yet be dropped for an unknown key.
	}
	due := p.takeTurns(f, missing)
	if len(due) == 0 {
		return
	}
	requests, fallbacks := map[stake.Index][]chain.Hash{}, p.fallbacks(f, len(missing))
	for i, digest := range due {
		source := p.source(f, digest, len(missing))
		if source == nobody {
			source = fallbacks[i%len(fallbacks)]
		}
		f.wanted[digest] = source
		requests[source] = append(requests[source], digest)
	}
	if len(missing) <= fewBatches && f.tries > 0 && !p.isCongested() && p.requests.price() == 1 {
		for _, relay := range fallbacks {
			requests[relay] = due // More copies of so few cost little.
		}
	}
	for _, source := range slices.Sorted(maps.Keys(requests)) {
		for _, digest := range requests[source] {
			p.await(source, digest, noClaim)
		}
		p.request(source, requests[source], false)
	}
	f.tries++
}

// takeStock returns a block's missing batches, and marks them as wanted. A wanted batch is accepted from any relay,
// even a relay whose quota is full.
func (p *Pool) takeStock(f *fetch) []chain.Hash {
	missing := slices.DeleteFunc(slices.Clone(f.block.Batches), func(digest chain.Hash) bool { return p.held.byDigest[digest] != nil })
	f.wanted, f.room = make(map[chain.Hash]stake.Index, len(missing)), p.limitsIn(f.block.Electorate).block-p.knownLoad(f.block)
	f.missed, f.endsAt = len(missing), p.now.Add(maxFetchWait)
	for _, digest := range missing {
		f.wanted[digest] = nobody
	}
	return missing
}

// source chooses whom to ask for one of so many missing batches, or nobody if anyone will do.
func (p *Pool) source(f *fetch, digest chain.Hash, missing int) stake.Index {
	direct := f.block.Check == nil && f.tries%(hubTries+1) == hubTries || f.tries == 0 && missing <= fewBatches
	for try := range hubTries {
		direct = direct || f.tries == 0 && p.hub(f, digest, try) == p.config.Self
	}
	if direct && f.from != nobody && p.config.Health.State(f.from, p.now).Reachable() {
		return f.from
	}
	if f.tries < hubTries && p.isWorthAsking(f, p.hub(f, digest, f.tries)) {
		return p.hub(f, digest, f.tries)
	}
	return nobody
}

// fallbacks draws relays to ask, among those that have not failed this fetch. It prefers relays that have answered,
// and then the signers of the block's Check certificate, some of which are honest and hold the batches. The block's
// committee is no help, since it saw only the header.
func (p *Pool) fallbacks(f *fetch, missing int) []stake.Index {
	likely, count := []stake.Set{f.answered}, fallbackCount
	if f.block.Check != nil {
		likely = append(likely, f.block.Check.Signers)
		if missing > fewBatches {
			count = signerCount
		}
	}
	for _, relays := range likely {
		fit := func(relay stake.Index) bool { return relays.Has(relay) && p.isWorthAsking(f, relay) }
		if slices.ContainsFunc(p.others, fit) {
			return p.drawRelays(count, fit)
		}
	}
	return p.drawRelays(fallbackCount, func(relay stake.Index) bool { return p.isWorthAsking(f, relay) })
}

func (p *Pool) isWorthAsking(f *fetch, relay stake.Index) bool {
	return relay != p.config.Self && !f.failed.Has(relay) && p.isUsable(relay)
}

// hub returns a batch's hub for one try. The draw is by capped stake, and depends on the block's hash as well as the
// digest. Otherwise a faulty batcher could search for digests whose hubs are all its accomplices.
func (p *Pool) hub(f *fetch, digest chain.Hash, try int) stake.Index {
	network := p.config.Network
	return network.Duties().Draw(sha256.Sum256(slices.Concat(f.hash[:], digest[:], []byte{byte(try)})), network.Relays())
}

// noteFetched tells each fetch that wants a batch that it has come. It reports whether any did, and returns the
// height of the highest block among them.
func (p *Pool) noteFetched(from stake.Index, b *Batch) (height uint64, wanted bool) {
	for _, f := range p.fetches {
		source, asked := f.wanted[b.Digest]
		if !asked || f.room < 0 {
			continue
		}
		delete(f.wanted, b.Digest)
		f.room -= b.Load
		height, wanted = max(height, f.block.Height), true
		if from == source {
			f.answered.Add(from)
			f.repeats += repeatsPerAnswer
		}
		p.postpone(f, from, b)
	}
	return height, wanted
}

// postpone puts off a fetch's next try because a batch has just come. While answers keep coming, this relay is
// probably just slow to read them, and asking others would only double the traffic. An answer from a relay that has
// already failed a try postpones nothing.
//
// Faulty relays could use that to hold up a block, by sending five of a thousand tiny batches each second. So a try
// may last only half as long again as it would take at the best pace seen so far, which the honest hubs set. Honest
// hubs may lack the batches of a block that already has its Check certificate. For such a block, an answer postpones
// the try only by the time that its bytes take at modestRate.
func (p *Pool) postpone(f *fetch, from stake.Index, b *Batch) {
	if taken := p.now.Sub(f.askedAt); taken >= minFetchWait/2 {
		whole := taken * time.Duration(f.missed) / time.Duration(f.missed-len(f.wanted))
		f.endsAt = timer.Earlier(f.endsAt, f.askedAt.Add(whole*3/2))
	}
	next := timer.Earlier(p.now.Add(minFetchWait), f.endsAt)
	if f.block.Check != nil {
		next = timer.Earlier(next, f.askAt.Add(time.Duration(b.Size)*time.Second/modestRate))
	}
	if next.After(f.askAt) && !f.failed.Has(from) {
		f.askAt = next
	}
}
