package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

func TestAnApprovalEndsWhenItsDraftIsVoidedOrExpires(t *testing.T) {
	c := newCouncil(t, 4)
	voided := c.setStake(0, 0)
	c.void(0, c.serial)
	c.expect(instruction.AmendmentRefused, voided)
	c.expect(instruction.Settled, c.copied(voided, 1, 3))
	c.expect(instruction.Settled, c.setStake(1, 11))

	for _, last := range []struct {
		late int64
		want instruction.Outcome
	}{{0, instruction.Settled}, {1, instruction.AmendmentRefused}} {
		draft := c.setStake(1, 12)
		c.now = int64(c.serial) + epoch.ApprovalLife.Milliseconds() + last.late
		c.expect(last.want, draft)
	}
}

func TestAListNeverComesIntoForceThatNeedsARevokedKey(t *testing.T) {
	for threshold, waiting := range map[uint32]int{1: 1, 2: 0} {
		c := newCouncil(t, 4)
		c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.AddUser, By: 1, Key: keyOfUser("rob"), Rights: &instruction.Rights{Name: "rob", Role: instruction.Root}})
		c.expect(instruction.Settled, c.approved(c.operators(threshold, 0, 1), 0, 3))
		c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.RevokeUser, By: 1})
		if got := len(c.Membership().Governance().Waiting); got != waiting {
			t.Errorf("with a threshold of %d, %d lists wait", threshold, got)
		}
	}
}

func TestKeysThatAreNotReadyHoldUpNoOtherKeys(t *testing.T) {
	for _, together := range []bool{false, true} {
		c := newCouncil(t, 4)
		passTurn := func() {
			c.now += amendments.FullTurnIntervals * int64(genesis.DefaultParameters().BlockInterval)
			c.idle(amendments.FullTurn)
		}
		if together {
			c.run(Block{}, c.rotate(0), c.rotate(1))
			passTurn()
		} else {
			c.expect(instruction.Settled, c.rotate(0))
			c.expect(instruction.Settled, c.rotate(1))
		}
		passTurn()
		if next := c.Membership().Succession().Next.Validators; next[0].KeySince != 0 || next[1].KeySince == 0 {
			t.Errorf("sent together: %v; validator 1's keys are not proposed alone", together)
		}
	}
}

func TestVersion2KeepsApprovalsForAWeek(t *testing.T) {
	c := newCouncilIn(t, 4, genesis.OldestVersion)
	draft := c.setStake(0, 0)
	c.void(0, c.serial)
	c.wait(2 * epoch.ApprovalLife)
	c.expect(instruction.Settled, draft)
}

func (c *council) void(member, serial uint64) []instruction.Outcome {
	void := instruction.Instruction{Kind: instruction.Void, By: member, Ref: fmt.Sprintf("AMEND-%013d-0123456789ab", serial), Expiry: math.MaxInt64}
	return c.run(Block{Bodies: [][]byte{ledgertest.Body(void, c.versions)}})
}

// North would be validator 4, and South 5.
func TestAStakeNeverGoesToAnotherValidatorThanWasMeant(t *testing.T) {
	for _, way := range []struct{ isDraft, byRevoking bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		c := newCouncil(t, 4)
		north := c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 0, 3)
		undoing := retraction(c.serial)
		c.expect(instruction.Settled, north)
		c.expect(instruction.Settled, c.setStake(3, 33))
		south := c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 0, 1)
		c.expect(instruction.Settled, south)
		forNorth := c.setStake(4, 999)
		if !way.isDraft {
			c.expect(instruction.Settled, forNorth)
		}
		if way.byRevoking {
			undoing = keyChange(instruction.RevokeKey, 3)
		}
		c.expect(instruction.Settled, undoing)
		c.expect(instruction.AmendmentRefused, south)
		c.expect(instruction.AmendmentRefused, forNorth)
		c.complete()
		if table := c.Membership().Succession().Epoch.Validators; len(table) != 4 || table[3].Stake != 33 {
			t.Errorf("%+v: the table is %v", way, table)
		}
	}
}
