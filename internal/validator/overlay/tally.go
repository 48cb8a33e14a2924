package overlay

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/votes"
)

const (
	// maxTalliesPerPeer bounds the tallies that one peer has votes in. Beyond it, the peer's votes are withdrawn from
	// its oldest tally. No other peer's votes are touched.
	maxTalliesPerPeer = 96
	// Once a relay has manyTallies, a leaf's vote opens a new tally only for a statement that the relay knows to be
	// real. But another of the leaf's uplinks may have shown it a block first. So its last maxSetAside votes for
	// unknown statements are set aside until the relay knows more.
	manyTallies, maxSetAside = 1024, 3
	// Once a relay has manyTallies, a peer keeps its part only in the last maxUnknown tallies whose statements the
	// relay doesn't know to be real. Each new statement is compared with every tally, so 150 relays that kept 96 each
	// would leave the relay no time to vote.
	maxUnknown = 6
	// A relay may claim to carry every leaf's vote, so in a stall 150 relays could fill gigabytes. So a relay's parts
	// may have manyBallots in all, or more if it has many leaves: see trimParts.
	manyBallots = 8192
)

// A tally is the votes for one statement, and what this relay has done about them.
type tally struct {
	*votes.Tally
	statement chain.Statement
	network   *chain.Network
	// header is that of the block, if it has no proposer and the votes are ledger nodes'.
	header   *chain.Header
	quorumAt time.Time
	// certificate is nil until the votes have been added up and verified. roll is their sum as it was last reported.
	certificate, roll *chain.Certificate
	// published is set once the certificate has been sent out, and rolled once the roll has been dealt with.
	published, rolled bool
	// reported is how many Ready votes there were when they were last added up, and reportedIn is the open height
	// then. reportAt is when to add them up again.
	reported   int
	reportedIn uint64
	reportAt   time.Time
	// suspect is set if one of its signers may also have a vote in a tally that conflicts with it: see evidence.go.
	suspect bool
	forwarding
}

func (t *tally) votes(ballots []Ballot) *Votes { return &Votes{t.statement, ballots, t.header} }

// weigh has a tally start weighing its votes. For a Validate statement it waits until the statement is known to be
// real. Otherwise each made-up iteration would cost the drawing of a committee.
func (r *Router) weigh(t *tally) {
	if t.statement.Kind != chain.Validate || r.core.Knows(t.statement) {
		t.Weigh()
	}
}

// receiveVotes reports whether the votes have completed a quorum.
func (r *Router) receiveVotes(from stake.Index, votes *Votes) (quorum bool, err error) {
	statement := votes.Statement
	network, active := r.core.Active(statement.Electorate)
	if len(votes.Ballots) == 0 || !active || !r.isTimely(statement) {
		return false, nil
	}
	// A leaf sends only its own vote. A relay sends its own and its leaves', and answers for them.
	// Both go by the statement's electorate, so that no difference of views can make an honest peer look wrong.
	fromLeaf := !network.IsRelay(from)
	foreign := func(ballot Ballot) bool {
		return ballot.Signer != from && (fromLeaf || network.IsRelay(ballot.Signer))
	}
	if !r.network().Votable(statement) || !r.hasItsHeader(votes) || fromLeaf && len(votes.Ballots) > 1 || slices.ContainsFunc(votes.Ballots, foreign) {
		return false, errors.New("malformed votes")
	}
	if fromLeaf {
		return r.countLeafVote(from, votes), nil
	}
	quorum = r.count(from, votes)
	r.trimParts(from, network)
	return quorum, nil
}

// trimParts withdraws a relay's oldest parts while they have too many ballots, beginning with those for statements that
// may be made up. Verifying them would be no bound, since the attacker may have the keys of all the leaves.
//
// There is room for twice the relay's usual leaves in each of maxTalliesPerPeer tallies. A relay that served all who
// are entitled to it would have about four times the usual number, and so keep its parts in the last 48.
func (r *Router) trimParts(source stake.Index, network *chain.Network) {
	s, room := r.relay, max(manyBallots, 2*network.LeavesOf(source)*maxTalliesPerPeer)
	for s.tallies.ballotsFrom(source) > room {
		unknown := slices.IndexFunc(s.tallies.touched[source], func(t *tally) bool { return !r.isReal(t) })
		s.tallies.withdraw(source, s.tallies.touched[source][max(0, unknown)])
	}
}

// hasItsHeader reports whether votes have the right header or rightly have none. Execute votes, and Check votes for
// an emergency block, must bring their block's header, since a collector may be unable to build it.
func (r *Router) hasItsHeader(votes *Votes) bool {
	statement := votes.Statement
	if statement.Kind == chain.Execute || statement.Kind == chain.Check && r.network().IsEmergency(statement.Iteration) {
		return votes.Header != nil && votes.Header.Statement(statement.Kind) == statement
	}
	return votes.Header == nil
}

