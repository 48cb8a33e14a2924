package mempool

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// mergeTime is how long a forwarder waits for the rest of a group's cuts, and hopTime about what passing them on takes.
	mergeTime, hopTime = 20 * time.Millisecond, 10 * time.Millisecond
	// longestMerge is how long it waits when the next block is far off. On busy machines a group's cuts come far apart, and
	// each message costs the whole group a packet and a check of signatures.
	longestMerge = 100 * time.Millisecond
	// forwardingRate, in bytes a second, is most of what a small machine can send. A forwarder that is asked for more doesn't
	// acknowledge it, so its batchers turn to another.
	forwardingRate, forwardingBurst = 48 << 20, 32 << 20
	// groupsServed is to how many groups one forwarder passes a batch on: its own, and one whose forwarder has failed.
	groupsServed = 2
)

// A forwarder passes on other relays' batches. It doesn't wait for their checks.
type forwarder struct {
	*surroundings
	waste     *wasteMeter
	shelf     *shelf
	timetable *timetable
	// settled returns the slots that every relay should have by now.
	settled func() []Slot
	limiter *rate.Limiter
	outbox  []*delivery
	// flushAt is zero while the outbox is empty.
	flushAt time.Time
}

// A delivery is the batches that wait to be sent to one group.
type delivery struct {
	group   stake.Set
	batches []*heldBatch
}

// add queues a batch for a group, and reports whether the group will get it, or has had it.
func (f *forwarder) add(h *heldBatch, group stake.Set, longestGroup int) bool {
	if h.forwardedTo.HasAll(group) {
		return true
	}
	if f.isUnwanted(group) || h.forwardedTo.Len()+group.Len() > groupsServed*(longestGroup+1) || !f.limiter.AllowN(f.now, h.Size*group.Len()) {
		return false
	}
	h.forwardedTo.AddAll(group)
	at := slices.IndexFunc(f.outbox, func(d *delivery) bool { return bytes.Equal(d.group, group) })
	if at < 0 {
		at, f.outbox = len(f.outbox), append(f.outbox, &delivery{group: group})
	}
	f.outbox[at].batches = append(f.outbox[at].batches, h)
	spare := f.timetable.timeToSpare()
	if group.Has(f.timetable.proposer) {
		spare -= f.limits.timeout // A proposer on a busy machine may need that long for its checks.
	}
	f.flushAt = timer.FirstDeadline(f.flushAt, f.now.Add(min(max(spare/2, mergeTime), longestMerge)))
	return true
}

// isUnwanted reports whether most of a group has told this relay to stop.
func (f *forwarder) isUnwanted(group stake.Set) bool {
	stopped := 0
	for relay := range group.All() {
		if f.waste.isStoppedBy(relay) {
			stopped++
		}
	}
	return 2*stopped > group.Len()
}

// flush sends all that waits, but for batches that have failed their checks meanwhile.
func (f *forwarder) flush() {
	settled := f.settled()
	for _, d := range f.outbox {
		for _, some := range inMessages(slices.DeleteFunc(d.batches, func(h *heldBatch) bool { return !f.shelf.has(h) })) {
			payload := message{kind: kindPush, batches: signedOf(some), slots: settled}.encode()
			for relay := range d.group.Shared(f.mesh) {
				if relay != f.Self && slices.ContainsFunc(some, func(h *heldBatch) bool { return h.Batcher != relay }) {
					f.waste.push(relay, payload)
				}
			}
		}
	}
	f.outbox, f.flushAt = nil, time.Time{}
}
