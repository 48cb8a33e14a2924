package overlay

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
)

// rollLifetime is the number of heights for which a roll is believed.
const rollLifetime = 8

// rollCall is how a relay knows who is absent before that has cost any time. Collectors
// report who attested the last closing block, and the next proposers check in just before
// their height opens, while the network is idle. So an outage costs a timeout only if it
// strikes in those last moments.
//
// A roll is signed by everyone in it, so it can leave someone out but can't make anyone
// up. All that a relay does on such news is to ask other collectors too, or open the next
// iteration early. It never refuses a block for it, and never requests an empty one sooner.
type rollCall struct {
	// present joins the rolls of one height, rollHeight.
	present      stake.Set
	presentStake uint64
	rollHeight   uint64
	rollAt       time.Time
	// rolledAt is when each collector's last roll was verified.
	rolledAt map[stake.Index]time.Time
	// checkIns has the last height for which each relay checked in.
	checkIns map[stake.Index]uint64
}

// hints is what the router tells its core.
type hints struct{ *Router }

// SkipProposer goes by the check-in, unless the height opened too soon for one.
func (h hints) SkipProposer(height uint64, iteration uint32) bool {
	proposer := h.network().Proposer(height, iteration)
	switch {
	case proposer == h.self:
		return !h.core.CanPropose()
	case h.relay.checkIns[proposer] == height:
		return h.state(proposer) >= health.Broken
	}
	return h.leavesTimeToCheckIn() || h.isAbsent(proposer)
}

func (r *Router) leavesTimeToCheckIn() bool {
	attempt := r.core.Attempt()
	return attempt.Opening.Sub(attempt.EnteredAt) > 2*r.checkInLead()
}

// checkIn tells the others, shortly before the opening, that this proposer is ready.
func (r *Router) checkIn() {
	attempt := r.core.Attempt()
	if chain.IsClosing(attempt.Height) || r.relay.checkIns[r.self] == attempt.Height || !r.clock.Due(attempt.Opening.Add(-r.checkInLead())) {
		return
	}
	r.relay.checkIns[r.self] = attempt.Height
	if r.isProposer(attempt.Height) && r.core.CanPropose() {
		r.broadcast(&CheckIn{attempt.Height})
	}
}

func (r *Router) isProposer(height uint64) bool {
	for iteration := range r.network().Parameters.SequentialIterations {
		if r.network().Proposer(height, iteration) == r.self {
			return true
		}
	}
	return false
}

// likelyProposer returns the first proposer of the next block of transfers that isn't known to be absent.
func (r *Router) likelyProposer() stake.Index {
	height := r.core.Attempt().Height | 1
	for iteration := range r.network().Parameters.SequentialIterations {
		if proposer := r.network().Proposer(height, iteration); !r.isAbsent(proposer) {
			return proposer
		}
	}
	return r.network().Proposer(height, 0)
}

// isAbsent goes by the last roll, unless the relay has been heard from since.
func (r *Router) isAbsent(relay stake.Index) bool {
	s := r.relay
	hasRoll := r.network().Parameters.RollCall && s.present != nil && s.rollHeight+rollLifetime >= r.core.Attempt().Height
	missed := hasRoll && !s.present.Has(relay) && r.health.HeardAt(relay).Before(s.rollAt)
	return relay != r.self && (missed || r.state(relay) >= health.Broken)
}

// isRollCall reports whether everyone who is present votes for the statement.
func isRollCall(statement chain.Statement) bool {
	return chain.IsClosing(statement.Height) && (statement.Kind == chain.Attest || statement.Kind == chain.Seal && statement.Iteration == 0)
}

// callRoll has a collector report who attested a closing block, once the late votes are in.
func (r *Router) callRoll() {
	for i := 0; i < len(r.relay.tallies); i++ { // Adding up may expel a liar, and shorten the list.
		t := r.relay.tallies[i]
		if !t.rolled && isRollCall(t.statement) && t.hasQuorum() && r.clock.Due(t.quorumAt.Add(r.rollWait())) {
			t.rolled = true
			r.reportRoll(t)
		}
		if t.statement.Kind == chain.Ready {
			r.reportReady(t)
		}
	}
}

func (r *Router) reportRoll(t *tally) {
	if !slices.Contains(r.collectors(t.statement), r.self) {
		return
	}
	if votes, _ := r.addUp(t); votes != nil {
		r.broadcast(&Roll{votes})
		r.joinRoll(votes)
	}
}

// receiveRoll verifies a roll only if it adds someone, and seldom for any one sender.
func (r *Router) receiveRoll(from stake.Index, votes *chain.Certificate) error {
	if votes.Kind == chain.Ready {
		return r.receiveReady(from, votes)
	}
	s, height := r.relay, votes.Height
	network, active := r.core.Active(votes.Electorate)
	if s == nil || !active || height > r.core.Attempt().Height || height < s.rollHeight || !slices.Contains(r.collectors(votes.Statement), from) ||
		height == s.rollHeight && (s.present.HasAll(votes.Signers) || r.clock.Now.Sub(s.rolledAt[from]) < r.answerWait()) {
		return nil
	}
	// In a stall, which is when it matters most, the roll is that of the votes that fall short.
	stalled := r.resends.count > 0 && r.core.Knows(votes.Statement)
	if !stalled && !(isRollCall(votes.Statement) && network.Table.IsQuorum(votes.Signers)) {
		return nil
	}
	s.rolledAt[from] = r.clock.Now
	if !network.VerifySigners(votes) {
		return errors.New("a roll with a wrong signature")
	}
	r.joinRoll(votes)
	return nil
}

func (r *Router) joinRoll(votes *chain.Certificate) {
	s := r.relay
	if votes.Height > s.rollHeight {
		s.rollHeight, s.rollAt, s.present = votes.Height, r.clock.Now, nil
	}
	if votes.Height == s.rollHeight {
		s.present.AddAll(votes.Signers)
		s.presentStake = r.network().Table.Sum(s.present)
	}
}

// Presence returns who answered the newest roll call, and its height. Only a relay has one.
func (r *Router) Presence() (present stake.Set, height uint64) {
	if r.relay == nil {
		return nil, 0
	}
	return slices.Clone(r.relay.present), r.relay.rollHeight
}
