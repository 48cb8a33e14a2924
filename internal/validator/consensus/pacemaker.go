package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/timer"
)

// height is the attempt to ratify a block on the tip.
//
// At a height of transfers, the first iterations open one after the other. When they
// have failed, the rest of the wave opens together: emergency mode. When that fails too,
// validators request the wave's empty emergency block, and a quorum of requests also
// starts the next wave. An iteration never closes, and the lowest wins, so opening one
// too early costs some traffic and nothing else.
//
// A closing height has only one possible block, and so no iterations and no timeouts.
type height struct {
	number    uint64
	enteredAt time.Time
	opening   time.Time

	wave uint32
	// request ended the last wave.
	request *chain.Certificate
	// open is the number of open iterations, and openedAt when it last grew.
	open      uint32
	openedAt  time.Time
	requested bool

	candidates offers
	validated  offers
	// emergencyAt is when a candidate of this wave's emergency mode was first found fit.
	emergencyAt time.Time
	// favourite is the block that the host has been asked to execute ahead of its certificate.
	favourite chain.Hash
	// vouched are the Execute statements signed here. The closing height starts a new list, so
	// a vote that was lost and forgotten long before its block won is signed again.
	vouched []chain.Statement

	proposedBelow       uint32
	ratified, announced ladder
	attested            chain.Hash
}

func (c *Core) newHeight(number uint64) *height {
	return &height{number: number, enteredAt: c.clock.Now, opening: c.clock.Now}
}

// moveToTip follows a new tip, which is higher or a lower iteration of the same height.
func (c *Core) moveToTip() {
	tip, left := c.forest.tip, c.height
	if tip.Height < left.number {
		left.ratified, left.announced = ladder{}, ladder{} // What was built on the old tip is dead.
		return
	}
	if winner := left.validated.find(tip.Block); winner != nil && winner.voted {
		c.timers.observeRound(c.clock.Now.Sub(winner.votedAt))
	}
	if !chain.IsClosing(left.number) {
		c.timers.observeHeight(c.network.IsEmergency(tip.Iteration), c.clock.Now.Sub(left.opening))
	}
	c.height = c.newHeight(tip.Height + 1)
	c.memory.forgetBelow(tip.Height)
	c.forest.executions = slices.DeleteFunc(c.forest.executions, func(old *chain.Certificate) bool { return old.Height <= tip.Height })
}

// nextSlot returns when the next block of transfers is due: one block interval after the
// time in the tip, which keeps all validators on one grid. A wrong clock, ours or the
// proposer's, can move that by one interval at most.
func (c *Core) nextSlot() time.Time {
	now, entered := c.clock.Now, c.height.enteredAt
	latest := entered.Add(c.timers.interval)
	tip := c.forest.tipBlock()
	if tip == nil {
		return latest
	}
	// Going through now keeps its monotonic reading, if it has one.
	slot := now.Add(time.UnixMilli(int64(tip.Time)).Add(c.timers.interval).Sub(now))
	return timer.Later(entered, timer.Earlier(slot, latest))
}

func (c *Core) schedule() {
	h := c.height
	h.opening = c.nextSlot()
	// If the closing block gets no seal, desks are waiting for another height to make their
	// transfers final. Hurrying makes an attack on the seal cheap to sit out.
	if c.forest.sealedHeight()+1 < h.number {
		h.opening = timer.Earlier(h.opening, h.enteredAt.Add(c.timers.timeout))
	}
}

func (c *Core) openIterations() {
	h := c.height
	if chain.IsClosing(h.number) {
		return
	}
	if h.open == 0 {
		c.schedule()
		if !c.clock.Due(h.opening) {
			return
		}
		c.openNext()
	}
	for !c.inEmergencyMode() {
		if c.isRatifying() || !c.hasFailed(h.open-1) {
			return
		}
		c.openNext()
	}
	// No hint shortens this wait, or a liar could have every height end empty. Each wave is
	// longer than the last, since stake that requests but never ratifies could otherwise
	// have them follow one another for ever, each leaving blocks to remember.
	if !h.requested && !c.isRatifying() && c.clock.Due(h.openedAt.Add(c.timers.requestWait()*time.Duration(h.wave+1))) {
		h.requested = c.vote(chain.RequestFor(h.number, h.open))
	}
}

func (c *Core) inEmergencyMode() bool {
	return c.height.open == c.network.EmergencyIteration(c.height.wave)
}

func (c *Core) openNext() {
	h := c.height
	h.open, h.openedAt = h.open+1, c.clock.Now
	if h.open > c.network.Parameters.SequentialIterations {
		h.open = c.network.EmergencyIteration(h.wave)
	}
}

// isRatifying gives a block that has been validated one more timeout, to be ratified in.
func (c *Core) isRatifying() bool {
	return !c.clock.Due(timer.Later(c.height.ratified.at, c.height.announced.at).Add(c.timers.timeout))
}

// hasFailed reports whether to give up on the iteration that opened last. A relay need not
// sit out the timeout if its candidate is unfit or its proposer absent. A leaf can't tell,
// and needn't: it validates whatever its uplinks show it.
func (c *Core) hasFailed(iteration uint32) bool {
	h := c.height
	if c.clock.Due(h.openedAt.Add(c.timers.timeout)) {
		return true
	}
	if !c.relay || !c.network.Parameters.RollCall || !c.network.IsSequential(iteration) {
		return false
	}
	if candidates := h.candidates.at(iteration); len(candidates) > 0 {
		return candidates[0].refused
	}
	return c.hints.SkipProposer(h.number, iteration) || c.clock.Due(h.openedAt.Add(c.timers.proposerWait()))
}

// adoptRequest ends a wave. The next opens only after the emergency block has had
// its chance, which it misses if validators are split between parents.
func (c *Core) adoptRequest(request *chain.Certificate) {
	h, now := c.height, c.clock.Now
	h.request, h.wave, h.requested = request, c.network.Wave(request.Iteration)+1, false
	h.open, h.openedAt, h.opening = request.Iteration+1, now, timer.Earlier(h.opening, now)
	h.candidates, h.emergencyAt = nil, time.Time{}
}

// A ladder orders a height's validated blocks, so that usually just one is ratified. A
// relay takes the first that it can, a lower one whenever it turns up, a higher one only
// if the last has led nowhere, and an emergency block whatever else it has seen.
//
// Leaves take them all. No block is ratified without honest relays, and a leaf that held
// back could be made to by a faulty uplink that showed it a block kept from the others.
type ladder struct {
	lowest uint32
	at     time.Time
}

func (c *Core) mayClimb(l ladder, iteration uint32) bool {
	return !c.relay || l.at.IsZero() || iteration < l.lowest || c.network.IsEmergency(iteration) || c.clock.Due(l.at.Add(c.timers.timeout))
}

func (c *Core) climb(l *ladder, iteration uint32) {
	if l.at.IsZero() || iteration < l.lowest {
		l.lowest = iteration
	}
	l.at = c.clock.Now
	c.clock.After(c.timers.timeout)
}
