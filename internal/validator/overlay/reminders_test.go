package overlay

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Bug 1521.
func TestARelayThatIsRolledBackInAStallIsRemindedOfItsValidatedProposal(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a stall", "await all attested 4.* within=20s\nback-up a\ndrop ratify 5.*\ndrop request 5.*\nawait a signs propose 5.*")
	signed := c.validators[relayA].signed
	proposal := signed[slices.IndexFunc(signed, func(s chain.Statement) bool { return s.Kind == chain.Propose && s.Height == 5 })]
	if c.mustPlay("it stops", "stop a\nrun 5s"); c.validators[relayB].router.core.Candidate(proposal.Block) == nil {
		t.Fatal("its peer doesn't remember the proposal")
	}
	c.mustPlay("it returns", "roll-back a\ntransfer\nstart a\nrun 30s")
}

// A copy of the disk that was taken between the two has the higher vote, so only the lower shows it to be old.
func TestAVoteThatFollowsAHigherOneIsRememberedToo(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a start", "await all attested 2.* within=20s")
	tallies := c.validators[relayB].router.relay.tallies
	var votes []chain.Vote
	for _, height := range []uint64{21, 20} {
		votes = append(votes, c.Vote(chain.Statement{Kind: chain.Ratify, Height: height, Block: chain.Hash{1}}, relayA))
		tallies.remember(relayA, votes[len(votes)-1])
	}
	for _, vote := range votes {
		if !slices.Contains(tallies.remembered(relayA), vote) {
			t.Errorf("it has forgotten the vote at height %d", vote.Height)
		}
	}
}
