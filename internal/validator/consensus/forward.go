package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// outbox holds the ballots that a relay must get to the collectors: its own and
// its leaves'.
type outbox struct {
	// queued lets each signer in once, even if its part is withdrawn and sent again.
	queued    stake.Set
	unchecked []Ballot
	checked   []Ballot
	// flushAt is when to check and send what is waiting. A short delay gathers
	// votes into one packet and one pairing check.
	flushAt time.Time
	// widenAt is when to stop relying on the first collectors.
	widenAt time.Time
	widened bool
}

func (c *Core) enqueue(t *tally, ballot Ballot) {
	if t.queued.Has(ballot.Signer) {
		return
	}
	t.queued.Add(ballot.Signer)
	wait := c.pace.bundleWait()
	switch {
	case ballot.Signer == c.self:
		wait = 0
	case !c.needs(t.statement):
		wait = c.pace.lateBundleWait()
	}
	if len(t.unchecked) == 0 || c.now.Add(wait).Before(t.flushAt) {
		t.flushAt = c.after(wait)
	}
	t.unchecked = append(t.unchecked, ballot)
}

// worthForwarding keeps made-up statements from costing a signature check or
// crowding the collectors. It can change as blocks and certificates arrive.
func (c *Core) worthForwarding(statement chain.Statement) bool {
	h := c.height
	switch statement.Kind {
	case chain.Validate:
		candidate := h.candidates.find(statement.Block)
		return c.needs(statement) && candidate != nil && statement == candidate.Statement(chain.Validate)
	case chain.Ratify:
		block := c.forest.blocks[statement.Block]
		return c.needs(statement) && block != nil && statement == block.Statement(chain.Ratify)
	case chain.Request:
		return statement == chain.RequestFor(h.number, c.network.EmergencyIteration(h.wave))
	}
	return c.forest.tip != nil && statement == c.forest.tip.As(statement.Kind)
}

func (c *Core) forwardVotes() {
	var liars []Ballot
	for _, t := range c.relay.tallies {
		waiting, overdue := len(t.unchecked) > 0, len(t.checked) > 0 && !t.widened && c.awaitsCertificate(t.statement)
		if !waiting && !overdue || !c.worthForwarding(t.statement) {
			continue
		}
		if overdue && c.due(t.widenAt) {
			t.widened = true
			c.relay.wideThrough = max(c.relay.wideThrough, t.statement.Height)
			c.send(&Votes{t.statement, slices.Clip(t.checked)}, c.collectors(t.statement.Height)...)
		}
		if waiting && c.due(t.flushAt) {
			liars = append(liars, c.flush(t)...)
		}
	}
	for _, liar := range liars {
		c.expel(liar.Signer)
	}
}

// awaitsCertificate leaves out the statements that have lost to another.
func (c *Core) awaitsCertificate(statement chain.Statement) bool {
	return c.needs(statement) && (statement.Kind != chain.Validate || len(c.height.validated) == 0)
}

// flush checks the waiting ballots, sends on the right ones and returns the wrong.
func (c *Core) flush(t *tally) (wrong []Ballot) {
	message := c.network.Message(t.statement)
	valid := func(ballots []Ballot) bool {
		signers, signatures := split(ballots)
		return len(ballots) == 1 && ballots[0].Signer == c.self || c.network.Keys.VerifyEach(signers, message, signatures)
	}
	ballots := t.unchecked
	if !valid(ballots) {
		wrong = bisect(ballots, valid)
		ballots = slices.DeleteFunc(slices.Clone(ballots), func(ballot Ballot) bool { return slices.Contains(wrong, ballot) })
	}
	if t.unchecked = nil; len(ballots) == 0 {
		return wrong
	}
	if len(t.checked) == 0 {
		t.widenAt = c.after(c.pace.answerWait())
	}
	t.checked = append(t.checked, ballots...)
	c.send(&Votes{t.statement, ballots}, c.collectors(t.statement.Height)...)
	return wrong
}
