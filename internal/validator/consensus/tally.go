package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxTalliesPerPeer bounds what one peer can make a relay remember. Beyond
	// it, the peer's oldest contribution gives way, and nobody else's.
	maxTalliesPerPeer = 96
	// Beyond crowdedTallies, a leaf opens a tally only for what the relay knows to
	// be real. Its uplink showed it the block, so an honest leaf loses nothing.
	crowdedTallies = 1024
)

// A tally gathers the votes for one statement. They are added up unchecked and
// the sum is verified once. Each peer's part is kept apart, so that a wrong
// signature can be traced to its sender and undone without losing anyone else's.
type tally struct {
	statement  chain.Statement
	electorate stake.Electorate
	parts      []*part
	bySource   map[stake.Index]*part
	signers    stake.Set
	weight     uint64
	quorumAt   time.Time
	// certified keeps a certificate from being made twice: a validation may be
	// needed again, once others have crowded it out of those that await a candidate.
	certified bool
	// rivals are the statements that nobody may sign along with this one.
	rivals []chain.Statement
	outbox
}

// A part is the ballots that one peer sent.
type part struct {
	source  stake.Index
	signers stake.Set
	ballots []Ballot
}

// ballotOf returns the ballot of one of the part's signers.
func (p *part) ballotOf(signer stake.Index) Ballot {
	return p.ballots[slices.IndexFunc(p.ballots, func(ballot Ballot) bool { return ballot.Signer == signer })]
}

func (b Ballot) vote(statement chain.Statement) chain.Vote {
	return chain.Vote{Statement: statement, Signer: b.Signer, Signature: b.Signature}
}

func (t *tally) hasQuorum() bool { return t.weight >= stake.Quorum(t.electorate.Total()) }

func (t *tally) count(signer stake.Index) {
	if !t.signers.Has(signer) {
		t.signers.Add(signer)
		t.weight += t.electorate.Of(signer)
	}
}

func (t *tally) remove(source stake.Index) {
	delete(t.bySource, source)
	t.parts = slices.DeleteFunc(t.parts, func(p *part) bool { return p.source == source })
	t.signers, t.weight = nil, 0
	for _, part := range t.parts {
		for _, ballot := range part.ballots {
			t.count(ballot.Signer)
		}
	}
}

// distinct returns the parts without the ballots that an earlier part has.
func (t *tally) distinct() (parts []*part) {
	var seen stake.Set
	for _, whole := range t.parts {
		fresh := &part{source: whole.source}
		for _, ballot := range whole.ballots {
			if !seen.Has(ballot.Signer) {
				seen.Add(ballot.Signer)
				fresh.ballots = append(fresh.ballots, ballot)
			}
		}
		if len(fresh.ballots) > 0 {
			parts = append(parts, fresh)
		}
	}
	return parts
}

// receiveVotes reports whether the votes have completed a quorum.
func (c *Core) receiveVotes(from stake.Index, votes *Votes) (quorum bool) {
	statement := votes.Statement
	if len(votes.Ballots) == 0 || !c.isTimely(statement) {
		return false
	}
	// Votes come direct from their signer, or else from a relay that answers for them.
	direct := from == c.self || !c.network.IsRelay(from)
	if !c.network.Votable(statement) || direct && (len(votes.Ballots) > 1 || votes.Ballots[0].Signer != from) {
		c.ban(from, "malformed votes")
		return false
	}
	if direct && from != c.self && !c.leafMayTally(statement) {
		return false
	}
	t := c.tallyOf(statement)
	part, hadQuorum := c.relay.partOf(t, from), t.hasQuorum()
	for _, ballot := range votes.Ballots {
		if c.addBallot(t, part, ballot) && direct {
			c.enqueue(t, ballot)
		}
	}
	return t.hasQuorum() && !hadQuorum
}

// isTimely is stricter with validations, since each made-up iteration would cost
// a committee to draw and to keep.
func (c *Core) isTimely(statement chain.Statement) bool {
	h := c.height
	if statement.Height > h.number+1 || statement.Height+2 < h.number {
		return false
	}
	return statement.Kind != chain.Validate || statement.Height >= h.number && c.network.Wave(statement.Iteration) <= h.wave+1
}

func (c *Core) leafMayTally(statement chain.Statement) bool {
	return len(c.relay.tallies) < crowdedTallies || c.relay.byStatement[statement] != nil || c.worthForwarding(statement)
}

// addBallot reports whether the part has taken the ballot.
func (c *Core) addBallot(t *tally, part *part, ballot Ballot) bool {
	signer := ballot.Signer
	if part.signers.Has(signer) || t.electorate.Of(signer) == 0 || len(part.ballots) >= c.maxRepeats() && t.signers.Has(signer) {
		return false
	}
	part.signers.Add(signer)
	part.ballots = append(part.ballots, ballot)
	t.count(signer)
	c.seekEvidence(t, ballot)
	if signer == part.source && isRecorded(t.statement.Kind) && t.statement.Height >= c.relay.latest[signer].Height {
		c.relay.latest[signer] = ballot.vote(t.statement)
	}
	return true
}

// maxRepeats is the size from which a part takes only signers that the tally lacks:
// twice a relay's share of the validators. In a long stall leaves go from relay to
// relay, and every part would come to hold every vote.
func (c *Core) maxRepeats() int {
	return 2 * int(c.network.Parameters.Uplinks) * c.network.Table.Len() / len(c.network.Relays())
}

func (c *Core) tallyOf(statement chain.Statement) *tally {
	r := c.relay
	if t := r.byStatement[statement]; t != nil {
		return t
	}
	t := &tally{statement: statement, electorate: c.network.Electorate(statement), bySource: map[stake.Index]*part{}}
	for _, other := range r.tallies {
		if _, broken := chain.Breach(statement, other.statement); broken && len(t.rivals) < maxRivals {
			t.rivals = append(t.rivals, other.statement)
			other.rivals = appendBounded(other.rivals, maxRivals, statement)
		}
	}
	r.tallies, r.byStatement[statement] = append(r.tallies, t), t
	return t
}

func (r *relay) partOf(t *tally, source stake.Index) *part {
	if t.bySource[source] == nil {
		t.bySource[source] = &part{source: source}
		t.parts = append(t.parts, t.bySource[source])
		r.touched[source] = append(r.touched[source], t)
		if len(r.touched[source]) > maxTalliesPerPeer {
			r.withdraw(source, 1)
		}
	}
	return t.bySource[source]
}

// withdraw removes so many of a peer's contributions, oldest first.
func (r *relay) withdraw(source stake.Index, count int) {
	for _, t := range r.touched[source][:count] {
		if t.remove(source); len(t.parts) == 0 {
			delete(r.byStatement, t.statement)
		}
	}
	r.touched[source] = slices.Delete(r.touched[source], 0, count)
	r.tallies = slices.DeleteFunc(r.tallies, func(t *tally) bool { return len(t.parts) == 0 })
}

func (r *relay) dropTallies(drop func(*tally) bool) {
	for _, t := range r.tallies {
		if drop(t) {
			delete(r.byStatement, t.statement)
		}
	}
	r.tallies = slices.DeleteFunc(r.tallies, drop)
	for source, touched := range r.touched {
		r.touched[source] = slices.DeleteFunc(touched, drop)
	}
}

// expel bans a peer that sent a wrong signature, and discards all its votes.
func (c *Core) expel(source stake.Index) {
	c.ban(source, "a vote with a wrong signature")
	c.relay.withdraw(source, len(c.relay.touched[source]))
}
