package mempool

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// If each of 200 relays sent each of its cuts to all the others, every relay would handle 200 packets for a round of cuts,
// and a busy one would send each byte 200 times. So the relays stand in a grid: about as many groups as each group has
// members, and each group within one region. A batcher sends its cut to one forwarder in each group.
//
// Neighbours choose the same forwarders, and cut at the same moments, so a forwarder passes on all their batches in one
// message. Under a light load a whole region does, and a round of cuts costs each relay one packet for each region. Under a
// heavy one each group has its own, so that a relay sends only about as much as it receives.
const (
	// maxDirect is the most relays that send each other batches directly.
	maxDirect = 25
	// easyForwarding, in bytes a second, is what a forwarder is given to send before its region takes more. A batch counts for
	// pushCost more than its size, for the packets that bring it and acknowledge it.
	easyForwarding, pushCost = 3 << 20, 4 << 10
	// returnExcuse is how long a relay that has been away is a forwarder only if no other can be. It is short of time
	// and of links. lateExcuse is the same for one that has been late with an acknowledgement.
	returnExcuse, lateExcuse = 30 * time.Second, 6 * time.Second
)

type group struct {
	region  string
	members []stake.Index
}

// routes says through whom this relay reaches the others. Relays need not agree on the groups, since a push names its own.
type routes struct {
	*surroundings
	// groups is nil if batches are sent directly. own is the number of this relay's.
	groups []group
	own    int
	// regionsRate is the bytes a second that this relay's region has lately batched. team is the group whose forwarders it uses.
	regionsRate  float64
	team         int
	groupOf      map[stake.Index]int
	excusedUntil map[stake.Index]time.Time
}

// redraw deals each region's relays out in turn, so that the largest, which most desks use, are in different groups.
// Regions that are too small for a group count as one.
func (r *routes) redraw() {
	r.groups, r.groupOf = nil, map[stake.Index]int{}
	relays := slices.Collect(r.mesh.All())
	if len(relays) <= maxDirect {
		return
	}
	size, named := int(math.Ceil(math.Sqrt(float64(len(relays))))), map[string][]stake.Index{}
	for _, relay := range relays {
		named[r.Roster.Region(relay)] = append(named[r.Roster.Region(relay)], relay)
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if name != "" && 2*len(named[name]) < size {
			named[""] = append(named[""], named[name]...)
			delete(named, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		first, count := len(r.groups), (len(named[name])+size-1)/size
		r.groups = append(r.groups, slices.Repeat([]group{{region: name}}, count)...)
		for i, relay := range named[name] {
			number := first + i%count
			r.groups[number].members, r.groupOf[relay] = append(r.groups[number].members, relay), number
		}
	}
	r.own = r.groupOf[r.Self]
	r.team = r.own
}

// noteBlock chooses a team by a block's batches, which all of a region see alike. The rate falls slowly, since a new team's
// forwarders may turn out to be away.
func (r *routes) noteBlock(batches []*heldBatch, gap time.Duration) {
	if r.groups == nil {
		return
	}
	own, size := r.groups[r.own], 0
	for _, h := range batches {
		if number, known := r.groupOf[h.Batcher]; known && r.groups[number].region == own.region {
			size += h.Size + pushCost
		}
	}
	r.regionsRate = max(float64(size)/gap.Seconds(), 0.95*r.regionsRate)
	first := slices.IndexFunc(r.groups, func(g group) bool { return g.region == own.region })
	r.team = first + (r.own-first)%(int(r.regionsRate)*r.longestGroup()/easyForwarding+1)
}

// inTurn returns a group's member that is so many steps from this relay's first choice. That differs from group to group,
// so that an outage of the largest relays takes only some of each batcher's forwarders.
func (r *routes) inTurn(number, steps int) stake.Index {
	members := r.groups[number].members
	return members[(r.team+number+steps)%len(members)]
}

// forwarder returns the first member of a group that seems fit. It stays the same until it fails, since to take turns would
// be to try every relay that is away.
func (r *routes) forwarder(number int, isUnfit func(stake.Index) bool) stake.Index {
	members := r.groups[number].members
	for _, mayBeExcused := range []bool{false, true} {
		for step := range members {
			relay := r.inTurn(number, step)
			if relay != r.Self && !r.isUsable(relay) {
				r.excuse(relay, returnExcuse) // One that was only paused comes back on the same link.
			}
			if relay == r.Self || r.isUsable(relay) && !isUnfit(relay) && (mayBeExcused || !r.now.Before(r.excusedUntil[relay])) {
				return relay
			}
		}
	}
	return members[r.random.IntN(len(members))] // The fault may be this relay's own.
}

func (r *routes) excuse(relay stake.Index, length time.Duration) {
	if until := r.now.Add(length); until.After(r.excusedUntil[relay]) {
		r.excusedUntil[relay] = until
	}
}

// longestGroup bounds whom a forwarder may be asked to serve.
func (r *routes) longestGroup() (longest int) {
	for _, g := range r.groups {
		longest = max(longest, len(g.members))
	}
	return longest
}

// timeTo returns how long a batch takes to reach a relay. One that is nobody may be anywhere.
func (r *routes) timeTo(relay stake.Index) time.Duration {
	first, extra := relay, time.Duration(0)
	if number, known := r.groupOf[relay]; known {
		first, extra = r.forwarder(number, func(stake.Index) bool { return false }), mergeTime+hopTime
	}
	if first == r.Self {
		return extra
	}
	roundTrip, _ := r.Health.RoundTrip(first)
	return roundTrip/2 + extra
}
