package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// rollLifetime is the number of heights for which a roll is believed.
const rollLifetime = 4

// rollCall is how a relay knows that an iteration is hopeless before it has cost
// any time. Collectors report who attested the last height, and the next height's
// first proposers check in just before it opens, while the network is idle. So an
// outage costs a timeout only if it strikes in those last moments.
//
// All this is advice, unsigned and never a rule of validity. A lie can open an
// iteration early, or make us wait for the timeout.
type rollCall struct {
	roll     Roll
	checkIns map[CheckIn]bool
	// unreachable are the relays whose connection has broken, by the height at which it did.
	unreachable map[stake.Index]uint64
	// stuck lists those who have requested an emergency block that never came.
	stuck Roll
	// reported is the last height whose roll we sent, and outlook our last advice.
	reported uint64
	outlook  Outlook
}

func (c *Core) ownSequentialIterations() (iterations []uint32) {
	for iteration := range c.network.Parameters.SequentialIterations {
		if c.network.Proposer(c.height.number, iteration) == c.self {
			iterations = append(iterations, iteration)
		}
	}
	return iterations
}

// checkInCloses is when relays give up on a proposer that hasn't checked in:
// early enough for their advice to reach the leaves by the opening.
func (c *Core) checkInCloses() time.Time {
	return later(c.height.opening.Add(-c.pace.outlookLead()), c.height.enteredAt.Add(c.pace.proposerWait()))
}

// checkIn marks the last moment before the opening. A leaf expects advice from
// its uplinks after it, and a proposer that is ready says so.
func (c *Core) checkIn() {
	h := c.height
	if h.open == 0 {
		c.schedule()
	}
	if h.checkedIn || !c.due(c.checkInCloses().Add(-c.pace.checkInLead())) {
		return
	}
	if c.leaf != nil {
		c.expectAnswers(c.pace.outlookWait())
	}
	h.checkedIn = true
	if !c.admitted(h.number) || c.forest.behind() {
		return
	}
	for _, iteration := range c.ownSequentialIterations() {
		checkIn := &CheckIn{h.number, iteration}
		c.broadcast(checkIn)
		if c.relay != nil {
			c.relay.checkIns[*checkIn] = true
		}
	}
}

func (c *Core) receiveCheckIn(from stake.Index, checkIn *CheckIn) bool {
	if checkIn.Height < c.height.number || checkIn.Height > c.height.number+1 ||
		checkIn.Iteration >= c.network.Parameters.SequentialIterations || c.relay.checkIns[*checkIn] {
		return false
	}
	if !c.network.IsRelay(from) {
		if from != c.network.Proposer(checkIn.Height, checkIn.Iteration) {
			return false
		}
		c.broadcast(checkIn)
	}
	c.relay.checkIns[*checkIn] = true
	return true
}

func (c *Core) receiveRoll(from stake.Index, roll *Roll) bool {
	if !c.network.IsRelay(from) || !roll.Present.Within(c.network.Table.Len()) {
		return false
	}
	kept := &c.relay.roll
	if roll.Height == c.height.number {
		kept = &c.relay.stuck
	} else if roll.Height > c.height.number || !c.network.Table.IsQuorum(roll.Present) {
		return false
	}
	if roll.Height > kept.Height {
		*kept = Roll{Height: roll.Height}
	}
	if roll.Height == kept.Height {
		kept.Present.AddAll(roll.Present)
	}
	return true
}

func (c *Core) hasRoll() bool {
	return c.network.Parameters.RollCall && c.relay.roll.Present != nil && c.relay.roll.Height+rollLifetime >= c.height.number
}

func (c *Core) isAbsent(validator stake.Index) bool {
	return c.hasRoll() && !c.relay.roll.Present.Has(validator) || c.isUnreachable(validator)
}

// noteUnreachable ignores leaves, which come and go as they change uplinks.
func (c *Core) noteUnreachable(peer stake.Index) {
	if c.network.IsRelay(peer) {
		c.relay.unreachable[peer] = c.height.number
	}
}

