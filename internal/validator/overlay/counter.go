package overlay

import (
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A counter puts the votes that a relay is sent into their tallies.
type counter struct {
	*station
	tallies   *tallies
	forwarder *forwarder
	accuser   *accuser

	// setAside has, for each leaf, the votes for which there was no room to open a tally: see manyTallies.
	setAside map[stake.Index][]*Votes
}

// receiveVotes reports whether the votes have completed a quorum.
func (c *counter) receiveVotes(from stake.Index, votes *Votes) (quorum bool, err error) {
	statement := votes.Statement
	network, active := c.core.Active(statement.Electorate)
	if len(votes.Ballots) == 0 || !active || !c.isTimely(statement) {
		return false, nil
	}
	// A leaf sends only its own vote. A relay sends its own and its leaves', and answers for them.
	// Both go by the statement's electorate, so that no difference of views can make an honest peer look wrong.
	fromLeaf := !network.IsRelay(from)
	foreign := func(ballot Ballot) bool {
		return ballot.Signer != from && (fromLeaf || network.IsRelay(ballot.Signer))
	}
	if !c.network().Votable(statement) || !c.hasItsHeader(votes) || fromLeaf && len(votes.Ballots) > 1 || slices.ContainsFunc(votes.Ballots, foreign) {
		return false, errors.New("malformed votes")
	}
	if fromLeaf {
		return c.countLeafVote(from, votes), nil
	}
	quorum = c.count(from, votes)
	c.tallies.trimParts(from, network)
	return quorum, nil
}

// hasItsHeader reports whether votes have the right header or rightly have none. Execute votes, and Check votes for
// an emergency block, must bring their block's header, since a collector may be unable to build it.
func (c *counter) hasItsHeader(votes *Votes) bool {
	statement := votes.Statement
	if statement.Kind == chain.Execute || statement.Kind == chain.Check && c.network().IsEmergency(statement.Iteration) {
		return votes.Header != nil && votes.Header.Statement(statement.Kind) == statement
	}
	return votes.Header == nil
}

// count adds votes to their tally, and reports whether they have completed a quorum, or call for another sum of Ready votes.
// It queues this relay's own, and its leaves', for the collectors.
func (c *counter) count(from stake.Index, votes *Votes) (quorum bool) {
	t := c.tallies.tallyOf(votes.Statement)
	t.header = votes.Header
	c.tallies.openPart(t, from)
	hadQuorum, signers := t.HasQuorum(), t.Signers().Len()
	answersFor := from == c.self || c.subscribers.has(from) && !t.network.IsRelay(from) && t.network.IsRelay(c.self)
	for _, ballot := range votes.Ballots {
		if c.tallies.addBallot(t, from, ballot) && answersFor {
			c.forwarder.enqueue(t, ballot)
		}
		if c.resends.count > 0 {
			t.Refresh(from, ballot.Signer)
		}
	}
	if t.Signers().Len() > signers {
		c.accuser.noteSuspects(t)
	}
	isLateReady := t.reported > 0 && t.Signers().Len() > t.reported && t.reportAt.IsZero()
	return t.HasQuorum() && !hadQuorum || isLateReady
}

// countLeafVote is count, unless there is no room for the vote's tally.
func (c *counter) countLeafVote(leaf stake.Index, vote *Votes) (quorum bool) {
	statement := vote.Statement
	switch {
	case statement.Kind.NeedsLedger():
	case len(c.tallies.all) < manyTallies || c.tallies.byStatement[statement] != nil || c.core.Knows(statement):
		return c.count(leaf, vote)
	default:
		c.setAside[leaf] = appendBounded(c.setAside[leaf], maxSetAside-1, vote)
	}
	return false
}

// countSetAside tries again to count the votes that were set aside. It is called when this relay has backed a
// candidate, chosen a block or voted, since their statements may now be known.
func (c *counter) countSetAside() {
	for _, leaf := range slices.Sorted(maps.Keys(c.setAside)) {
		votes := c.setAside[leaf]
		delete(c.setAside, leaf)
		for _, vote := range votes {
			if c.isTimely(vote.Statement) {
				c.countLeafVote(leaf, vote)
			}
		}
	}
}
