package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// audience is a relay's side of its feeds.
type audience struct {
	subscribers map[stake.Index]*subscriber
	lastBatch   time.Time
	nextBeat    time.Time
}

type subscriber struct {
	since, renewed time.Time
	// signed says that it is about to propose, and takes its batches so.
	signed bool
}

func (s *state) subscribe(leaf stake.Index, signed bool) {
	a := &s.audience
	if !s.relay || s.Network.IsRelay(leaf) {
		return
	}
	known := a.subscribers[leaf]
	if known == nil && len(a.subscribers) >= minAudience+audienceFactor*s.Network.Table.Len()/len(s.Network.Relays()) {
		return
	}
	if known == nil || known.signed != signed {
		a.subscribers[leaf] = &subscriber{since: s.now, signed: signed}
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
	s.tellSubscribers(h.carry(false), h.payload)
}

func (s *state) beatIfDue() {
	if len(s.audience.subscribers) > 0 && s.due(s.audience.nextBeat) {
		beat := s.beat().encode()
		s.tellSubscribers(beat, beat)
	}
}

func (s *state) tellSubscribers(bare, signed []byte) {
	a := &s.audience
	a.nextBeat = s.now.Add(s.beatGap())
	for leaf, subscription := range a.subscribers {
		if s.now.Sub(subscription.renewed) > leaseTime {
			delete(a.subscribers, leaf)
			continue
		}
		if subscription.signed {
			s.push(leaf, signed)
		} else {
			s.push(leaf, bare)
		}
		s.wakeAt(a.nextBeat)
	}
}

func (s *state) needsSignatures(peer stake.Index) bool {
	subscription := s.audience.subscribers[peer]
	return s.Network.IsRelay(peer) || subscription != nil && subscription.signed
}

func (s *state) justFed(peer stake.Index, h *shelved) bool {
	subscription := s.audience.subscribers[peer]
	return subscription != nil && !h.final && subscription.since.Before(h.since) && s.now.Sub(h.since) < inFlightTime
}
