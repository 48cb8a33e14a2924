package mempool

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A paused or partitioned peer closes no socket, so whoever depends on a peer
// pings it along with the work. One that owes a pong for longer than its round
// trips explain is silent, until it answers any recent ping. One that answers
// but doesn't do the work is shunned, for longer each time.
const (
	// probeGap spaces out the pings that go with offers.
	probeGap = 50 * time.Millisecond
	// reprobeGap spaces out the pings to silent peers and to spares.
	reprobeGap = time.Second
	// answerSlack is allowed on top of the slowest recent round trip.
	answerSlack = 120 * time.Millisecond
	// assumedRoundTrip stands in until one has been measured.
	assumedRoundTrip = 200 * time.Millisecond
	// maxRoundTrip is the longest that is believed. A later pong shows only
	// that one of the two was paused.
	maxRoundTrip = 2 * time.Second

	minShunning = 2 * time.Second
	maxShunning = time.Minute
)

// contact is what is known about one peer.
type contact struct {
	roundTrips [4]time.Duration // the newest first; zero where unmeasured
	probedAt   time.Time
	owesPong   bool
	silent     bool

	shunnedUntil time.Time
	shunning     time.Duration
	// withholdingUntil keeps it from being this leaf's feed.
	withholdingUntil time.Time

	// deliveredAt is when it last sent any batch.
	deliveredAt time.Time
	// answeredAt is when it last sent a batch that was asked of it.
	answeredAt time.Time
	// creditUntil is how long more of its answers may be taken to be on their way.
	creditUntil time.Time
	// inventoryAt is when its subscription was last answered with an inventory.
	inventoryAt time.Time
	// checkingBytes is what it sent that waits for a signature check.
	checkingBytes int
	// offered is what it wants batched, and waits behind the offer being checked.
	offered       [][]byte
	offeredBytes  int
	checkingOffer bool
	// allowance limits the batches that are served to it.
	allowance *rate.Limiter
}

func (s *state) contact(peer stake.Index) *contact {
	c := s.contacts[peer]
	if c == nil {
		c = new(contact)
		s.contacts[peer] = c
	}
	return c
}

// fastest is the best guess at the network's own round trip, or zero.
func (c *contact) fastest() time.Duration {
	fastest := c.roundTrips[0]
	for _, trip := range c.roundTrips {
		if trip > 0 {
			fastest = min(fastest, trip)
		}
	}
	return fastest
}

// patience is how long an answer may take.
func (c *contact) patience() time.Duration {
	if c.roundTrips[0] == 0 {
		return assumedRoundTrip + answerSlack
	}
	return slices.Max(c.roundTrips[:]) + answerSlack
}

// farthest is the longest round trip to any relay that answers, leaving out those
// measured only once, when the connection may have had to be made first.
func (s *state) farthest() (farthest time.Duration) {
	for peer, c := range s.contacts {
		if !c.silent && c.roundTrips[1] > 0 && s.Network.IsRelay(peer) {
			farthest = max(farthest, c.fastest())
		}
	}
	return farthest
}

func (s *state) silent(peer stake.Index) bool {
	c := s.contacts[peer]
	return c != nil && c.silent
}

// suspected reports whether a peer should be given no instructions.
func (s *state) suspected(peer stake.Index) bool {
	c := s.contacts[peer]
	return c != nil && (c.silent || s.now.Before(c.shunnedUntil))
}

// probe pings a peer, unless it owes a pong or was pinged within the gap.
func (s *state) probe(peer stake.Index, gap time.Duration) {
	if peer == s.Self {
		return
	}
	c := s.contact(peer)
	if c.owesPong || s.now.Sub(c.probedAt) < gap {
		return
	}
	c.probedAt, c.owesPong = s.now, true
	s.send(peer, message{kind: kindPing, number: uint64(s.now.Sub(s.born))})
	s.wakeAt(s.now.Add(c.patience()))
}

// probeSpares pings the first few of the candidates that are not known to be
// silent. Outages take many at once, and this way they all time out together.
func (s *state) probeSpares(candidates []stake.Index, count int) {
	for _, peer := range candidates {
		if count > 0 && !s.silent(peer) {
			s.probe(peer, assumedRoundTrip)
			count--
		}
	}
}

func (s *state) receivePong(from stake.Index, number uint64) {
	c, sent := s.contacts[from], s.born.Add(time.Duration(number))
	trip := s.now.Sub(sent)
	if c == nil || trip < 0 || trip > maxRoundTrip {
		return
	}
	copy(c.roundTrips[1:], c.roundTrips[:])
	c.roundTrips[0] = max(trip, time.Microsecond)
	c.owesPong = c.owesPong && sent.Before(c.probedAt)
	if c.silent {
		c.silent = false
		s.chooseFeed()
	}
}

func (s *state) judgeProbes() {
	var overdue []stake.Index
	for peer, c := range s.contacts {
		if s.isOverdue(c) {
			overdue = append(overdue, peer)
		}
	}
	s.silence(overdue...)
}

// isOverdue allows for a pong that waits behind batches. Giving up on a batcher that
// is still delivering would have everything batched twice, just when the network is congested.
func (s *state) isOverdue(c *contact) bool {
	if !c.owesPong || !s.due(c.probedAt.Add(c.patience())) || !s.due(c.creditUntil) {
		return false
	}
	return s.due(c.deliveredAt.Add(c.patience())) || s.due(c.probedAt.Add(maxRoundTrip))
}

// silence gives up on peers, and takes elsewhere what was expected of them.
func (s *state) silence(peers ...stake.Index) {
	news := false
	for _, peer := range peers {
		c := s.contact(peer)
		news = news || !c.silent
		c.silent, c.owesPong = true, false
	}
	if news {
		s.Logger.Debug("peers fell silent on the batch channel", "peers", peers)
		s.chooseFeed()
		s.recallOffers()
		s.wakeAt(s.now) // for the fetches that were asked of them
	}
}

// shun suspects a peer that let instructions drop.
func (s *state) shun(peer stake.Index) {
	if peer == s.Self || s.suspected(peer) {
		return
	}
	c := s.contact(peer)
	if s.now.Sub(c.shunnedUntil) > maxShunning {
		c.shunning = 0
	}
	c.shunning = min(max(2*c.shunning, minShunning), maxShunning)
	c.shunnedUntil = s.now.Add(c.shunning)
	s.Logger.Debug("peer left instructions unbatched", "peer", peer, "shunned_for", c.shunning)
}

func (s *state) linkChanged(peer stake.Index, up bool) {
	switch {
	case !up:
		delete(s.audience.subscribers, peer)
		if s.Network.IsRelay(peer) {
			s.contact(peer).creditUntil = time.Time{}
			s.silence(peer)
		}
	case s.silent(peer):
		s.probe(peer, 0)
	}
	if up && peer == s.feed.relay {
		s.renewFeed()
	}
}
