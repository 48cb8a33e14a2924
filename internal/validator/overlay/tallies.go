package overlay

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/votes"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

// tallies are all that a relay keeps, and who has a part in each.
type tallies struct {
	*station

	all         []*tally
	byStatement map[chain.Statement]*tally
	// touched lists the tallies that each peer has contributed to, oldest first.
	touched map[stake.Index][]*tally
	// latest is the highest vote that each peer sent as its own, to remind it of after a restart. lower is the last that it
	// has sent since, as when a lower iteration has replaced its tip.
	latest, lower map[stake.Index]chain.Vote
	// restUntil is when leaves' signatures may next be checked.
	restUntil time.Time
}

func newTallies(s *station) *tallies {
	return &tallies{station: s, byStatement: map[chain.Statement]*tally{}, touched: map[stake.Index][]*tally{}, latest: map[stake.Index]chain.Vote{}, lower: map[stake.Index]chain.Vote{}}
}

func (s *tallies) add(t *tally) { s.all, s.byStatement[t.statement] = append(s.all, t), t }

func (s *tallies) ballotsFrom(source stake.Index) (count int) {
	for _, t := range s.touched[source] {
		count += len(t.SentBy(source))
	}
	return count
}

// withdraw removes a peer's parts from some tallies, and drops the tallies that are then empty.
func (s *tallies) withdraw(source stake.Index, from ...*tally) {
	for _, t := range from {
		t.Remove(source)
		s.touched[source] = without(s.touched[source], t)
		if t.IsEmpty() {
			delete(s.byStatement, t.statement)
			s.all = without(s.all, t)
		}
	}
}

func without(list []*tally, t *tally) []*tally {
	place := slices.Index(list, t)
	return slices.Delete(list, place, place+1)
}

func (s *tallies) drop(drop func(*tally) bool) {
	for _, t := range s.all {
		if drop(t) {
			delete(s.byStatement, t.statement)
		}
	}
	s.all = slices.DeleteFunc(s.all, drop)
	for source, touched := range s.touched {
		s.touched[source] = slices.DeleteFunc(touched, drop)
	}
}

// weigh has a tally start weighing its votes. For a Validate statement it waits until the statement is known to be
// real. Otherwise each made-up iteration would cost the drawing of a committee.
func (s *tallies) weigh(t *tally) {
	if t.statement.Kind != chain.Validate || s.core.Knows(t.statement) {
		t.Weigh()
	}
}

// trimParts withdraws a relay's oldest parts while they have too many ballots, beginning with those for statements that
// may be made up. Verifying them would be no bound, since the attacker may have the keys of all the leaves.
//
// There is room for twice the relay's usual leaves in each of maxTalliesPerPeer tallies. A relay that served all who
// are entitled to it would have about four times the usual number, and so keep its parts in the last 48.
func (s *tallies) trimParts(source stake.Index, network *chain.Network) {
	room := max(manyBallots, 2*network.LeavesOf(source)*maxTalliesPerPeer)
	for s.ballotsFrom(source) > room {
		unknown := slices.IndexFunc(s.touched[source], func(t *tally) bool { return !s.isReal(t) })
		s.withdraw(source, s.touched[source][max(0, unknown)])
	}
}

func (s *tallies) tallyOf(statement chain.Statement) *tally {
	if t := s.byStatement[statement]; t != nil {
		return t
	}
	network := s.electorateOf(statement)
	t := &tally{Tally: votes.NewTally(statement, network), statement: statement, network: network}
	s.weigh(t)
	s.add(t)
	return t
}

// openPart gives a peer a part in a tally, and withdraws the oldest of its other parts if it has too many.
func (s *tallies) openPart(t *tally, source stake.Index) {
	if !t.Open(source) {
		return
	}
	s.touched[source] = append(s.touched[source], t)
	if len(s.all) > manyTallies {
		s.withdrawUnknown(source)
	}
	if len(s.touched[source]) > maxTalliesPerPeer {
		s.withdraw(source, s.touched[source][0])
	}
}

func (s *tallies) withdrawUnknown(source stake.Index) {
	unknown := slices.DeleteFunc(slices.Clone(s.touched[source]), s.isReal)
	s.withdraw(source, unknown[:max(0, len(unknown)-maxUnknown)]...)
}

