package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const rogue = 3

func (c *council) operators(threshold uint32, members ...uint64) *epoch.SetOperators {
	terms := &epoch.SetOperators{Threshold: threshold}
	for _, member := range members {
		terms.Operators = append(terms.Operators, epoch.Operator{Member: member, Key: genesis.Key(ledgertest.Key(member, c.versions[member]))})
	}
	return terms
}

// copied returns the same amendment with other approvers, of whom the first sends it.
func (c *council) copied(in instruction.Instruction, approvers ...uint64) instruction.Instruction {
	amendment := must.Get(epoch.DecodeAmendment([]byte(in.Amendment)))
	amendment.Approvals = nil
	for _, approver := range approvers {
		amendment.Approve(c.Membership().Succession().Epoch.Chain, approver, c.secretOf(approver))
	}
	return c.carry(amendment, approvers[0])
}

// operatorKey has an operator name a version of its key, and approve that with the key that the epoch has for it.
func (c *council) operatorKey(member, version, serial uint64) instruction.Instruction {
	amendment := &epoch.Amendment{Terms: &epoch.ReplaceOperatorKey{Member: member, Key: genesis.Key(ledgertest.Key(member, version))}, Serial: serial}
	operator, _ := c.Membership().Succession().Base().Operator(member)
	for earlier := range version + 1 {
		if operator.Key == genesis.Key(ledgertest.Key(member, earlier)) {
			amendment.Approve(c.Membership().Succession().Epoch.Chain, member, ledgertest.Signer(member, earlier).Secret)
		}
	}
	return c.carry(amendment, member)
}

func (c *council) changeKey(kind instruction.Kind, member uint64) {
	c.Helper()
	c.expect(instruction.Settled, instruction.Instruction{Kind: kind, By: member, Key: ledgertest.Key(member, c.versions[member]+1)})
	c.versions[member]++
}

func suspension(subject uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Suspend, Subject: subject}
}

// Operators 0 and 1, who are enough, sign the removal of the rogue. It hands in first a copy with its own approval, beside
// both of theirs or in place of one, and then takes that approval back.
func TestOneOperatorCannotUndoWhatEnoughOthersApproved(t *testing.T) {
	for name, takeBack := range map[string]func(*council){
		"by revoking its key": func(c *council) { c.changeKey(instruction.RevokeKey, rogue) },
		"by getting its new key in force first": func(c *council) {
			c.changeKey(instruction.ReplaceKey, rogue)
			c.expect(instruction.Settled, c.operatorKey(rogue, 1, 1))
			c.now += amendments.FullTurnIntervals * int64(genesis.DefaultParameters().BlockInterval)
			c.idle(amendments.FullTurn)
			c.complete()
		},
	} {
		for _, approvers := range [][]uint64{{rogue, 0, 1}, {rogue, 0}} {
			for _, originalIsLate := range []bool{false, true} {
				t.Run(name, func(t *testing.T) {
					c := newCouncil(t, 4)
					removal := c.approved(c.operators(2, 0, 1, 2), 0, 1)
					c.expect(instruction.Settled, c.copied(removal, approvers...))
					steps := []func(*council){func(c *council) { c.expect(instruction.Settled, removal) }, takeBack}
					if originalIsLate {
						slices.Reverse(steps)
					}
					steps[0](c)
					steps[1](c)
					c.complete()
					if got := c.Membership().Governance().Roles.Operators; slices.Contains(got, rogue) {
						t.Errorf("after a copy by %v, the operators are %v", approvers, got)
					}
				})
			}
		}
	}
}

// A new threshold waits, and so counts for the removal of the rogue, which waits behind it.
func TestOneOperatorCannotUndoWhatWaitsBehindANewThreshold(t *testing.T) {
	for _, test := range []struct {
		present, next  uint32
		honest, copied []uint64
	}{
		{2, 3, []uint64{0, 1, 2}, []uint64{rogue, 0, 1}},
		{3, 2, []uint64{0, 1}, []uint64{rogue, 0, 1}},
	} {
		c := newCouncil(t, 4)
		c.expect(instruction.Settled, c.approved(c.operators(test.present, 0, 1, 2, rogue), 0, 1))
		c.complete()
		threshold := c.approved(c.operators(test.next, 0, 1, 2, rogue), 0, 1, 2)
		removal := c.copied(c.carry(&epoch.Amendment{Terms: c.operators(2, 0, 1, 2), Serial: c.serial + 1, After: c.serial}, 0), test.honest...)
		c.expectLeaves(Block{}, append(only(threshold), c.copied(removal, test.copied...)), instruction.Settled, instruction.Settled)
		if test.next < test.present {
			c.expect(instruction.Settled, removal)
		}
		c.changeKey(instruction.RevokeKey, rogue)
		if test.next > test.present {
			c.expect(instruction.Settled, removal)
		}
		for c.Membership().Succession().Change != nil {
			c.complete()
		}
		if got := c.Membership().Governance().Roles.Operators; slices.Contains(got, rogue) {
			t.Errorf("from a threshold of %d to %d: the operators are %v", test.present, test.next, got)
		}
	}
}

