package catchup

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxAttempts bounds the answers that are expected at once, and maxPerSource each peer's share of them.
	maxAttempts, maxPerSource = 16, 4
	// maxOverdueAttempts is how many more attempts may be outstanding that are overdue. We no longer count on their
	// answers, but those may yet arrive.
	maxOverdueAttempts = 48
)

// A request is put to one peer after another until a peer gives a true answer, or the request is withdrawn.
type request struct {
	query message
	// rank orders the requests: the lowest is sent first.
	rank uint64
	// servedBy reports whether a peer with these holdings can answer the request.
	servedBy func(holdings) bool
	// check verifies an answer, off the loop. It returns what to do on the loop with a true answer. An error means that
	// the peer lied.
	check func(body []byte) (accept func(now time.Time), err error)
	cost  time.Duration // of check

	// overdueAt is when the request may be put to another peer.
	overdueAt time.Time
	// lackedUntil says for how long each peer that has lacked what a patient request wants is spared it.
	lackedUntil map[*source]time.Time
	// checking counts the answers that have come and are not yet dealt with. They are checked one at a time, since the
	// first usually ends the request. nextChecks start the checks of the others.
	checking   int
	nextChecks []func()
	// doubt is set once a true answer has come.
	doubt *doubt
	ended bool
}

// wasPut reports whether any peer has been asked.
func (r *request) wasPut() bool { return r.query.id != 0 }

// An attempt is a request that has been put to a peer, who has not replied.
type attempt struct {
	id      uint64
	request *request
	source  *source
	sentAt  time.Time
	// overdueAt is when the attempt stops counting towards maxAttempts. It still counts towards its peer's
	// maxPerSource, so a peer that is silent is soon asked nothing more.
	overdueAt time.Time
	// doubted is set once reviewOverdue has decided that this late request may be put to another peer.
	doubted bool
}

// fetcher shares requests out among the relays.
type fetcher struct {
	*Config
	sources
	table *stake.Table
	// changed is called once an answer has been accepted or refused.
	changed  func(now time.Time)
	requests []*request // by rank
	attempts []*attempt // oldest first
	nextID   uint64
	// delivery is how long answers have lately taken, from anyone.
	delivery time.Duration
	// newestAnswered is the time of sending of the newest request for a large answer that has been answered. probeAt is
	// the earliest time for the next probe. See reviewOverdue for both.
	newestAnswered, probeAt time.Time
	wakeAt                  time.Time
	// replies is for the log.
	replies replyCount
}

// A replyCount says how the attempts have ended since catching up began.
type replyCount struct{ answered, bytes, busy, unavailable, silent int }

// LogValue implements slog.LogValuer.
func (c replyCount) LogValue() slog.Value {
	return slog.GroupValue(slog.Int("answered", c.answered), slog.Int("bytes", c.bytes), slog.Int("busy", c.busy),
		slog.Int("unavailable", c.unavailable), slog.Int("silent", c.silent))
}

func newFetcher(config *Config, random *rand.Rand) *fetcher {
	f := &fetcher{Config: config, table: config.Network.Table, sources: sources{config: config, random: random}}
	f.follow(config.Network.Relays())
	// Ids start at a random number, so that a late answer to this node's previous process doesn't match a new request,
	// and get its honest sender banned. Id 0 is left for askHoldings.
	f.nextID = 1 + random.Uint64()/2
	return f
}

func (f *fetcher) add(r *request) *request {
	if r.query.patient {
		r.lackedUntil = map[*source]time.Time{}
	}
	after, _ := slices.BinarySearchFunc(f.requests, r.rank, func(other *request, rank uint64) int {
		return cmp.Or(cmp.Compare(other.rank, rank), -1)
	})
	f.requests = slices.Insert(f.requests, after, r)
	return r
}

