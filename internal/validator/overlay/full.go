package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
)

// Leaves draw their uplinks by stake, since an attacker could hold all the small relays. So on a steep table a few relays are
// drawn by 450 leaves each, and by 800 in an outage. Every quorum needs those very relays, and on two cores their own votes
// would be seconds late.
//
// So a relay whose machine is too small for the table takes only as many leaves as its cores can serve, and tells the others
// that it is full. They draw again, and end up at smaller relays. If those fail a leaf, it goes back to the relays that were
// full, and insists: at once if nobody else answers it, and otherwise in a long stall.
//
// The bound on a round of votes is for machines that keep up with their messages. Those never turn a leaf away.

const (
	// leavesPerCore take about a quarter of a slow core when nothing fails, and twice that in a height that is overdue.
	leavesPerCore = 64
	// insistAfter is the number of resends after which a leaf doubts uplinks that do answer. That is about 10 s. A height
	// that is merely slow is over sooner, and would be made far slower by all the leaves' coming back.
	insistAfter = 2 * roveEvery
)

// isFull is never true on a machine that could serve the usual leaves of the table's busiest relay. Faulty leaves can take
// every place, so a limit that held there too would let them send the honest ones to faulty relays.
func (r *Router) isFull() bool {
	room := leavesPerCore * r.config.Cores
	return room > 0 && len(r.relay.subscribers) >= room && room < r.core.Latest().MostLeaves()
}

func (r *Router) hasRoomFor(leaf stake.Index) bool { return !r.isFull() || r.relay.served.Has(leaf) }

// receiveFull replaces the uplink that has sent it, and reports whether it was one.
func (r *Router) receiveFull(from stake.Index) bool {
	l := r.leaf
	if l == nil || !slices.Contains(l.uplinks, from) {
		return false
	}
	l.uplinks = slices.DeleteFunc(slices.Clone(l.uplinks), func(uplink stake.Index) bool { return uplink == from })
	l.full = append(l.full, from)
	r.planUplinks()
	return true
}

// insistIfAlone is for a leaf that has just given up on some uplinks.
func (r *Router) insistIfAlone() {
	if !slices.ContainsFunc(r.leaf.uplinks, func(uplink stake.Index) bool { return r.state(uplink) == health.Responsive }) {
		r.insist(1)
	}
}

// insist goes back to so many of the relays that were full, as far as the leaf has links to spare.
func (r *Router) insist(count int) {
	l, request := r.leaf, r.sync(false)
	request.Insists = true
	for ; count > 0 && len(l.full) > 0 && len(l.uplinks) < r.mostUplinks(); count-- {
		relay := l.full[0]
		if l.full = l.full[1:]; r.core.IsRelay(relay) {
			r.takeUplink(relay, request)
		}
	}
}
