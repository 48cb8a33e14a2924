package mempool

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

// A relay that lacks a few of a block's batches asks whoever showed it the block.
//
// If it lacks many, all the other relays may lack them too: they may have just come back together, or
// a faulty batcher may have sent them to the proposer alone. No proposer could send 200 copies of a
// whole block in time. So each batch has a hub, a relay that its digest and the block's hash pick. The hub asks whoever
// showed the block, and everyone else asks the hub, which answers as soon as it has the batch.
//
// A hub can fail, so the second try goes to another. Later tries go to the relays that are likeliest
// to have the batch, and every third one to whoever showed a candidate.
//
// A block that has its Check certificate may be ratified, and then the chain waits until most relays have it. Four
// in five of that certificate's signers may be faulty, and so may whoever showed it. So its batches are sought among
// many signers at once, and nothing that they do puts off the next try for long.
const (
	// fewBatches or fewer are asked for directly.
	fewBatches = 4
	// hubTries is how many tries go to hubs.
	hubTries = 2
	// fallbackCount is how many other relays one try goes to. A try for many batches of a checked block is
	// shared out among signerCount, which are all faulty once in 30 tries at worst.
	fallbackCount, signerCount = 4, 16
	// modestRate, in bytes a second, is that of a link that takes a second for a full block.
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
	// wanted is what was missing at the last try and has not come since, and who was asked for it.
	wanted map[chain.Hash]stake.Index
	// answered have sent a batch that they were asked for, and failed have let a try go by without.
	answered, failed stake.Set
	// room is how many more bytes may come before the block is known to be too large.
	room int
	// missed is how many batches were missing at the last try.
	tries, missed int
	// repeats are the requests that it may make beyond the relay's ration: see requests.go.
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

// lag is how long to wait for what may be on its way. It is zero unless this relay is short of processor time. Then it reads
// a block before the batches that came ahead of it, and its neighbours are probably as slow to pass them on or to answer.
func (p *Pool) lag() time.Duration {
	return min(2*max(p.turnaround-quickTurnaround, 0), maxFetchWait/2)
}

// makeRoomToFetch gives up on the candidate that has been tried most often, whose batches are the
// likeliest never to have existed. A ratified block's do exist.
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

// ask makes one try, unless the relay is catching up: see behind.go.
func (p *Pool) ask(f *fetch) {
	if p.config.CatchingUp(p.now) {
		f.askAt = p.now.Add(catchUpPoll)
		return
	}
	for _, silent := range f.wanted {
		if silent != nobody {
			f.failed.Add(silent)
		}
	}
	missing := p.takeStock(f)
	f.askedAt, f.askAt = p.now, p.now.Add(min(minFetchWait<<min(f.tries/triesPerDoubling, 8)+2*p.lag(), maxFetchWait))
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
	if len(missing) <= fewBatches && f.tries > 0 {
		for _, relay := range fallbacks {
			requests[relay] = due // More copies of so few cost little.
		}
	}
	for _, source := range slices.Sorted(maps.Keys(requests)) {
		p.request(source, requests[source])
	}
	f.tries++
}

// takeStock returns the batches that are missing, which from now on are taken from anyone, whatever their quota.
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

// fallbacks returns some relays that have not failed this fetch. The best are those that have answered,
// and the next best those that checked the block, some of which are honest and hold it. Its committee saw only the header.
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

// hub draws by capped stake, and from the block's hash too. Otherwise a faulty batcher could search for digests whose hubs are all its accomplices.
func (p *Pool) hub(f *fetch, digest chain.Hash, try int) stake.Index {
	network := p.config.Network
	return network.Duties().Draw(sha256.Sum256(slices.Concat(f.hash[:], digest[:], []byte{byte(try)})), network.Relays())
}

// noteFetched reports whether a block is waiting for a batch that has come, and the height of the highest such.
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

// postpone puts off the next try for an answer. While those keep coming, this relay is probably just slow to
// read them, and asking others would only double the traffic. A relay that has already missed a try postpones nothing.
//
// Faulty relays could use that to hold up a block, by sending five of a thousand tiny batches a second. So a try has only a
// little longer than it would need at the best pace so far, which the honest hubs set. Those may lack the batches of a
// block that is checked already, so for that an answer earns only the time that its bytes would take.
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
