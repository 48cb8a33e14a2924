package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
)

func (w *world) countRequests(count *int) {
	w.lose = func(_, _ stake.Index, payload []byte) bool {
		if PeekAt(payload).IsRequest {
			*count++
		}
		return false
	}
}

// withholding has some relays acknowledge what they are to pass on, and send no batch.
func withholding(liars []*node) func(from, to stake.Index, payload []byte) bool {
	return func(from, _ stake.Index, payload []byte) bool {
		return hasBatches(payload) && slices.ContainsFunc(liars, func(n *node) bool { return n.index == from })
	}
}

func TestTwoHundredBusyRelaysSendEachByteOnceInFewMessages(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seconds = 6
	w, requests := newWorld(t, 200), 0
	w.countRequests(&requests)
	w.load(1600, seconds*second, w.relays...)
	w.run((seconds + 3) * second)
	w.expectWithin(w.interval()+slack+40*ms, w.transfers, inBlock)
	messages, busiest := 0, 0
	for _, n := range w.relays {
		messages, busiest = messages+n.sentMessages, max(busiest, n.sentBytes)
	}
	stats := w.relays[7].pool.Stats()
	t.Logf("a relay sent %d messages a second, and the busiest %d KB for %+v", messages/seconds/len(w.relays), busiest>>10, stats)
	if messages/seconds/len(w.relays) > 140 || requests > 0 || stats.DuplicateBytes > stats.ReceivedBytes/100 || busiest > 3*int(stats.ReceivedBytes) {
		t.Errorf("that is too much, with %d requests", requests)
	}
}

func TestAForwarderMergesForLongerWhileTheNextBlockIsFarOff(t *testing.T) {
	for untilBlock, want := range map[time.Duration]time.Duration{second: longestMerge, 100 * ms: mergeTime, -100 * ms: mergeTime, -second: longestMerge, -3 * second: mergeTime} {
		w := newStalledWorld(t, 30)
		pool := w.relays[0].pool
		pool.NextOpening(w.now, w.now.Add(untilBlock), 5)
		pool.Receive(w.now, 1, PushOf(stake.SetOf(2, 3), w.signedBatch(NewSlot(0, 1, false, 0), w.makeUp(1, sound).encoded)))
		if got := pool.forwarder.flushAt.Sub(w.now); got != want {
			t.Errorf("%v before a block it waits %v, and not %v", untilBlock, got, want)
		}
	}
}

func TestForwardersThatVanishHoldUpOneBlockALittleAndNoOther(t *testing.T) {
	for at := 3 * second; at < 4*second; at += 330 * ms {
		w, requests := newWorld(t, 60), 0
		w.load(300, 10*second, w.relays[20:]...)
		w.run(at)
		for _, n := range w.relays[:19] {
			n.paused = true
		}
		w.run(3 * second)
		slowest := w.slowest
		w.countRequests(&requests)
		w.run(8 * second)
		if w.waits(w.transfers, inBlock); slowest > 500*ms || requests > 0 {
			t.Errorf("a block took %v to be held, and later there were %d requests", slowest, requests)
		}
		late := slices.DeleteFunc(slices.Clone(w.transfers), func(t *transfer) bool { return t.submitted.Sub(epoch) < at+second })
		w.expectWithin(w.interval()+slack+40*ms, late, inBlock)
	}
}

func TestAGroupWhoseForwarderIsAwayIsServedByAnotherWithoutAsking(t *testing.T) {
	w, requests := newStalledWorld(t, 60), 0
	batcher := w.relays[59]
	routes := &batcher.pool.routes
	w.relays[routes.inTurn((routes.own+1)%len(routes.groups), 0)].paused = true
	w.lose = func(from, to stake.Index, payload []byte) bool {
		if PeekAt(payload).IsRequest {
			requests++
		}
		return withoutListings(from, to, payload)
	}
	sent := w.submit(batcher)
	w.until(2*second, "every relay that is there has it", func() bool {
		return !slices.ContainsFunc(w.relays, func(n *node) bool { return !n.paused && !n.holds(sent) })
	})
	if requests > 0 {
		t.Errorf("there were %d requests", requests)
	}
}

func TestAForwarderPassesOnCutsThatComeCloseTogetherInOneMessage(t *testing.T) {
	w := newStalledWorld(t, 60)
	forwarder, member := w.relays[0], w.relays[3]
	var passedOn []int
	w.lose = func(from, to stake.Index, payload []byte) bool {
		if from == forwarder.index && to == member.index && hasBatches(payload) {
			passedOn = append(passedOn, len(PeekAt(payload).Batches))
		}
		return false
	}
	for _, batcher := range []*node{w.relays[1], w.relays[4]} {
		batcher.sendTo(PushOf(stake.SetOf(forwarder.index, member.index), w.signedBatch(batcher.nextSlot(), w.makeUp(1, sound).encoded)), forwarder)
		w.run(mergeTime / 2)
	}
	if w.run(second); !slices.Equal(passedOn, []int{2}) {
		t.Errorf("its messages had %v batches", passedOn)
	}
}

