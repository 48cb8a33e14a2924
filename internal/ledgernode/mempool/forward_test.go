package mempool

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

// bundleOf makes a message with one new batch, as its batcher would send it to a forwarder.
func (w *world) bundleOf(batcher *node, verdict byte, group ...stake.Index) (message, *Batch) {
	payload, _ := w.batchOf(batcher, w.makeUp(1, verdict))
	batch, _ := Decode(payload[1:])
	signed := batcher.pool.sign([]*Batch{batch})
	signed.group = stake.SetOf(group...)
	return message{kind: kindBundle, bundle: signed}, batch
}

func (w *world) wasted() (share float64) {
	var received, duplicates uint64
	for _, n := range w.relays {
		received, duplicates = received+n.pool.Stats().ReceivedBytes, duplicates+n.pool.Stats().DuplicateBytes
	}
	return float64(duplicates) / float64(received)
}

func TestWhatTheBusiestRelaySendsDoesNotGrowWithTheirNumber(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	busiest := func(relays int) (bytes int) {
		w := newWorld(t, relays)
		w.load(300, 10*second, w.relays[:6]...)
		w.run(13 * second)
		w.expectWithin(w.interval()+slack, w.transfers, inBlock)
		if w.wasted() > 0.01 {
			t.Errorf("with %d relays, %.2f of the bytes came twice", relays, w.wasted())
		}
		for _, n := range w.relays {
			bytes = max(bytes, n.sentBytes)
		}
		return bytes
	}
	if few, many := busiest(45), busiest(180); many > few*3/2 {
		t.Errorf("it sent %d bytes among 45 relays, and %d among 180", few, many)
	}
}

// failTwoInFive has that many of the relays fail, and returns the rest. The first six have desks, and stay.
func (w *world) failTwoInFive(fail func(*node)) (sound []*node) {
	for index, n := range w.relays {
		if index >= 6 && index%9 < 4 {
			n.absent = true
			fail(n)
		} else {
			sound = append(sound, n)
		}
	}
	return sound
}

func TestForwardersThatVanishCostOneFetchOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for at := 2 * second; at < 4*second; at += 330 * ms {
		w := newWorld(t, 60)
		w.load(200, 9*second, w.relays[:6]...)
		w.run(at)
		w.failTwoInFive(func(n *node) { n.paused = true })
		w.needed = 30 // of the 36 that are left
		w.run(2 * w.interval())
		first := w.slowest
		w.slowest = 0
		w.run(8 * second)
		t.Logf("blocks were held after %v at first, and then %v", first, w.slowest)
		if first > 600*ms || w.slowest > 120*ms {
			t.Error("that is too slow")
		}
	}
}

func TestForwardersThatAcknowledgeAndPassNothingOnCostOneFetch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	var liars stake.Set
	w.failTwoInFive(func(n *node) { liars.Add(n.index) })
	w.lose = func(from, _ stake.Index, payload []byte) bool {
		return liars.Has(from) && kind(payload[0]) != kindAcknowledgement
	}
	w.needed, w.uncounted = 30, liars
	w.load(200, 9*second, w.relays[:6]...)
	w.run(13 * second)
	t.Logf("the slowest block was held after %v, and %.2f of the bytes came twice", w.slowest, w.wasted())
	if w.slowest > 600*ms || w.wasted() > 0.2 {
		t.Error("that is too much")
	}
}

func TestARelayThatAForwarderLeftOutHearsFromTheNext(t *testing.T) {
	w := newStalledWorld(t, 40)
	batcher, forwarder, victim := w.relays[1], w.relays[3], w.relays[6]
	missed, batch := w.bundleOf(batcher, sound)
	batcher.sendTo(missed.encode(), forwarder)
	w.run(400 * ms)
	next, _ := w.bundleOf(batcher, sound, victim.index)
	batcher.sendTo(next.encode(), forwarder)
	w.until(100*ms, "it has the first batch too", func() bool { return victim.has(batch.Digest) })
}

func TestABatcherAnswersForItsBundleAndAForwarderCannotMakeOneUp(t *testing.T) {
	w := newStalledWorld(t, 40)
	batcher, forwarder, victim := w.relays[1], w.relays[3], w.relays[6]
	genuine, _ := w.bundleOf(batcher, sound)
	framing, planted := w.bundleOf(batcher, forged)
	framing.bundle.signature = genuine.bundle.signature
	forwarder.sendTo(framing.encode(), victim)
	w.run(second)
	if victim.checked > 0 || victim.pool.Arrived(planted.Digest) != nil || victim.banned != nil {
		t.Fatalf("a bundle with another's signature was taken, and %v are banned", victim.banned)
	}
	bad, _ := w.bundleOf(batcher, forged, victim.index)
	batcher.sendTo(bad.encode(), forwarder)
	w.run(second)
	if !slices.Equal(victim.banned, []stake.Index{batcher.index}) {
		t.Errorf("for a forged instruction, %v are banned", victim.banned)
	}
}

