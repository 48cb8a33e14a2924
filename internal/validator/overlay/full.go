package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Leaves draw their uplinks by stake, since an attacker could own all the small relays. So when stakes are very
// uneven a few relays are drawn by 450 leaves each, and by 800 in an outage. Every quorum needs those very relays,
// and on two cores their own votes would be seconds late.
//
// So a relay whose machine is too small for the table takes only as many leaves as its cores can serve, and tells
// other leaves that it is full. Those leaves draw again, and end up at smaller relays. If the smaller relays fail a
// leaf, it goes back to the relays that were full, and insists on being served: at once if nobody else answers it,
// and otherwise in a stall.
//
// The bound on a round of votes holds for machines that keep up with their messages, and such machines never turn a
// leaf away.

const (
	// leavesPerCore is how many leaves a relay serves for each core. They take about a quarter of a slow core when
	// nothing fails, and twice that in a height that is overdue.
	leavesPerCore = 64
	// insistAfter is the number of resends, about 3.5 s, after which a leaf insists at full relays although its
	// uplinks do answer. A height that is merely slow would be made far slower if all the leaves came back, so it is
	// as late as the promise of 10 s allows.
	insistAfter = roveEvery
)

// isFull reports whether this relay serves as many leaves as its cores allow. It is never true on a machine that
// could serve the usual leaves of the table's busiest relay. Faulty leaves can take every place, so if large machines
// had a limit too, faulty leaves could push the honest leaves to faulty relays.
func (r *Router) isFull() bool {
	room := leavesPerCore * r.config.Cores
	return room > 0 && len(r.relay.subscribers) >= room && room < r.core.Latest().MostLeaves()
}

func (r *Router) hasRoomFor(leaf stake.Index) bool { return !r.isFull() || r.relay.served.Has(leaf) }

// receiveFull replaces an uplink that has said that it is full. It reports whether the sender was an uplink.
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

// insistIfAlone goes back to one relay that was full, if no uplink is responsive. It is called when a leaf has just
// given up on some uplinks.
func (r *Router) insistIfAlone() {
	if !slices.ContainsFunc(r.leaf.uplinks, func(uplink stake.Index) bool { return r.state(uplink) == health.Responsive }) {
		r.insist(1)
	}
}

// insist takes up to count of the relays that were full as uplinks, and asks them to serve this leaf regardless. It
// stays within mostUplinks.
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
