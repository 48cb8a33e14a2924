package ledger

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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

func TestAnAdmittedApprovalCountsOnlyWhileTheLedgerWouldTakeIt(t *testing.T) {
	serial := func(in instruction.Instruction) uint64 {
		return must.Get(epoch.DecodeAmendment([]byte(in.Amendment))).Serial
	}
	for name, story := range map[string]struct {
		play   func(c *council, in instruction.Instruction)
		counts bool
	}{
		"unsent": {func(c *council, _ instruction.Instruction) { c.wait(23 * time.Hour) }, true},
		"overtaken": {func(c *council, _ instruction.Instruction) {
			c.wait(time.Second)
			c.expect(instruction.Settled, c.setStake(0, 5))
		}, true},
		"accepted": {func(c *council, in instruction.Instruction) {
			c.expect(instruction.Settled, in)
			c.wait(25 * time.Hour)
		}, true},
		"in force": {func(c *council, in instruction.Instruction) {
			c.expect(instruction.Settled, in)
			c.complete()
			c.wait(25 * time.Hour)
		}, true},
		"expired": {func(c *council, _ instruction.Instruction) { c.wait(25 * time.Hour) }, false},
		"void":    {func(c *council, in instruction.Instruction) { c.void(0, serial(in)) }, false},
		"revoked": {func(c *council, _ instruction.Instruction) { c.changeKey(instruction.RevokeKey, 0) }, false},
		"retracted": {func(c *council, in instruction.Instruction) {
			c.expect(instruction.Settled, in)
			c.expect(instruction.Settled, retraction(serial(in)))
		}, false},
	} {
		c := newCouncil(t, 4)
		in := c.nameCanary(3)
		story.play(c, in)
		if _, fault := c.Membership().CheckAdmitted(c.Membership().Succession().Epoch, must.Get(epoch.DecodeAmendment([]byte(in.Amendment)))); (fault == nil) != story.counts {
			t.Errorf("%s: %v", name, fault)
		}
	}
}
