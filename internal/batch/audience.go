package batch

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/stake"
)

// audience is a relay's side of its feeds.
type audience struct {
	subscribers map[stake.Index]*subscriber
	lastBatch   time.Time
	nextBeat    time.Time
}

type subscriber struct{ since, renewed time.Time }

func (s *state) subscribe(leaf stake.Index) {
	a := &s.audience
	if !s.relay || s.Network.IsRelay(leaf) {
		return
	}
	if a.subscribers[leaf] == nil {
		if len(a.subscribers) >= minAudience+audienceFactor*s.Network.Table.Len()/len(s.Network.Relays()) {
			return
		}
		a.subscribers[leaf] = &subscriber{since: s.now}
	}
	a.subscribers[leaf].renewed = s.now
	s.send(leaf, s.beat())
	if c := s.contact(leaf); s.now.Sub(c.inventoryAt) >= beatInterval { // or one byte would buy kilobytes
		c.inventoryAt = s.now
		s.sendInventory(leaf, s.now)
	}
	s.wakeAt(a.nextBeat)
}

func (s *state) beat() message {
	return message{kind: kindBeat, number: uint64(s.beatGap().Milliseconds())}
}

func (s *state) beatGap() time.Duration {
	if s.now.Sub(s.audience.lastBatch) > idleAfter {
		return idleBeatInterval
	}
	return beatInterval
}

func (s *state) feedSubscribers(h *shelved) {
	s.audience.lastBatch = s.now
	s.tellSubscribers(h.payload)
}

func (s *state) beatIfDue() {
	if len(s.audience.subscribers) > 0 && s.due(s.audience.nextBeat) {
		s.tellSubscribers(s.beat().encode())
	}
}

func (s *state) tellSubscribers(payload []byte) {
	a := &s.audience
	a.nextBeat = s.now.Add(s.beatGap())
	for leaf, subscription := range a.subscribers {
		if s.now.Sub(subscription.renewed) > leaseTime {
			delete(a.subscribers, leaf)
			continue
		}
		s.push(leaf, payload)
		s.wakeAt(a.nextBeat)
	}
}

func (s *state) justFed(peer stake.Index, h *shelved) bool {
	subscription := s.audience.subscribers[peer]
	return subscription != nil && !h.final && subscription.since.Before(h.since) && s.now.Sub(h.since) < inFlightTime
}
