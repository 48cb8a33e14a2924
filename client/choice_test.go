package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// sendPeak has relays take 2 s of 15,000 instructions a second, and returns how many envelopes each got.
func (c *Client) sendPeak(now time.Time) map[*link]int {
	shares := map[*link]int{}
	for range 30 {
		s := &submission{items: slices.Repeat([]*item{new(item)}, largeEnvelope), outstanding: largeEnvelope, tail: &tail{works: true}}
		c.sendCopy(s, now)
		held := &s.copies[0]
		held.replicated, held.link.unacknowledged, held.link.unreplicated, s.isReplicated = true, nil, 0, true
		shares[held.link]++
		c.queue, now = append(c.queue, s), now.Add(time.Second/15)
	}
	return shares
}

func clientInAPeak() *Client {
	c := offlineClient()
	c.crowdOfLinks(poolSize)
	for _, l := range c.links {
		l.taking = true
	}
	return c
}

func TestAPeakGoesToSuspectRelaysRatherThanToTooFew(t *testing.T) {
	c, now := clientInAPeak(), time.Now()
	for _, l := range c.links[2:] {
		l.node.suspect(now)
	}
	if shares := c.sendPeak(now); shares[c.links[0]] > 10 || shares[c.links[0]] <= shares[c.links[2]] {
		t.Errorf("of 30 envelopes, a sound relay got %d, and a suspect %d", shares[c.links[0]], shares[c.links[2]])
	}
}

func TestAPeakAvoidsRelaysThatAreSlowOrHaveJustComeBack(t *testing.T) {
	c, now := clientInAPeak(), time.Now()
	c.links[0].noteDelay(700*time.Millisecond, now)
	c.links[1].node.awayAt = now
	c.links[2].node.suspect(now)
	shares := c.sendPeak(now)
	for number, l := range c.links[:3] {
		if shares[l] > 0 {
			t.Errorf("relay %d got %d envelopes", number, shares[l])
		}
	}
}

// Bug 1330: among 24 relays an express lane holds about 500 DVPs for each block.
func TestOnlyWhatHasNoDispatcherIsSpreadToFitTheExpressLanes(t *testing.T) {
	const perBlock, perEnvelope, lane = 3000, 10, 500
	mostAtOneRelay := func(dispatcher *instruction.Signer) (most int) {
		c, now, shares := clientInAPeak(), time.Now(), map[*link]int{}
		for range perBlock / perEnvelope {
			s := &submission{
				items: slices.Repeat([]*item{new(item)}, perEnvelope), outstanding: perEnvelope,
				envelopes: []*envelope{{count: perEnvelope, dispatcher: dispatcher}},
			}
			c.sendCopy(s, now)
			l := s.copies[0].link
			shares[l] += perEnvelope
			l.unacknowledged, most, now = nil, max(most, shares[l]), now.Add(modelInterval*perEnvelope/perBlock)
		}
		return most
	}
	if most := mostAtOneRelay(nil); most > lane {
		t.Errorf("without a key, one relay got %d instructions for a block", most)
	}
	if most := mostAtOneRelay(new(instruction.Signer)); most < perBlock/3 {
		t.Errorf("with a key, the home got only %d instructions for a block", most)
	}
}

func TestTheHomeIsANearBatcherAndTheSpareABatcherElsewhere(t *testing.T) {
	c, now := clientInAPeak(), time.Now()
	for i, l := range c.links {
		l.shortestTrip, l.node.isBatcher = time.Duration(i%2)*80*time.Millisecond, i >= poolSize/2
	}
	for range 20 {
		s := c.enqueue(t)
		c.sendCopy(s, now)
		c.sendCopy(s, now)
		if home, spare := s.copies[0].link, s.copies[1].link; home != c.links[poolSize/2] || !spare.node.isBatcher || spare.shortestTrip == 0 {
			t.Fatalf("it went to relay %d, and then to %d", home.validator, spare.validator)
		}
	}
	for _, l := range c.links[poolSize/2:] {
		l.working, l.taking = false, false
	}
	if l := c.choose(c.enqueue(t), now); l != c.links[0] {
		t.Errorf("with no batcher at work, it goes to %v", l)
	}
}

// This and the next are bug 1185.
func TestHalfOfTheCopiesAfterAMissGoToRelaysThatAreNoBatchers(t *testing.T) {
	for range 20 {
		c, now := clientInAPeak(), time.Now()
		for i, l := range c.links {
			l.node.isBatcher = i >= poolSize/4
		}
		s := c.enqueue(t)
		c.sendCopy(s, now)
		for s.isReplicated, s.extraCopies = true, copiesPerMiss; s.extraCopies > 0 && c.sendCopy(s, now); {
		}
		if others := count(s.copies, func(held relayCopy) bool { return !held.link.node.isBatcher }); others < copiesPerMiss/2 {
			t.Fatalf("only %d did", others)
		}
	}
}

func TestAQuarterOfThePoolStaysOutsideTheBatchersOfAFlatTable(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 2*chain.BatcherCount+2, allRelays)
		c := offlineClient()
		c.table = latestTable(must.Get(receipt.NewVerifier(network.Genesis)))
		c.candidates = c.table.rank(&Options{Nodes: nodesOf(network)}, c.random())
		for replaced := range 200 {
			if others := count(c.head(), func(n *candidate) bool { return !n.isBatcher }); others < poolSize/4 {
				t.Fatalf("after %d relays were replaced, it has only %d others", replaced, others)
			}
			c.moveBack(c.candidates[replaced%poolSize])
		}
	})
}

func TestNoScoreForbidsSending(t *testing.T) {
	c, now := clientInAPeak(), time.Now()
	for _, l := range c.links {
		l.responding, l.working, l.taking, l.node.faults = false, false, false, fading{1000, now}
	}
	s := c.enqueue(t)
	for range 10 {
		c.reviewSubmissions(now)
	}
	if len(s.copies) != 1 {
		t.Errorf("while no relay seems to work, it has %d copies", len(s.copies))
	}
}

func TestOnlyAtTheLastCallIsANearSuspectBetterThanAFarRelay(t *testing.T) {
	c, made := offlineClient(), time.UnixMilli(1_800_000_000_000)
	c.advance(&receipt.Block{Height: 1, Time: uint64(made.UnixMilli())}, made)
	c.links[0].node.suspect(made)
	c.links[1].shortestTrip = 160 * time.Millisecond
	for before, want := range map[time.Duration]*link{700: c.links[1], 200: c.links[0]} {
		if got := c.choose(c.enqueue(t), made.Add(modelInterval-before*time.Millisecond)); got != want {
			t.Errorf("%d ms before a block it goes to relay %d", before, got.validator)
		}
	}
}
