package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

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
