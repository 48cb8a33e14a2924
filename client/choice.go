package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Relays are put in order by their burden, which adds what a relay is being sent to all that has lately been seen against
// it. New envelopes go to the first, which is the desk's home: a near batcher, for as long as that does well. What has to
// be sent again goes to a spare, which is a batcher elsewhere, so that one region's outage doesn't take both.
//
// A burden rules no relay out. After an outage most of the pool is under suspicion, and something must still be sent.

// entryRate is how many instructions a second a relay is sent before the client starts to use another too. Every relay
// that is in use sends batches, and each batch costs all relays a packet. But a relay sends each instruction about 17 times.
const entryRate = 600

// keylessWeight is how many instructions one counts for if the client has no key to dispatch it with. It can then go only in
// an express lane, which holds a few hundred for each block, so the client must turn to another relay much sooner.
const keylessWeight = 8

// weight is what a submission adds to its relay's burden, in instructions.
func (s *submission) weight() float64 {
	weight := len(s.items)
	for _, e := range s.envelopes {
		if e.dispatcher == nil {
			weight += (keylessWeight - 1) * e.count
		}
	}
	return float64(weight)
}

// What counts against a relay, in steps of entryRate.
const (
	// regionBurden is for being in the wrong region. It is lastCallBurden if the way there would cost the envelope its block.
	regionBurden, lastCallBurden = 2, 12
	// minorBurden is for each delayStep by which it has lately been late.
	minorBurden, delayStep = 1, 100 * time.Millisecond
	// majorBurden is for each recent fault, and for having just come back.
	majorBurden = 4
	// batchBurden is for making batches, if the relay is no batcher. Half of the copies after a miss count it against batchers.
	batchBurden = 5
	// trustBurden is for words that other relays bear out, and doubtBurden for words that they don't. Those may be the liars, so
	// it sends nobody away from the batchers. caughtBurden is for a word that no block has borne out either, and outweighs being
	// far or no batcher.
	trustBurden, doubtBurden, caughtBurden = -1, 4, 20
	// triedBurden is for having had the submission before, and outweighs all of those. unfitBurden is for not working at present.
	triedBurden, unfitBurden = 100, 1000
)

// choose picks the relay for one more copy of a submission, or returns nil if it had better wait.
func (c *Client) choose(s *submission, now time.Time) *link {
	fit := c.takers(s, now)
	if len(fit) == 0 || !c.uplink.hasRoom(c.links, now) {
		return nil
	}
	isFirst, isSeconder := s.tried.Len() == 0, s.lacksSeconder()
	if s.route.fixed && isFirst {
		if isCaught := func(l *link) bool { return l.node.record.isCaught(now) }; count(fit, isCaught) < len(fit) {
			fit = slices.DeleteFunc(fit, isCaught)
		}
		if count(fit, func(l *link) bool { return l.node.isBatcher }) > 2 {
			fit = slices.DeleteFunc(fit, func(l *link) bool { return !l.node.isBatcher })
		}
		return fit[s.route.slot%uint(len(fit))]
	} else if !isFirst { // Otherwise all that one relay loses would go to the same other.
		c.random().Shuffle(len(fit), func(i, j int) { fit[i], fit[j] = fit[j], fit[i] })
	}
	nearest, elsewhere := c.nearestTrip(), regionBurden
	if isFirst && c.cadence.blocks > 0 && c.cadence.gap() > time.Second && c.cadence.untilBlock(now) < c.lastCall()+farthestTrip/2 {
		elsewhere = lastCallBurden
	}
	burden := func(l *link) int {
		sum := min(l.burden(now), triedBurden/2)
		add := func(steps int, applies bool) {
			if applies {
				sum += steps
			}
		}
		add(elsewhere, l.shortestTrip <= nearest+nearMargin != isFirst)
		add(triedBurden, s.tried.Has(l.validator))
		add(batchBurden, !s.isReplicated && !l.node.isBatcher)
		add(batchBurden, s.extraCopies > 0 && s.extraCopies%2 == 0 && l.node.isBatcher) // All batchers may be liars: see lineUp.
		add(batchBurden, isSeconder && len(s.copies) == 1 && !l.node.isBatcher)         // It may have to make a batch.
		add(batchBurden, isSeconder && len(s.copies) == seconders && l.node.isBatcher)
		add(unfitBurden, !l.isFit(s.isTailed()))
		return sum
	}
	return slices.MinFunc(fit, func(a, b *link) int {
		if order := burden(a) - burden(b); order != 0 || !isFirst {
			return order
		}
		return cmp.Compare(a.node.lot, b.node.lot)
	})
}

