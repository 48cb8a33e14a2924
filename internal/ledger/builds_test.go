package ledger

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func (c *council) nameCanary(validator stake.Index) instruction.Instruction {
	return c.approved(&epoch.SetBuilds{Approve: []string{"0.3.0+aaaaaaa"}, Canaries: []stake.Index{validator}, TrialSeconds: 60}, 0, 1)
}

// A build of release 0.2 can't decode the amendment, and so spends none of the sender's tries on it.
func TestBeforeVersion4AListOfBuildsIsRefusedAsIfItWereUnknown(t *testing.T) {
	c := newCouncilIn(t, 4, genesis.Version3)
	for range amendments.MaxTries + 1 {
		c.expect(instruction.AmendmentRefused, c.nameCanary(1))
	}
}

func TestACanaryThatIsANewcomerGoesWithItsAmendment(t *testing.T) {
	c := newCouncil(t, 4)
	admission := c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 0, 1)
	newcomer := c.serial
	c.expect(instruction.Settled, admission)
	c.expect(instruction.Settled, c.nameCanary(1))
	c.expect(instruction.Settled, c.nameCanary(4))
	c.expect(instruction.Settled, retraction(newcomer))
	c.expect(instruction.Settled, c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 0, 1))
	for len(c.Membership().Governance().Waiting) > 0 {
		c.complete()
	}
	if canaries := c.Membership().Succession().Epoch.Canaries(); len(canaries) != 1 || canaries[0] != 1 {
		t.Errorf("the canaries are %v", canaries)
	}
}
