package ledger

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func (c *council) approveRelays(validators ...stake.Index) instruction.Instruction {
	return c.approved(&epoch.SetRelays{Approved: validators}, 0, 1)
}

func TestBeforeVersion4AListOfRelaysIsRefusedAsIfItWereUnknown(t *testing.T) {
	c := newCouncilIn(t, 4, genesis.Version3)
	for range amendments.MaxTries + 1 {
		c.expect(instruction.AmendmentRefused, c.approveRelays(0, 1, 2))
	}
}

func TestANewcomersApprovalNeverPassesToAnother(t *testing.T) {
	c := newCouncil(t, 4)
	admission := c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 0, 1)
	newcomer := c.serial
	c.expect(instruction.Settled, admission)
	c.expect(instruction.Settled, c.approveRelays(0, 1, 2, 3))
	c.expect(instruction.Settled, c.approveRelays(0, 1, 2, 4))
	c.expect(instruction.Settled, retraction(newcomer))
	c.expect(instruction.Settled, c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 0, 1))
	for len(c.Membership().Governance().Waiting) > 0 {
		c.complete()
	}
	if approved := c.Membership().Succession().Epoch.ApprovedRelays; len(approved) != 4 || approved[3] != 3 {
		t.Errorf("the approved relays are %v", approved)
	}
	c.expect(instruction.AmendmentRefused, c.approveRelays(0, 1))
}
