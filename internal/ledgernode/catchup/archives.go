package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// archives is what a relay knows of the archives among its peers. A block that every relay has pruned before an archive has
// fetched it is gone for good. So an archive makes itself known whenever it asks a peer what it holds, and asks them all
// now and then. A relay puts off pruning what an archive still needs.
//
// Claims are only in memory, and an archive that has restarted too needs time to find what it lacks. So a relay that starts
// with blocks presumes that every archive needs them all. A claim runs out only while its archive is there to renew it.
//
// A peer's word is enough for that. Store.Spare bounds what a liar can make us keep.
type archives struct {
	*Service
	claims map[stake.Index]claim
	// reviewAt and announceAt are when those are next due.
	reviewAt, announceAt time.Time
}

func newArchives(s *Service) archives {
	a := archives{Service: s, claims: map[stake.Index]claim{}}
	if oldest := s.Store.Oldest(); oldest <= s.Store.Height() {
		// The table doesn't name volunteers, so any relay may be one.
		for _, archive := range s.Network.Relays() {
			a.claims[archive] = claim{from: oldest}
		}
		s.Store.Spare(oldest)
	}
	return a
}

// A claim is an archive's word that it needs our blocks from a height on.
type claim struct {
	from uint64
	at   time.Time
}

// inquiry makes the message that asks a peer what it holds.
func (s *Service) inquiry(theirs holdings) message {
	query := message{kind: askHoldings, patient: s.Archive, bucket: s.Store.Bucket()}
	if !s.Archive {
		return query
	}
	if s.inventory.lacks {
		query.count = 1
	}
	needed := s.repairs.lacking
	if s.session != nil {
		needed = append(slices.Clip(needed), store.Gap{First: s.session.from + 1, Last: store.EndOfTime})
	}
	for _, gap := range needed {
		if from := max(gap.First, theirs.oldest); from <= gap.Last {
			query.height = min(cmp.Or(query.height, from), from)
		}
	}
	return query
}

func (a *archives) hear(now time.Time, from stake.Index, request message) {
	if request.kind != askHoldings || !request.patient || !a.MayRead(from) || from == a.Self {
		return
	}
	if a.challenger.audit.Claimed(now, from, request.bucket); request.count > 0 {
		a.challenger.audit.Disclaimed(from)
	}
	if request.height > 0 {
		a.claims[from] = claim{request.height, now}
		a.spare(now)
	}
}

func (a *archives) spare(now time.Time) {
	for archive, c := range a.claims {
		if isAway := archive != a.Self && a.MayRead(archive) && a.Health.State(archive, now) == health.Broken; isAway || c.at.IsZero() {
			a.claims[archive] = claim{c.from, now}
		}
	}
	maps.DeleteFunc(a.claims, func(_ stake.Index, c claim) bool { return now.Sub(c.at) > claimLifetime })
	var lowest uint64
	for _, c := range a.claims {
		lowest = min(cmp.Or(lowest, c.from), c.from)
	}
	a.Store.Spare(lowest)
}

// advance needs no deadline of its own, since repairs have Tick called every second.
func (a *archives) advance(now time.Time) {
	if now.Before(a.reviewAt) {
		return
	}
	a.reviewAt = now.Add(scrubInterval)
	a.spare(now)
	if a.Archive && !now.Before(a.announceAt) {
		a.announceAt = now.Add(announceInterval)
		for _, each := range a.fetcher.all {
			a.fetcher.inquire(each)
		}
	}
	a.challenger.advance(now)
}
