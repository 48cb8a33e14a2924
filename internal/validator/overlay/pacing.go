package overlay

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Leaves often start together, and when stakes are very uneven 450 of them then draw the same relay. If they all
// called that relay at once, the handshakes would put its votes a second or two behind. Until those leaves vote,
// every quorum needs that relay.
//
// So a leaf calls such a relay at a random moment, within a time that grows with the number of leaves that the relay
// can expect. The leaf does the same after a relay has turned it away, since all the other leaves that were turned
// away are about to call the next largest relay. An uplink that is lost is replaced at once, and a leaf that has no
// uplink doesn't wait either.

// A plannedCall is an uplink that a leaf has drawn, and when it will call it.
type plannedCall struct {
	relay stake.Index
	at    time.Time
}

func (l *leaf) plansToCall(relay stake.Index) bool {
	return slices.ContainsFunc(l.planned, func(call plannedCall) bool { return call.relay == relay })
}

// planUplinks draws as many relays as the leaf lacks.
func (r *Router) planUplinks() {
	l := r.leaf
	for r.lacksUplinks() {
		relay, found := r.drawUplink(nil)
		if !found {
			break
		}
		l.planned = append(l.planned, plannedCall{relay, r.clock.Now.Add(r.callingWait(relay))})
	}
	slices.SortStableFunc(l.planned, func(a, b plannedCall) int { return a.at.Compare(b.at) })
	r.callPlanned()
}

// callingWait returns how long this leaf waits before it calls a relay. That is zero for most relays, which expect no
// more leaves than one core serves.
func (r *Router) callingWait(relay stake.Index) time.Duration {
	crowd := r.core.Latest().LeavesOf(relay) - leavesPerCore
	if crowd <= 0 {
		return 0
	}
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(r.draws.secret[:], uint32(relay)))
	return time.Duration(binary.BigEndian.Uint64(seed[:]) % uint64(r.callingTime(crowd)))
}

func (r *Router) callPlanned() {
	l := r.leaf
	for len(l.planned) > 0 && (len(l.uplinks) == 0 || r.clock.Due(l.planned[0].at)) {
		relay := l.planned[0].relay
		l.planned = l.planned[1:]
		r.takeUplink(relay, r.sync(false))
	}
}
