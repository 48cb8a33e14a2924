package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/uplinks"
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
// Stake also makes such a relay a collector of most rounds, and an anchor. So trouble would bring most work to the very
// machine that everyone is waiting for. It therefore tells the other relays too that it is full, and they spare it:
// others collect and take appeals in its place, even for its own blocks, and it gets only every second repeat. A faulty relay gains nothing by
// saying so, since it could as well be silent.
//
// The bound on a round of votes holds for machines that keep up with their messages, and such machines never turn a
// leaf away.

// recallsPerCore is how many leaves a full relay calls back for each core, in each waits.Collectors. Their handshakes
// take a ninth of a slow core.
const recallsPerCore = 32

// isFull reports whether this relay serves half as many leaves as its cores allow. The rest of that time goes to turning
// leaves away, and to the desks, which draw the same relays. It is never true on a machine that
// could serve the usual leaves of the table's busiest relay. Faulty leaves can take every place, so if large machines
// had a limit too, faulty leaves could push the honest leaves to faulty relays.
func (r *room) isFull() bool {
	room := uplinks.LeavesPerCore * r.config.Cores
	return room > 0 && len(r.subscribers.list) >= room/2 && room < r.core.Latest().MostLeaves()
}

func (r *room) hasRoomFor(leaf stake.Index) bool {
	return !r.isFull() || r.subscribers.has(leaf)
}

func (r *Router) receiveFull(from stake.Index) (news bool) {
	if r.leaf != nil {
		return r.uplinks.TurnedAway(from)
	}
	r.relay.duties.fullAt[from] = r.clock.Now
	return false
}

func (r *room) turnAway(leaf stake.Index) {
	if r.mayInsist(leaf) && !slices.Contains(r.turnedAway, leaf) {
		r.turnedAway = append(r.turnedAway, leaf)
	}
	r.send(new(Full), leaf)
}

// recallLeaves calls back some of the leaves that were turned away, if a round has long lacked their votes. Each full
// relay draws its own order, by stake, so that they don't all call the same ones.
func (r *room) recallLeaves() {
	if len(r.turnedAway) == 0 || !r.clock.Due(r.recallAt) {
		return
	}
	stuck := slices.IndexFunc(r.tallies.all, r.lacksOnlyLeaves)
	if stuck < 0 {
		return
	}
	t := r.tallies.all[stuck]
	scale := t.network.Scale(t.statement)
	missing := slices.DeleteFunc(slices.Clone(r.turnedAway), func(leaf stake.Index) bool {
		return t.Signers().Has(leaf) || r.subscribers.has(leaf) || scale.WeightOf(leaf).Old == 0
	})
	called := t.network.Table.Order(r.seeds.Next(), missing)[:min(len(missing), recallsPerCore*r.config.Cores)]
	r.turnedAway = slices.DeleteFunc(r.turnedAway, func(leaf stake.Index) bool { return slices.Contains(called, leaf) })
	r.recallAt = r.clock.After(r.waits.Collectors())
	r.send(new(Recall), called...)
}

// lacksOnlyLeaves reports whether a round is long overdue, although enough relays have voted. It is false while this
// relay is merely behind with its reading, since the relays' votes are then missing too.
func (r *room) lacksOnlyLeaves(t *tally) bool {
	if t.bundles == 0 || t.HasQuorum() || t.statement.Kind.NeedsLedger() || !r.holdsUpDesks(t.statement) || !r.clock.Due(t.beganAt.Add(r.waits.Recall())) {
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
