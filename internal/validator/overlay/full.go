package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Leaves draw their uplinks by stake, since an attacker could own all the small relays. So when stakes are very
// uneven a few relays are drawn by 450 leaves each, and by 800 in an outage. Every quorum needs those very relays,
// and on two cores their own votes would be seconds late.
//
// So a relay whose machine is too small for the table takes only as many leaves as its cores can serve, and tells
// other leaves that it is full. Those leaves draw again, and end up at smaller relays.
//
// The smaller relays may be faulty, and drop a leaf's votes. The leaf can't tell that from a height that is merely
// slow, and if all leaves came back to the full relays in a slow height, it would never end. But a full relay is an
// anchor, and so sees whose votes are missing. So it is the relay that calls leaves back: only those whose votes a
// quorum lacks, and at a rate that it can bear. A leaf insists on being served only if nobody else answers it.
//
// The bound on a round of votes holds for machines that keep up with their messages, and such machines never turn a
// leaf away.

const (
	// leavesPerCore is how many leaves a relay serves for each core. They take about a quarter of a slow core when
	// nothing fails, and twice that in a height that is overdue.
	leavesPerCore = 64
	// recallsPerCore is how many leaves a full relay calls back for each core, in each collectorWait. Their handshakes
	// take a ninth of a slow core.
	recallsPerCore = 32
)

// recalls are the leaves that a relay has turned away and not called back, and when it may next call some.
type recalls struct {
	turnedAway []stake.Index
	recallAt   time.Time
}

// isFull reports whether this relay serves as many leaves as its cores allow. It is never true on a machine that
// could serve the usual leaves of the table's busiest relay. Faulty leaves can take every place, so if large machines
// had a limit too, faulty leaves could push the honest leaves to faulty relays.
func (r *Router) isFull() bool {
	room := leavesPerCore * r.config.Cores
	return room > 0 && len(r.relay.subscribers) >= room && room < r.core.Latest().MostLeaves()
}

func (r *Router) hasRoomFor(leaf stake.Index) bool { return !r.isFull() || r.relay.served.Has(leaf) }

func (r *Router) turnAway(leaf stake.Index) {
	if s := r.relay; r.mayInsist(leaf) && !slices.Contains(s.turnedAway, leaf) {
		s.turnedAway = append(s.turnedAway, leaf)
	}
	r.send(new(Full), leaf)
}

// recallLeaves calls back some of the leaves that were turned away, if a round has long lacked their votes. Each full
// relay draws its own order, by stake, so that they don't all call the same ones.
func (r *Router) recallLeaves() {
	s := r.relay
	if len(s.turnedAway) == 0 || !r.clock.Due(s.recallAt) {
		return
	}
	stuck := slices.IndexFunc(s.tallies, r.lacksOnlyLeaves)
	if stuck < 0 {
		return
	}
	t := s.tallies[stuck]
	scale := t.network.Scale(t.statement)
	missing := slices.DeleteFunc(slices.Clone(s.turnedAway), func(leaf stake.Index) bool {
		return t.Signers().Has(leaf) || s.served.Has(leaf) || scale.WeightOf(leaf).Old == 0
	})
	called := t.network.Table.Order(r.draws.next(), missing)[:min(len(missing), recallsPerCore*r.config.Cores)]
	s.turnedAway = slices.DeleteFunc(s.turnedAway, func(leaf stake.Index) bool { return slices.Contains(called, leaf) })
	s.recallAt = r.clock.After(r.collectorWait())
	r.send(new(Recall), called...)
}

// lacksOnlyLeaves reports whether a round is long overdue, although enough relays have voted. It is false while this
// relay is merely behind with its reading, since the relays' votes are then missing too.
func (r *Router) lacksOnlyLeaves(t *tally) bool {
	if t.bundles == 0 || t.HasQuorum() || t.statement.Kind.NeedsLedger() || !r.holdsUpDesks(t.statement) || !r.clock.Due(t.beganAt.Add(r.recallWait())) {
		return false
	}
	signers := slices.Clone(t.Signers())
	for validator := range stake.Index(t.network.Table.Len()) {
		if !t.network.IsRelay(validator) {
			signers.Add(validator)
		}
	}
	return t.network.Certifies(t.statement, signers)
}

// receiveRecall goes back to a relay that had turned this leaf away, and reports whether it had. So a faulty relay gains
// no leaf that didn't draw it.
func (r *Router) receiveRecall(from stake.Index) bool {
	l := r.leaf
	if l == nil || !slices.Contains(l.mayRecall, from) || slices.Contains(l.uplinks, from) || l.plansToCall(from) {
		return false
	}
	isCaller := func(relay stake.Index) bool { return relay == from }
	l.mayRecall, l.full = slices.DeleteFunc(l.mayRecall, isCaller), slices.DeleteFunc(l.full, isCaller)
	r.insistAt(from)
	return true
}

// receiveFull replaces an uplink that has said that it is full. It reports whether the sender was an uplink.
func (r *Router) receiveFull(from stake.Index) bool {
	l := r.leaf
	if l == nil || !slices.Contains(l.uplinks, from) {
		return false
	}
	l.uplinks = slices.DeleteFunc(slices.Clone(l.uplinks), func(uplink stake.Index) bool { return uplink == from })
	l.full = append(l.full, from)
	if !slices.Contains(l.mayRecall, from) {
		l.mayRecall = append(l.mayRecall, from)
	}
	r.planUplinks()
	return true
}

// insistIfAlone goes back to one relay that was full, if no uplink is responsive. It is called when a leaf has just
// given up on some uplinks.
func (r *Router) insistIfAlone() {
	l := r.leaf
	if len(l.full) == 0 || slices.ContainsFunc(l.uplinks, func(uplink stake.Index) bool { return r.state(uplink) == health.Responsive }) {
		return
	}
	relay := l.full[0]
	if l.full = l.full[1:]; r.core.IsRelay(relay) {
		r.insistAt(relay)
	}
}

// insistAt takes a relay that was full as an uplink, and asks it to serve this leaf regardless.
func (r *Router) insistAt(relay stake.Index) {
	request := r.sync(false)
	request.Insists = true
	r.takeUplink(relay, request)
	r.keepToMostUplinks()
}
