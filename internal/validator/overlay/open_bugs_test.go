package overlay

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// If the candidate is not validated, the same peers show it to the relay, which then knows that its record is old.
func TestARelayThatIsRolledBackInAStallIsRemindedOfItsValidatedProposal(t *testing.T) {
	if openbug.Fails(t, 1521, "a broke the once rule: propose") {
		return
	}
	c := newCluster(t)
	c.mustPlay("a stall", "await all attested 4.* within=20s\nback-up a\ndrop ratify 5.*\ndrop request 5.*\nawait a signs propose 5.*")
	signed := c.validators[relayA].signed
	proposal := signed[slices.IndexFunc(signed, func(s chain.Statement) bool { return s.Kind == chain.Propose && s.Height == 5 })]
	if c.mustPlay("it stops", "stop a\nrun 5s"); c.validators[relayB].router.core.Candidate(proposal.Block) == nil {
		t.Fatal("its peer doesn't remember the proposal")
	}
	c.mustPlay("it returns", "roll-back a\ntransfer\nstart a\nrun 30s")
}
