package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// offerGap is the least time between rounds of offers, and so the most that
	// an instruction waits to share a packet.
	offerGap = 4 * time.Millisecond
	// An offered item must be in a batch within these limits: see batchDeadline.
	minBatchDeadline = 500 * time.Millisecond
	maxBatchDeadline = 4 * time.Second
	// nearSlack is how much farther than the nearest batcher still counts as near.
	nearSlack = 10 * time.Millisecond
	// leastWindow is how many items may always be on their way to a batch: a second's
	// worth for a node that takes a third of the usual load.
	leastWindow = 1024
	// maxTries is how many batchers a relay tries before it batches an item itself.
	maxTries = 3
	// sparesPerBatcher says how many relays are probed when a batcher fails.
	sparesPerBatcher = 4
	// reminderRounds is how long an item's batch may go unnamed by any block
	// before the item is offered to someone else as well.
	reminderRounds = 2
)

// offerIfDue sends what is unsent, in one message to each target.
func (s *state) offerIfDue() {
	e := &s.entry
	if !s.hasUnsent() || !s.due(e.lastOffer.Add(offerGap)) {
		return
	}
	targets, offers := s.inTime(s.targets()), map[stake.Index][][]byte{}
	for ; len(e.unsent) > 0 && e.inFlight < e.window; e.unsent = e.unsent[1:] {
		if sub := e.unsent[0]; s.isUnsent(sub) && !s.holdBack(sub) {
			s.launch(sub, targets, offers)
		}
	}
	for sub := range s.takeTurns {
		s.launch(sub, targets, offers)
	}
	if e.lastOffer = s.now; len(e.unsent) == 0 {
		e.unsent = nil
	}
	s.sendOffers(offers)
	s.wakeAt(s.now.Add(minBatchDeadline))
}

func (s *state) hasUnsent() bool { return len(s.entry.unsent)+len(s.turns.heldBack) > 0 }

func (s *state) isUnsent(sub *submission) bool {
	return sub.batch == nil && sub.target == nobody && s.entry.outstanding[sub.key] == sub
}

// launch gives an item a place in the window, and in the offer to its target.
func (s *state) launch(sub *submission, targets []stake.Index, offers map[stake.Index][][]byte) {
	e := &s.entry
	sub.target = rendezvous(sub.route, targets)
	if s.relay && sub.tries >= maxTries {
		sub.target = s.Self
	}
	sub.tries, sub.offered = sub.tries+1, s.now
	e.inFlight++
	adjust(s.turns.inFlight, sub.sender, +1)
	e.offered = append(e.offered, offer{sub, sub.tries})
	offers[sub.target] = append(offers[sub.target], sub.item)
}

func (s *state) sendOffers(offers map[stake.Index][][]byte) {
	for target, items := range offers {
		if target == s.Self {
			for _, item := range items {
				s.collect(item)
			}
			continue
		}
		s.probe(target, probeGap)
		for len(items) > 0 {
			count := fitting(items)
			s.send(target, message{kind: kindOffer, items: items[:count]})
			items = items[count:]
		}
	}
}

// targets returns who may be offered items now: for a relay the batchers, and
// for a leaf one relay. It pings the silent ones that it passes over.
func (s *state) targets() (targets []stake.Index) {
	candidates, count := s.Network.Relays(), int(s.Network.Parameters.Batchers)
	if !s.relay {
		candidates, count = s.feed.candidates, 1
		if s.feed.relay != nobody && !s.suspected(s.feed.relay) {
			return []stake.Index{s.feed.relay}
		}
	}
	for _, relay := range candidates {
		if s.silent(relay) {
			s.probe(relay, reprobeGap)
		} else if !s.suspected(relay) {
			if targets = append(targets, relay); len(targets) == count {
				break
			}
		}
	}
	if len(targets) == 0 { // a leaf that suspects every relay
		targets = append(targets, candidates[s.random.IntN(len(candidates))])
	}
	return targets
}

