package mempool

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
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
// Hubs take two round trips, and a third of them may be faulty. So the first try also asks whoever showed the block for as
// much as that can send to every relay at once.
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
	// minFetchWait covers a round trip between regions. The wait between tries doubles from it up to maxFetchWait, or
	// congestion would feed itself.
	minFetchWait, maxFetchWait = 200 * time.Millisecond, 2 * time.Second
	// repeatsPerAnswer allows for two tries at hubs of which half are faulty. A relay that reads no answers earns none.
	repeatsPerAnswer = 2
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
	// since.
	searchedStore bool
	// tries counts the tries so far. missed is how many batches were missing at the last try.
	tries, missed int
	// repeats is how many repeated requests this fetch has earned, beyond the ration: see repeats.go.
	repeats int
	// askAt is when to try again. Answers put that off, but not beyond endsAt.
	askedAt, askAt, endsAt time.Time
}

// A fetcher gets the batches that blocks name.
type fetcher struct {
	*surroundings
	blocks   fetchedBlocks
	shelf    *shelf
	requests *requests
	repeats  repeats
	fetches  []*fetch
}

// fetchedBlocks is what a fetcher needs of its pool.
type fetchedBlocks interface {
	Holds(*chain.Block) chain.Availability
	awaitsKey(*chain.Block) bool
	isRatified(block chain.Hash) bool
	// found takes batches that a block of some height names, from this relay's own store.
	found(batches []*Batch, height uint64)
}

// add begins a block's fetch, unless that is under way. The first try waits a moment for the last cut's forwarders.
func (fr *fetcher) add(block *chain.Block, from stake.Index) {
	if from == fr.Self || !fr.mesh.Has(from) {
		from = nobody
	}
	hash := block.Hash()
	if known := slices.IndexFunc(fr.fetches, func(f *fetch) bool { return f.hash == hash }); known >= 0 {
		f := fr.fetches[known]
		if from != nobody {
			f.from = from
		}
		if block.Check != nil {
			f.block = block
		}
		return
	}
	fr.makeRoomToFetch()
	f := &fetch{block: block, hash: hash, from: from, askedAt: fr.now, askAt: fr.now.Add(mergeTime + hopTime + fr.lag())}
	if fr.HasStandby && len(fr.others) == 0 { // No forwarder will bring anything.
		f.askAt = fr.now
	}
	fr.fetches = append(fr.fetches, f)
	fr.takeStock(f)
}

func (fr *fetcher) tick() {
	if timer.HasPassed(fr.deadline(), fr.now) && fr.CatchingUp(fr.now) { // That fetches the batches, without their signatures.
		for _, f := range fr.fetches {
			f.askAt = fr.now.Add(catchUpPoll)
		}
	}
	fr.fetches = slices.DeleteFunc(fr.fetches, func(f *fetch) bool {
		return timer.HasPassed(f.askAt, fr.now) && fr.blocks.Holds(f.block) != chain.Missing
	})
	for _, f := range fr.fetches {
		if timer.HasPassed(f.askAt, fr.now) {
			fr.ask(f)
		}
	}
}

func (fr *fetcher) deadline() (first time.Time) {
	for _, f := range fr.fetches {
		first = timer.FirstDeadline(first, f.askAt)
	}
	return first
}

// advance ends the fetches of final heights.
func (fr *fetcher) advance() {
	fr.fetches = slices.DeleteFunc(fr.fetches, func(f *fetch) bool { return f.block.Height <= fr.Final })
}

func (fr *fetcher) blocksAbove(height uint64) (blocks []*chain.Block) {
	for _, f := range fr.fetches {
		if f.block.Height > height {
			blocks = append(blocks, f.block)
		}
	}
	return blocks
}

// lost takes a batch that has been dropped unchecked. The store may have the only other copy.
func (fr *fetcher) lost(digest chain.Hash) {
	for _, f := range fr.fetches {
		f.searchedStore = f.searchedStore && !slices.Contains(f.block.Batches, digest)
	}
}

// searchStore reads those of a block's missing batches that the store has. This relay may have vouched for a ratified block
// before it restarted, and be its only honest holder.
func (fr *fetcher) searchStore(f *fetch, missing []chain.Hash) {
	var found []*Batch
	room, store := f.room, fr.Store
	fr.Jobs.Start(job.Job{
		Lane: job.Contents, Cost: readCost,
		Work: func() error {
			for i := 0; i < len(missing) && room >= 0; i++ {
				if batch := load(store, missing[i]); batch != nil {
					found, room = append(found, batch), room-batch.Load
				}
			}
			return nil
		},
		Done: func(now time.Time) {
			fr.now = now
			fr.blocks.found(found, f.block.Height)
		},
	})
}