func TestAnOldBundleIsNotTakenAgain(t *testing.T) {
	w := newStalledWorld(t, 40)
	victim := w.relays[6]
	old, batch := w.bundleOf(w.relays[1], sound)
	for height := range uint64(maxLag + 1) {
		victim.finalize(w.blockOf(height + 1))
	}
	w.relays[3].sendTo(old.encode(), victim)
	w.run(second)
	if victim.has(batch.Digest) {
		t.Error("it counts against its batcher")
	}
}

func TestOnlyItsBatcherCanHaveABundlePassedOnAndOnlyToAGroup(t *testing.T) {
	w := newStalledWorld(t, 40)
	batcher, forwarder := w.relays[1], w.relays[3]
	m, _ := w.bundleOf(batcher, sound, w.network.Relays()...)
	for sender, most := range map[*node]int{w.relays[2]: 0, batcher: 1 + 2*forwarder.pool.groupSize()} {
		before := forwarder.sentMessages
		forwarder.pool.Receive(w.now, sender.index, m.encode())
		if sent := forwarder.sentMessages - before; sent != most {
			t.Errorf("for relay %d it sent %d messages", sender.index, sent)
		}
	}
}

func TestARelayThatHasJustConnectedOrIsBehindIsAForwarderOfLastResort(t *testing.T) {
	w := newWorld(t, 60)
	p := w.relays[0].pool
	r := p.regions[0]
	isOnDuty := func(relay stake.Index) bool { forwarders, _ := p.onDuty(r); return slices.Contains(forwarders, relay) }
	connected, behind := r.relays[0], r.relays[1]
	p.excusedUntil, p.chain.final = nil, 100
	p.Link(p.now, connected, true)
	p.Receive(p.now, behind, message{kind: kindAcknowledgement, final: 90}.encode())
	if isOnDuty(connected) || isOnDuty(behind) {
		t.Error("one of them is on duty")
	}
	for _, relay := range r.relays {
		p.excuse(relay)
	}
	if !isOnDuty(connected) {
		t.Error("with all excused, they are not taken in turn")
	}
}

// Two relays in five acknowledge bundles and pass nothing on, and the network is too quiet for forwarders' lists to make up for it.
func TestABatchReachesEveryRelayInAFixedTimeWhateverForwardersDo(t *testing.T) {
	w := newStalledWorld(t, 60)
	var liars stake.Set
	others := w.failTwoInFive(func(n *node) { liars.Add(n.index) })
	w.lose = func(from, _ stake.Index, payload []byte) bool {
		return liars.Has(from) && kind(payload[0]) != kindAcknowledgement
	}
	for _, batcher := range w.relays[:6] {
		transfer := w.submit(batcher)
		lacks := func(n *node) bool { return !n.holds(transfer) }
		if w.run(batcher.pool.announceTime() - 10*ms); !slices.ContainsFunc(others, lacks) {
			t.Fatal("the forwarders kept it from nobody")
		}
		if w.run(3*80*ms + 20*ms); slices.ContainsFunc(others, lacks) {
			t.Errorf("a relay still lacks the batch of relay %d", batcher.index)
		}
	}
}

func TestATicketAnswersForABatchOnlyOnceEveryRelayHasBeenToldOfIt(t *testing.T) {
	w := newStalledWorld(t, 60)
	batcher, ticket := w.relays[0], w.blockOf(1)
	ticket.Ticket = &chain.Ticket{}
	refusals := func(candidate *chain.Block) (count int) {
		for _, n := range w.relays {
			if n.pool.Censors(candidate, nil, w.now) {
				count++
			}
		}
		return count
	}
	w.submit(batcher)
	w.run(batcher.pool.announceTime() - 10*ms)
	if first, later := refusals(w.blockOf(1)), refusals(ticket); first != len(w.relays) || later > listeners+1 {
		t.Errorf("before the announcement, %d relays refuse the first proposer and %d a ticket", first, later)
	}
	if w.run(100 * ms); refusals(ticket) != len(w.relays) {
		t.Errorf("after it, only %d refuse a ticket", refusals(ticket))
	}
}