// withdraw ends a request, which may be nil or have ended already.
func (f *fetcher) withdraw(r *request) {
	if r != nil && !r.ended {
		r.ended = true
		f.requests = slices.DeleteFunc(f.requests, func(other *request) bool { return other == r })
	}
}

// dispatch puts as many requests to peers as there is room for.
func (f *fetcher) dispatch(now time.Time) {
	for len(f.attempts) > 0 && now.Sub(f.attempts[0].sentAt) >= answerLifetime {
		f.Health.BackOff(f.attempts[0].source.peer, now)
		f.conclude(f.attempts[0]).learn(answerLifetime)
		f.replies.silent++
	}
	f.wakeAt = time.Time{}
	if len(f.requests) == 0 {
		return
	}
	f.inquireIfDue(now, f.requests[0].servedBy)
	f.reviewOverdue(now)
	free, guests, room := f.free(now, f.all), f.free(now, f.guests), f.room(now)
	for _, r := range f.requests {
		if room <= 0 {
			break
		}
		if r.doubt != nil {
			room -= f.askPanel(now, r)
		} else if r.checking == 0 && !now.Before(r.overdueAt) && (f.attempt(now, r, free) || r.query.patient && f.attempt(now, r, guests)) {
			room--
		}
	}
	f.wakeAt = f.sources.wakeAt(now)
	for _, a := range f.attempts {
		if a.overdueAt.After(now) {
			f.wakeAt = timer.FirstDeadline(f.wakeAt, a.overdueAt)
		}
	}
}

// reviewOverdue decides which late requests for large answers may be put to a second peer. The fault may be this
// relay's own, if its link or processor is slow. All its answers are then late together, and repeating requests would
// make them later still. So such a request is repeated only if another, sent at least probeGap after it, has been
// answered. That puts the blame on the first request's peer. If no answers come at all, one request at a time is
// repeated as a probe, and the rest are given more time.
func (f *fetcher) reviewOverdue(now time.Time) {
	for _, a := range f.attempts {
		switch {
		case a.doubted || now.Before(a.overdueAt) || !a.request.query.kind.isLarge():
		case f.newestAnswered.Sub(a.sentAt) >= probeGap:
			a.doubted = true
		case now.Before(f.probeAt):
			f.setOverdue(a, f.probeAt)
		default:
			a.doubted, f.probeAt = true, now.Add(max(probeGap, f.delivery))
		}
	}
}

func (f *fetcher) setOverdue(a *attempt, at time.Time) {
	a.overdueAt = at
	if a.id == a.request.query.id {
		a.request.overdueAt = at
	}
}

// room returns how many more attempts may be made.
func (f *fetcher) room(now time.Time) int {
	expected := 0
	for _, a := range f.attempts {
		if now.Before(a.overdueAt) {
			expected++
		}
	}
	return min(maxAttempts-expected, maxAttempts+maxOverdueAttempts-len(f.attempts))
}

// attempt puts a request to the free peer that is likely to answer soonest, if any can.
func (f *fetcher) attempt(now time.Time, r *request, free []*source) bool {
	var best *source
	for _, s := range free {
		if s.attempts < maxPerSource && r.servedBy(s.holdings) && (best == nil || s.expected() < best.expected()) && !f.isAsked(s, r) && !now.Before(r.lackedUntil[s]) {
			best = s
		}
	}
	if best == nil {
		return false
	}
	r.query.id = f.nextID
	f.nextID++
	if !f.Peers.Send(best.peer, r.query.encode()) {
		best.holdings = holdings{} // So it is asked nothing more until it says again what it holds.
		return f.attempt(now, r, free)
	}
	r.overdueAt = now.Add(min(max(overdueFactor*f.delivery, minOverdue), maxOverdue))
	f.attempts = append(f.attempts, &attempt{id: r.query.id, request: r, source: best, sentAt: now, overdueAt: r.overdueAt})
	best.attempts++
	f.Health.Expect(best.peer, r.overdueAt)
	return true
}

