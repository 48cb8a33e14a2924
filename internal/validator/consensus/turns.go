package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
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

// turns has the blocks of one height, and says whose turn it is.
type turns struct {
	*view
	pacemaker pacemaker

	candidates, validated offers
	early                 earlyClosing
	// ratifying spaces out the turns that validated blocks get.
	ratifying lastTurn
	// firstBackedAt is when a candidate was first backed, and judgedAt when the ledger node first judged one, or zero.
	firstBackedAt, judgedAt time.Time
	// checkedAt is when Check was last signed for a candidate.
	checkedAt time.Time
	// pause is the last time for which a crowded machine held the winners of tickets back.
	pause pause
}

func newTurns(v *view, opening time.Time) turns {
	return turns{view: v, pacemaker: pacemaker{clock: v.clock, waits: &v.waits, opening: opening}}
}

// lastTurn remembers the validated blocks of one height that have been chosen.
type lastTurn struct {
	lowest uint32
	lastAt time.Time
}

func (t *lastTurn) take(iteration uint32, now time.Time) {
	if t.lastAt.IsZero() {
		t.lowest = iteration
	}
	t.lowest, t.lastAt = min(t.lowest, iteration), now
}

// chooseCandidates backs the candidates whose turn it is. To back a candidate is to show it to its committee and vote
// on it. One candidate of each sequential iteration is backed. In emergency mode the lowest is backed, once any lower
// candidate would have arrived, and after waits.Favourite so are all the others: on a crowded machine, a few at a time.
// A misplaced candidate is refused.
func (t *turns) chooseCandidates(isMisplaced func(*offer) bool) (backed []*Candidate) {
	for _, candidate := range t.candidates {
		if candidate.chosen || candidate.refused || !t.buildsOnTip(candidate.Block) || slices.ContainsFunc(t.candidates.at(candidate.Iteration), isChosen) {
			continue
		}
		if isMisplaced(candidate) {
			candidate.refused = true
			t.clock.WakeAt(t.clock.Now) // The next iteration may open at once.
			continue
		}
		if !t.hints.Preselected() && !t.mayBack(candidate) {
			break
		}
		candidate.chosen, candidate.backedAt = true, t.clock.Now
		t.firstBackedAt = timer.FirstDeadline(t.firstBackedAt, t.clock.Now)
		t.notePause()
		backed = append(backed, candidate.candidate())
	}
	return backed
}

func isTicketBelow(iteration uint32) func(*offer) bool {
	return func(o *offer) bool { return o.Ticket != nil && o.Iteration < iteration }
}

func isChosen(o *offer) bool { return o.chosen }

func (o *offer) candidate() *Candidate { return &Candidate{o.Block, o.proposal.Signature} }

func (t *turns) mayBack(candidate *offer) bool {
	switch {
	case candidate.Iteration >= t.pacemaker.open || t.isRatifying():
		return false
	case t.mendsSplit(candidate):
		return true
	case t.hasFavouriteTicket(): // A sequential candidate that arrives this late waits too.
		behind := t.timeoutsBehind(isTicketBelow(candidate.Iteration))
		return t.clock.Due(t.ticketsBeginAt().Add(t.waits.Favourite(behind))) && !t.awaitsCheck()
	case candidate.Ticket == nil:
		return true
	}
	first := candidate.arrivedAt
	for _, other := range t.candidates {
		if other.Ticket != nil {
			first = timer.Earlier(first, other.arrivedAt)
		}
	}
	// A candidate from nearby comes as its turn begins, and a lower one from far away may still need its whole trip.
	turn := t.pacemaker.openedAt.Add(t.waits.Ticket(t.network.TicketRank(candidate.Iteration)))
	nearness := min(max(turn.Add(t.waits.NearTicket()).Sub(first), 0), t.waits.NearTicket())
	return t.clock.Due(first.Add(nearness + t.waits.LowestTicket()))
}

// mendsSplit reports whether a ticket's candidate is lower than those that this relay backs, which have had a round since
// its ledger node judged them. Other relays have then probably backed the lower one, and in an outage neither can win
// until one side gives way. Giving way any sooner could have both validated.
func (t *turns) mendsSplit(candidate *offer) bool {
	lowest := slices.IndexFunc(t.candidates, func(o *offer) bool { return o.Ticket != nil && t.isBacked(o) })
	if lowest < 0 || candidate.Ticket == nil || t.candidates[lowest].Iteration < candidate.Iteration || !t.candidates[lowest].fit {
		return false
	}
	return t.clock.Due(timer.Later(t.candidates[lowest].backedAt, t.judgedAt).Add(t.waits.Round()))
}

// hasFavouriteTicket reports whether a candidate of emergency mode is backed, and not known to be unfit.
func (t *turns) hasFavouriteTicket() bool {
	return slices.ContainsFunc(t.candidates, func(o *offer) bool { return o.Ticket != nil && t.isBacked(o) })
}

func (t *turns) isBacked(o *offer) bool {
	return o.chosen && !o.refused && o.Parent == t.forest.TipHash()
}

// judge takes the ledger node's verdict on a candidate.
func (t *turns) judge(verdict link.Verdict) {
	if candidate := t.candidates.find(verdict.Candidate); candidate != nil {
		candidate.fit, candidate.refused = verdict.Fit, candidate.refused || !verdict.Fit
		t.judgedAt = timer.FirstDeadline(t.judgedAt, t.clock.Now)
	}
}

// mayCheck reports whether to sign Check for a fit candidate now. A ledger node that is late judges several rivals at
// once, and if they all wait for it, its votes would validate them all. So its late verdicts take turns.
func (t *turns) mayCheck(candidate *offer) bool {
	return t.clock.Now.Sub(candidate.backedAt) < t.waits.Timeout() || t.clock.Due(t.checkedAt.Add(t.waits.Timeout()))
}

// isRatifying reports whether a validated block was chosen less than a timeout ago. That block will probably win.
func (t *turns) isRatifying() bool {
	return !t.clock.Due(t.ratifying.lastAt.Add(t.waits.Timeout()))
}

// chooseValidated picks the validated blocks whose turn it is.
func (t *turns) chooseValidated() (chosen []Shown) {
	for _, block := range t.validated {
		if !block.chosen && block.Parent == t.forest.TipHash() && (t.hints.Preselected() || t.mayRatify(block) && !t.awaitsClosing(block)) {
			block.chosen = true
			t.ratifying.take(block.Iteration, t.clock.Now)
			t.clock.After(t.waits.Timeout())
			chosen = append(chosen, Shown{block.Block, block.from})
		}
	}
	return append(t.chooseClosing(), chosen...) // A leaf that has the closing block first signs only once.
}

// mayRatify reports whether a validated block may have its turn now. The first block of a height may, and so may a
// lower iteration or an emergency block. Any other block waits until the last that was chosen has had its timeout.
//
// The closing block of a lower iteration waits too. A validator that ratifies it can never seal the higher
// iteration's closing block, which is probably about to be ratified.
func (t *turns) mayRatify(block *offer) bool {
	overtakes := block.Iteration < t.ratifying.lowest || t.network.IsEmergency(block.Iteration)
	return overtakes && !chain.IsClosing(block.Height) || !t.isRatifying()
}
