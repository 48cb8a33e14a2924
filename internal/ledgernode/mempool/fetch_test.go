package mempool

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// withoutListings leaves fetching as the only way to get a batch.
func withoutListings(_, _ stake.Index, payload []byte) bool {
	return kind(payload[0]) == kindListing
}

func TestAFetchGetsPastSilentPeers(t *testing.T) {
	for _, batches := range []int{1, 50} {
		w := newStalledWorld(t, 10)
		n, proposer := w.relays[0], w.relays[1]
		block := w.blockOf(1, w.plantMany(batches, 1, proposer, w.relays[2:]...)...)
		w.run(second)
		for _, silent := range w.relays[1:4] {
			silent.paused = true
		}
		n.fetch(block, proposer)
		w.until(2*second, "it is fetched", func() bool { return n.pool.Holds(block) == chain.Held })
	}
}

// Bug 514. The twin was the active one, has the only copies on its disk, and has started again.
func TestAStandbyThatHasTakenOverGetsARatifiedBlocksBatchesFromItsTwin(t *testing.T) {
	for _, relays := range []int{1, 4} {
		w := newStalledWorld(t, relays)
		n := w.relays[0]
		n.twin = &node{world: w, twin: n, disk: map[chain.Hash][]byte{}, finals: map[chain.Hash]bool{}}
		n.twin.boot()
		var digests []chain.Hash
		for range 3 * maxLookups {
			payload, digest := w.batchOf(w.relays[relays-1], w.makeUp(1, sound))
			n.twin.disk[digest], digests = must.Get(decodeMessage(payload)).batches[0], append(digests, digest)
		}
		block := w.blockOf(1, digests...)
		n.do(func() { n.pool.HasStandby = true; n.pool.Ratified(w.now, []*chain.Block{block}) })
		w.until(5*second, "it is fetched", func() bool { return n.pool.Holds(block) == chain.Held })
	}
}

func TestOneMissingBatchIsHadAtTheSecondTry(t *testing.T) {
	w := newStalledWorld(t, 6)
	w.lose = withoutListings
	n, proposer := w.relays[0], w.relays[1]
	block := w.blockOf(1, w.plant(proposer, 1, sound, w.relays[2:]...))
	proposer.paused, w.relays[2].paused = true, true
	w.run(second)
	n.fetch(block, proposer)
	w.until(450*ms, "it is fetched, and consensus is told", func() bool { return n.has(block.Batches...) && n.changes > 0 })
}

func TestABlockShownToItsProposerAloneIsSpreadByMany(t *testing.T) {
	w := newStalledWorld(t, 60)
	w.lose = withoutListings
	proposer, liars := w.relays[0], w.relays[42:]
	block := w.blockOf(1, w.plantMany(40, 100, liars[0], proposer)...)
	w.run(second)
	for _, n := range w.relays {
		n.paused, n.egress = slices.Contains(liars, n), 8<<20 // One copy of the block takes 50 ms.
		n.fetch(block, proposer)
	}
	began := w.now
	w.until(1500*ms, "all the honest have it", func() bool {
		return !slices.ContainsFunc(w.relays[:42], func(n *node) bool { return n.pool.Holds(block) != chain.Held })
	})
	copies := proposer.sentBytes / proposer.pool.shelf.knownLoad(block)
	t.Logf("that took %v, and the proposer sent %d copies", w.now.Sub(began), copies)
	if copies > 12 {
		t.Error("that is too many")
	}
}

func TestABatchThatFewHoldIsSoughtAmongThoseWhoCheckedIt(t *testing.T) {
	w := newStalledWorld(t, 100)
	w.lose = withoutListings
	n, liar := w.relays[0], w.relays[1]
	block := w.blockOf(1, w.plant(liar, 1, sound, w.relays[2:4]...))
	block.Validation = &chain.Certificate{Signers: stake.SetOf(1, 8, 9, 10, 11, 12, 13)} // It saw only the header.
	block.Check = &chain.Certificate{Signers: stake.SetOf(1, 2, 3, 4, 5, 6, 7)}
	w.run(second)
	n.fetch(block, liar)
	w.until(800*ms, "it is fetched", func() bool { return n.has(block.Batches...) })
}

func TestAPeerThatTricklesAnswersCannotHoldOffAskingOthers(t *testing.T) {
	w := newStalledWorld(t, 4)
	victim, liar := w.relays[0], w.relays[1]
	w.lose = func(from, to stake.Index, payload []byte) bool {
		return to == liar.index || withoutListings(from, to, payload)
	}
	var digests []chain.Hash
	for i := range 300 {
		payload, digest := w.batchOf(liar, w.makeUp(1, sound))
		w.give(payload, w.relays[2:]...)
		w.after(second+time.Duration(i)*20*ms, func() { liar.sendTo(payload, victim) })
		digests = append(digests, digest)
	}
	w.run(second)
	victim.fetch(w.blockOf(1, digests...), liar)
	w.until(4*second, "it has them before the liar is through", func() bool { return victim.has(digests...) })
}