func TestForwardersThatAcknowledgeAndPassNothingOnDelayNoTransferByMoreThanABlock(t *testing.T) {
	w := newWorld(t, 60)
	liars := w.relays[:19]
	w.lose, w.uncounted, w.needed = withholding(liars), stake.SetOf(), 41
	for _, liar := range liars {
		liar.absent = true
		w.uncounted.Add(liar.index)
	}
	w.load(300, 8*second, w.relays[20:]...)
	w.run(14 * second)
	if w.expectWithin(2*w.interval(), w.transfers, inBlock); w.slowest > 1200*ms {
		t.Errorf("a block took %v to be held by every honest relay", w.slowest)
	}
}

func TestABatchReachesEveryRelayInAFixedTimeWhateverForwardersDo(t *testing.T) {
	w := newStalledWorld(t, 60)
	batcher, opening := w.relays[59], w.now.Add(w.interval())
	w.lose = withholding(w.relays[:59])
	batcher.pool.NextOpening(w.now, opening, 0)
	sent := w.submit(batcher)
	w.run(600 * ms)
	ticket := w.blockOf(1)
	ticket.Ticket = new(chain.Ticket)
	forwarder := slices.IndexFunc(w.relays, func(n *node) bool { return n.holds(sent) })
	if judge := w.relays[forwarder].pool; !judge.Censors(w.blockOf(1), nil, w.now) || judge.Censors(ticket, nil, w.now) {
		t.Error("a ticket answers for what forwarders may have kept from it, or a first proposer does not")
	}
	w.run(700 * ms)
	for _, n := range w.relays {
		if !n.pool.Censors(w.blockOf(1), nil, w.now) {
			t.Fatalf("relay %d doesn't insist on it", n.index)
		}
	}
	if !w.relays[forwarder].pool.Censors(ticket, nil, w.now) {
		t.Error("a ticket doesn't answer for what has been announced")
	}
}

func TestOnlyItsBatcherCanHaveABatchPassedOnAndOnlyToTwoGroups(t *testing.T) {
	w := newStalledWorld(t, 60)
	forwarder, batcher, liar := w.relays[0], w.relays[1], w.relays[2]
	batch := w.signedBatch(batcher.nextSlot(), w.makeUp(1, sound).encoded)
	holders := func() (count int) {
		w.run(300 * ms)
		return len(slices.DeleteFunc(slices.Clone(w.relays), func(n *node) bool { return !n.has(digestOf(batch)) }))
	}
	if liar.sendTo(PushOf(stake.SetOf(3, 4), batch), forwarder); holders() != 1 {
		t.Error("it is passed on for another")
	}
	for first := stake.Index(3); first < 55; first += 4 {
		batcher.sendTo(PushOf(stake.SetOf(first, first+1, first+2, first+3), batch), forwarder)
	}
	if count := holders(); count < 9 || count > 20 {
		t.Errorf("%d relays have it", count)
	}
}

func TestARelayThatHasJustConnectedIsAForwarderOfLastResort(t *testing.T) {
	w := newStalledWorld(t, 60)
	routes, anyone := &w.relays[0].pool.routes, func(stake.Index) bool { return false }
	usual := routes.forwarder(5, anyone)
	if w.relays[0].pool.Link(w.now, usual, true); routes.forwarder(5, anyone) == usual {
		t.Error("it is still used")
	}
	if w.relays[0].pool.Tick(w.now.Add(time.Minute)); routes.forwarder(5, anyone) != usual {
		t.Error("it is never used again")
	}
}

func TestARelayThatWasPausedIsAForwarderOfLastResort(t *testing.T) {
	w := newWorld(t, 60)
	n, anyone := w.relays[0], func(stake.Index) bool { return false }
	usual := w.relays[n.pool.routes.forwarder(5, anyone)]
	usual.paused = true
	w.load(20, 15*second, n)
	w.run(12 * second)
	usual.paused = false
	n.health.Heard(usual.index, w.now)
	if w.run(2 * second); n.pool.routes.forwarder(5, anyone) == usual.index {
		t.Error("it is used as soon as it is heard from")
	}
}