func TestAKeyNeverComesBack(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.NotPermitted, instruction.Instruction{Kind: instruction.RevokeKey, By: rogue, Key: ledgertest.Key(rogue, 0)})
	c.changeKey(instruction.RevokeKey, rogue)
	c.expect(instruction.NotPermitted, instruction.Instruction{Kind: instruction.ReplaceKey, By: rogue, Key: ledgertest.Key(rogue, 0)})
}

func TestCopiesOfAnAmendmentUseUpNoChecksAndDelayNothing(t *testing.T) {
	c := newCouncil(t, 4)
	copied := c.setStake(0, 99)
	c.expect(instruction.Settled, copied)
	copied.By = 77
	got := c.run(Block{}, append(slices.Repeat(only(copied), 2*amendments.ChecksPerBlock), c.rotate(1))...)
	if now := c.Membership().Governance(); got[len(got)-1] != instruction.Settled || len(now.Waiting) != 2 || now.Change.Number != 1 {
		t.Errorf("%v; %d wait, and change %d is proposed", got, len(now.Waiting), now.Change.Number)
	}
}

// Three of the four next operators must sign, and the keys of two are stolen.
func TestASuspensionLeavesEnoughOfTheNextOperators(t *testing.T) {
	for _, started := range []bool{false, true} {
		c := newCouncil(t, 4)
		c.expect(instruction.Settled, c.approved(c.operators(3, 0, 1, 2, 3), 0, 1))
		c.expect(instruction.Settled, suspension(77))
		if started {
			c.expectLeaves(Block{Starts: 1}, []instruction.Instruction{suspension(2), suspension(3)}, instruction.Settled, instruction.NotPermitted)
			c.run(Block{Retires: true})
		} else {
			c.expectLeaves(Block{}, []instruction.Instruction{suspension(2), suspension(3)}, instruction.Settled, instruction.Settled)
		}
		now := c.Membership().Governance()
		able := slices.DeleteFunc(slices.Clone(now.Roles.Operators), func(id uint64) bool { return c.tip().Members.Find(id).Suspended })
		if len(able) < int(now.Roles.OperatorThreshold) || now.Change != nil {
			t.Errorf("the operators %v may sign, %d must, and the next change is %v", able, now.Roles.OperatorThreshold, now.Change)
		}
	}
}

// expectUsableKeys completes every change, and checks that the table then has each operator's present key.
func (c *council) expectUsableKeys() {
	c.Helper()
	for c.Membership().Succession().Change != nil {
		c.complete()
	}
	for _, operator := range c.Membership().Succession().Epoch.Operators {
		if operator.Key != genesis.Key(ledgertest.Key(operator.Member, c.versions[operator.Member])) {
			c.Errorf("operator %d has a key that it has replaced", operator.Member)
		}
	}
}

func TestAListOfOperatorsNeverBringsInAReplacedKey(t *testing.T) {
	for _, kind := range []instruction.Kind{instruction.ReplaceKey, instruction.RevokeKey} {
		t.Run(kind.String()+" by a newcomer", func(t *testing.T) {
			c := newCouncil(t, 4)
			c.expect(instruction.Settled, c.approved(c.operators(2, 0, 77), 0, 1))
			c.changeKey(kind, 77)
			c.expectUsableKeys()
		})
		t.Run(kind.String()+" by a newcomer whose change has started", func(t *testing.T) {
			c := newCouncil(t, 4)
			c.expect(instruction.Settled, c.approved(c.operators(2, 0, 77), 0, 1))
			c.run(Block{Starts: 1})
			c.changeKey(kind, 77)
			c.expect(instruction.Settled, c.operatorKey(77, 1, c.serial+1))
			c.run(Block{Retires: true})
			c.expectUsableKeys()
		})
		for first, wait := range map[string]uint64{"the list": 0, "the key": amendments.FullTurn} {
			t.Run(kind.String()+" by an operator, and "+first+" starts first", func(t *testing.T) {
				c := newCouncil(t, 4)
				c.expect(instruction.Settled, c.approved(c.operators(2, 0, rogue), 0, 1))
				c.changeKey(kind, rogue)
				c.expect(instruction.Settled, c.operatorKey(rogue, 1, c.serial+1))
				c.now += amendments.FullTurnIntervals * int64(genesis.DefaultParameters().BlockInterval)
				c.idle(wait)
				c.expectUsableKeys()
			})
		}
	}
}

