package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// Fifty large relays hold as much as 150 small ones, and every link fails as soon as it is made.
func TestThePoolStaysDrawnByStakeHoweverManyRelaysItHasTried(t *testing.T) {
	c, now := offlineClient(), time.Now()
	c.candidates = nil
	for _, weight := range slices.Concat(slices.Repeat([]float64{3}, 50), slices.Repeat([]float64{1}, 150)) {
		node := &candidate{weight: weight}
		node.drawTurn(c.random(), 0)
		c.candidates = append(c.candidates, node)
	}
	const draws = 4000
	large := 0
	for range draws {
		node := c.nextCandidate(now)
		for ; node == nil; node = c.nextCandidate(now) {
			now = now.Add(reviewInterval)
		}
		if node.weight > 1 {
			large++
		}
		c.take(node)
		c.drop(&link{node: node, hangUp: func() {}}, errReplaced, now)
	}
	if large < draws*45/100 || large > draws*55/100 {
		t.Errorf("half of the stake got %d of %d places", large, draws)
	}
}

func TestRelaysAreReplacedOnlyOnceABlockHasPassedMostOfThemOver(t *testing.T) {
	c, sent := offlineClient(), time.Now()
	c.crowdOfLinks(poolSize)
	c.candidates = append(c.candidates, &candidate{weight: 1})
	s := c.enqueue(t)
	for _, l := range c.links[1:] {
		l.hangUp = func() {}
		s.copies = append(s.copies, holding{link: l, sent: sent, spreadAt: sent})
	}
	now := sent.Add(modelInterval + modelDecision)
	c.advance(&receipt.Block{Height: 1, Time: uint64(sent.Add(modelInterval).UnixMilli())}, now)
	c.findPassedOver(now)
	c.replaceOne(now)
	if len(c.links) < poolSize {
		t.Fatal("a relay is replaced while its receipts may be on their way")
	}
	for _, l := range c.links {
		l.height = c.final
	}
	c.findPassedOver(now)
	c.replaceOne(now)
	if len(c.links) == poolSize {
		t.Error("the block had nothing for the desk, and no relay is replaced")
	}
}
