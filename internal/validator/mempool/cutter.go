package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A transfer's wait depends on which block it makes, not on when its batch was
// cut. So a batcher aims one cut to reach the next proposer just in time, and
// makes the others only so often that entry nodes soon see their items.
const (
	cutInterval = 250 * time.Millisecond
	// aimMargin covers the proposer's check of the batch, and some disagreement
	// about when the height opens.
	aimMargin = 25 * time.Millisecond
	// safetyCut comes this long before the aimed one, so that little is lost if
	// that is late, and little is left for the proposer to check.
	safetyCut = 70 * time.Millisecond
	// maxCollected bounds the bytes that wait for a cut while the backlog is full.
	maxCollected = 8 << 20
)

// cutter is the next batch of a relay.
type cutter struct {
	items [][]byte
	// keys also has the items of the batches that are cut and not yet shelved.
	keys  map[key]bool
	bytes int
	// since is when the oldest item came.
	since time.Time
	// opening is when the next proposer chooses its batches.
	opening  time.Time
	proposer stake.Index
	lastCut  time.Time
	serial   uint64
}

// collect adds a checked item to the next batch, unless some batch has it. No valid
// one is too short, but nobody could read a batch with one that was.
func (s *state) collect(item []byte) {
	body, _ := split(item)
	c, k := &s.cutter, s.hash(body)
	if len(body) < minItemSize || c.keys[k] || s.shelf.index[k].batch != nil || c.bytes >= maxCollected {
		return
	}
	if len(c.items) == 0 {
		c.since = s.now
	}
	c.items, c.keys[k] = append(c.items, item), true
	if c.bytes += itemSize(item); len(c.items) == 1 || c.bytes >= maxItemBytes {
		s.cutIfDue()
	}
}

func (s *state) setNextOpening(at time.Time, proposer stake.Index) {
	if !s.relay {
		return
	}
	c := &s.cutter
	c.opening, c.proposer = at, proposer
	if s.now.Sub(c.lastCut) < s.blockInterval() {
		s.probe(proposer, reprobeGap) // which also connects to a leaf, in good time
	}
	s.cutIfDue()
}

// timeToReach is capped because a first ping also waits for the connection.
func (s *state) timeToReach(peer stake.Index) time.Duration {
	c, farthest := s.contacts[peer], s.farthest()
	switch {
	case peer == s.Self:
		return 0
	case c != nil && c.fastest() > 0:
		return min(c.fastest(), farthest) / 2
	default:
		return farthest / 2
	}
}

// nextCut returns the first planned cut after the oldest item came. One is aimed
// at the next proposer, and the others fall whole intervals before and after it.
func (s *state) nextCut() time.Time {
	c := &s.cutter
	aim := c.opening.Add(-s.timeToReach(c.proposer) - aimMargin)
	interval := min(cutInterval, s.blockInterval()/4)
	wait := aim.Sub(c.since) % interval
	if wait <= 0 {
		wait += interval
	}
	next := c.since.Add(wait)
	if safety := aim.Add(-safetyCut); safety.After(c.since) && safety.Before(next) {
		return safety
	}
	return next
}

func (s *state) cutIfDue() {
	c := &s.cutter
	for len(c.items) > 0 && s.mayCut() {
		if c.bytes < maxItemBytes && !s.due(s.nextCut()) {
			return
		}
		s.cut()
	}
}

// cut sends a batch to every relay before storing it, since nothing depends on
// this copy until it is held.
func (s *state) cut() {
	c := &s.cutter
	count, size, awaited := fitting(c.items), 0, false
	for _, item := range c.items[:count] {
		size += itemSize(item)
		awaited = awaited || s.entry.outstanding[s.key(item)] != nil
	}
	c.serial = max(c.serial+1, uint64(s.now.UnixNano()))
	payload := append(make([]byte, 0, 1+MaxSize-maxItemBytes+size), byte(kindBatch))
	m, _ := decodeBatchMessage(appendBatch(payload, s.Self, c.serial, c.items[:count]))
	clear(c.items[:count])
	c.items, c.bytes, c.lastCut = c.items[count:], c.bytes-size, s.now

	s.pushToRelays(m.payload)
	alone := len(s.Network.Relays()) == 1
	s.admit(&shelved{Batch: m.batch, payload: m.payload, source: s.Self, direct: true, shared: alone, checked: true})
	if awaited {
		s.askWitnesses([]chain.Hash{m.digest})
	}
}

func (s *state) forgetCollected(h *shelved) {
	if h.source == s.Self {
		for body := range h.items {
			delete(s.cutter.keys, s.hash(body))
		}
	}
}

// pushToRelays begins with the next proposer, since a hundred copies take a
// while to leave the machine. One that is a leaf gets the last batches before its
// turn directly, which saves them the trip through its feed.
func (s *state) pushToRelays(payload []byte) {
	first, left := s.cutter.proposer, s.cutter.opening.Sub(s.now)
	if first != s.Self && (s.Network.IsRelay(first) || left > 0 && left < s.farthest()+safetyCut) {
		s.push(first, payload)
	}
	for _, relay := range s.Network.Relays() {
		if relay != s.Self && relay != first {
			s.push(relay, payload)
		}
	}
}