// The chain waits for such a block, and most who checked it may be faulty.
func TestFaultySignersThatTrickleInTurnCannotHoldUpACheckedBlock(t *testing.T) {
	w := newStalledWorld(t, 40)
	victim, holder, liars := w.relays[0], w.relays[1], w.relays[2:14]
	w.lose = func(from, to stake.Index, payload []byte) bool {
		return to > holder.index || withoutListings(from, to, payload)
	}
	var digests []chain.Hash
	for i := range 100 {
		liar := liars[i%len(liars)]
		payload, digest := w.batchOf(liar, w.makeUp(1, sound))
		w.give(payload, holder)
		w.after(second+time.Duration(i)*150*ms, func() { liar.sendTo(payload, victim) })
		digests = append(digests, digest)
	}
	w.run(second)
	block := w.blockOf(1, digests...)
	block.Check = &chain.Certificate{Signers: stake.SetOf(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)}
	victim.fetch(block, liars[0])
	w.until(1500*ms, "it has them long before the liars are through", func() bool { return victim.has(digests...) })
}

// Liars have given these batches to an honest proposer alone, and are some of their hubs.
func TestFaultyHubsThatTrickleCannotHoldUpACandidate(t *testing.T) {
	w := newStalledWorld(t, 20)
	proposer, victim, liars := w.relays[0], w.relays[1], w.relays[12:]
	w.lose = func(from, to stake.Index, payload []byte) bool {
		return to >= liars[0].index || withoutListings(from, to, payload)
	}
	payloads := map[chain.Hash][]byte{}
	var digests []chain.Hash
	for range 100 {
		payload, digest := w.batchOf(liars[0], w.makeUp(1, sound))
		w.give(payload, proposer)
		payloads[digest], digests = payload, append(digests, digest)
	}
	w.run(second)
	block := w.blockOf(1, digests...)
	for _, n := range w.relays[1:12] {
		n.fetch(block, proposer)
	}
	w.every(150*ms, 5*second, func() {
		if lacked := slices.IndexFunc(digests, func(digest chain.Hash) bool { return !victim.has(digest) }); lacked >= 0 {
			liars[lacked%len(liars)].sendTo(payloads[digests[lacked]], victim)
		}
	})
	w.until(second, "it has them long before the liars are through", func() bool { return victim.has(digests...) })
}

func TestARelayThatGetsItsAnswersSlowlyDoesNotDrownInThem(t *testing.T) {
	expectFewDuplicatesOfSlowAnswers(t, genesis.Version3)
}

// The chain's first version is part of its id, and so changes every batch's digest.
func TestNorDoesItDrownWithOtherDigests(t *testing.T) {
	if openbug.Fails(t, 522, "DuplicateBytes") {
		return
	}
	expectFewDuplicatesOfSlowAnswers(t, genesis.Version4)
}

func expectFewDuplicatesOfSlowAnswers(t *testing.T, version genesis.Version) {
	w := newStalledWorld(t, 8, func(file *genesis.File) { file.Version = version })
	w.lose = withoutListings
	n := w.relays[0]
	block := w.blockOf(1, w.plantMany(200, 20, w.relays[1], w.relays[2:]...)...)
	w.run(second)
	for _, other := range w.relays[1:] {
		other.egress = 50_000 // Together they need over a second.
	}
	n.fetch(block, w.relays[2])
	w.until(10*second, "it is fetched", func() bool { return n.pool.Holds(block) == chain.Held })
	w.run(10 * second)
	if stats := n.pool.Stats(); stats.DuplicateBytes > stats.ReceivedBytes/4 {
		t.Errorf("%+v", stats)
	}
}

func TestMadeUpCandidatesDoNotCrowdOutARatifiedBlock(t *testing.T) {
	w := newStalledWorld(t, 4)
	victim := w.relays[0]
	tip := w.blockOf(1, w.plant(w.relays[1], 1, sound, w.relays[2:]...))
	w.lose = func(_, to stake.Index, _ []byte) bool { return to == victim.index }
	victim.do(func() { victim.pool.Ratified(w.now, []*chain.Block{tip}) })
	w.run(5 * second)
	for i := range 3 * maxFetches {
		victim.fetch(w.blockOf(2, chain.Hash{byte(i)}), w.relays[3])
	}
	if count := len(victim.pool.fetcher.fetches); count > maxFetches+1 {
		t.Errorf("it is fetching %d blocks", count)
	}
	w.lose = withoutListings
	w.until(3*maxFetchWait, "the tip is fetched", func() bool { return victim.has(tip.Batches...) })
}

