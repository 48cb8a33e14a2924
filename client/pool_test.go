package client

import (
	"io"
	"slices"
	"testing"
	"time"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// lineOf has a client choose among relays of the given stakes, and dial nobody.
func lineOf(weights []float64) *Client {
	c := offlineClient()
	c.links, c.candidates = nil, nil
	for _, weight := range weights {
		node := &candidate{weight: weight}
		node.drawTurn(c.random(), 0)
		c.candidates = append(c.candidates, node)
	}
	slices.SortFunc(c.candidates, byTurn)
	return c
}

func linkTo(node *candidate) *link {
	node.linked, node.failing = true, false
	return &link{node: node, hangUp: func() {}, serving: true, working: true, outgoing: make(chan outgoing, maxUnacknowledged)}
}

// Fifty large relays hold as much as 150 small ones, and every link is replaced as soon as it is made.
func TestThePoolStaysDrawnByStakeHoweverManyRelaysItHasTried(t *testing.T) {
	c, now := lineOf(slices.Concat(slices.Repeat([]float64{3}, 50), slices.Repeat([]float64{1}, 150))), time.Now()
	const draws = 16000
	large := 0
	for range draws {
		node := c.candidates[0]
		if node.weight > 1 {
			large++
		}
		c.replace(linkTo(node), now)
		node.failing = false
	}
	if large < draws*45/100 || large > draws*55/100 {
		t.Errorf("half of the stake got %d of %d places", large, draws)
	}
}

func TestARelayThatComesBackHasItsPlaceAgainAndItsStandInLeavesOnceIdle(t *testing.T) {
	c, now := lineOf(slices.Repeat([]float64{1}, 100)), time.Now()
	for _, node := range c.head() {
		c.links = append(c.links, linkTo(node))
	}
	before, failed := slices.Clone(c.head()), c.links[3].node
	c.drop(c.links[3], io.EOF, now)
	if head := c.head(); len(head) != poolSize+1 || !slices.Contains(head, failed) {
		t.Fatalf("with one relay down, %d are dialled", len(head))
	}
	standIn, s := linkTo(c.candidates[poolSize]), c.enqueue(t)
	s.copies = append(s.copies, relayCopy{link: standIn})
	c.links = append(c.links, standIn, linkTo(failed))
	c.fillPool(now)
	if !slices.Equal(c.head(), before) || standIn.dropped {
		t.Fatal("the pool is not what it was, or the stand-in has gone with a submission")
	}
	for range 100 {
		if c.choose(new(submission), now) == standIn {
			t.Fatal("the stand-in is given new work")
		}
	}
	s.copies = nil
	c.fillPool(now)
	if !standIn.dropped || standIn.node.failing {
		t.Error("the stand-in stays, or counts as having failed")
	}
}

func TestWhenAllOfThePoolFailsTheNextInLineAreDueAtOnce(t *testing.T) {
	c, now := lineOf(slices.Repeat([]float64{1}, 100)), time.Now()
	for _, node := range c.head() {
		c.drop(linkTo(node), io.EOF, now)
	}
	due := slices.DeleteFunc(slices.Clone(c.head()), func(n *candidate) bool { return n.redialAt.After(now) })
	if len(due) != poolSize {
		t.Errorf("%d are due", len(due))
	}
}

func TestRelaysAreReplacedOnlyOnceABlockHasPassedMostOfThemOver(t *testing.T) {
	c, sent := offlineClient(), time.Now()
	c.crowdOfLinks(poolSize)
	c.candidates = append(c.candidates, &candidate{weight: 1})
	s := c.enqueue(t)
	for _, l := range c.links[1:] {
		l.hangUp = func() {}
		s.copies = append(s.copies, relayCopy{link: l, sent: sent, replicated: true})
	}
	s.isReplicated = true
	now := sent.Add(modelInterval + modelDecision)
	c.advance(&receipt.Block{Height: 1, Time: uint64(sent.Add(modelInterval).UnixMilli())}, now)
	c.findMissed(now)
	c.replaceOne(now)
	if len(c.links) < poolSize {
		t.Fatal("a relay is replaced while its receipts may be on their way")
	}
	for _, l := range c.links {
		l.height = c.final
	}
	c.findMissed(now)
	c.replaceOne(now)
	if len(c.links) == poolSize {
		t.Error("the block had nothing for the desk, and no relay is replaced")
	}
}

func TestAClientWarnsIfBlocksComeAndNoReceiptDoes(t *testing.T) {
	c, began := offlineClient(), time.Now()
	c.enqueue(t)
	warnings := 0
	for after := time.Duration(0); after <= 2*droughtTime; after += time.Second {
		if c.cadence.learnedAt = began.Add(after); after == 0 {
			c.droughtSince = began
		}
		if c.reviewDrought(began.Add(after)) != nil {
			warnings++
		}
	}
	if stalled := c.reviewDrought(began.Add(time.Hour)); warnings != 2 || stalled != nil {
		t.Errorf("it gave %d warnings, and in a stall %v", warnings, stalled)
	}
}

func TestAClientThatHasBannedEveryRelayWarnsAndTriesThemAgain(t *testing.T) {
	banEveryRelay(t, 1)
}

func TestAClientThatHasBannedEveryRelayBeforeItsFirstBlockTriesThemAgainToo(t *testing.T) {
	banEveryRelay(t, 0)
}

func banEveryRelay(t *testing.T, final uint64) {
	c, began := offlineClient(), time.Now()
	c.final = final
	c.reviewIsolation(began)
	for _, l := range c.links {
		c.noteFailure(l, ErrForged, began)
	}
	c.links = nil
	for _, after := range []time.Duration{answerTimeout / 2, answerTimeout} {
		now := began.Add(after)
		if warned := c.reviewIsolation(now) != nil; warned != (after == answerTimeout) || c.candidates[0].redialAt.After(now) == warned {
			t.Errorf("after %v it has warned: %t, and will dial again in %v", after, warned, c.candidates[0].redialAt.Sub(now))
		}
	}
}

func TestAfterAPowerCutTheClientDoesNotConnectToEveryRelayThatReturns(t *testing.T) {
	c, now := lineOf(slices.Repeat([]float64{1}, 200)), time.Now()
	c.reviewedAt = now
	for _, node := range c.candidates {
		node.awayAt = now
	}
	if connected := len(c.head()); connected <= poolSize || connected > 2*poolSize {
		t.Errorf("it connects to %d", connected)
	}
}

func TestRelaysThatHaveFailedAreCalledAFewAtATimeWhileOthersServe(t *testing.T) {
	for serving, want := range map[int]int{0: 12, 2: servedHandshakes} {
		c, now := lineOf(slices.Repeat([]float64{1}, 12+serving)), time.Now()
		c.ctx, c.simulation = t.Context(), &Simulation{Dial: func(Node, SimulatedLink) SimulatedStream { return pausedRelay{} }}
		for place, node := range c.candidates {
			if node.failing = place >= serving; !node.failing {
				c.links = append(c.links, linkTo(node))
				c.links[place].responding = true
			}
		}
		c.fillPool(now)
		atOnce := len(c.links) - serving
		for range 100 {
			now = now.Add(reviewInterval)
			c.fillPool(now)
		}
		if called := len(c.links) - serving; called != want || serving > 0 && atOnce != 1 {
			t.Errorf("with %d serving, %d were called at once and %d in all", serving, atOnce, called)
		}
	}
}

type pausedRelay struct{}

func (pausedRelay) Send(*v1.SettleRequest) {}
func (pausedRelay) Close()                 {}