func TestAThiefsSerialKeepsNoOperatorFromReplacingItsKey(t *testing.T) {
	c := newCouncil(t, 4)
	weekAhead := uint64(c.now + amendments.SerialReach.Milliseconds())
	c.expect(instruction.AmendmentRefused, c.operatorKey(1, 0, weekAhead))
	c.changeKey(instruction.ReplaceKey, 1)
	c.expect(instruction.Settled, c.operatorKey(1, 1, weekAhead))
	c.changeKey(instruction.RevokeKey, 1)
	c.expect(instruction.Settled, c.operatorKey(1, 2, uint64(c.now)))
	c.complete()
}

// meddle draws a step of operators who copy each other's amendments, change their keys, and suspend each other.
func (c *council) meddle(random *rand.Rand, earlier []instruction.Instruction) instruction.Instruction {
	members := c.Membership().Succession().Base().OperatorMembers()
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	member, approvers := members[0], members[:max(2+random.IntN(2), int(c.Membership().Succession().Base().Threshold))]
	for _, operator := range c.Membership().Succession().Base().Operators {
		if key := ledgertest.Key(operator.Member, c.versions[operator.Member]); operator.Key != genesis.Key(key) && random.IntN(3) == 0 {
			return c.operatorKey(operator.Member, c.versions[operator.Member], c.serial+1)
		}
	}
	switch choice := random.IntN(20); {
	case choice < 1:
		return instruction.Instruction{Kind: instruction.RevokeKey, By: member, Key: ledgertest.Key(member, c.versions[member]+min(random.Uint64N(4), 1))}
	case choice < 2:
		return instruction.Instruction{Kind: instruction.ReplaceKey, By: member, Key: ledgertest.Key(member, c.versions[member]+1)}
	case choice < 3:
		return c.operatorKey(member, c.versions[member], c.serial+1)
	case choice < 5:
		return suspension(2 + member%2)
	case choice < 9:
		return instruction.Instruction{Kind: instruction.Reinstate, Subject: 2 + member%2}
	case choice < 12:
		return c.approved(c.operators(2+random.Uint32N(2), []uint64{0, 1, 3, 2}[:3+random.IntN(2)]...), approvers...)
	case choice < 14 || len(earlier) == 0:
		return c.approved(&epoch.Upgrade{Version: c.Membership().Succession().Epoch.Version, Parameters: genesis.DefaultParameters()}, approvers...)
	}
	return c.copied(earlier[len(earlier)-1-random.IntN(min(len(earlier), 3))], approvers...)
}

func TestApprovalsAgreeWithTheNaiveLedger(t *testing.T) {
	for seed := range uint64(16) {
		c, random := newCouncilIn(t, 4, eitherVersion(seed)), rand.New(rand.NewPCG(seed/2, 0))
		var accepted []instruction.Instruction
		for range 100 {
			c.now += 6 * time.Hour.Milliseconds()
			var block Block
			if now := c.Membership().Succession(); now.Change != nil && random.IntN(4) == 0 {
				block = map[bool]Block{true: {Retires: true}, false: {Starts: now.Change.Number}}[now.Started]
			}
			in := c.meddle(random, accepted)
			if slices.Contains(c.run(block, in), instruction.Settled) && in.Kind == instruction.Amend && len(must.Get(epoch.DecodeAmendment([]byte(in.Amendment))).Approvals) > 1 {
				accepted = append(accepted, in)
			}
			for id, member := range c.naive.Members {
				c.versions[id] = member.KeyVersion
			}
		}
	}
}

func TestTheLargestStakesGetNewKeysFirst(t *testing.T) {
	const validators = 2 * amendments.MaxOwnAmendments
	for version, isFirst := range map[genesis.Version]bool{genesis.Version4: false, genesis.NewestVersion: true} {
		c := newCouncilIn(t, validators, version)
		c.expect(instruction.Settled, c.setStake(validators-1, 2*c.Membership().Succession().Epoch.Validators[0].Stake))
		c.complete()
		for validator := range validators { // The first gets a change of its own, and the rest wait behind that.
			c.expect(instruction.Settled, c.rotate(validator))
		}
		c.complete()
		if hasNewKeys(c.Membership().Succession().Next.Validators[validators-1]) != isFirst {
			t.Errorf("in version %d the largest, which asked last, is in the next change: %v", version, !isFirst)
		}
	}
}
