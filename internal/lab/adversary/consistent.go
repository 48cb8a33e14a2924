package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// maxConsistent is far more of one signer's votes than a relay compares, since that may be sent only some.
const maxConsistent = 256

// consistentVotes has the last votes of each signer, of which no two would get it shed.
type consistentVotes map[stake.Index][]chain.Statement

// admitOwn is admit for a sender's own vote in a message, if that has one.
func (c consistentVotes) admitOwn(sender stake.Index, message overlay.Message) bool {
	statement, ballots := votesIn(message)
	return !slices.ContainsFunc(ballots, func(ballot overlay.Ballot) bool { return ballot.Signer == sender }) || c.admit(sender, statement)
}

// admit adds a vote, unless it breaks a signing rule together with an earlier one.
func (c consistentVotes) admit(signer stake.Index, vote chain.Statement) bool {
	earlier := c[signer]
	if !vote.Kind.ShowsRatified() || slices.Contains(earlier, vote) {
		return true
	}
	if slices.ContainsFunc(earlier, func(other chain.Statement) bool { _, broken := chain.Breach(other, vote); return broken }) {
		return false
	}
	c[signer] = append(earlier[max(0, len(earlier)-maxConsistent):], vote)
	return true
}