func TestCandidatesThatLoseDoNotPileUpBatches(t *testing.T) {
	w := newStalledWorld(t, 3, smallBlocks)
	victim, liar, most := w.relays[0], w.relays[1], 0
	w.lose = func(from, _ stake.Index, _ []byte) bool { return from == victim.index }
	for height := range uint64(12) {
		var payloads [][]byte
		var digests []chain.Hash
		for range 40 { // four times what a block may hold
			payload, digest := w.batchOf(w.relays[2], slices.Repeat([]*transfer{w.makeUp(1, sound)}, 1000)...)
			payloads, digests = append(payloads, payload), append(digests, digest)
		}
		victim.fetch(w.blockOf(height+1, digests...), liar)
		for _, payload := range payloads {
			liar.sendTo(payload, victim)
		}
		w.run(second)
		victim.finalize(w.blockOf(height + 1))
		most = max(most, victim.pool.shelf.knownLoad(w.blockOf(0, slices.Collect(maps.Keys(victim.pool.shelf.byDigest))...)))
	}
	if most > victim.pool.limits.block {
		t.Errorf("it held %d bytes", most)
	}
}

func TestARestartedRelayServesWhatItStored(t *testing.T) {
	w := newStalledWorld(t, 3)
	w.lose = withoutListings
	n, asker := w.relays[0], w.relays[2]
	digests := w.plantMany(2, 1, w.relays[1], n)
	w.run(second)
	n.finalize(w.blockOf(1, digests[0]))
	n.boot()
	asker.fetch(w.blockOf(1, digests...), n)
	w.until(200*ms, "both are served", func() bool { return asker.has(digests...) })
}

// A few bytes ask for a whole batch, and may do so again and again.
func TestAskingWithoutPauseGetsOnlyTheServingRate(t *testing.T) {
	const relays, seconds = 65, 5
	w := newStalledWorld(t, relays, smallBlocks)
	victim, liar := w.relays[0], w.relays[3]
	request := message{kind: kindRequest, digests: w.plantMany(4, 1000, liar, victim)}.encode()
	w.run(second)
	w.lose = func(from, _ stake.Index, _ []byte) bool { return from == victim.index }
	w.every(5*ms, seconds*second, func() { liar.sendTo(request, victim) })
	w.run(seconds * second)
	if allowed := seconds * servingRate / (relays - 1); victim.sentBytes < allowed || victim.sentBytes > allowed+victim.pool.limits.block {
		t.Errorf("it sent %d bytes", victim.sentBytes)
	}
}

// The validator's votes leave by the same line.
func TestACrowdThatAsksAtOnceNeitherFillsTheLineNorHoldsUpOthers(t *testing.T) {
	w := newStalledWorld(t, 60)
	victim, asker, liars := w.relays[0], w.relays[1], w.relays[2:]
	w.lose = func(from, to stake.Index, payload []byte) bool {
		return from == victim.index && to != asker.index || withoutListings(from, to, payload)
	}
	large, small := w.plantMany(40, 1000, liars[1], victim), w.plant(liars[0], 1, sound, victim)
	w.run(second)
	for _, liar := range liars {
		liar.sendTo(RequestOf(large...), victim)
	}
	w.run(100 * ms)
	asker.fetch(w.blockOf(1, small), victim)
	w.run(150 * ms)
	if !asker.has(small) || victim.sentBytes < outflowBurst || victim.sentBytes > outflowBurst+servingRate/4 {
		t.Errorf("it has sent %d bytes in a quarter of a second; the other has its batch: %t", victim.sentBytes, asker.has(small))
	}
}

func TestConsensusIsToldOfARatifiedBatchThatWasDroppedAndCameAgainUnasked(t *testing.T) {
	w := newStalledWorld(t, 2)
	n := w.relays[0]
	payload, digest := w.batchOf(w.relays[1], w.makeUp(1, sound))
	n.pool.Ratified(w.now, []*chain.Block{w.blockOf(1, digest)})
	clear(n.pool.fetcher.fetches[0].wanted) // as if it was being checked at the last try
	n.do(func() { n.pool.Receive(w.now, 1, payload) })
	w.until(second, "consensus is told", func() bool { return n.changes > 0 })
}