// Each relay has a batch that no other has, and one has more than a message lists.
func TestAProposerThatCanvassesGetsWhatEachRelayHoldsThoughALiarOffersItFirst(t *testing.T) {
	w := newStalledWorld(t, 60)
	proposer, liar := w.relays[1], w.relays[4]
	var planted []chain.Hash
	for _, relay := range w.relays[5:] {
		planted = append(planted, w.plant(liar, 1, sound, relay))
	}
	planted = append(planted, w.plantMany(2*maxRequests, 1, liar, w.relays[2])...)
	w.run(second)
	liar.sendTo(message{kind: kindOffer, digests: planted}.encode(), proposer)
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	w.run(3*longestRoundTrip + 10*ms)
	if lacked := slices.DeleteFunc(planted, func(digest chain.Hash) bool { return proposer.has(digest) }); len(lacked) > 0 {
		t.Errorf("it lacks %d batches", len(lacked))
	}
}

// Six winners of tickets have each just come back, and lack the backlog that all the other relays have.
func TestProposersThatCanvassSendNoRelayWhatItHas(t *testing.T) {
	w := newStalledWorld(t, 30)
	proposers, others := w.relays[:6], w.relays[6:]
	backlog := w.plantMany(20, 100, others[0], others...)
	w.run(second)
	for _, n := range proposers {
		n.do(func() { n.pool.Canvass(w.now) })
	}
	w.run(2 * second)
	stats := others[1].pool.Stats()
	if !proposers[0].has(backlog...) || stats.DuplicateBytes > 0 {
		t.Errorf("a relay received %d KB, of which %d KB were copies", stats.ReceivedBytes>>10, stats.DuplicateBytes>>10)
	}
}

// Every relay has the backlog, but only its batcher has checked it, and so offers it. One batch is truly rare.
func TestAProposerPassesOnNothingThatOnlyWaitedForItsCheck(t *testing.T) {
	w := newStalledWorld(t, 13)
	proposer, judge, batcher := w.relays[0], w.relays[1], w.relays[3]
	for _, n := range w.relays {
		n.catchingUp = n != batcher
	}
	batcher.insist(w.makeUpForAll(10), func(*transfer) {})
	rare := w.plant(w.relays[2], 1, sound, batcher)
	w.run(2 * second)
	proposer.catchingUp, proposer.slowness = false, 2
	proposer.do(func() { proposer.pool.Canvass(w.now) })
	w.run(second)
	if copies := judge.pool.Stats().DuplicateBytes; copies > 0 || judge.pool.Arrived(rare) == nil {
		t.Errorf("a relay received %d KB of copies, or lacks the rare batch", copies>>10)
	}
}

// A liar can aim a batch at the last moment at which it counts against the proposer.
func TestACanvassTurnsUpAllThatIsHeldAgainstItsProposer(t *testing.T) {
	w := newStalledWorld(t, 60)
	proposer, liar, neighbour := w.relays[0], w.relays[3], w.relays[6]
	opening := w.now.Add(second)
	for early := 500 * ms; early < 800*ms; early += 10 * ms {
		w.after(second-early, func() { w.plant(liar, 1, sound, neighbour) })
	}
	w.canvass(0, opening)
	w.run(second)
	if neighbour.pool.Censors(w.blockOf(1, proposer.pool.Select(w.now, nil)...), nil, opening.Add(-600*ms)) {
		t.Error("its candidate is refused")
	}
}

// Any relay may canvass, and anyone can fill a pool with replays.
func TestACanvassGoesThroughReplaysOnlyOnceForEachBlock(t *testing.T) {
	w := newStalledWorld(t, 3)
	judge, liar := w.relays[0], w.relays[1]
	original := w.plant(w.relays[2], 100, sound, judge)
	w.run(second)
	payload, replays := w.batchOf(liar, w.transfers...)
	liar.sendTo(payload, judge)
	isOffered := func() (offered bool) {
		w.run(second)
		w.lose = func(_, _ stake.Index, payload []byte) bool {
			offered = offered || kind(payload[0]) == kindOffer && bytes.Contains(payload, replays[:])
			return true
		}
		judge.pool.Receive(w.now, liar.index, message{kind: kindCanvass}.encode())
		return offered
	}
	honest := w.blockOf(1, original)
	honest.Iteration = 100
	judge.do(func() { judge.pool.Ratified(w.now, []*chain.Block{honest}) })
	if isOffered() {
		t.Fatal("it offers replays")
	}
	held := judge.pool.held.byDigest[replays]
	items := held.items
	held.items = nil // Any further look at them would panic.
	isOffered()
	held.items = items
	judge.do(func() { judge.pool.Ratified(w.now, []*chain.Block{w.blockOf(1)}) })
	if !isOffered() {
		t.Error("it takes them for replays though the block that had them was replaced")
	}
}
