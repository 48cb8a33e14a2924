package client

import (
	"maps"
	"slices"
	"time"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A relay refuses what it has no room for, and any message costs it as much as twenty transfers. If 180 desks each
// tried their 16 relays twice a second, small machines would have no time left to make room.
//
// So a relay that has refused a member is sent nothing more of that member's until it has said that it has room. A member
// with a backlog asks one relay at a time, in a few bytes, at a rate that depends neither on the backlog nor on the pool.
// Each yes earns another question at once, and each submission asks about the next, so the relays in use soon double.

// A room is what the relays have lately said of their room for one member. A nil one has had no refusal.
type room struct {
	at map[*link]fullness
	// earned is how many questions may be asked without waiting for their time.
	earned  int
	askedAt time.Time
}

// A fullness is whether a relay's last word was that it is full, and when it last said so.
type fullness struct {
	full   bool
	fullAt time.Time
}

// rooms are by member.
type rooms map[uint64]*room

func (all *rooms) noteFull(member uint64, l *link, now time.Time) {
	if *all == nil {
		*all = rooms{}
	}
	if (*all)[member] == nil {
		(*all)[member] = &room{at: map[*link]fullness{}}
	}
	(*all)[member].at[l] = fullness{true, now}
}

func (all rooms) noteRoom(member uint64, l *link) {
	if r := all[member]; r.wasFull(l) {
		r.at[l], r.earned = fullness{false, r.at[l].fullAt}, min(r.earned+1, poolSize)
	}
}

// forget drops what is older than roomMemory, unless the member has a backlog.
func (all rooms) forget(backlogged map[uint64]*submission, now time.Time) {
	for member, r := range all {
		maps.DeleteFunc(r.at, func(l *link, said fullness) bool {
			return l.dropped || now.Sub(said.fullAt) > roomMemory && backlogged[member] == nil
		})
		if len(r.at) == 0 {
			delete(all, member)
		}
	}
}

// wasFull reports whether a relay has lately had no room for some member.
func (all rooms) wasFull(l *link) bool {
	for _, r := range all {
		if r.wasFull(l) {
			return true
		}
	}
	return false
}

func (r *room) wasFull(l *link) bool { return r != nil && !r.at[l].fullAt.IsZero() }

// allows reports whether a relay may be sent something new. One that has lately been full gets one submission at a time.
func (all rooms) allows(member uint64, l *link) bool {
	r := all[member]
	return !r.wasFull(l) || !r.at[l].full && !l.owesRoom(member)
}

func (l *link) owesRoom(member uint64) bool {
	return slices.ContainsFunc(l.unacknowledged, func(r request) bool { return r.room != nil && r.room.Member == member })
}

func (s *submission) roomRequest() *v1.RoomRequest {
	room := &v1.RoomRequest{Member: s.sender}
	for _, e := range s.envelopes {
		room.Load += uint32(e.load)
	}
	return room
}

// askForRoom asks about a member's oldest submission that no relay would take, if it is time to.
func (c *Client) askForRoom(s *submission, now time.Time) {
	for r := c.rooms[s.sender]; r != nil && (r.earned > 0 || now.Sub(r.askedAt) >= c.questionInterval()); {
		l := c.longestFull(s.sender, now)
		if l == nil {
			return
		}
		r.earned, r.askedAt = max(r.earned-1, 0), now
		l.enqueue(nil, outgoing{SettleRequest: &v1.SettleRequest{Room: s.roomRequest()}}, now)
	}
}

// questionInterval is longer on a slow network, where room comes more seldom and time is scarcer.
func (c *Client) questionInterval() time.Duration {
	return min(max(minQuestionInterval, c.overrun/2, c.lag, c.backOff/10), maxQuestionInterval)
}

// longestFull returns the relay whose turn it is to be asked, or nil.
func (c *Client) longestFull(member uint64, now time.Time) (longest *link) {
	since := now.Add(-roomInterval)
	for _, l := range c.links {
		said := c.rooms[member].at[l]
		if said.full && !said.fullAt.After(since) && (l.working || l.taking) && !l.owesRoom(member) && len(l.unacknowledged) < maxUnacknowledged {
			longest, since = l, said.fullAt
		}
	}
	return longest
}
