package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/receipt"
)

// sendPeak has relays take 2 s of 15,000 instructions a second, and returns how many envelopes each got.
func (c *Client) sendPeak(now time.Time) map[*link]int {
	shares := map[*link]int{}
	for range 30 {
		s := &submission{items: slices.Repeat([]*item{new(item)}, largeEnvelope), outstanding: largeEnvelope, tail: &tail{works: true}}
		c.sendCopy(s, now)
		held := &s.copies[0]
		held.release(s)
		held.replicatedAt, held.link.unacknowledged, s.isReplicated = now, nil, true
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

func TestOnlyIfABlockCutsMostRelaysShortAreTheyExcused(t *testing.T) {
	for late, passedOver := range map[int]int{poolSize: 0, 4: 4} {
		c, began := clientInAPeak(), time.Now()
		c.sendPeak(began)
		made := began.Add(2600 * time.Millisecond)
		c.queue = slices.DeleteFunc(c.queue, func(s *submission) bool {
			held := s.copies[0]
			isIn := held.link.delivered == 0 || slices.Index(c.links, held.link) >= late
			held.link.delivered, held.link.height = 1, 1
			return isIn
		})
		now := made.Add(modelDecision)
		c.advance(&receipt.Block{Height: 1, Time: uint64(made.UnixMilli())}, now)
		c.findPassedOver(now)
		if got := count(c.links, func(l *link) bool { return l.passedOver }); got != passedOver {
			t.Errorf("the block lacks the last envelopes of %d relays, and %d are passed over", late, got)
		}
	}
}

func TestWhileMostRelaysAreFullOneBlockPassesNoneOver(t *testing.T) {
	c, now := clientInAPeak(), time.Now()
	c.sendPeak(now.Add(-modelInterval - modelDecision))
	c.advance(&receipt.Block{Height: 1, Time: uint64(now.Add(-modelDecision).UnixMilli())}, now)
	for full, l := range c.links {
		c.findPassedOver(now)
		if full > 0 && c.links[0].passedOver != (full <= poolSize/2) {
			t.Errorf("with %d full, it is passed over: %t", full, c.links[0].passedOver)
		}
		l.height = 1
		l.pressure.note(true, now)
	}
}
