package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A batch that misses a block loses a whole pair, and a proposer may be the slowest relay of all. So a height's first proposer
// names batches in advance of its own checks. Every relay still checks them before it vouches, so that risks only a turn: if
// one is bad, the height goes on to the tickets, as under a faulty first proposer. If that one is skipped as absent, a ticket
// that comes within its time may do the same. Later tickets name only what they have checked.
//
// A faulty batcher could spoil every first turn like that. But all the relays see a candidate fail for its contents, and
// none then names anything in advance for wariness. So an attacker gains one turn in that time. An honest proposer that is
// cut off looks the same, so it is short.
const wariness = time.Minute

type advance struct {
	// endsAt is when the next height's first turn ends, as far as this relay may use it.
	endsAt, waryUntil time.Time
}

func (a *advance) isAllowed(now time.Time) bool {
	return now.Before(a.endsAt) && !now.Before(a.waryUntil)
}

func (a *advance) beWary(now time.Time) { a.waryUntil = now.Add(wariness) }

// isProposable reports whether this relay may name a batch that is in a lane.
func (p *Pool) isProposable(h *heldBatch) bool {
	return h.isChecked() || !h.isUnproven && p.advance.isAllowed(p.now)
}

// proposable returns the batches that this relay may name in the next block, as they came.
func (p *Pool) proposable() []*heldBatch {
	return slices.DeleteFunc(slices.Clone(p.shelf.inOrder), func(h *heldBatch) bool {
		return !p.lanes.holds(h) || !p.lanes.isDue(h.slot) || !p.isProposable(h)
	})
}

// reviewRivals takes a final block. Another candidate for its height may have named a batch that never came, since
// its proposer dropped it on finding it bad.
func (p *Pool) reviewRivals(final *chain.Block) {
	isAbsent := func(digest chain.Hash) bool {
		return p.shelf.byDigest[digest] == nil && !slices.Contains(final.Batches, digest)
	}
	for _, rival := range p.fetcher.blocksAbove(final.Height - 1) {
		if rival.Height == final.Height && slices.ContainsFunc(rival.Batches, isAbsent) {
			p.advance.beWary(p.now)
		}
	}
}

// AwaitsChecks reports whether the caller should put off Select, because over a twentieth of what waits would miss the block
// for lack of a check. A proposal may be a quarter of a timeout late for that, or more if it would be nearly empty: see warming.go.
func (p *Pool) AwaitsChecks(now time.Time) bool {
	p.now = now
	if p.checksAwaitedUntil = p.warmAt(); !p.checksAwaitedUntil.IsZero() {
		return true
	}
	p.checksAwaitedUntil = p.timetable.opening.Add(p.limits.timeout / 4)
	isDue := now.Before(p.checksAwaitedUntil) && !now.Before(p.timetable.opening.Add(-aimMargin))
	if !isDue || p.advance.isAllowed(now) || !p.isShortOfChecks() {
		p.checksAwaitedUntil = time.Time{}
	} else {
		p.checker.hurry()
	}
	return !p.checksAwaitedUntil.IsZero()
}

func (p *Pool) isShortOfChecks() bool { return 20*p.checker.uncheckedLoad() > p.lanes.load }