// count adds votes to their tally, and reports whether they have completed a quorum.
// It queues this relay's own, and its leaves', for the collectors.
func (r *Router) count(from stake.Index, votes *Votes) (quorum bool) {
	t := r.tallyOf(votes.Statement)
	t.header = votes.Header
	r.openPart(t, from)
	hadQuorum, signers := t.HasQuorum(), t.Signers().Len()
	answersFor := from == r.self || r.relay.subscribers.has(from) && !t.network.IsRelay(from) && t.network.IsRelay(r.self)
	for _, ballot := range votes.Ballots {
		if r.addBallot(t, from, ballot) && answersFor {
			r.enqueue(t, ballot)
		}
		if r.resends.count > 0 {
			t.Refresh(from, ballot.Signer)
		}
	}
	if t.Signers().Len() > signers {
		r.noteSuspects(t)
	}
	return t.HasQuorum() && !hadQuorum
}

// isTimely reports whether a statement's height and wave are near enough to count its votes. It allows two heights
// ahead, since the sender may be one height ahead, and may sign Execute for the height after its own.
func (r *Router) isTimely(statement chain.Statement) bool {
	attempt := r.core.Attempt()
	if statement.Height > attempt.Height+2 || statement.Height+keptHeights < attempt.Height {
		return false
	}
	return statement.Kind != chain.Validate || statement.Height >= attempt.Height && r.network().Wave(statement.Iteration) <= attempt.Wave+1
}

// countLeafVote is count, unless there is no room for the vote's tally.
func (r *Router) countLeafVote(leaf stake.Index, vote *Votes) (quorum bool) {
	s, statement := r.relay, vote.Statement
	switch {
	case statement.Kind.NeedsLedger():
	case len(s.tallies.all) < manyTallies || s.tallies.byStatement[statement] != nil || r.core.Knows(statement):
		return r.count(leaf, vote)
	default:
		s.setAside[leaf] = appendBounded(s.setAside[leaf], maxSetAside-1, vote)
	}
	return false
}

// countSetAside tries again to count the votes that were set aside. It is called when this relay has backed a
// candidate, chosen a block or voted, since their statements may now be known.
func (r *Router) countSetAside() {
	s := r.relay
	for _, leaf := range slices.Sorted(maps.Keys(s.setAside)) {
		votes := s.setAside[leaf]
		delete(s.setAside, leaf)
		for _, vote := range votes {
			if r.isTimely(vote.Statement) {
				r.countLeafVote(leaf, vote)
			}
		}
	}
}

// addBallot adds a ballot to its sender's part of a tally, and reports whether it was new there. It also remembers the
// sender's own vote for a Reminder.
func (r *Router) addBallot(t *tally, from stake.Index, ballot Ballot) bool {
	if !t.Add(from, ballot) {
		return false
	}
	if ballot.Signer == from && consensus.IsRecorded(t.statement.Kind) && t.statement.Height >= r.relay.latest[from].Height {
		r.relay.latest[from] = ballot.Vote(t.statement)
	}
	return true
}

func (r *Router) tallyOf(statement chain.Statement) *tally {
	s := r.relay
	if t := s.tallies.byStatement[statement]; t != nil {
		return t
	}
	network := r.electorateOf(statement)
	t := &tally{Tally: votes.NewTally(statement, network), statement: statement, network: network}
	r.weigh(t)
	s.tallies.add(t)
	return t
}

// openPart gives a peer a part in a tally, and withdraws the oldest of its other parts if it has too many.
func (r *Router) openPart(t *tally, source stake.Index) {
	s := r.relay
	if !t.Open(source) {
		return
	}
	s.tallies.touched[source] = append(s.tallies.touched[source], t)
	if len(s.tallies.all) > manyTallies {
		r.withdrawUnknown(source)
	}
	if len(s.tallies.touched[source]) > maxTalliesPerPeer {
		s.tallies.withdraw(source, s.tallies.touched[source][0])
	}
}

func (r *Router) withdrawUnknown(source stake.Index) {
	unknown := slices.DeleteFunc(slices.Clone(r.relay.tallies.touched[source]), r.isReal)
	r.relay.tallies.withdraw(source, unknown[:max(0, len(unknown)-maxUnknown)]...)
}

// isReal reports whether a tally's statement is known here not to be made up.
func (r *Router) isReal(t *tally) bool {
	statement := t.statement
	if statement.Kind == chain.Check && r.core.Knows(statement.As(chain.Validate)) {
		return true
	}
	return len(t.SentBy(r.self)) > 0 || r.core.Knows(statement)
}

// expel bans a peer that sent a wrong signature, and discards all its votes.
func (r *Router) expel(source stake.Index) {
	r.ban(source, "a vote with a wrong signature")
	r.relay.tallies.withdraw(source, slices.Clone(r.relay.tallies.touched[source])...)
}
