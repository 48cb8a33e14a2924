package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A leaf takes all its batches from one relay, its feed. The relay says
// something at least every beatInterval, so that silence means failure, and
// answers each renewal with an inventory, from which the leaf repairs gaps.
const (
	// awayTime is how long a leaf stays with another feed before it tries its own again.
	awayTime     = 6 * time.Second
	beatInterval = 250 * time.Millisecond
	// After idleAfter without a batch there is nothing to miss, and beats slow
	// down so as not to wake 2,000 processes for nothing.
	idleAfter        = 2 * time.Second
	idleBeatInterval = 2 * time.Second
	// beatSlack is how late a feed may be.
	beatSlack = 200 * time.Millisecond

	renewInterval = 2 * time.Second
	leaseTime     = 5 * time.Second
	// inFlightTime is how long after feeding a batch a relay assumes that a
	// request for it has merely crossed it.
	inFlightTime = 250 * time.Millisecond
	// spareFeeds is how many relays a leaf probes when its feed fails.
	spareFeeds = 6
	// A relay feeds at most so many times an even share of the leaves, plus minAudience.
	audienceFactor = 4
	minAudience    = 16
	// likelyBatchers is how many times the number of batchers, counted from the
	// first relay, may find themselves batching after an outage.
	likelyBatchers = 3
	// minStrays is how many batches must come from others in a round before a
	// feed that brings fewer is judged to be cut off or withholding.
	minStrays = 8
)

// feed is a leaf's side. The relay's is in audience.go.
type feed struct {
	uplinks []stake.Index
	// candidates is every relay in order of preference, the uplinks first.
	candidates []stake.Index
	// home is the feed that this leaf has when all relays are up, and movedAt when it last changed feed.
	home    stake.Index
	movedAt time.Time

	relay    stake.Index // or nobody
	heard    time.Time
	deadline time.Time
	renewed  time.Time
	// fed and strays count this round's new batches, from the feed and from others.
	fed, strays int
}

func (f *feed) count(from stake.Index) {
	if from == f.relay {
		f.fed++
	} else {
		f.strays++
	}
}

// setUplinks puts likely batchers after other uplinks, since they have the most to send.
func (s *state) setUplinks(uplinks []stake.Index) {
	f := &s.feed
	if s.relay || f.candidates != nil && slices.Equal(uplinks, f.uplinks) {
		return
	}
	relays := s.Network.Relays()
	batchers := relays[:min(len(relays), likelyBatchers*int(s.Network.Parameters.Batchers))]
	rank := func(relay stake.Index) int {
		switch {
		case !slices.Contains(uplinks, relay):
			return 2
		case slices.Contains(batchers, relay):
			return 1
		}
		return 0
	}
	f.uplinks, f.candidates = slices.Clone(uplinks), s.Network.Uplinks(s.Self)
	f.home = f.candidates[max(0, slices.IndexFunc(f.candidates, func(relay stake.Index) bool { return !slices.Contains(batchers, relay) }))]
	slices.SortStableFunc(f.candidates, func(a, b stake.Index) int { return rank(a) - rank(b) })
	s.chooseFeed()
}

// chooseFeed stays with an uplink while it works, since every move costs copies.
func (s *state) chooseFeed() {
	f := &s.feed
	usable := func(relay stake.Index) bool {
		return !s.silent(relay) && !s.now.Before(s.contact(relay).withholdingUntil)
	}
	if len(f.uplinks) == 0 || s.behind {
		s.moveFeed(nobody)
		return
	}
	working := f.relay != nobody && usable(f.relay)
	if working && (f.relay == f.home || slices.Contains(f.uplinks, f.relay)) {
		return
	}
	best := slices.IndexFunc(f.candidates, usable)
	switch {
	case best >= 0 && (!working || slices.Contains(f.uplinks, f.candidates[best])):
		s.moveFeed(f.candidates[best])
	case best < 0 && f.relay == nobody:
		s.moveFeed(f.candidates[0])
	}
}

func (s *state) moveFeed(to stake.Index) {
	f := &s.feed
	if to == f.relay {
		return
	}
	if f.relay != nobody {
		s.send(f.relay, message{kind: kindUnsubscribe})
	}
	s.Logger.Debug("changing feed", "from", f.relay, "to", to)
	failed := f.relay != nobody && s.silent(f.relay)
	f.relay, f.movedAt, f.heard, f.fed, f.strays = to, s.now, time.Time{}, 0, 0
	if to == nobody {
		return
	}
	if failed {
		s.probeSpares(f.candidates, spareFeeds)
	}
	f.deadline = s.now.Add(s.contact(to).patience() + beatSlack)
	s.wakeAt(f.deadline)
	s.renewFeed()
}

// renewFeed also pings the silent uplinks, or the leaf would never return to them.
func (s *state) renewFeed() {
	f := &s.feed
	f.renewed = s.now
	renewal := message{kind: kindSubscribe}
	if s.proposal.near {
		renewal.number = 1
	}
	s.send(f.relay, renewal)
	s.askSignatures(s.shelf.pending...)
	s.wakeAt(s.now.Add(renewInterval))
	for _, uplink := range f.uplinks {
		if s.silent(uplink) {
			s.probe(uplink, reprobeGap)
		}
	}
}

// heardFeed takes the feed's word that it will speak again within a time.
func (s *state) heardFeed(from stake.Index, within time.Duration) {
	f := &s.feed
	if from == f.relay {
		s.contact(from).silent = false
		f.heard, f.deadline = s.now, s.now.Add(within+beatSlack)
		s.wakeAt(f.deadline)
	}
}

func (s *state) feedIsFlowing() bool {
	return s.feed.relay != nobody && s.now.Sub(s.feed.heard) < beatInterval
}

func (s *state) judgeFeed() {
	f := &s.feed
	if f.relay == nobody {
		return
	}
	if !s.silent(f.relay) && s.due(f.deadline) {
		s.silence(f.relay)
	}
	if s.due(f.renewed.Add(renewInterval)) && !s.returnHome() {
		s.renewFeed()
	}
}

// returnHome moves back once the home feed answers. Otherwise leaves would stay
// heaped on the relays that started first, or that outlasted an outage.
func (s *state) returnHome() bool {
	f := &s.feed
	home := s.contact(f.home)
	if f.relay == f.home || s.now.Sub(f.movedAt) < awayTime || s.now.Before(home.withholdingUntil) {
		return false
	}
	if home.silent || home.owesPong || s.now.Sub(home.probedAt) > 2*renewInterval {
		s.probe(f.home, reprobeGap)
		return false
	}
	s.moveFeed(f.home)
	return true
}

// reviewFeed leaves a feed that beats, but whose batches have to be fetched elsewhere.
func (s *state) reviewFeed() {
	f := &s.feed
	if f.relay != nobody && f.strays >= max(minStrays, f.fed) {
		s.contact(f.relay).withholdingUntil = s.now.Add(maxShunning)
	}
	f.fed, f.strays = 0, 0
	s.chooseFeed()
}
