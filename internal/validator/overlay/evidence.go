package overlay

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

const (
	// maxRivals bounds the statements that a vote is compared with for evidence.
	maxRivals = 4
	// maxAccusations bounds the evidence verified at one height.
	maxAccusations = 8
)

// seekEvidence looks for the same signer in the tallies that conflict with this one.
func (r *Router) seekEvidence(t *tally, ballot Ballot) {
	for _, statement := range t.rivals {
		if rival := r.relay.byStatement[statement]; rival != nil {
			if first, signed := rival.VoteOf(ballot.Signer); signed {
				r.accuse(chain.Evidence{First: first, Second: ballot.Vote(t.statement)})
			}
		}
	}
}

// accuse reports evidence if it is sound, once for each validator until the table changes. Votes under a change
// that has no handover yet may never convict, so such evidence counts apart, and can't be a decoy for the other kind.
func (r *Router) accuse(evidence chain.Evidence) {
	s := r.relay
	accused := &s.accused
	if evidence.Epoch() > r.core.Latest().Electorate.Epoch() {
		accused = &s.suspected
	}
	if accused.Has(evidence.First.Signer) || s.accusations >= maxAccusations {
		return
	}
	s.accusations++
	if _, err := evidence.Verify(r.network()); err == nil {
		accused.Add(evidence.First.Signer)
		r.effects.Evidence = append(r.effects.Evidence, evidence)
	}
}
