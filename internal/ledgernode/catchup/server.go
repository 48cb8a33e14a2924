package catchup

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// However many relays return at once, serving them must not delay this relay's votes. So it makes one answer at a time,
// and no more bytes a second than its budget. A few requests wait their turn, and the rest are told "busy" and go
// elsewhere. The next turn goes to the peer that has lately been served least, so a peer that asks without pause only
// delays itself.
const (
	// Each relay's budget, in bytes a second, is networkRate divided by the number of relays, but at least leastRate
	// and at most mostRate. It needs a limit because hundreds of relays that return together would take whatever is
	// offered, and a small machine that sends 12 MB a second has little time left for votes.
	networkRate, leastRate, mostRate = 640 << 20, 1 << 20, 16 << 20
	// requestCost is charged, as bytes, for the work of any request, however small its answer.
	requestCost = 32 << 10
	// rateForEachWaiting sets the length of the queue: one request for every 2 MiB a second of the budget, so 8 at 16
	// MiB a second. Answering all that wait then takes half a second at most.
	rateForEachWaiting = 2 << 20
	// fairShares says that a peer's fair share is an eighth of the budget. A peer that takes more moves to the back of
	// the queue.
	fairShares = 8
	// snapshotWeight makes a checkpoint's bytes count four times against a peer's fair share. That favours peers that
	// need only blocks. They are nearly done, and once they are, they vote and help to serve.
	snapshotWeight = 4
	// bulkDiscount divides what bulk requests cost the budget. Those who make them are few, and have hundreds of megabytes to fetch.
	bulkDiscount = 2
)

type server struct {
	*Config
	// rate is this server's budget, in bytes a second.
	rate    int
	waiting []queued
	serving bool
	// older counts the answers that wait for the bucket.
	older  int
	budget budget
	// usedUntil is, for each peer, when its fair share of the budget will have paid for what it was sent.
	usedUntil map[stake.Index]time.Time
	wakeAt    time.Time

	// inquirers are the peers that have asked for our holdings, and have yet to be answered. Answering them is cheap,
	// and is not charged to the budget, so that peers can still find a server that is busy.
	inquirers stake.Set
	reporting bool
	// These two are written on the loop, and read by the jobs that make answers.
	staged atomic.Pointer[staging]
	behind atomic.Bool
}

type queued struct {
	by stake.Index
	message
}

func newServer(config *Config) *server {
	return &server{Config: config, rate: mostRate, budget: newBudget(mostRate, burstTime), usedUntil: map[stake.Index]time.Time{}}
}

func (s *server) shareWith(relays int) {
	if rate := min(max(networkRate/max(relays, 1), leastRate), mostRate); rate != s.rate {
		s.rate, s.budget = rate, newBudget(rate, burstTime)
	}
}

func (s *server) staging() staging { return *cmp.Or(s.staged.Load(), new(staging)) }

func (s *server) receive(now time.Time, from stake.Index, request message) {
	// The peer is not banned for asking: it may have heard of a change of relays earlier or later than this relay has.
	if !s.MayRead(from) {
		s.Peers.Send(from, message{kind: unavailable, id: request.id}.encode())
		return
	}
	if request.kind == askHoldings {
		s.inquirers.Add(from)
		s.report()
		return
	}
	if s.needsBucket(request) {
		s.serveFromBucket(now, queued{from, request})
		return
	}
	s.waiting = append(s.waiting, queued{from, request})
	s.serveNext(now)
	if maxWaiting := max(s.rate/rateForEachWaiting, 1); len(s.waiting) > maxWaiting {
		s.sortWaiting()
		last := s.waiting[len(s.waiting)-1]
		s.waiting = s.waiting[:len(s.waiting)-1]
		s.Peers.Send(last.by, message{kind: busy, id: last.id}.encode())
	}
}

func (s *server) sortWaiting() {
	class := map[bool]int{false: 0, true: 1}
	slices.SortStableFunc(s.waiting, func(a, b queued) int {
		return cmp.Or(cmp.Compare(class[a.patient], class[b.patient]), s.usedUntil[a.by].Compare(s.usedUntil[b.by]))
	})
}

func (s *server) serveNext(now time.Time) {
	s.wakeAt = time.Time{}
	if s.serving || len(s.waiting) == 0 {
		return
	}
	if s.budget.isSpent(now) {
		s.wakeAt = s.budget.freeAt
		return
	}
	s.sortWaiting()
	next := s.waiting[0]
	next.fromStandby = next.by == s.Self
	s.waiting, s.serving = slices.Delete(s.waiting, 0, 1), true
	var reply []byte
	s.Jobs.Start(job.Job{Lane: job.Serve, Cost: answerCost, Work: func() error {
		reply = s.reply(next.message).encode()
		return nil
	}, Done: func(now time.Time) {
		s.serving = false
		s.Peers.Send(next.by, reply)
		s.charge(now, next, len(reply))
		s.serveNext(now)
	}})
}

func (s *server) charge(now time.Time, served queued, bytes int) {
	if served.by == s.Self { // A standby needs every block, which at the usual price could take the whole budget.
		s.budget.charge(now, (bytes+requestCost)/(mostRate/s.rate))
	} else if served.bulk {
		s.budget.charge(now, bytes/bulkDiscount+requestCost)
	} else {
		s.budget.charge(now, bytes+requestCost)
	}
	price := time.Duration(bytes+requestCost) * time.Second / time.Duration(s.rate)
	if served.kind == askState {
		price *= snapshotWeight
	}
	s.usedUntil[served.by] = now.Add(min(max(s.usedUntil[served.by].Sub(now), 0)+fairShares*price, usageMemory))
}

// report sends our holdings to all the inquirers at once. It reads them in a job, because the store may be waiting for
// the disk.
func (s *server) report() {
	if s.reporting {
		return
	}
	s.reporting = true
	var reply []byte
	s.Jobs.Start(job.Job{Lane: job.Serve, Work: func() error {
		reply = s.reply(message{kind: askHoldings}).encode()
		return nil
	}, Done: func(time.Time) {
		for peer := range s.inquirers.All() {
			s.Peers.Send(peer, reply)
		}
		s.inquirers, s.reporting = stake.Set{}, false
	}})
}
