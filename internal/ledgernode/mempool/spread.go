package mempool

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxResends is how many more forwarders are tried for one group.
	maxResends = 2
	// pingInterval is how long a relay whose neighbour has failed may have been silent before it is asked whether it is there.
	pingInterval = time.Second
)

// A spreader sends this relay's own batches. Nothing is sent twice just in case. If a forwarder doesn't acknowledge, its
// group is served by a neighbour that has, and so can't be away too.
type spreader struct {
	*surroundings
	routes    *routes
	forwarder *forwarder
	waste     *wasteMeter
	flights   []*flight
}

// A flight is one message's batches, until a forwarder has acknowledged them for each group.
type flight struct {
	batches []*heldBatch
	legs    []*leg
	// standIns are the forwarders that have acknowledged, and have been given no second group. arrived counts all that have.
	standIns []stake.Index
	arrived  int
}

type leg struct {
	group, resends int
	forwarder      stake.Index
	stamp          uint64
	deadline       time.Time
}

// spread sends a cut. Each forwarder is also told what else should have reached it by now.
func (s *spreader) spread(batches []*heldBatch, settled []Slot) {
	for _, some := range inMessages(batches) {
		if s.routes.groups == nil {
			payload := message{kind: kindPush, stamp: s.stamp(), batches: signedOf(some), slots: settled}.encode()
			for _, relay := range s.others {
				s.waste.push(relay, payload)
			}
			continue
		}
		f := &flight{batches: some}
		for number := range s.routes.groups {
			s.send(f, &leg{group: number, forwarder: s.routes.forwarder(number, s.waste.isStoppedBy)}, settled)
		}
		s.flights, settled = append(s.flights, f), nil
	}
}

// shortCut sends a cut that has just been spread to the proposer too, since a slow forwarder would make it miss the block.
func (s *spreader) shortCut(proposer stake.Index, batches []*heldBatch) {
	if number, known := s.routes.groupOf[proposer]; known && s.routes.forwarder(number, s.waste.isStoppedBy) != proposer {
		for _, some := range inMessages(batches) {
			s.waste.push(proposer, message{kind: kindPush, batches: signedOf(some)}.encode())
		}
	}
}

func (s *spreader) send(f *flight, l *leg, settled []Slot) {
	group := stake.SetOf(s.routes.groups[l.group].members...)
	if l.forwarder == s.Self {
		for _, h := range f.batches {
			s.forwarder.add(h, group, s.routes.longestGroup())
		}
		return
	}
	l.stamp, l.deadline, f.legs = s.stamp(), s.now.Add(s.Health.Patience(l.forwarder)+s.lag()), append(f.legs, l)
	s.waste.push(l.forwarder, message{kind: kindPush, stamp: l.stamp, group: group, batches: signedOf(f.batches), slots: settled}.encode())
	s.Health.Expect(l.forwarder, l.deadline)
}

// acknowledged takes a relay's word that it has, and passes on, some of this relay's batches.
func (s *spreader) acknowledged(by stake.Index, stamp uint64, slots []Slot) {
	for _, f := range s.flights {
		at := slices.IndexFunc(f.legs, func(l *leg) bool { return l.forwarder == by && l.stamp == stamp })
		if at < 0 || slices.ContainsFunc(f.batches, func(h *heldBatch) bool { return !slices.Contains(slots, h.slot) }) {
			continue
		}
		if f.arrived++; f.legs[at].resends == 0 {
			f.standIns = append(f.standIns, by)
		}
		f.legs = slices.Delete(f.legs, at, at+1)
	}
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return len(f.legs) == 0 })
}

// tick finds another way to each group whose forwarder is late. If nearly all are, the fault is this relay's, or the links
// are full, and to send again would only add to that.
func (s *spreader) tick() {
	for _, f := range s.flights {
		legs := f.legs
		f.legs = nil
		for _, l := range legs {
			if !timer.HasPassed(l.deadline, s.now) {
				f.legs = append(f.legs, l)
				continue
			}
			s.routes.excuse(l.forwarder, lateExcuse)
			s.pingGroup(l.group)
			if l.resends < maxResends && 5*f.arrived >= len(s.routes.groups) {
				s.send(f, &leg{group: l.group, resends: l.resends + 1, forwarder: s.standIn(f, l)}, nil)
			}
		}
	}
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return len(f.legs) == 0 })
}

func (s *spreader) standIn(f *flight, failed *leg) stake.Index {
	at := slices.IndexFunc(f.standIns, func(relay stake.Index) bool { return s.Roster.Region(relay) == s.routes.groups[failed.group].region })
	if at < 0 {
		return s.routes.forwarder(failed.group, func(relay stake.Index) bool { return relay == failed.forwarder || s.waste.isStoppedBy(relay) })
	}
	chosen := f.standIns[at]
	f.standIns = slices.Delete(f.standIns, at, at+1)
	return chosen
}

// pingGroup finds out who else is away, before the next cut needs one of them. Relays often fail together.
func (s *spreader) pingGroup(number int) {
	const next = 4
	members := s.routes.groups[number].members
	for step, pinged := 0, 0; step < len(members) && pinged < next; step++ {
		relay := s.routes.inTurn(number, step)
		if relay == s.Self || !s.isUsable(relay) {
			continue
		}
		if pinged++; s.now.Sub(s.Health.HeardAt(relay)) > pingInterval {
			s.surroundings.send(relay, message{kind: kindListing, stamp: s.stamp()})
			s.Health.Expect(relay, s.now.Add(s.Health.Patience(relay)))
		}
	}
}

func (s *spreader) deadline() (first time.Time) {
	for _, f := range s.flights {
		for _, l := range f.legs {
			first = timer.FirstDeadline(first, l.deadline)
		}
	}
	return first
}