// isUnreachable holds until the relay is heard from, or the roll has caught up.
func (c *Core) isUnreachable(validator stake.Index) bool {
	since, broken := c.relay.unreachable[validator]
	return broken && since+1 >= c.height.number
}

func (c *Core) newestRoll() Roll {
	if c.relay.stuck.Height == c.height.number {
		return c.relay.stuck
	}
	return c.relay.roll
}

func (c *Core) presentStake() uint64 { return c.network.Table.Sum(c.newestRoll().Present) }

// Roll returns a copy of the newest roll call. Only a relay has one.
func (c *Core) Roll() Roll {
	if c.relay == nil {
		return Roll{}
	}
	roll := c.newestRoll()
	return Roll{Height: roll.Height, Present: slices.Clone(roll.Present)}
}

// callRoll reports who attested the tip, once the late votes are in, and keeps
// the leaves' outlook current.
func (c *Core) callRoll() {
	r, h := c.relay, c.height
	if tip := c.forest.tip; tip != nil && r.reported < tip.Height && c.due(h.enteredAt.Add(c.pace.rollWait())) {
		r.reported = tip.Height
		kind := chain.Attest
		if tip.Iteration == 0 {
			kind = chain.Seal
		}
		if t := r.byStatement[tip.As(kind)]; t != nil && t.hasQuorum() {
			c.reportRoll(t)
		}
		c.expireSubscribers()
	}
	if h.wave == 0 && c.due(c.checkInCloses()) && (r.outlook.Height != h.number || r.outlook.Hopeful != c.hopeful()) {
		r.outlook = *c.currentOutlook()
		c.send(new(r.outlook), r.subscribers...)
	}
}

func (c *Core) reportRoll(t *tally) {
	roll := &Roll{Height: t.statement.Height, Present: slices.Clone(t.signers)}
	c.broadcast(roll)
	c.receiveRoll(c.self, roll)
}

func (c *Core) currentOutlook() *Outlook {
	return &Outlook{Height: c.height.number, Hopeful: c.hopeful(), Present: c.presentStake()}
}

func (c *Core) receiveOutlook(from stake.Index, outlook *Outlook) bool {
	if outlook.Height != c.height.number || !slices.Contains(c.leaf.relays, from) {
		return false
	}
	c.leaf.present = min(outlook.Present, c.network.Table.Total())
	c.height.outlooks[from] = outlook.Hopeful
	c.askForPreviews(from)
	c.expectAnswer(slices.Index(c.leaf.relays, from), c.pace.newsWait())
	return outlook.Hopeful > 0
}

// hopeful returns the lowest iteration of the first wave that may still succeed.
// A leaf believes what at least half of its uplinks say.
func (c *Core) hopeful() (iteration uint32) {
	switch {
	case !c.network.Parameters.RollCall:
	case c.relay != nil:
		for iteration < c.network.EmergencyIteration(0) && c.isHopeless(iteration) {
			iteration++
		}
	case len(c.height.outlooks) > 0:
		advice := slices.Sorted(maps.Values(c.height.outlooks))
		iteration = advice[len(advice)/2]
	}
	return iteration
}

func (c *Core) isHopeless(iteration uint32) bool {
	h := c.height
	sequential := iteration < c.network.Parameters.SequentialIterations
	candidates := h.candidates.at(iteration)
	switch {
	case sequential && iteration+1 < h.open, c.isBenched(iteration):
		return true
	case c.hasRoll() && !c.network.Committee(h.number, iteration).IsQuorum(c.relay.roll.Present):
		return true
	case len(candidates) > 0:
		return candidates[0].refused
	case iteration < h.open && c.due(h.openedAt.Add(c.pace.proposerWait())):
		return true
	case c.relay.checkIns[CheckIn{h.number, iteration}]:
		return c.isUnreachable(c.network.Proposer(h.number, iteration))
	}
	return c.isAbsent(c.network.Proposer(h.number, iteration)) || sequential && c.due(c.checkInCloses())
}
