package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// peersPerInquiry is how many peers are asked what they hold at each inquiryInterval. That goes round 200 relays in about three seconds.
// While that many can serve the most urgent request, a quarter as many are asked: each answer takes a peer that is voting a packet and a job.
const peersPerInquiry = 32

// A source is another relay that we may fetch from. Whether it can be reached at all is kept in Config.Health.
type source struct {
	peer     stake.Index
	holdings holdings
	attempts int
	// delivery is how long its answers have lately taken, queueing included.
	delivery  time.Duration
	restUntil time.Time
}

// expected returns how long one more answer is likely to take.
func (s *source) expected() time.Duration {
	expected := s.delivery * time.Duration(s.attempts+1)
	if s.holdings.behind {
		expected += behindHandicap
	}
	return expected
}

func (s *source) learn(took time.Duration) { s.delivery = (s.delivery + took) / 2 }

// refused notes that a source was busy or lacked what we asked for. It leaves the source alone for a while, and counts
// it as slower by that much. Otherwise a source that refuses quickly would always be asked first.
func (s *source) refused(now time.Time, rest time.Duration) {
	s.restUntil = now.Add(rest)
	s.slowBy(rest)
}

func (s *source) slowBy(more time.Duration) { s.delivery = min(s.delivery+more, answerLifetime) }

// sources are all the other relays, in a random order that differs from one validator to the next.
type sources struct {
	config *Config
	random *rand.Rand
	// inquiry makes the message that asks a peer what it holds, given what it last said.
	inquiry func(holdings) message
	all     []*source
	byPeer  map[stake.Index]*source
	// guests are peers that are no relays, but have shown that they keep a history: the archives of validators that
	// have become leaves, or retired. Anyone can claim that, so guests are asked only for repairs, and only when no
	// relay is free to answer.
	guests      []*source
	nextInquiry int
	inquiredAt  time.Time
}

// follow replaces the list of relays, and returns the new ones. It keeps what it has learnt of the relays that stay,
// and keeps the others as guests.
func (s *sources) follow(relays []stake.Index) (added []*source) {
	before, known := s.byPeer, slices.Concat(s.all, s.guests)
	s.all, s.byPeer, s.nextInquiry = nil, map[stake.Index]*source{}, 0
	for _, i := range s.random.Perm(len(relays)) {
		peer := relays[i]
		if peer == s.config.Self && !s.config.StandsBy && !s.config.HasStandby {
			continue
		}
		each := before[peer]
		if each == nil {
			each = &source{peer: peer, delivery: presumedDelivery + time.Duration(s.random.Int64N(int64(presumedDelivery)))}
			added = append(added, each)
		}
		s.all, s.byPeer[peer] = append(s.all, each), each
	}
	s.guests = slices.DeleteFunc(known, func(each *source) bool { return s.byPeer[each.peer] != nil })
	for _, guest := range s.guests {
		s.byPeer[guest.peer] = guest
	}
	return added
}

// welcome adds a peer as a guest, if it is not a source yet. It is called for a peer that has sent us a request, which
// shows that the peer keeps a ledger too.
func (s *sources) welcome(peer stake.Index) {
	if s.byPeer[peer] == nil {
		s.byPeer[peer] = &source{peer: peer, delivery: presumedDelivery}
		s.guests = append(s.guests, s.byPeer[peer])
		s.inquire(s.byPeer[peer])
	}
}

// invite asks a few of the given retired validators what they hold. Most of those are switched off for good, so it
// doesn't ask all at once.
func (s *sources) invite(peers []stake.Index) {
	for _, i := range s.random.Perm(len(peers))[:min(len(peers), peersPerInquiry)] {
		if known := s.byPeer[peers[i]]; known != nil {
			s.inquire(known)
		} else {
			s.welcome(peers[i])
		}
	}
}

func (s *sources) inquire(of *source) {
	s.config.Peers.Send(of.peer, s.inquiry(of.holdings).encode())
}

func (s *sources) inquireIfDue(now time.Time, wanted func(holdings) bool) {
	if now.Sub(s.inquiredAt) < inquiryInterval {
		return
	}
	count, able := peersPerInquiry, 0
	for _, each := range s.all {
		if wanted(each.holdings) && !each.holdings.behind {
			able++
		}
	}
	if able >= peersPerInquiry {
		count /= 4
	}
	for range min(count, len(s.all)) {
		s.inquire(s.all[s.nextInquiry])
		s.nextInquiry = (s.nextInquiry + 1) % len(s.all)
	}
	s.inquiredAt = now
}

// free returns the sources that can be asked now. That includes a source that the health view has backed off, since it
// may be the only one. If it has failed at catching up, it looks slow, and so is asked last anyway.
func (s *sources) free(now time.Time, among []*source) (free []*source) {
	for _, each := range among {
		if each.holdings != (holdings{}) && !now.Before(each.restUntil) && s.config.Health.State(each.peer, now).Reachable() {
			free = append(free, each)
		}
	}
	return free
}

// wakeAt returns when peers are next to be asked what they hold, or when a source that was left alone may be asked
// again, whichever is first.
func (s *sources) wakeAt(now time.Time) time.Time {
	at := s.inquiredAt.Add(inquiryInterval)
	for _, each := range s.all {
		if each.restUntil.After(now) {
			at = timer.FirstDeadline(at, each.restUntil)
		}
	}
	return at
}

// claim reports whether any source says that it has something.
func (s *sources) claim(wanted func(holdings) bool) bool {
	return slices.ContainsFunc(s.all, func(each *source) bool { return wanted(each.holdings) })
}

// newestCheckpoint returns the highest that any source offers, or 0.
func (s *sources) newestCheckpoint() (height uint64) {
	for _, each := range s.all {
		height = max(height, each.holdings.checkpoint)
	}
	return height
}

// count returns how many sources say that they have something.
func (s *sources) count(wanted func(holdings) bool) (count int) {
	for _, each := range s.all {
		if wanted(each.holdings) {
			count++
		}
	}
	return count
}

func holdsBlock(height uint64) func(holdings) bool {
	return func(h holdings) bool {
		return h.oldest <= height && height <= h.newest && (height < h.gap.First || height > h.gap.Last)
	}
}

func offersCheckpoint(least uint64) func(holdings) bool {
	return func(h holdings) bool { return h.checkpoint >= least }
}
