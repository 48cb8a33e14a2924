package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The signing rules would let a validator vote on every block of a height. But each block costs the whole network a
// round of votes, and two blocks that are both ratified can spoil a seal. So blocks take turns: the best block has a
// timeout to itself, and only if it fails are others voted on. Relays decide whose turn it is.
//
// Leaves take no turns, and vote on all that they are shown. That does no harm, since no block is ratified without
// honest relays. And if leaves did take turns, a faulty uplink could make a leaf hold back its vote, by showing it a
// block that was kept from everyone else.

// turns remembers the validated blocks of one height that have been chosen.
type turns struct {
	lowest uint32
	lastAt time.Time
}

func (t *turns) take(iteration uint32, now time.Time) {
	if t.lastAt.IsZero() {
		t.lowest = iteration
	}
	t.lowest, t.lastAt = min(t.lowest, iteration), now
}

// chooseCandidates backs the candidates whose turn it is. To back a candidate is to show it to its committee and vote
// on it. One candidate of each sequential iteration is backed. In emergency mode the lowest is backed, once any lower
// candidate would have arrived, and after waits.Favourite so are all the others: on a crowded machine, a few at a time.
func (c *Core) chooseCandidates() {
	h := c.height
	for _, candidate := range h.candidates {
		if candidate.chosen || candidate.refused || !c.buildsOnTip(candidate.Block) || slices.ContainsFunc(h.candidates.at(candidate.Iteration), isChosen) {
			continue
		}
		if c.isMisplaced(candidate) {
			candidate.refused = true
			c.clock.WakeAt(c.clock.Now) // The next iteration may open at once.
			continue
		}
		if !c.hints.Preselected() && !c.mayBack(candidate) {
			return
		}
		candidate.chosen, candidate.backedAt = true, c.clock.Now
		h.firstBackedAt = timer.FirstDeadline(h.firstBackedAt, c.clock.Now)
		c.notePause()
		c.effects.Backed = append(c.effects.Backed, candidate.candidate())
	}
}

func isTicketBelow(iteration uint32) func(*offer) bool {
	return func(o *offer) bool { return o.Ticket != nil && o.Iteration < iteration }
}

func isChosen(o *offer) bool { return o.chosen }

func (o *offer) candidate() *Candidate { return &Candidate{o.Block, o.proposal.Signature} }

func (c *Core) mayBack(candidate *offer) bool {
	h := c.height
	switch {
	case candidate.Iteration >= h.pacemaker.open || c.isRatifying():
		return false
	case c.mendsSplit(candidate):
		return true
	case c.hasFavouriteTicket(): // A sequential candidate that arrives this late waits too.
		behind := c.timeoutsBehind(isTicketBelow(candidate.Iteration))
		return c.clock.Due(h.ticketsBeginAt().Add(c.waits.Favourite(behind))) && !c.awaitsCheck()
	case candidate.Ticket == nil:
		return true
	}
	first := candidate.arrivedAt
	for _, other := range h.candidates {
		if other.Ticket != nil {
			first = timer.Earlier(first, other.arrivedAt)
		}
	}
	// A candidate from nearby comes as its turn begins, and a lower one from far away may still need its whole trip.
	turn := h.pacemaker.openedAt.Add(c.waits.Ticket(c.network.TicketRank(candidate.Iteration)))
	nearness := min(max(turn.Add(c.waits.NearTicket()).Sub(first), 0), c.waits.NearTicket())
	return c.clock.Due(first.Add(nearness + c.waits.LowestTicket()))
}

// mendsSplit reports whether a ticket's candidate is lower than those that this relay backs, which have had a round since
// its ledger node judged them. Other relays have then probably backed the lower one, and in an outage neither can win
// until one side gives way. Giving way any sooner could have both validated.
func (c *Core) mendsSplit(candidate *offer) bool {
	h := c.height
	lowest := slices.IndexFunc(h.candidates, func(o *offer) bool { return o.Ticket != nil && c.isBacked(o) })
	if lowest < 0 || candidate.Ticket == nil || h.candidates[lowest].Iteration < candidate.Iteration || !h.candidates[lowest].fit {
		return false
	}
	return c.clock.Due(timer.Later(h.candidates[lowest].backedAt, h.judgedAt).Add(c.waits.Round()))
}

// hasFavouriteTicket reports whether a candidate of emergency mode is backed, and not known to be unfit.
func (c *Core) hasFavouriteTicket() bool {
	return slices.ContainsFunc(c.height.candidates, func(o *offer) bool { return o.Ticket != nil && c.isBacked(o) })
}

func (c *Core) isBacked(o *offer) bool {
	return o.chosen && !o.refused && o.Parent == c.forest.TipHash()
}

// mayCheck reports whether to sign Check for a fit candidate now. A ledger node that is late judges several rivals at
// once, and if they all wait for it, its votes would validate them all. So its late verdicts take turns.
func (c *Core) mayCheck(candidate *offer) bool {
	return c.clock.Now.Sub(candidate.backedAt) < c.waits.Timeout() || c.clock.Due(c.height.checkedAt.Add(c.waits.Timeout()))
}

// isRatifying reports whether a validated block was chosen less than a timeout ago. That block will probably win.
func (c *Core) isRatifying() bool {
	return !c.clock.Due(c.height.ratifying.lastAt.Add(c.waits.Timeout()))
}

// chooseValidated picks the validated blocks whose turn it is.
func (c *Core) chooseValidated() {
	h := c.height
	for _, block := range h.validated {
		if !block.chosen && block.Parent == c.forest.TipHash() && (c.hints.Preselected() || c.mayRatify(block)) {
			block.chosen = true
			h.ratifying.take(block.Iteration, c.clock.Now)
			c.clock.After(c.waits.Timeout())
			c.effects.Validated = append(c.effects.Validated, Shown{block.Block, block.from})
		}
	}
}

// mayRatify reports whether a validated block may have its turn now. The first block of a height may, and so may a
// lower iteration or an emergency block. Any other block waits until the last that was chosen has had its timeout.
//
// The closing block of a lower iteration waits too. A validator that ratifies it can never seal the higher
// iteration's closing block, which is probably about to be ratified.
func (c *Core) mayRatify(block *offer) bool {
	overtakes := block.Iteration < c.height.ratifying.lowest || c.network.IsEmergency(block.Iteration)
	return overtakes && !chain.IsClosing(block.Height) || !c.isRatifying()
}
