// Package uplinks chooses the few relays that a leaf talks to.
//
// A leaf draws its uplinks in secret and by stake. So an attacker can't arrange to own all of a leaf's uplinks, and
// the leaves for which that happens by chance hold very little stake. A leaf can't tell which uplink drops its votes,
// so when a height or a seal is long overdue it keeps all its uplinks and adds spares.
//
// While rounds are quick, a leaf uses only one uplink: see lead.go. The others must answer it every few seconds. If a leaf
// has no lead, every uplink must deliver the seal of each closing block. An uplink that stays silent is replaced.
package uplinks

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/entitlement"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

const (
	// rotateEvery is the number of blocks of transfers after which a leaf gives up its oldest uplink, unless they
	// take less than rotationTime. That sheds the spares, and spreads leaves over relays that have come back.
	rotateEvery, rotationTime = 16, 32 * time.Second
	// roveEvery is the number of repeats after which a leaf takes a spare uplink. It is not sooner, because each
	// spare adds a quarter to what the leaf costs the relays, and a vote is far more often late because relays are
	// busy than because all four uplinks have dropped it.
	roveEvery = 3
	// mostUnsealed is how many ratified blocks may lack a seal before a leaf takes spare uplinks. A seal that is merely
	// slow comes before the next pair of heights has been ratified too.
	mostUnsealed = 3
)

// Config is a leaf's surroundings.
type Config struct {
	Self   stake.Index
	Health *health.View
	Clock  *timer.Clock
	Waits  *waits.Table
	// Near lists the validators of the leaf's region.
	Near stake.Set
	// Seeds must be secret.
	Seeds *stake.Seeds
	// DrawWith returns the draw that the leaf shares with a relay.
	DrawWith func(relay stake.Index) entitlement.Draw
	// Greet sends a relay something that it must answer, and the leaf's votes. insists asks it to serve the leaf even if it is full.
	Greet func(relay stake.Index, insists bool)
	// Tell tells an uplink to lead or to rest, which it must answer too.
	Tell func(relay stake.Index, leads bool)
}

// A Set is a leaf's uplinks.
type Set struct {
	Config
	// latest and relays are what Follow was last given.
	latest *chain.Network
	relays []stake.Index
	// list is oldest first. It is replaced, never modified, since envelopes share it.
	list []stake.Index
	// planned are further uplinks that have been drawn and are yet to be called, soonest first.
	planned []plannedCall
	// retiring are the uplinks that the latest table has made leaves, or no longer entitles this leaf to. They don't
	// count towards the number of uplinks that it should have.
	retiring []stake.Index
	// shed holds the uplink that the leaf gave up at the last seal, if any: see rotateEvery.
	shed []stake.Index
	// full are the relays that have turned the leaf away, in that order. It draws none of them again until it next
	// gives up its oldest uplink. mayRecall has them too, until they have called it back.
	full, mayRecall []stake.Index
	// reviewAt is when to replace the uplinks that have failed to answer, or zero if no answer is expected.
	reviewAt time.Time
	// putOffInsisting is set if the last review did that: see insistIfAlone.
	putOffInsisting bool
	// pair is half the sealed height, and height the open one, as Tend last saw them.
	pair, height uint64
	sealedAt     time.Time
	isNearTurn   bool
	leading
}

// List returns the uplinks. Don't modify it.
func (s *Set) List() []stake.Index { return s.list }

// Has reports whether a relay is an uplink.
func (s *Set) Has(relay stake.Index) bool { return slices.Contains(s.list, relay) }

// Follow takes the latest table, and the relays of all tables that are still at work. Call it before anything else.
//
// A leaf takes uplinks among a new table's relays as soon as a handover proves that table, which is two heights
// before the table votes alone. It keeps its old uplinks until they stop being relays, so no vote waits for a
// handshake.
func (s *Set) Follow(latest *chain.Network, relays []stake.Index) {
	if s.latest != latest || !slices.Equal(s.relays, relays) {
		s.latest, s.relays, s.planned = latest, relays, nil
		s.list = without(s.list, func(uplink stake.Index) bool { return !slices.Contains(relays, uplink) })
		s.retiring = without(s.list, s.mayUse)
		if len(s.list) == 0 {
			s.plan()
		}
		s.fill()
	}
	s.callPlanned()
}

// Tend takes the open height and the sealed one, and replaces the uplinks that have failed to answer. In a stall it
// replaces lost spares too, or a stuck leaf would wait three more repeats for its next. mayRest allows it a lead.
func (s *Set) Tend(height, sealed uint64, stalled, mayRest bool) {
	isSealed := sealed/2 > s.pair
	if isSealed {
		s.followSeal(sealed / 2)
	}
	// Faulty uplinks may use the leaf's votes for every certificate but the seals. No height is then overdue, and yet
	// nothing becomes final.
	if height > s.height && height-1 > sealed+mostUnsealed && !(s.hasLead && s.Clock.Now.Sub(s.sealedAt) < 2*s.Waits.Tidings()) {
		s.AddSpare()
	}
	s.height = height
	if !s.reviewAt.IsZero() && s.Clock.Due(s.reviewAt) {
		s.reviewAt = time.Time{}
		s.replaceLost(stalled)
	}
	s.tendLead(mayRest, isSealed)
}

