package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A lot is the ballots that are checked together, with one pairing. maxLot of them take about 10 ms.
const maxLot = 128

// forwarding holds the ballots that a relay must get to the collectors: its own and its leaves'.
type forwarding struct {
	// queued lets each signer in once, even if its part is withdrawn and sent again.
	queued    stake.Set
	unchecked []Ballot
	checked   []Ballot
	// doubt is how many times the lot has been halved, to find a wrong signature.
	doubt int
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
	if ballot.Signer == r.self {
		r.forward(t, []Ballot{ballot})
		return
	}
	wait := r.gatherWait(t.statement)
	if len(t.unchecked) == 0 || r.clock.Now.Add(wait).Before(t.flushAt) {
		t.flushAt = r.clock.After(wait)
	}
	t.unchecked = append(t.unchecked, ballot)
}

// gatherWait is how long a leaf's vote for a statement waits for others to go with it.
func (r *Router) gatherWait(statement chain.Statement) time.Duration {
	switch {
	case statement.Kind == chain.Ready:
		return r.readyBundleWait()
	case !r.holdsUpDesks(statement):
		return r.lazyBundleWait()
	case statement.Height <= r.relay.wideThrough:
		return r.wideBundleWait()
	}
	return r.bundleWait()
}

// worthForwarding keeps made-up statements from costing a signature check or
// being sent to the collectors. It can change as blocks and certificates arrive.
func (r *Router) worthForwarding(statement chain.Statement) bool {
	return (r.core.Needs(statement) || isRollCall(statement) || statement.Kind == chain.Ready) && r.core.Knows(statement)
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
			r.send(&Votes{t.statement, slices.Clip(t.checked)}, r.collectors(t.statement)...)
		}
		if waiting && r.clock.Due(t.flushAt) && r.mayCheckLeaves() {
			liars = append(liars, r.flush(t)...)
		}
	}
	for _, liar := range liars {
		r.expel(liar.Signer)
	}
}

// awaitsCertificate reports whether a certificate of the statement is still of use. A committee's is
// not once another candidate has been validated.
func (r *Router) awaitsCertificate(statement chain.Statement) bool {
	return r.core.Needs(statement) && (statement.Kind != chain.Validate || !r.core.Attempt().Validated)
}

// holdsUpDesks reports whether receipts wait for a certificate of the statement. They don't wait for
// the attestation of a block of transfers, since its closing block's seal does as well.
func (r *Router) holdsUpDesks(statement chain.Statement) bool {
	return r.awaitsCertificate(statement) && (!statement.Kind.Attests() || chain.IsClosing(statement.Height))
}

// flush checks one lot of the waiting ballots, and sends it on or returns its one wrong ballot.
//
// Leaves are many and cheap, and each can cost a relay a failed check before it is banned.
// So a relay never searches for liars in one go. It halves the lot after a failure, doubles it
// after a success, and rests in between. The largest leaves go first, since a quorum needs them most.
func (r *Router) flush(t *tally) (wrong []Ballot) {
	slices.SortFunc(t.unchecked, func(a, b Ballot) int { return r.largestFirst(a.Signer, b.Signer) })
	lot := slices.Clone(t.unchecked[:min(len(t.unchecked), maxLot>>t.doubt)])
	signers, signatures := split(lot)
	switch {
	case t.network.Keys.VerifyEach(signers, t.network.Message(t.statement), signatures):
		t.unchecked, t.doubt = t.unchecked[len(lot):], max(0, t.doubt-1)
		r.forward(t, lot)
	case len(lot) == 1:
		t.unchecked, wrong = t.unchecked[1:], lot
		r.restFromLeaves()
	default:
		for maxLot>>t.doubt >= len(lot) {
			t.doubt++
		}
		r.restFromLeaves()
	}
	if len(t.unchecked) > 0 {
		r.clock.WakeAt(r.clock.Now)
	}
	return wrong
}

// forward sends ballots that are known to be right to the collectors.
func (r *Router) forward(t *tally, ballots []Ballot) {
	if len(t.checked) == 0 {
		t.widenAt = r.clock.After(r.collectorWait())
	}
	t.checked = append(t.checked, ballots...)
	r.send(&Votes{t.statement, ballots}, r.collectors(t.statement)...)
}

func (r *Router) mayCheckLeaves() bool { return r.clock.Due(r.relay.restUntil) }

func (r *Router) restFromLeaves() { r.relay.restUntil = r.clock.After(forgeryRest) }