// makeRoomToFetch drops one fetch if there are too many. It drops the candidate that has been tried most often, whose
// batches are the likeliest never to have existed. It never drops a ratified block, whose batches do exist.
func (fr *fetcher) makeRoomToFetch() {
	if len(fr.fetches) < maxFetches {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(fr.fetches), func(f *fetch) bool { return fr.blocks.isRatified(f.hash) })
	if len(candidates) < maxFetches {
		return
	}
	hopeless := slices.MaxFunc(candidates, func(a, b *fetch) int { return cmp.Compare(a.tries, b.tries) })
	fr.fetches = slices.DeleteFunc(fr.fetches, func(f *fetch) bool { return f == hopeless })
}

// ask makes one try, unless the relay lacks a key that the block needs.
func (fr *fetcher) ask(f *fetch) {
	if fr.blocks.awaitsKey(f.block) {
		f.askAt = fr.now.Add(catchUpPoll)
		return
	}
	if wait := congestedWait << min(f.tries, 3); fr.now.Sub(f.askedAt) < wait && fr.isCongested() {
		f.askAt = fr.now.Add(congestionPoll)
		return
	}
	for _, silent := range f.wanted {
		if silent != nobody {
			f.failed.Add(silent)
		}
	}
	missing := fr.takeStock(f)
	f.askedAt, f.askAt = fr.now, fr.now.Add(min(minFetchWait<<min(f.tries/triesPerDoubling, 8)+2*fr.lag()+fr.repeats.timeFor(len(missing)), maxFetchWait))
	if len(missing) > 0 && !f.searchedStore {
		f.searchedStore = true
		fr.searchStore(f, missing)
	}
	if fr.HasStandby && (len(fr.others) == 0 || f.tries >= hubTries && fr.blocks.isRatified(f.hash)) {
		fr.requests.askForDigests(fr.Self, kindRequest, missing)
	}
	if len(missing) == 0 || len(fr.others) == 0 {
		return // They are being checked, but may yet be dropped for an unknown key.
	}
	due := slices.DeleteFunc(slices.Clone(missing), func(digest chain.Hash) bool {
		return !fr.repeats.allow(digest, fr.now, minFetchWait+2*fr.lag(), &f.repeats)
	})
	if len(due) == 0 {
		return
	}
	requests, fallbacks := map[stake.Index][]chain.Hash{}, fr.fallbacks(f, len(missing))
	for i, digest := range due {
		source := fr.source(f, digest, len(missing))
		if source == nobody {
			source = fallbacks[i%len(fallbacks)]
		}
		f.wanted[digest] = source
		requests[source] = append(requests[source], digest)
	}
	if len(missing) <= fewBatches && f.tries > 0 && fr.repeats.price() == 1 {
		for _, relay := range fallbacks {
			requests[relay] = due // More copies of so few cost little.
		}
	}
	for _, source := range slices.Sorted(maps.Keys(requests)) {
		fr.requests.askForDigests(source, kindRequest, requests[source])
	}
	if f.tries == 0 && f.from != nobody && len(missing) > fewBatches {
		fr.requests.askForDigests(f.from, kindSmallRequest, slices.DeleteFunc(due, func(digest chain.Hash) bool { return f.wanted[digest] == f.from }))
	}
	f.tries++
}

// takeStock returns a block's missing batches, and marks them as wanted. A wanted batch is accepted from any relay,
// whatever room its lane has.
func (fr *fetcher) takeStock(f *fetch) []chain.Hash {
	missing := slices.DeleteFunc(slices.Clone(f.block.Batches), func(digest chain.Hash) bool { return fr.shelf.byDigest[digest] != nil })
	f.wanted, f.room = make(map[chain.Hash]stake.Index, len(missing)), fr.limitsIn(f.block.Electorate).block-fr.shelf.knownLoad(f.block)
	f.missed, f.endsAt = len(missing), fr.now.Add(maxFetchWait)
	for _, digest := range missing {
		f.wanted[digest] = nobody
	}
	return missing
}

// source chooses whom to ask for one of so many missing batches, or nobody if anyone will do.
func (fr *fetcher) source(f *fetch, digest chain.Hash, missing int) stake.Index {
	direct := f.block.Check == nil && f.tries%(hubTries+1) == hubTries || f.tries == 0 && missing <= fewBatches
	for try := range hubTries {
		direct = direct || f.tries == 0 && fr.hub(f, digest, try) == fr.Self
	}
	if direct && f.from != nobody && fr.Health.State(f.from, fr.now).Reachable() {
		return f.from
	}
	if f.tries < hubTries && fr.isWorthAsking(f, fr.hub(f, digest, f.tries)) {
		return fr.hub(f, digest, f.tries)
	}
	return nobody
}