// In emergency mode a dozen candidates name much the same batches. Left to themselves they fetch nine copies here.
func TestManyCandidatesShareTheirRequestsWhileAnswersAreLate(t *testing.T) {
	w := newStalledWorld(t, 8)
	w.lose = withoutListings
	n := w.relays[0]
	var heights [][]chain.Hash
	for range 4 {
		heights = append(heights, w.plantMany(40, 200, w.relays[1], w.relays[2:]...))
	}
	w.run(second)
	for _, other := range w.relays[1:] {
		other.egress = 1 << 20
	}
	var afterFirst Stats
	for height, digests := range heights {
		for candidate := range 12 {
			n.fetch(w.blockOf(uint64(1+height), digests[candidate:]...), w.relays[1+candidate%7])
		}
		w.until(10*second, "they are fetched", func() bool { return n.has(digests...) })
		w.run(3 * second)
		if height == 0 {
			afterFirst = n.pool.Stats()
		}
	}
	stats := n.pool.Stats()
	if wasted, all := stats.DuplicateBytes-afterFirst.DuplicateBytes, stats.ReceivedBytes-afterFirst.ReceivedBytes; wasted > 3*(all-wasted) {
		t.Errorf("%d of %d bytes were copies", wasted, all)
	}
}

// After a power cut, every relay lists the backlog and a dozen candidates name it, while the slowest relays can hardly read.
func TestARelayThatIsSlowToReadAsksForFewCopiesOfABacklog(t *testing.T) {
	w := newStalledWorld(t, 40)
	n, asked := w.relays[0], 0
	backlog := w.plantMany(600, 1, w.relays[1], w.relays[2:]...)
	w.lose = func(from, to stake.Index, payload []byte) bool {
		if m, _ := decodeMessage(payload); from == n.index && m.kind == kindRequest {
			asked += len(m.digests) + len(m.slots)
		}
		return to == n.index && hasBatches(payload)
	}
	w.run(second)
	for i, other := range w.relays[1:] {
		w.after(time.Duration(i)*25*ms, func() {
			n.do(func() { n.pool.Link(w.now, other.index, true) })
			other.do(func() { other.pool.Link(w.now, n.index, true) })
			if i%3 == 0 {
				n.fetch(w.blockOf(1, backlog[i:200+i]...), other)
			}
		})
	}
	w.run(second)
	if asked > 2*len(backlog) {
		t.Errorf("before it had read any answer, it asked for %d copies of %d batches", asked, len(backlog))
	}
}

// The answers wait in a queue that the kernel can't see, as they do in a virtual machine's tunnel.
func TestLargeAnswersThatAreSecondsLateAreSeldomAskedForAgain(t *testing.T) {
	if openbug.Fails(t, 522, `it asked 1[5-7]\d times for 30 batches`) {
		return
	}
	w := newStalledWorld(t, 20)
	w.encloses, w.lose = true, withoutListings
	victim, asked := w.relays[0], 0
	victim.fetch(w.blockOf(1, w.plantMany(30, 2000, w.relays[1], w.relays[2:]...)...), w.relays[2])
	late := w.plantMany(30, 2000, w.relays[1], w.relays[2:]...)
	w.run(5 * second)
	w.lose = func(from, to stake.Index, payload []byte) bool {
		if m, _ := decodeMessage(payload); from == victim.index && m.kind == kindRequest {
			asked += len(m.digests) + len(m.slots)
		}
		return to == victim.index
	}
	victim.fetch(w.blockOf(1, late...), w.relays[2])
	if w.run(5 * second); asked < len(late) || asked > 5*len(late) {
		t.Errorf("it asked %d times for %d batches", asked, len(late))
	}
}

func TestTheOnlyHolderOfARatifiedBlocksBatchFindsItOnItsDisk(t *testing.T) {
	w := newStalledWorld(t, 3)
	holder, batcher := w.relays[0], w.relays[1]
	block := w.blockOf(1, w.plant(batcher, 1, sound, holder))
	w.run(second)
	for range 150 {
		junk, digest := w.batchOf(batcher, w.makeUpMany(1, 100)...)
		holder.disk[digest] = PeekAt(junk).Batches[0]
	}
	batcher.paused, w.relays[2].paused, holder.changes = true, true, 0
	if holder.boot(); holder.has(block.Batches...) {
		t.Fatal("there is too little junk to show anything")
	}
	holder.do(func() { holder.pool.Ratified(w.now, []*chain.Block{block}) })
	w.until(100*ms, "it holds the block, and says so", func() bool { return holder.pool.Holds(block) == chain.Held && holder.changes > 0 })
}

func TestAStoredBatchIsReadAgainOnceItsKeyIsKnown(t *testing.T) {
	w := newStalledWorld(t, 2)
	holder, gone := w.relays[0], w.relays[1]
	gone.paused = true
	payload, digest := w.batchOf(gone, w.makeUp(1, newKey))
	holder.disk[digest] = PeekAt(payload).Batches[0]
	parent, block := w.blockOf(1), w.blockOf(2, digest)
	holder.do(func() { holder.pool.Ratified(w.now, []*chain.Block{parent, block}) })
	w.run(second)
	holder.knowsNewKey = true
	holder.do(func() { holder.finalize(parent) })
	w.until(maxFetchWait+second, "it holds the block", func() bool { return holder.pool.Holds(block) == chain.Held })
}
