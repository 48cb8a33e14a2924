package consensus

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// height is the attempt to ratify a block on the tip.
//
// Its first iterations open one after the other. When they have failed, the rest
// of the wave opens together: emergency mode. When that fails too, validators
// request the wave's empty emergency block, and a quorum of requests also starts
// the next wave. An iteration never closes, and the lowest wins, so opening one
// too early costs some traffic and nothing else.
type height struct {
	number    uint64
	enteredAt time.Time
	opening   time.Time
	// executedAt is when the tip's results were first there.
	executedAt time.Time

	wave uint32
	// request ended the last wave.
	request *chain.Certificate
	// open is the number of open iterations, and openedAt when it last grew.
	open      uint32
	openedAt  time.Time
	requested bool

	candidates offers
	validated  offers
	awaited    []awaited
	// emergency is the last emergency block built here, by iteration and parent.
	emergency struct {
		iteration uint32
		parent    chain.Hash
	}

	// On a relay, favourite is the candidate previewed last. On a leaf, previews
	// are what its previewer has sent.
	favourite *offer
	previewer *stake.Index
	previews  offers

	checkedIn           bool
	proposedBelow       uint32
	ratified, announced ladder
	attested            chain.Hash
	outlooks            map[stake.Index]uint32
	resendAt            time.Time
	resends             int
}

func (c *Core) newHeight(number uint64) *height {
	return &height{number: number, enteredAt: c.now, opening: c.now.Add(c.pace.interval), outlooks: map[stake.Index]uint32{}}
}

// moveToTip follows a new tip, which is higher or a lower iteration of the same height.
func (c *Core) moveToTip() {
	tip, left := c.forest.tip, c.height
	if tip.Height < left.number {
		left.ratified, left.announced = ladder{}, ladder{} // What was built on the old tip is dead.
		return
	}
	if winner := left.validated.find(tip.Block); winner != nil && winner.voted {
		c.pace.observe(c.now.Sub(winner.votedAt))
	}
	c.pace.observeHeight(c.network.IsEmergency(tip.Iteration), c.now.Sub(left.opening))
	c.height = c.newHeight(tip.Height + 1)
	c.memory.forgetBelow(tip.Height)
	if c.relay != nil {
		c.relay.enter(c.height.number)
	}
}

// schedule sets when the height opens: one block interval after the time in its
// parent, which keeps all validators on one grid. A wrong clock, ours or the
// proposer's, can move that by one interval at most.
func (c *Core) schedule() {
	h := c.height
	h.opening = h.enteredAt.Add(c.pace.interval)
	if parent := c.forest.tipBlock(); parent != nil {
		// Going through c.now keeps its monotonic reading, if it has one.
		slot := c.now.Add(time.UnixMilli(int64(parent.Time)).Add(c.pace.interval).Sub(c.now))
		h.opening = later(h.enteredAt, earlier(slot, h.opening))
	}
	// With two heights unsealed, transfers are overdue, and only another height
	// can make them final. Hurrying makes an attack on the seal cheap to sit out.
	if c.forest.sealedHeight()+2 < h.number {
		h.opening = earlier(h.opening, h.enteredAt.Add(c.pace.timeout))
	}
}

func (c *Core) openIterations() {
	h := c.height
	if h.executedAt.IsZero() {
		if _, executed := c.host.Results(c.forest.tipHash()); executed {
			h.executedAt = c.now
		}
	}
	if h.open == 0 {
		if c.schedule(); !c.due(h.opening) {
			return
		}
		c.openNext()
	}
	for h.open < c.network.EmergencyIteration(h.wave) {
		if !c.hasFailed(c.pace.timeout) {
			return
		}
		c.openNext()
	}
	// Each wave leaves blocks to remember, and stake that requests but never ratifies
	// could have them follow one another for ever. So each is longer than the last.
	if !h.requested && c.hasFailed(c.pace.requestWait()*time.Duration(h.wave+1)) && c.candidatesHadTheirChance() {
		h.requested = c.vote(chain.RequestFor(h.number, h.open))
	}
}

// candidatesHadTheirChance allows for a tip that was slow to execute. No block can be
// built on it before then, not even the empty one. But a tip that this validator can't
// execute at all mustn't keep it from the next wave.
func (c *Core) candidatesHadTheirChance() bool {
	h := c.height
	if c.due(h.opening.Add(c.pace.parameters.MaxIterationTimeout.Duration())) {
		return true
	}
	return !h.executedAt.IsZero() && c.due(h.executedAt.Add(min(h.executedAt.Sub(h.opening), c.pace.requestWait())))
}

func (c *Core) openNext() {
	h := c.height
	h.open, h.openedAt = h.open+1, c.now
	if h.open > c.network.Parameters.SequentialIterations {
		h.open = c.network.EmergencyIteration(h.wave)
	}
}

// hasFailed reports whether to give up on the iterations that are open. One that
// has been validated gets a timeout more, to be ratified in.
func (c *Core) hasFailed(wait time.Duration) bool {
	h := c.height
	if at := later(h.ratified.at, h.announced.at); !c.due(at.Add(c.pace.timeout)) {
		return false
	}
	return h.wave == 0 && c.hopeful() >= h.open || c.due(h.openedAt.Add(wait))
}

// adoptRequest ends a wave. The next opens only after the emergency block has had
// its chance, which it misses if validators are split between parents.
func (c *Core) adoptRequest(request *chain.Certificate) {
	h := c.height
	h.request, h.wave, h.requested = request, c.network.Wave(request.Iteration)+1, false
	h.open, h.openedAt, h.opening = request.Iteration+1, c.now, earlier(h.opening, c.now)
	h.candidates = nil
}

// A ladder orders a height's validated blocks. A validator takes the first that
// it can, a lower one whenever it turns up, a higher one only if the last has led
// nowhere, and an emergency block whatever else it has seen.
type ladder struct {
	lowest uint32
	at     time.Time
}

func (c *Core) mayClimb(l ladder, iteration uint32) bool {
	return l.at.IsZero() || iteration < l.lowest || c.network.IsEmergency(iteration) || c.due(l.at.Add(c.pace.timeout))
}

func (c *Core) climb(l *ladder, iteration uint32) {
	if l.at.IsZero() || iteration < l.lowest {
		l.lowest = iteration
	}
	l.at = c.now
	c.wakeAt(c.now.Add(c.pace.timeout))
}
