// Package health is a validator's one view of how its peers are doing. Whichever part
// learns something about a peer records it here, and every part chooses peers by it.
//
// The view keeps two questions apart. The first is whether a peer can be reached. Any
// message from it settles that, because a peer gains nothing by proving that it is
// there. The second is whether it does its work. What a peer says can't settle that: one
// that answers every ping may still drop every vote. So a peer that has failed at some
// work stays backed off until its time is up, whatever it sends meanwhile.
//
// The view is advice about whom to ask. It must never shorten a safety margin.
//
// It has no clock and sends nothing. A peer's state is worked out when it is asked
// for, from what was recorded and the time that the caller passes in.
package health

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// The timers.
const (
	// assumedRoundTrip stands in until one has been measured. It is longer than any between regions.
	assumedRoundTrip = 200 * time.Millisecond
	// maxRoundTrip is the longest that is believed. A later answer shows only that one side was paused.
	maxRoundTrip = 2 * time.Second
	// answerSlack is allowed on top of the slowest recent round trip, for a peer with a busy processor.
	answerSlack = 120 * time.Millisecond
	// minBackOff is short, because a first failure may have been our own.
	minBackOff = 2 * time.Second
	// maxBackOff ends the doubling. A peer that goes this long without failing starts afresh.
	maxBackOff = time.Minute
	// BanTime is short, because a banned validator's stake is offline, and it may have been repaired. A
	// restarted validator counts as connected after 10 s, so by then its ban must be over and its links back.
	BanTime = 7 * time.Second
)

// State is what is thought of a peer. A higher one is worse, so states can rank peers.
type State uint8

const (
	// Responsive peers have been heard from, and owe nothing that is overdue.
	Responsive State = iota
	// Unknown peers have not been heard from, and have done nothing wrong.
	Unknown
	// BackedOff peers can be reached, but lately failed at work that they were given.
	BackedOff
	// Silent peers owe an answer that is overdue. A paused or cut-off peer closes no socket, and looks like this.
	Silent
	// Broken peers have lost their link, and have not been heard from since.
	Broken
	// Banned peers broke the protocol. Nothing is sent to them, or taken from them.
	Banned
)

func (s State) String() string {
	return [...]string{"responsive", "unknown", "backed off", "silent", "broken", "banned"}[s]
}

// Usable reports whether nothing speaks against giving the peer work.
func (s State) Usable() bool { return s <= Unknown }

// Reachable reports whether a message to the peer is likely to arrive.
func (s State) Reachable() bool { return s <= BackedOff }

// View holds what is known of every peer. The zero value knows nothing, and is ready.
// It is safe for concurrent use.
type View struct {
	mutex sync.Mutex
	// peers has an entry only for those that there is news of: a leaf talks to few.
	peers map[stake.Index]*record
}

type record struct {
	heardAt time.Time
	// answerBy is zero while the peer owes nothing.
	answerBy time.Time
	broken   bool
	// roundTrips has the newest first, and zeros where none has been measured.
	roundTrips     [4]time.Duration
	backOff        time.Duration
	backedOffUntil time.Time
	bannedUntil    time.Time
}

func (v *View) read(peer stake.Index) record {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if known := v.peers[peer]; known != nil {
		return *known
	}
	return record{}
}

func (v *View) update(peer stake.Index, change func(*record)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.peers == nil {
		v.peers = map[stake.Index]*record{}
	}
	known := v.peers[peer]
	if known == nil {
		known = new(record)
		v.peers[peer] = known
	}
	change(known)
}

// Heard records that a message came from the peer. It shows that the peer can be
// reached, and nothing more: it lifts neither a back-off nor a ban.
func (v *View) Heard(peer stake.Index, now time.Time) {
	v.update(peer, func(r *record) { r.heardAt, r.answerBy, r.broken = now, time.Time{}, false })
}

// Expect records that the peer owes an answer, and is silent unless it is heard from by
// the deadline. An earlier deadline stands. It returns the one that applies, which
// is when the caller should look again.
func (v *View) Expect(peer stake.Index, deadline time.Time) time.Time {
	v.update(peer, func(r *record) {
		if r.answerBy.IsZero() || deadline.Before(r.answerBy) {
			r.answerBy = deadline
		}
		deadline = r.answerBy
	})
	return deadline
}

// Measured records the round trip of a question that took the peer no work to answer.
func (v *View) Measured(peer stake.Index, roundTrip time.Duration) {
	if roundTrip < 0 || roundTrip > maxRoundTrip {
		return
	}
	v.update(peer, func(r *record) {
		copy(r.roundTrips[1:], r.roundTrips[:])
		r.roundTrips[0] = max(roundTrip, time.Microsecond)
	})
}

// LinkChanged records that a connection to the peer was made, or that it broke or could
// not be made. A handshake needs the peer's key, so it counts as hearing from it.
func (v *View) LinkChanged(peer stake.Index, up bool, now time.Time) {
	if up {
		v.Heard(peer, now)
	} else {
		v.update(peer, func(r *record) { r.broken = true })
	}
}

// BackOff records that the peer could be reached, yet did not do its work. Each time
// doubles the back-off. Failures during a back-off count as the one that began it.
func (v *View) BackOff(peer stake.Index, now time.Time) {
	v.update(peer, func(r *record) {
		if now.Before(r.backedOffUntil) {
			return
		}
		if now.Sub(r.backedOffUntil) > maxBackOff {
			r.backOff = 0
		}
		r.backOff = min(max(2*r.backOff, minBackOff), maxBackOff)
		r.backedOffUntil = now.Add(r.backOff)
	})
}

// Ban records that the peer broke the protocol. It reports false, and leaves the ban
// as it is, if the peer is banned already.
func (v *View) Ban(peer stake.Index, now time.Time) (news bool) {
	v.update(peer, func(r *record) {
		news = !now.Before(r.bannedUntil)
		if news {
			r.bannedUntil = now.Add(BanTime)
		}
	})
	return news
}

// State returns the worst that is true of the peer now.
func (v *View) State(peer stake.Index, now time.Time) State {
	switch r := v.read(peer); {
	case now.Before(r.bannedUntil):
		return Banned
	case r.broken:
		return Broken
	case !r.answerBy.IsZero() && !now.Before(r.answerBy):
		return Silent
	case now.Before(r.backedOffUntil):
		return BackedOff
	case r.heardAt.IsZero():
		return Unknown
	default:
		return Responsive
	}
}

// HeardAt returns when the peer was last heard from, or zero.
func (v *View) HeardAt(peer stake.Index) time.Time { return v.read(peer).heardAt }

// RoundTrip returns the fastest recent round trip, which is the best guess at the network's
// own. Until one has been measured, it returns an assumed one and false.
func (v *View) RoundTrip(peer stake.Index) (roundTrip time.Duration, measured bool) {
	trips := v.read(peer).measuredTrips()
	if len(trips) == 0 {
		return assumedRoundTrip, false
	}
	return slices.Min(trips), true
}

// Patience returns how long the peer may take over an answer that needs no work.
func (v *View) Patience(peer stake.Index) time.Duration {
	trips := v.read(peer).measuredTrips()
	if len(trips) == 0 {
		return assumedRoundTrip + answerSlack
	}
	return slices.Max(trips) + answerSlack
}

func (r record) measuredTrips() []time.Duration {
	if first := slices.Index(r.roundTrips[:], 0); first >= 0 {
		return r.roundTrips[:first]
	}
	return r.roundTrips[:]
}