// inTime leaves out, in the last moments before a height opens, the batchers that
// are too far off to make it. A copy that entered in another region may then be
// batched twice, which is harmless and concerns under one item in ten.
func (s *state) inTime(targets []stake.Index) []stake.Index {
	left := s.cutter.opening.Sub(s.now) - aimMargin
	if !s.relay || left < 0 {
		return targets
	}
	nearest := s.farthest()
	for _, target := range targets {
		nearest = min(nearest, s.timeToReach(target))
	}
	reach := max(left-s.farthest()/2-aimMargin, nearest+nearSlack)
	return slices.DeleteFunc(targets, func(target stake.Index) bool { return s.timeToReach(target) > reach })
}

// batchDeadline covers the way to a batcher, the wait for its cut and the way
// back. It stretches with the measured latency, or overload would cause
// resending and so more overload.
func (s *state) batchDeadline() time.Duration {
	deadline := max(minBatchDeadline, cutInterval+s.farthest()+answerSlack)
	if !s.relay {
		deadline *= 2 // two more hops, and the relay may have to try twice
	}
	return min(max(deadline, 2*s.entry.latency), maxBatchDeadline)
}

// judgeOffers shuns those who have let an offer go unbatched.
func (s *state) judgeOffers() {
	e := &s.entry
	if len(e.offered) == 0 {
		return
	}
	deadline, failed := s.batchDeadline(), false
	for len(e.offered) > 0 {
		oldest := e.offered[0]
		if oldest.open() {
			if !s.due(oldest.offered.Add(deadline)) {
				break
			}
			if s.overloaded(1) { // nobody can batch, through no fault of theirs
				s.wakeAt(s.now.Add(deadline))
				break
			}
			s.shun(oldest.target)
			s.queue(oldest.submission)
			failed = true
		}
		e.offered[0] = offer{}
		e.offered = e.offered[1:]
	}
	if failed {
		s.narrowWindow(deadline)
		s.recallOffers()
	}
}

// land frees an item's place in the window, and lets the next take it.
func (s *state) land(sub *submission) {
	e := &s.entry
	if sub.target == nobody {
		return
	}
	sub.target = nobody
	adjust(s.turns.inFlight, sub.sender, -1)
	if e.inFlight--; s.hasUnsent() {
		s.wakeAt(e.lastOffer.Add(offerGap))
	}
}

// widenWindow doubles the window with each round trip, as long as it is the limit
// and the batchers keep well within their deadline.
func (s *state) widenWindow(batched *submission) {
	e := &s.entry
	if 2*e.inFlight > e.window && s.now.Sub(batched.offered) < minBatchDeadline {
		e.window++
	}
}

func (s *state) narrowWindow(deadline time.Duration) {
	if e := &s.entry; s.now.Sub(e.narrowedAt) > deadline {
		e.window, e.narrowedAt = max(leastWindow, e.window/2), s.now
	}
}

// recallOffers takes back what was offered to peers now under suspicion.
func (s *state) recallOffers() {
	for _, o := range s.entry.offered {
		if o.open() && s.suspected(o.target) {
			s.queue(o.submission)
		}
	}
	if len(s.entry.unsent) == 0 {
		return
	}
	if s.relay {
		s.probeSpares(s.Network.Relays(), sparesPerBatcher*int(s.Network.Parameters.Batchers))
	} else {
		s.probeSpares(s.feed.candidates, spareFeeds)
	}
}

// remind offers to someone else the items whose batch no block has named lately.
// Perhaps it was shown to this node alone. If it wasn't, whoever gets the
// reminder has the batch too, and drops the copy.
func (s *state) remind() {
	var overdue [][]byte
	for _, h := range s.shelf.pending {
		if len(s.entry.outstanding) == 0 || s.shelf.round-max(h.round, h.namedRound) < reminderRounds {
			continue
		}
		for body := range h.items {
			if sub := s.entry.outstanding[s.hash(body)]; sub != nil && sub.batch == h {
				overdue = append(overdue, sub.item)
			}
		}
	}
	if len(overdue) == 0 {
		return
	}
	if others := slices.DeleteFunc(s.neighbours(), func(r stake.Index) bool { return r == s.feed.relay }); len(others) > 0 {
		s.sendOffers(map[stake.Index][][]byte{others[s.random.IntN(len(others))]: overdue})
	}
}