// fallbacks draws relays to ask, among those that have not failed this fetch. It prefers relays that have answered,
// and then the signers of the block's Check certificate, some of which are honest and hold the batches. The block's
// committee is no help, since it saw only the header.
func (fr *fetcher) fallbacks(f *fetch, missing int) []stake.Index {
	likely, count := []stake.Set{f.answered}, fallbackCount
	if f.block.Check != nil {
		likely = append(likely, f.block.Check.Signers)
		if missing > fewBatches {
			count = signerCount
		}
	}
	for _, relays := range likely {
		fit := func(relay stake.Index) bool { return relays.Has(relay) && fr.isWorthAsking(f, relay) }
		if slices.ContainsFunc(fr.others, fit) {
			return fr.drawRelays(count, fit)
		}
	}
	return fr.drawRelays(fallbackCount, func(relay stake.Index) bool { return fr.isWorthAsking(f, relay) })
}

func (fr *fetcher) isWorthAsking(f *fetch, relay stake.Index) bool {
	return relay != fr.Self && !f.failed.Has(relay) && fr.isUsable(relay)
}

// hub returns a batch's hub for one try. The draw is by capped stake, and depends on the block's hash as well as the
// digest. Otherwise a faulty batcher could search for digests whose hubs are all its accomplices.
func (fr *fetcher) hub(f *fetch, digest chain.Hash, try int) stake.Index {
	network := fr.Network
	return network.Duties().Draw(sha256.Sum256(slices.Concat(f.hash[:], digest[:], []byte{byte(try)})), network.Relays())
}

// arrived tells each fetch that wants a batch that it has come. It returns the height of the highest block among them, or 0.
func (fr *fetcher) arrived(from stake.Index, b *Batch) (height uint64) {
	for _, f := range fr.fetches {
		source, asked := f.wanted[b.Digest]
		if !asked || f.room < 0 {
			continue
		}
		delete(f.wanted, b.Digest)
		f.room -= b.Load
		height = max(height, f.block.Height)
		if from == source {
			f.answered.Add(from)
			f.repeats += repeatsPerAnswer
		}
		fr.postpone(f, from, b)
	}
	if height > 0 {
		fr.repeats.noteAnswer(b)
	}
	return height
}

// postpone puts off a fetch's next try because a batch has just come. While answers keep coming, this relay is
// probably just slow to read them, and asking others would only double the traffic. An answer from a relay that has
// already failed a try postpones nothing.
//
// Faulty relays could use that to hold up a block, by sending five of a thousand tiny batches each second. So a try
// may last only half as long again as it would take at the best pace seen so far, which the honest hubs set. Honest
// hubs may lack the batches of a block that already has its Check certificate. For such a block, an answer postpones
// the try only by the time that its bytes take at modestRate.
func (fr *fetcher) postpone(f *fetch, from stake.Index, b *Batch) {
	if taken := fr.now.Sub(f.askedAt); taken >= minFetchWait/2 {
		whole := taken * time.Duration(f.missed) / time.Duration(f.missed-len(f.wanted))
		f.endsAt = timer.Earlier(f.endsAt, f.askedAt.Add(whole*3/2))
	}
	next := timer.Earlier(fr.now.Add(minFetchWait), f.endsAt)
	if f.block.Check != nil {
		next = timer.Earlier(next, f.askAt.Add(time.Duration(b.Size)*time.Second/modestRate))
	}
	if next.After(f.askAt) && !f.failed.Has(from) {
		f.askAt = next
	}
}

// drawRelays draws up to count of the other relays for which fit is true. It draws by capped stake, since an attacker
// can own most of the small relays. If no relay is fit, the fault may be this relay's own, and it draws from all.
func (fr *fetcher) drawRelays(count int, fit func(stake.Index) bool) (drawn []stake.Index) {
	type draw struct {
		relay stake.Index
		value float64
	}
	draws := make([]draw, len(fr.others))
	for i, relay := range fr.others {
		draws[i] = draw{relay, fr.random.ExpFloat64() / float64(fr.Network.Duties().Of(relay))}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.value, b.value) })
	for _, next := range draws {
		if len(drawn) < count && fit(next.relay) {
			drawn = append(drawn, next.relay)
		}
	}
	if len(drawn) == 0 && len(draws) > 0 {
		return fr.drawRelays(count, func(stake.Index) bool { return true })
	}
	return drawn
}
