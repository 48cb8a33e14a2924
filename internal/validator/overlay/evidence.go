package overlay

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxRivals bounds the statements that a vote is compared with for evidence.
	maxRivals = 4
	// maxAccusations bounds the evidence verified at one height.
	maxAccusations = 8
)

// seekEvidence looks for the same signer in the tallies that conflict with this one. Finding a vote means going through
// a tally, and one message may have thousands of made-up ballots. So it is done only if an accusation would be checked.
func (r *Router) seekEvidence(t *tally, ballot Ballot) {
	for _, statement := range t.rivals {
		evidence := chain.Evidence{First: chain.Vote{Statement: statement, Signer: ballot.Signer}, Second: ballot.Vote(t.statement)}
		if !r.mayAccuse(evidence) {
			continue
		}
		if rival := r.relay.byStatement[statement]; rival != nil {
			var signed bool
			if evidence.First, signed = rival.VoteOf(ballot.Signer); signed {
				r.accuse(evidence)
			}
		}
	}
}

// accuse reports evidence if it is sound, once for each validator until the table changes.
func (r *Router) accuse(evidence chain.Evidence) {
	if !r.mayAccuse(evidence) {
		return
	}
	r.relay.accusations++
	if _, err := evidence.Verify(r.network()); err == nil {
		r.accusedBy(evidence).Add(evidence.First.Signer)
		r.effects.Evidence = append(r.effects.Evidence, evidence)
	}
}

func (r *Router) mayAccuse(evidence chain.Evidence) bool {
	return r.relay.accusations < maxAccusations && !r.accusedBy(evidence).Has(evidence.First.Signer)
}

// accusedBy returns who has been reported on such evidence. Votes under a change that has no handover yet may never
// convict, so that evidence counts apart, and can't be a decoy for the other kind.
func (r *Router) accusedBy(evidence chain.Evidence) *stake.Set {
	if evidence.Epoch() > r.core.Latest().Electorate.Epoch() {
		return &r.relay.suspected
	}
	return &r.relay.accused
}
