package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// maxRivals bounds the statements that a vote is compared with for evidence.
	maxRivals = 4
	// maxAccusations bounds the evidence verified at one height.
	maxAccusations = 8
)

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
