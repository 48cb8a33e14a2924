package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/uplinks"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

// A station is what every part of a router has: the validator's core, clock and peers, and the way to send to them.
type station struct {
	config Config
	self   stake.Index
	core   *consensus.Core
	health *health.View
	clock  *timer.Clock
	waits  *waits.Table
	// seeds are for the choices that no peer may foresee.
	seeds stake.Seeds

	// A leaf has uplinks, which are nil on a relay. A relay has subscribers, whom its room chooses.
	uplinks     *uplinks.Set
	subscribers subscribers
	// resends says how overdue the open height is.
	resends repeats

	effects Effects
}

func (s *station) isRelay() bool { return s.uplinks == nil }

func (s *station) state(peer stake.Index) health.State { return s.health.State(peer, s.clock.Now) }

// network is the electorate of the height above the tip.
func (s *station) network() *chain.Network { return s.core.Network() }

// electorateOf returns a statement's electorate, or the present electorate if that is not active. The substitute is
// good enough for choosing peers.
func (s *station) electorateOf(statement chain.Statement) *chain.Network {
	if network, active := s.core.Active(statement.Electorate); active {
		return network
	}
	return s.network()
}

// largestFirst orders validators by falling stake, which is how much a quorum needs them.
func (s *station) largestFirst(a, b stake.Index) int {
	return cmp.Or(cmp.Compare(s.network().Table.Of(b), s.network().Table.Of(a)), cmp.Compare(a, b))
}

// ban is for a peer that sent what no honest one could have.
func (s *station) ban(peer stake.Index, reason string) {
	if peer != s.self && s.health.Ban(peer, s.clock.Now) {
		s.effects.Offences = append(s.effects.Offences, Offence{peer, reason})
	}
}

func (s *station) takeEffects() Effects {
	effects := s.effects
	s.effects = Effects{}
	return effects
}

func (s *station) send(message Message, to ...stake.Index) {
	switch {
	case len(to) == 0:
	case len(s.effects.Save) == 0:
		s.effects.Send = append(s.effects.Send, Envelope{to, message})
	default:
		s.effects.SendAfterSave = append(s.effects.SendAfterSave, Envelope{to, message})
	}
}

// broadcast sends a relay's message to all the others.
func (s *station) broadcast(message Message) { s.send(message, s.core.Relays()...) }

// spread is broadcast for a certificate, or the block that it validates. Writing to 200 relays takes a small machine
// 30 ms, so those of its own region come first: the other regions have collectors of their own.
func (s *station) spread(message Message) {
	isNear := s.config.Near.Has
	near := slices.DeleteFunc(slices.Clone(s.core.Relays()), func(relay stake.Index) bool { return !isNear(relay) })
	s.send(message, append(near, slices.DeleteFunc(slices.Clone(s.core.Relays()), isNear)...)...)
}

func (s *station) sync(reply bool) *Sync {
	message := &Sync{Progress: s.core.Progress(), Returning: s.core.Status().Standing != consensus.Voting, Reply: reply, Leaf: !s.isRelay()}
	if nonce, waits := s.core.Admission().Nonce(); waits && !s.isRelay() {
		message.Nonce = nonce
	}
	return message
}

func (s *station) heightsAge() time.Duration { return s.clock.Now.Sub(s.core.Attempt().Opening) }

// repeatAt returns when this validator is next to repeat itself. That is what ends a stall, and repairs any lost
// message. While its height is overdue, a validator repeats its votes and compares progress: a leaf with its uplinks,
// and a relay with the anchors. The cost of each second doesn't grow, however long the stall lasts.
func (s *station) repeatAt() time.Time {
	if s.resends.count == 0 {
		return s.core.Attempt().Opening.Add(s.waits.Overdue())
	}
	return s.resends.nextAt
}

func (s *station) countRepeat() {
	s.resends.count++
	s.resends.nextAt = s.clock.After(s.waits.Repeat(s.heightsAge()))
}

func (s *station) followHeight() {
	if height := s.core.Attempt().Height; s.resends.height != height {
		s.resends = repeats{height: height}
	}
}

// awaitsCertificate reports whether a certificate of the statement is still of use. A certificate for a candidate is
// of no use while a block of its height is being ratified.
func (s *station) awaitsCertificate(statement chain.Statement) bool {
	return s.core.Needs(statement) && !(s.isOfCandidate(statement) && s.core.Attempt().Ratifying)
}

func (s *station) isOfCandidate(statement chain.Statement) bool {
	return statement.Kind == chain.Validate || statement.Kind == chain.Check && !s.network().IsEmergency(statement.Iteration)
}

// holdsUpDesks reports whether receipts wait for a certificate of the statement. They don't wait for the attestation
// of a block of transfers, since its closing block's seal serves instead. They do wait for an emergency block's seal,
// which can stand in for an earlier seal that was spoilt. Nor do they wait for the rival of a block that is attested.
func (s *station) holdsUpDesks(statement chain.Statement) bool {
	if statement.Kind == chain.Ratify && statement.Height <= s.core.Progress().Attested.Height {
		return false
	}
	standsIn := statement.Kind == chain.Seal && s.network().IsEmergency(statement.Iteration)
	return s.awaitsCertificate(statement) && (!statement.Kind.Attests() || chain.IsClosing(statement.Height) || standsIn)
}

// isTimely reports whether a statement's height and wave are near enough to count its votes. It allows two heights
// ahead, since the sender may be one height ahead, and may sign Execute for the height after its own.
func (s *station) isTimely(statement chain.Statement) bool {
	attempt := s.core.Attempt()
	if statement.Height > attempt.Height+2 || statement.Height+keptHeights < attempt.Height {
		return false
	}
	return statement.Kind != chain.Validate || statement.Height >= attempt.Height && s.network().Wave(statement.Iteration) <= attempt.Wave+1
}

// isWorthRepeating reports whether to send votes for a statement again: its certificate must still be of use. Votes
// for the candidates of earlier waves are not repeated, since collectors have forgotten those candidates.
func (s *station) isWorthRepeating(statement chain.Statement) bool {
	return s.awaitsCertificate(statement) && (!s.isOfCandidate(statement) || s.core.Candidate(statement.Block) != nil)
}

// showCommittee sends a candidate's outline to those of the given leaves that have seats on its committee.
func (s *station) showCommittee(candidate *consensus.Candidate, leaves ...stake.Index) {
	network, statement := s.network(), candidate.Block.Statement(chain.Validate)
	s.send(outlineOf(candidate), slices.DeleteFunc(slices.Clone(leaves), func(leaf stake.Index) bool { return !network.IsOnCommittee(leaf, statement) })...)
}

// Neighbours returns the peers that this validator talks to: a leaf's uplinks, or a relay's leaves and the relays.
func (s *station) Neighbours() []stake.Index {
	if !s.isRelay() {
		return slices.Clone(s.uplinks.List())
	}
	return slices.Concat(s.core.Relays(), s.subscribers.list)
}

// showLandmark sends a seal, if there is one, to the relays that this validator talks to.
func (s *station) showLandmark(seal *chain.Certificate) {
	switch {
	case seal == nil:
	case !s.isRelay():
		s.send(&Landmark{seal}, s.uplinks.List()...)
	default:
		s.broadcast(&Landmark{seal})
	}
}
