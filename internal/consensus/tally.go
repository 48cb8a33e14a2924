package consensus

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/bls"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

const (
	// maxTalliesPerPeer bounds what one peer can make a relay remember. Beyond
	// it, the peer's oldest contribution gives way, and nobody else's.
	maxTalliesPerPeer = 96
	// Beyond crowdedTallies, a leaf opens a tally only for what the relay knows to
	// be real. Its uplink showed it the block, so an honest leaf loses nothing.
	crowdedTallies = 1024
	// maxRivals bounds the statements that a vote is compared with for evidence.
	maxRivals = 4
	// maxAccusations bounds the evidence verified at one height.
	maxAccusations = 8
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

func (c *Core) receiveVotes(from stake.Index, votes *Votes) (quorum bool) {
	statement, height := votes.Statement, c.height.number
	if statement.Height > height+1 || statement.Height+2 < height || len(votes.Ballots) == 0 {
		return false
	}
	if statement.Kind == chain.Validate && (statement.Height < height || c.network.Wave(statement.Iteration) > c.height.wave+1) {
		return false // Each made-up iteration would cost a committee to draw and to keep.
	}
	direct := from == c.self || !c.network.IsRelay(from)
	if !c.network.Votable(statement) || direct && (len(votes.Ballots) > 1 || votes.Ballots[0].Signer != from) {
		c.ban(from, "malformed votes")
		return false
	}
	if r := c.relay; direct && from != c.self && len(r.tallies) >= crowdedTallies && r.byStatement[statement] == nil && !c.worthForwarding(statement) {
		return false
	}
	t, part := c.partOf(statement, from)
	hadQuorum := t.hasQuorum()
	for _, ballot := range votes.Ballots {
		if part.signers.Has(ballot.Signer) || t.electorate.Of(ballot.Signer) == 0 ||
			len(part.ballots) >= c.maxRepeats() && t.signers.Has(ballot.Signer) {
			continue
		}
		part.signers.Add(ballot.Signer)
		part.ballots = append(part.ballots, ballot)
		t.count(ballot.Signer)
		c.seekEvidence(t, ballot)
		if ballot.Signer == from && isRecorded(statement.Kind) && statement.Height >= c.relay.latest[from].Height {
			c.relay.latest[from] = ballot.vote(statement)
		}
		if direct {
			c.enqueue(t, ballot)
		}
	}
	return t.hasQuorum() && !hadQuorum
}

// maxRepeats is the size from which a part takes only signers that the tally lacks:
// twice a relay's share of the validators. In a long stall leaves go from relay to
// relay, and every part would come to hold every vote.
func (c *Core) maxRepeats() int {
	return 2 * int(c.network.Parameters.Uplinks) * c.network.Table.Len() / len(c.network.Relays())
}

func (c *Core) partOf(statement chain.Statement, source stake.Index) (*tally, *part) {
	r := c.relay
	t := r.byStatement[statement]
	if t == nil {
		t = &tally{statement: statement, electorate: c.network.Electorate(statement), bySource: map[stake.Index]*part{}}
		for _, other := range r.tallies {
			if _, broken := chain.Breach(statement, other.statement); broken && len(t.rivals) < maxRivals {
				t.rivals = append(t.rivals, other.statement)
				other.rivals = appendBounded(other.rivals, maxRivals, statement)
			}
		}
		r.tallies, r.byStatement[statement] = append(r.tallies, t), t
	}
	if t.bySource[source] == nil {
		t.bySource[source] = &part{source: source}
		t.parts = append(t.parts, t.bySource[source])
		r.touched[source] = append(r.touched[source], t)
		if len(r.touched[source]) > maxTalliesPerPeer {
			r.withdraw(source, 1)
		}
	}
	return t, t.bySource[source]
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

// collect makes one certificate if it can, and reports whether anything changed.
func (c *Core) collect() bool {
	for _, t := range c.relay.tallies {
		if !c.isComplete(t) || c.holdsBack(t) {
			continue
		}
		parts := t.distinct()
		if sum, valid := c.addUp(t.statement, parts); valid {
			t.certified = true
			c.adoptCertificate(c.self, &chain.Certificate{Statement: t.statement, Signers: slices.Clone(t.signers), Sum: sum}, true)
			return true
		}
		if c.expelLiars(t.statement, parts) {
			return true
		}
	}
	return false
}

// isComplete reports whether a tally has the votes for a certificate that is still needed.
func (c *Core) isComplete(t *tally) bool {
	return t.hasQuorum() && !t.certified && c.needs(t.statement)
}

// expelLiars traces a wrong sum to its senders, and reports whether it found any.
// A sum also fails when its signers have picked keys that cancel out, which is no
// fault of the relay that carried their votes, so a suspect is checked again.
func (c *Core) expelLiars(statement chain.Statement, parts []*part) (found bool) {
	for _, suspect := range bisect(parts, func(parts []*part) bool { _, valid := c.addUp(statement, parts); return valid }) {
		if signers, signatures := split(suspect.ballots); !c.network.Keys.VerifyEach(signers, c.network.Message(statement), signatures) {
			c.expel(suspect.source)
			found = true
		}
	}
	return found
}

// holdsBack delays a validation while a lower iteration's may be about to
// complete, or is complete and itself held back, so that parallel iterations
// usually lead to one round of Ratify.
func (c *Core) holdsBack(t *tally) bool {
	if t.statement.Kind != chain.Validate {
		return false
	}
	if t.quorumAt.IsZero() {
		t.quorumAt = c.now
	}
	for _, rival := range c.height.candidates {
		if rival.Iteration >= t.statement.Iteration || rival.refused {
			continue
		}
		lower := c.relay.byStatement[rival.Statement(chain.Validate)]
		if lower != nil && c.isComplete(lower) || !c.due(t.quorumAt.Add(c.pace.holdBackWait())) {
			return true
		}
	}
	return !c.mayClimb(c.height.announced, t.statement.Iteration)
}

func (c *Core) addUp(statement chain.Statement, parts []*part) (sum bls.Sum, valid bool) {
	var ballots []Ballot
	for _, part := range parts {
		ballots = append(ballots, part.ballots...)
	}
	signers, signatures := split(ballots)
	sum, valid = c.network.Keys.Add(signatures)
	return sum, valid && c.network.Keys.VerifySum(signers, c.network.Message(statement), sum)
}

func split(ballots []Ballot) (signers []uint32, signatures []bls.Signature) {
	signers, signatures = make([]uint32, len(ballots)), make([]bls.Signature, len(ballots))
	for i, ballot := range ballots {
		signers[i], signatures[i] = uint32(ballot.Signer), ballot.Signature
	}
	return signers, signatures
}

// bisect finds the items to blame in a list that is known to be invalid.
func bisect[Item any](items []Item, valid func([]Item) bool) (guilty []Item) {
	if len(items) == 1 {
		return items
	}
	for _, half := range [][]Item{items[:len(items)/2], items[len(items)/2:]} {
		if !valid(half) {
			guilty = append(guilty, bisect(half, valid)...)
		}
	}
	return guilty
}

// seekEvidence looks for the same signer in the tallies that conflict with this one.
func (c *Core) seekEvidence(t *tally, ballot Ballot) {
	for _, statement := range t.rivals {
		rival := c.relay.byStatement[statement]
		if rival == nil || !rival.signers.Has(ballot.Signer) {
			continue
		}
		part := rival.parts[slices.IndexFunc(rival.parts, func(p *part) bool { return p.signers.Has(ballot.Signer) })]
		c.accuse(chain.Evidence{First: part.ballotOf(ballot.Signer).vote(statement), Second: ballot.vote(t.statement)})
	}
}

// accuse reports evidence if it is sound, once for each validator.
func (c *Core) accuse(evidence chain.Evidence) {
	r := c.relay
	if r == nil || r.accused.Has(evidence.First.Signer) || r.accusations >= maxAccusations {
		return
	}
	r.accusations++
	if _, err := evidence.Verify(c.network); err == nil {
		r.accused.Add(evidence.First.Signer)
		c.effects.Evidence = append(c.effects.Evidence, evidence)
	}
}