// followSeal runs when one uplink has delivered a closing block's seal. It gives the other uplinks a while to be
// heard from, and every rotateEvery times it gives up the oldest uplink.
func (s *Set) followSeal(pair uint64) {
	every := max(rotateEvery, uint64(rotationTime/s.Waits.Interval()))
	turn := (pair + uint64(s.Self)) % every
	isTurn := turn == 0 || s.hasLead && turn < pair-s.pair // A lead leaves some seals out.
	if s.pair, s.sealedAt, s.shed = pair, s.Clock.Now, nil; isTurn && len(s.list) < len(s.latest.Relays()) && len(s.list) > 1 {
		s.shed, s.list, s.full = s.list[:1], s.list[1:], nil
	}
	owing := without(s.list, func(uplink stake.Index) bool {
		return s.hasLead || s.Clock.Now.Sub(s.Health.HeardAt(uplink)) < s.Waits.Bundle()
	})
	if len(owing) > 0 || s.lacksSome() || slices.ContainsFunc(s.list, s.isLost) {
		s.Expect(s.Waits.SealsAnswer(), owing...)
	}
}

// Repeat greets one uplink, for the count'th time in a height that is overdue. Relays keep and repeat the votes that
// they have been sent, so this matters only if something was lost, and it is enough to try each in turn.
//
// The leaf also takes back an uplink that it has just given up. That may have been the only one that carried its votes,
// and finding it again by chance would take many seconds.
func (s *Set) Repeat(count int) {
	s.doubt()
	if len(s.list) > 0 {
		turn := int(s.Self)
		if s.hasLead { // The lead comes last, since it may be what has failed.
			turn = slices.Index(s.list, s.lead) + len(s.list)
		}
		s.greet(s.list[(count+turn)%len(s.list)], false)
	}
	for _, relay := range s.shed {
		if slices.Contains(s.relays, relay) && !s.Has(relay) {
			s.take(relay, false)
		}
	}
	if s.shed = nil; count%roveEvery == 0 {
		s.AddSpare()
	}
}

// AddSpare takes one more uplink, in place of the oldest if there are too many.
func (s *Set) AddSpare() {
	if s.add(nil) {
		s.trim()
	}
}

func (s *Set) trim() {
	if len(s.list) > s.latest.UplinksOf(s.Self)+entitlement.SpareUplinks {
		s.list = s.list[1:]
	}
}

// Expect has some uplinks replaced unless they are heard from in time.
func (s *Set) Expect(within time.Duration, from ...stake.Index) {
	deadline := s.Clock.After(within)
	for _, uplink := range from {
		s.Health.Expect(uplink, deadline)
	}
	if s.reviewAt.IsZero() {
		s.reviewAt = deadline
	}
}

// ReplaceIfCutOff replaces the uplinks at once if none is reachable. Usually that waits for the next seal, but no seal
// could arrive now.
func (s *Set) ReplaceIfCutOff(stalled bool) {
	if len(without(s.list, s.isLost)) == 0 {
		s.replaceLost(stalled)
	}
}

func (s *Set) state(relay stake.Index) health.State { return s.Health.State(relay, s.Clock.Now) }

func (s *Set) isLost(relay stake.Index) bool { return !s.state(relay).Reachable() }

func (s *Set) replaceLost(sparesToo bool) {
	before := s.list
	s.list = without(before, s.isLost)
	s.insistIfAlone()
	s.fill(before...)
	for sparesToo && len(s.list) < len(before) && s.add(before) {
	}
}

// fill draws relays until there are enough, avoiding some if it can.
func (s *Set) fill(avoided ...stake.Index) {
	for s.lacksSome() && (s.add(avoided) || s.add(nil)) {
	}
}

func (s *Set) lacksSome() bool {
	staying := without(s.list, func(uplink stake.Index) bool { return slices.Contains(s.retiring, uplink) })
	return len(staying)+len(s.planned) < s.latest.UplinksOf(s.Self)
}

// add draws one more uplink and greets it. It reports false if there was no relay left to draw.
func (s *Set) add(avoided []stake.Index) bool {
	drawn, found := s.draw(avoided)
	if found {
		s.take(drawn, false)
	}
	return found
}

func (s *Set) take(relay stake.Index, insists bool) {
	s.list, s.retiring = append(slices.Clip(s.list), relay), without(s.retiring, is(relay))
	s.greet(relay, insists)
}

func (s *Set) greet(relay stake.Index, insists bool) {
	s.Greet(relay, insists)
	s.Rouse(relay)
	s.Expect(s.Waits.FirstAnswer(), relay)
}

// without returns a copy of a list, less some of its relays.
func without(relays []stake.Index, drop func(stake.Index) bool) []stake.Index {
	return slices.DeleteFunc(slices.Clone(relays), drop)
}

func is(relay stake.Index) func(stake.Index) bool {
	return func(other stake.Index) bool { return other == relay }
}
