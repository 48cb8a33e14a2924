package overlay

import (
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// ownVotesKept is how many of a peer's votes each new one is compared with. They cover a slow height with several rival blocks.
const ownVotesKept = 12

// ownVotes has the last votes that each peer has sent as its own, of the kinds that the signing rules are about.
//
// If two of them break a rule, the peer is faulty, and to know that takes no pairing: the link shows who sent them, and
// if either is forged, the peer is faulty too. Nobody else can put a vote here in its name.
type ownVotes map[stake.Index][]chain.Vote

// contradict takes a peer's message, and returns two of its own votes that break a signing rule, if it now has such.
func (o ownVotes) contradict(peer stake.Index, votes *Votes) (pair chain.Evidence, found bool) {
	if kind := votes.Statement.Kind; kind != chain.Ratify && kind != chain.Seal && !kind.Attests() {
		return pair, false
	}
	for _, ballot := range votes.Ballots {
		if ballot.Signer == peer {
			return o.add(ballot.Vote(votes.Statement))
		}
	}
	return pair, false
}

func (o ownVotes) add(vote chain.Vote) (pair chain.Evidence, found bool) {
	for _, earlier := range o[vote.Signer] {
		if earlier.Statement == vote.Statement {
			return pair, false
		}
		// Honest validators sign some heights again after a restart, but under another electorate.
		if _, broken := chain.Breach(earlier.Statement, vote.Statement); broken && earlier.Electorate == vote.Electorate {
			delete(o, vote.Signer) // A repaired peer starts afresh.
			return chain.Evidence{First: earlier, Second: vote}, true
		}
	}
	kept := o[vote.Signer]
	if len(kept) == ownVotesKept {
		kept = kept[:copy(kept, kept[1:])]
	}
	o[vote.Signer] = append(kept, vote)
	return pair, false
}
