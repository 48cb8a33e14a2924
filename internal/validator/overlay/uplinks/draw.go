package uplinks

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
)

// LeavesPerCore is how many leaves a relay serves for each core. They take about a quarter of a slow core.
const LeavesPerCore = 64

// draw picks among the relays that this leaf is entitled to.
//
// When much stake is away a quorum waits for the leaves, and a nearby relay saves each vote and certificate a long
// trip. So every second draw is within the leaf's own region. If none of the relays that the leaf is entitled to is
// reachable, the draws in between pick any relay, which may serve the leaf as a guest.
func (s *Set) draw(avoided []stake.Index) (drawn stake.Index, found bool) {
	choices := without(s.latest.Relays(), func(relay stake.Index) bool {
		return relay == s.Self || s.Has(relay) || slices.Contains(avoided, relay) ||
			s.plansToCall(relay) || slices.Contains(s.full, relay) || s.state(relay) == health.Banned
	})
	if len(choices) == 0 {
		return 0, false
	}
	seed, terms := s.Seeds.Next(), entitlement.TermsFor(s.latest, s.Self)
	isNearTurn := s.isNearTurn
	s.isNearTurn = !isNearTurn
	if isNearTurn {
		near := without(choices, func(relay stake.Index) bool { return !s.Near.Has(relay) })
		if drawn, found = terms.Choose(seed, near, s.mayUse); found {
			return drawn, true
		}
	}
	isLeft := func(relay stake.Index) bool { return s.mayUse(relay) && !s.isLost(relay) }
	if !isNearTurn && !slices.ContainsFunc(s.list, isLeft) && !slices.ContainsFunc(choices, isLeft) {
		return s.latest.Duties().Draw(seed, choices), true
	}
	return terms.Choose(seed, choices, s.mayUse)
}

// mayUse reports whether this leaf is entitled to a relay of the latest table.
func (s *Set) mayUse(relay stake.Index) bool {
	return s.latest.IsRelay(relay) && entitlement.TermsFor(s.latest, s.Self).Entitle(relay, func() entitlement.Draw { return s.DrawWith(relay) })
}

// A plannedCall is an uplink that a leaf has drawn, and when it will call it.
//
// Leaves often start together, and when stakes are very uneven 450 of them then draw the same relay. If they all
// called that relay at once, the handshakes would put its votes a second or two behind. Until those leaves vote,
// every quorum needs that relay.
//
// So a leaf calls such a relay at a random moment, within a time that grows with the number of leaves that the relay
// can expect. The leaf does the same after a relay has turned it away, since all the other leaves that were turned
// away are about to call the next largest relay. An uplink that is lost is replaced at once, and a leaf that has no
// uplink doesn't wait either.
type plannedCall struct {
	relay stake.Index
	at    time.Time
}

func (s *Set) plansToCall(relay stake.Index) bool {
	return slices.ContainsFunc(s.planned, func(call plannedCall) bool { return call.relay == relay })
}

// plan draws as many relays as the leaf lacks.
func (s *Set) plan() {
	for s.lacksSome() {
		relay, found := s.draw(nil)
		if !found {
			break
		}
		s.planned = append(s.planned, plannedCall{relay, s.Clock.Now.Add(s.callingWait(relay))})
	}
	slices.SortStableFunc(s.planned, func(a, b plannedCall) int { return a.at.Compare(b.at) })
	s.callPlanned()
}

// callingWait returns how long this leaf waits before it calls a relay. That is zero for most relays, which expect no
// more leaves than one core serves.
func (s *Set) callingWait(relay stake.Index) time.Duration {
	crowd := s.latest.LeavesOf(relay) - LeavesPerCore
	if crowd <= 0 {
		return 0
	}
	seed := s.Seeds.Next()
	return time.Duration(binary.BigEndian.Uint64(seed[:]) % uint64(s.Waits.Calling(crowd)))
}

func (s *Set) callPlanned() {
	for len(s.planned) > 0 && (len(s.list) == 0 || s.Clock.Due(s.planned[0].at)) {
		relay := s.planned[0].relay
		s.planned = s.planned[1:]
		s.take(relay, false)
	}
}

// TurnedAway replaces an uplink that has said that it is full. It reports whether the relay was an uplink.
func (s *Set) TurnedAway(by stake.Index) bool {
	if !s.Has(by) {
		return false
	}
	s.list, s.full, s.mayRecall = without(s.list, is(by)), append(s.full, by), append(without(s.mayRecall, is(by)), by)
	s.plan()
	return true
}

// Recalled goes back to a relay that had turned this leaf away, and reports whether it had. So a faulty relay gains no
// leaf that didn't draw it.
func (s *Set) Recalled(by stake.Index) bool {
	if !slices.Contains(s.mayRecall, by) || s.Has(by) || s.plansToCall(by) {
		return false
	}
	s.insist(by)
	return true
}

// insistIfAlone goes back to one relay that was full, if no uplink is responsive. If one has only just been called, it
// puts that off until the next review, but never twice running.
func (s *Set) insistIfAlone() {
	isAlone := len(s.full) > 0 && !s.hasOneThatIs(health.Responsive)
	s.putOffInsisting = isAlone && !s.putOffInsisting && s.hasOneThatIs(health.Unknown)
	if s.putOffInsisting {
		s.Expect(s.Waits.FirstAnswer(), s.list...)
	} else if isAlone {
		s.insist(s.full[0])
	}
}

func (s *Set) hasOneThatIs(state health.State) bool {
	return slices.ContainsFunc(s.list, func(uplink stake.Index) bool { return s.state(uplink) == state })
}

// insist takes a relay that was full as an uplink.
func (s *Set) insist(relay stake.Index) {
	s.full, s.mayRecall = without(s.full, is(relay)), without(s.mayRecall, is(relay))
	if slices.Contains(s.relays, relay) {
		s.take(relay, true)
		s.trim()
	}
}
