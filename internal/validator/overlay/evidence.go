package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A validator that has votes in two tallies which conflict is a suspect. Nobody has checked those votes, and a relay
// can make up any leaf's. So a check ends in one of two ways: the suspect is accused, or the peer that sent the false
// vote is expelled with all that it has sent. Only the first counts towards maxAccusations, and so no forgery hides
// a true accusation.

// maxAccusations bounds the suspects that are accused at one height. Further suspects wait for the next.
// Each costs two pairings just as the height opens, so a relay that shares its cores accuses only crowdedAccusations.
const maxAccusations, crowdedAccusations = 8, 1

// An accuser looks for evidence in a relay's tallies.
type accuser struct {
	*station
	tallies *tallies

	// accused have had evidence reported against them, and suspected too, but under a change that has no handover yet.
	accused, suspected stake.Set
	accusations        int // at this height
	// unchecked are the pairs of votes for which peers were banned, one for each at most. They outlast the tallies, since a
	// banned peer sends no more, and hundreds may be waiting.
	unchecked []chain.Evidence
}

func (a *accuser) keepForCheck(pair chain.Evidence) {
	signer := pair.First.Signer
	if !a.accusedBy(pair).Has(signer) {
		a.unchecked = append(slices.DeleteFunc(a.unchecked, func(earlier chain.Evidence) bool { return earlier.First.Signer == signer }), pair)
		a.clock.WakeAt(a.clock.Now)
	}
}

// noteSuspects marks a tally that has just gained signers, if any of its signers is a suspect.
func (a *accuser) noteSuspects(t *tally) {
	if t.suspect {
		return
	}
	if _, _, t.suspect = a.findSuspect(t); t.suspect {
		a.clock.WakeAt(a.clock.Now)
	}
}

// findSuspect returns a signer of a tally that has not been accused, and a conflicting tally in which it has a vote too.
// It goes by sets of signers alone, since one message may have thousands of made-up ballots.
func (a *accuser) findSuspect(t *tally) (suspect stake.Index, rival *tally, found bool) {
	for _, rival := range a.tallies.all {
		if _, broken := chain.Breach(t.statement, rival.statement); !broken {
			continue
		}
		accused := a.accusedBy(chain.Evidence{First: chain.Vote{Statement: rival.statement}, Second: chain.Vote{Statement: t.statement}})
		for signer := range t.Signers().Shared(rival.Signers()) {
			if !accused.Has(signer) {
				return signer, rival, true
			}
		}
	}
	return 0, nil, false
}

// seekEvidence checks the suspects' votes, and rests after each that is false.
func (a *accuser) seekEvidence() {
	for a.accusations < crowdedAccusations || a.accusations < maxAccusations && !a.waits.SharesCores() {
		place := slices.IndexFunc(a.tallies.all, func(t *tally) bool { return t.suspect })
		if place < 0 && len(a.unchecked) == 0 || !a.tallies.mayCheckLeaves() {
			return
		}
		if place < 0 {
			a.checkOldestPair()
			continue
		}
		t := a.tallies.all[place]
		suspect, rival, found := a.findSuspect(t)
		if t.suspect = found; found {
			a.checkSuspect(suspect, rival, t)
		}
	}
}

func (a *accuser) checkOldestPair() {
	pair := a.unchecked[0]
	if a.unchecked = a.unchecked[1:]; a.accusedBy(pair).Has(pair.First.Signer) {
		return
	}
	if _, err := pair.Verify(a.network()); err != nil {
		a.tallies.restFromLeaves()
	} else {
		a.accuse(pair)
	}
}

func (a *accuser) checkSuspect(suspect stake.Index, first, second *tally) {
	one, source := first.VoteOf(suspect)
	other, otherSource := second.VoteOf(suspect)
	// If one peer sent both, it needn't be known which is false, and they share a pairing.
	isOneCheck := source == otherSource && first.network == second.network
	switch {
	case isOneCheck && !first.network.VerifyVotes(one, other), !isOneCheck && !first.network.VerifyVotes(one):
		a.tallies.expel(source)
	case !isOneCheck && !second.network.VerifyVotes(other):
		a.tallies.expel(otherSource)
	default:
		a.accuse(chain.Evidence{First: one, Second: other})
		return
	}
	a.tallies.restFromLeaves()
}

// accuse reports evidence whose votes have been verified, once for each validator until the table changes.
func (a *accuser) accuse(evidence chain.Evidence) {
	if accused := a.accusedBy(evidence); !accused.Has(evidence.First.Signer) {
		accused.Add(evidence.First.Signer)
		a.accusations++
		a.effects.Evidence = append(a.effects.Evidence, evidence)
	}
}

// accusedBy returns who has been reported on such evidence. Votes under a change that has no handover yet may never
// convict, so that evidence counts apart, and can't be a decoy for the other kind.
func (a *accuser) accusedBy(evidence chain.Evidence) *stake.Set {
	if evidence.Epoch() > a.core.Latest().Electorate.Epoch() {
		return &a.suspected
	}
	return &a.accused
}