// isReal reports whether a tally's statement is known here not to be made up.
func (s *tallies) isReal(t *tally) bool {
	statement := t.statement
	if statement.Kind == chain.Check && s.core.Knows(statement.As(chain.Validate)) {
		return true
	}
	return len(t.SentBy(s.self)) > 0 || s.core.Knows(statement)
}

// expel bans a peer that sent a wrong signature, and discards all its votes.
func (s *tallies) expel(source stake.Index) {
	s.ban(source, "a vote with a wrong signature")
	s.withdraw(source, slices.Clone(s.touched[source])...)
}

// addUp returns the sum of a tally's votes. If the sum is wrong it returns nil, and expels the peers that sent wrong
// signatures.
func (s *tallies) addUp(t *tally) (certificate *chain.Certificate, expelled bool) {
	certificate, liars := t.AddUp()
	for _, liar := range liars {
		s.expel(liar)
	}
	return certificate, len(liars) > 0
}

func (s *tallies) certificateOf(statement chain.Statement) *chain.Certificate {
	if t := s.byStatement[statement]; t != nil {
		return t.certificate
	}
	return nil
}

// assemble returns the outline of the block that a tally is about, if all its certificates are here.
func (s *tallies) assemble(t *tally) *chain.Block {
	if t.statement.Kind == chain.Execute {
		return &chain.Block{Header: *t.header, Validation: t.certificate}
	}
	block := &chain.Block{Validation: s.certificateOf(t.statement.As(chain.Validate))}
	switch candidate, request := s.core.Candidate(t.statement.Block), s.core.Request(); {
	case candidate != nil:
		validation := block.Validation
		block = candidate.Block.Outline()
		block.Validation = validation
	case t.header != nil && request != nil && request.Statement == t.network.ValidationFor(t.header):
		block.Header, block.Validation = *t.header, request
	default:
		return nil
	}
	block.Check = s.certificateOf(block.Statement(chain.Check))
	if block.Validation == nil || block.Check == nil || block.Validation.Statement != t.network.ValidationFor(&block.Header) {
		return nil
	}
	return block
}

// addBallot adds a ballot to its sender's part of a tally, and reports whether it was new there. It also remembers the
// sender's own vote for a Reminder.
func (s *tallies) addBallot(t *tally, from stake.Index, ballot Ballot) bool {
	if !t.Add(from, ballot) {
		return false
	}
	s.remember(from, ballot.Vote(t.statement))
	return true
}

func (s *tallies) remember(from stake.Index, vote chain.Vote) {
	switch {
	case vote.Signer != from || !consensus.IsRecorded(vote.Kind):
	case vote.Height >= s.latest[from].Height:
		s.latest[from] = vote
		delete(s.lower, from)
	default:
		s.lower[from] = vote
	}
}

// remembered returns what a returning peer's record must have, unless that is an old one.
func (s *tallies) remembered(peer stake.Index) (votes []chain.Vote) {
	if vote, found := s.latest[peer]; found {
		votes = append(votes, vote)
	}
	if vote, found := s.lower[peer]; found {
		votes = append(votes, vote)
	}
	if proposal, found := s.core.ProposalOf(peer); found {
		votes = append(votes, proposal)
	}
	return votes
}

func (s *tallies) mayCheckLeaves() bool { return s.clock.Due(s.restUntil) }

func (s *tallies) restFromLeaves() { s.restUntil = s.clock.After(waits.ForgeryRest) }

// forgetDeparted drops the votes of leaves that have moved to other uplinks, which now repeat those
// votes. Otherwise, in a long stall, every relay would end up repeating every leaf's.
func (s *tallies) forgetDeparted() {
	departed := func(peer stake.Index) bool {
		return peer != s.self && !s.subscribers.has(peer) && !s.core.IsRelay(peer)
	}
	for source, touched := range s.touched {
		if departed(source) {
			s.withdraw(source, slices.Clone(touched)...)
			delete(s.touched, source)
		}
	}
	for _, t := range s.all {
		if s.resends.count%sweepEvery == 0 {
			t.DropStaleCopies()
		}
		t.checked = slices.DeleteFunc(slices.Clone(t.checked), func(ballot Ballot) bool { return departed(ballot.Signer) })
		t.queued, t.anchored = nil, min(t.anchored, len(t.checked))
		for _, ballot := range slices.Concat(t.checked, t.unchecked) {
			t.queued.Add(ballot.Signer)
		}
	}
}