// Liars have the same batches passed on by several forwarders.
func TestAnHonestForwarderThatIsMadeToSendCopiesStopsAndIsNotLeftUnread(t *testing.T) {
	w := newStalledWorld(t, 60)
	victim, forwarders, index := w.relays[0], w.relays[1:5], 0
	w.every(100*ms, 6*second, func() {
		liar := w.relays[10+index%30]
		batch := w.signedBatch(NewSlot(0, liar.index, true, index/30), w.dispatched(w.large(1), liar.index))
		liar.sendTo(PushOf(stake.SetOf(victim.index), batch), forwarders...)
		index++
	})
	w.run(7 * second)
	if stats := victim.pool.Stats(); len(victim.unread) > 0 || stats.DuplicateBytes > 2*(stats.ReceivedBytes-stats.DuplicateBytes) {
		t.Errorf("it left %d unread, and has %+v", len(victim.unread), stats)
	}
}

func TestASmallCheckWaitsForMoreUnlessABlockNeedsIt(t *testing.T) {
	w := newStalledWorld(t, 30)
	n := w.relays[0]
	push := func(batcher stake.Index) []byte {
		batch := w.signedBatch(NewSlot(0, batcher, false, 0), w.makeUp(1, sound).encoded)
		n.do(func() { n.pool.Receive(w.now, batcher, PushOf(nil, batch)) })
		return batch
	}
	n.pool.wereBusy = fewToGather
	push(1)
	w.run(gathering / 2)
	push(2)
	if n.checked > 0 {
		t.Error("it has not waited")
	}
	if w.run(gathering * 3 / 4); n.checked != 2 {
		t.Errorf("it has checked %d of 2", n.checked)
	}
	named := &chain.Block{Header: chain.Header{Height: 1, Electorate: w.network.Electorate}, Batches: []chain.Hash{digestOf(push(3))}}
	n.do(func() { n.pool.Fetch(w.now, named, 3) })
	if w.run(gathering / 4); n.pool.Holds(named) != chain.Held {
		t.Error("a block waits for it")
	}
}

func TestAWaryProposerWaitsForItsChecksButNotForLong(t *testing.T) {
	for _, busyFor := range []time.Duration{50 * ms, second} {
		w := newStalledWorld(t, 4)
		n := w.relays[0]
		payload, _ := w.batchOf(w.relays[1], w.makeUp(1, sound))
		n.busyUntil = w.now.Add(busyFor)
		n.pool.advance.beWary(w.now)
		var began, ended time.Time
		n.do(func() {
			n.pool.NextOpening(w.now, w.now, n.index)
			n.pool.Receive(w.now, 1, payload)
			if began, n.pool.Changed = w.now, func(now time.Time) { ended = now }; !n.pool.AwaitsChecks(w.now) {
				t.Fatal("it would leave the batch out")
			}
		})
		w.run(second / 2)
		if waited, want := ended.Sub(began), min(busyFor, n.pool.limits.timeout/4); waited < want || waited > want+5*ms || n.pool.AwaitsChecks(w.now) {
			t.Errorf("with checks that take %v, it waited %v", busyFor, waited)
		}
	}
}

func TestWithFewBatchersABlockCostsARelayFewMessages(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const relays, blocks = 150, 2
	w, requests, turn, messages := newWorld(t, relays), 0, 0, 0
	w.every(5*ms, 8*second, func() {
		turn++
		w.relays[w.network.Batchers()[turn%chain.BatcherCount]].submit(w.enclose(w.makeUpMany(uint64(turn%members), 2)...))
	})
	w.run(4 * second)
	w.countRequests(&requests)
	for _, n := range w.relays {
		n.sentMessages = 0
	}
	w.run(blocks * w.interval())
	for _, n := range w.relays {
		messages += n.sentMessages
	}
	w.run(3 * second)
	if w.expectWithin(w.interval()+slack+40*ms, w.transfers, inBlock); requests > 0 || messages/relays/blocks > 40 {
		t.Errorf("each sent %d for a block, and there were %d requests", messages/relays/blocks, requests)
	}
}

func TestARegionSharesItsForwardersOnlyWhileTheyHaveLittleToSend(t *testing.T) {
	w := newStalledWorld(t, 150)
	for size, want := range map[int]int{100 << 10: 1, 700 << 10: 2, 8 << 20: 4} {
		teams := map[int]bool{}
		for relay := 0; relay < len(w.relays); relay += 3 {
			routes := w.relays[relay].pool.routes
			routes.noteBlock([]*heldBatch{{Batch: &Batch{Batcher: 0, Size: size}}, {Batch: &Batch{Batcher: 1, Size: 8 << 20}}}, 2*second)
			teams[routes.team] = true
		}
		if len(teams) != want {
			t.Errorf("a region that batches %d KB has %d teams", size>>10, len(teams))
		}
	}
}