// takers returns the relays that have room for a copy. One that is not fit is among them only if a block has missed the
// submission, or if the submission would otherwise be nowhere.
func (c *Client) takers(s *submission, now time.Time) []*link {
	isFit := func(l *link) bool { return l.isFit(s.isTailed()) && !l.isWitness() }
	anyWillDo := s.extraCopies > 0 || len(s.copies) == 0 && s.outstanding > 0 && !slices.ContainsFunc(c.links, isFit)
	room := s.roomForOpen(now)
	return slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool {
		return !l.hasRoom(s.isReplicated, s.isBulk(), now) || s.copyAt(l) != nil || !anyWillDo && !isFit(l) || room > 0 && l.inHand() >= room
	})
}

// anyRoom reports whether some relay could take a new submission. Those that are not fit count only if none is.
func (c *Client) anyRoom(isBulk bool, now time.Time) bool {
	isFit := func(l *link) bool { return l.isFit(true) && !l.isWitness() }
	anyWillDo := !slices.ContainsFunc(c.links, isFit)
	return c.uplink.hasRoom(c.links, now) && slices.ContainsFunc(c.links, func(l *link) bool { return l.hasRoom(false, isBulk, now) && (anyWillDo || isFit(l)) })
}

func (p *nodePool) nearestTrip() time.Duration {
	nearest := answerTimeout
	for _, l := range p.links {
		if l.serving {
			nearest = min(nearest, l.shortestTrip)
		}
	}
	return nearest
}

func (l *link) burden(now time.Time) int {
	burden := int(l.taken.at(now, time.Second)/entryRate) + minorBurden*int(l.lateness(now)/delayStep) + int(majorBurden*l.node.faults.at(now, faultMemory))
	burden += l.node.record.burden(now)
	if l.node.isReturning(now) || l.standIn {
		burden += majorBurden
	}
	return burden
}

// lateness is the longest that the relay has lately been late with an acknowledgement or a block, or is now.
func (l *link) lateness(now time.Time) time.Duration {
	longest := time.Duration(l.delay.at(now, delayMemory))
	if len(l.unacknowledged) > 0 {
		return max(longest, min(now.Sub(l.unacknowledged[0].sent)-l.shortestTrip, time.Second))
	}
	return longest
}

func (l *link) noteDelay(delay time.Duration, now time.Time) {
	l.delay = fading{max(l.delay.at(now, delayMemory), float64(min(delay, time.Second))), now}
}

func (n *candidate) suspect(now time.Time) { n.blame(1, now) }

// blame counts a share of a fault against a node. Of those within a second, only the first counts.
func (n *candidate) blame(share float64, now time.Time) {
	if now.Sub(n.faults.setAt) >= time.Second {
		n.faults.add(share, now, faultMemory)
	}
}

// A fading value falls to 1/e in the memory that it is read with.
type fading struct {
	value float64
	setAt time.Time
}

func (f fading) at(now time.Time, memory time.Duration) float64 {
	return f.value * math.Exp(-float64(now.Sub(f.setAt))/float64(memory))
}

func (f *fading) add(more float64, now time.Time, memory time.Duration) {
	*f = fading{f.at(now, memory) + more, now}
}