func (f *fetcher) isAsked(s *source, r *request) bool {
	return s.attempts > 0 && slices.ContainsFunc(f.attempts, func(a *attempt) bool { return a.source == s && a.request == r })
}

// conclude forgets an attempt. If that was the newest attempt at its request, the request may be put to another peer at
// once.
func (f *fetcher) conclude(a *attempt) *source {
	f.attempts = slices.DeleteFunc(f.attempts, func(other *attempt) bool { return other == a })
	f.setOverdue(a, time.Time{})
	a.source.attempts--
	return a.source
}

func (f *fetcher) receive(now time.Time, from stake.Index, reply message) {
	s := f.byPeer[from]
	if s != nil && reply.kind == answered {
		s.holdings = reply.holdings
	}
	at := slices.IndexFunc(f.attempts, func(a *attempt) bool { return a.id == reply.id && a.source == s })
	if at < 0 {
		return
	}
	a := f.attempts[at]
	f.conclude(a)
	switch took := now.Sub(a.sentAt); reply.kind {
	case busy:
		s.refused(now, busyRest)
		f.replies.busy++
	case unavailable:
		if a.request.lackedUntil == nil {
			s.refused(now, unavailableRest)
		} else { // All may lack it. If all then rested, every other repair would get one answer a second.
			a.request.lackedUntil[s] = now.Add(unavailableRest)
			s.slowBy(unavailableRest)
			if d := a.request.doubt; d != nil {
				d.panel = slices.DeleteFunc(d.panel, func(each *source) bool { return each == s })
			}
		}
		f.replies.unavailable++
	default:
		s.learn(took)
		f.replies.answered, f.replies.bytes = f.replies.answered+1, f.replies.bytes+len(reply.body)
		f.delivery += (took - f.delivery) / 8
		if a.request.query.kind.isLarge() {
			f.newestAnswered, f.probeAt = timer.Later(f.newestAnswered, a.sentAt), now.Add(max(probeGap, f.delivery))
		}
		f.check(a.request, s, reply.body)
	}
}

func (f *fetcher) check(r *request, from *source, body []byte) {
	if r.ended {
		return
	}
	if r.checking++; r.checking > 1 {
		r.nextChecks = append(r.nextChecks, func() { f.startCheck(r, from, body) })
	} else {
		f.startCheck(r, from, body)
	}
}

func (f *fetcher) startCheck(r *request, from *source, body []byte) {
	checked, query, network := answer{source: from}, r.query, f.Network
	var lie error
	f.Jobs.Start(job.Job{Lane: job.Check, Cost: r.cost, Work: func() error {
		if checked.accept, lie = r.check(body); lie == nil {
			checked.examine(network, query, body)
		}
		return nil
	}, Done: func(now time.Time) {
		r.checking--
		// The answer may be true. Consensus is still fetching the handovers that would show it, or our own block is false.
		if errors.Is(lie, chain.ErrUnknownElectorate) || errors.Is(lie, errEitherFalse) {
			from.refused(now, unavailableRest)
		} else if lie != nil {
			f.Peers.Ban(from.peer, "catch-up: "+lie.Error())
			f.link(from.peer, false)
		} else if !r.ended {
			f.consider(now, r, checked)
		}
		if len(r.nextChecks) > 0 && !r.ended {
			r.nextChecks[0]()
			r.nextChecks = r.nextChecks[1:]
		}
		f.changed(now)
	}})
}

// link is told when a connection is made or breaks. It asks a relay that has just been connected what it holds, so that
// this is known by the time it is needed. It stops waiting for the answers of a relay that is gone.
func (f *fetcher) link(peer stake.Index, up bool) {
	s := f.byPeer[peer]
	switch {
	case s == nil:
	case up:
		f.inquire(s)
	default:
		s.holdings = holdings{}
		for _, a := range slices.Clone(f.attempts) {
			if a.source == s {
				f.conclude(a)
			}
		}
	}
}
