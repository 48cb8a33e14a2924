package overlay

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

func (r *Router) enqueue(t *tally, ballot Ballot) {
	if t.queued.Has(ballot.Signer) {
		return
	}
	t.queued.Add(ballot.Signer)
	wait := r.bundleWait()
	switch {
	case ballot.Signer == r.self:
		wait = 0
	case !r.holdsUpDesks(t.statement):
		wait = r.lazyBundleWait()
	}
	if len(t.unchecked) == 0 || r.clock.Now.Add(wait).Before(t.flushAt) {
		t.flushAt = r.clock.After(wait)
	}
	t.unchecked = append(t.unchecked, ballot)
}

// worthForwarding keeps made-up statements from costing a signature check or
// crowding the collectors. It can change as blocks and certificates arrive.
func (r *Router) worthForwarding(statement chain.Statement) bool {
	return (r.core.Needs(statement) || isRollCall(statement)) && r.core.Knows(statement)
}

func (r *Router) forwardVotes() {
	var liars []Ballot
	for _, t := range r.relay.tallies {
		waiting, overdue := len(t.unchecked) > 0, len(t.checked) > 0 && !t.widened && r.holdsUpDesks(t.statement)
		if !waiting && !overdue || !r.worthForwarding(t.statement) {
			continue
		}
		if overdue && r.clock.Due(t.widenAt) {
			t.widened = true
			r.relay.wideThrough = max(r.relay.wideThrough, t.statement.Height+t.statement.Height%2)
			r.send(&Votes{t.statement, slices.Clip(t.checked)}, r.collectors(t.statement.Height)...)
		}
		if waiting && r.clock.Due(t.flushAt) {
			liars = append(liars, r.flush(t)...)
		}
	}
	for _, liar := range liars {
		r.expel(liar.Signer)
	}
}

// awaitsCertificate leaves out the statements that have lost to another.
func (r *Router) awaitsCertificate(statement chain.Statement) bool {
	return r.core.Needs(statement) && (statement.Kind != chain.Validate || !r.core.Attempt().Validated)
}

// holdsUpDesks leaves out the attestation of a block of transfers, which its closing block's seal overtakes.
func (r *Router) holdsUpDesks(statement chain.Statement) bool {
	return r.awaitsCertificate(statement) && (!statement.Kind.Attests() || chain.IsClosing(statement.Height))
}

// flush checks the waiting ballots, sends on the right ones and returns the wrong.
func (r *Router) flush(t *tally) (wrong []Ballot) {
	message := r.network.Message(t.statement)
	valid := func(ballots []Ballot) bool {
		signers, signatures := split(ballots)
		return len(ballots) == 1 && ballots[0].Signer == r.self || r.network.Keys.VerifyEach(signers, message, signatures)
	}
	ballots := t.unchecked
	if !valid(ballots) {
		wrong = bisect(ballots, valid)
		ballots = slices.DeleteFunc(slices.Clone(ballots), func(ballot Ballot) bool { return slices.Contains(wrong, ballot) })
	}
	t.unchecked = nil
	if len(ballots) == 0 {
		return wrong
	}
	if len(t.checked) == 0 {
		t.widenAt = r.clock.After(r.answerWait())
	}
	t.checked = append(t.checked, ballots...)
	r.send(&Votes{t.statement, ballots}, r.collectors(t.statement.Height)...)
	return wrong
}
