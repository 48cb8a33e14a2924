package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A validatorKey is one of many. Validator n starts with key n.
type validatorKey uint64

func (k validatorKey) public() (chain.Signer, epoch.Newcomer) {
	signer, vote, proof := standin.NewKey([32]byte{byte(k), byte(k >> 8), 1})
	return signer, epoch.Newcomer{Name: fmt.Sprint(k), Stake: 10, VoteKey: vote, Proof: proof, NetworkKey: genesis.Key(ledgertest.Key(uint64(k), 9))}
}

func seatValidators(file *genesis.File) { seat(file, 4) }

func seat(file *genesis.File, count validatorKey) {
	file.Parameters, file.Validators = genesis.DefaultParameters(), nil
	for key := range count {
		_, v := key.public()
		file.Validators = append(file.Validators, genesis.Validator{Name: v.Name, Stake: v.Stake, VoteKey: v.VoteKey, Proof: v.Proof, NetworkKey: v.NetworkKey})
	}
}

// A council runs the ledger and the naive one side by side. Two of the operators 0, 1 and 3 must sign.
type council struct {
	*testing.T
	*Ledger
	naive  *naive.Ledger
	now    int64
	serial uint64
	// versions are those of members' keys, and made are the validators' keys that there are.
	versions map[uint64]uint64
	made     map[genesis.Key]validatorKey
}

func newCouncil(t *testing.T, validators validatorKey) *council {
	return newCouncilIn(t, validators, genesis.NewestVersion)
}

// eitherVersion has seeds take turns between the protocol versions.
func eitherVersion(seed uint64) genesis.Version {
	return genesis.OldestVersion + genesis.Version(seed%3)
}

func newCouncilIn(t *testing.T, validators validatorKey, version genesis.Version) *council {
	file, holdings, opening := world()
	file.Version = version
	seat(file, validators)
	c := &council{T: t, versions: map[uint64]uint64{}, made: map[genesis.Key]validatorKey{}, now: 1000}
	c.Ledger = must.Get(Open(file, bytes.NewReader(opening), int64(len(opening))))
	c.naive = naive.New(file, asNaive(holdings), naive.Limits(state.StandardLimits))
	c.Scheme, c.naive.Amendments.Scheme = standin.Scheme{}, standin.Scheme{}
	for range validators {
		c.newKey()
	}
	return c
}

func (c *council) newKey() epoch.Newcomer {
	key := validatorKey(len(c.made))
	_, public := key.public()
	c.made[public.NetworkKey] = key
	return public
}

func (c *council) signerOf(validator int) chain.Signer {
	signer, _ := c.made[c.Membership().Succession().Base().Validators[validator].NetworkKey].public()
	return signer
}

func (c *council) carry(amendment *epoch.Amendment, by uint64) instruction.Instruction {
	in := instruction.Instruction{Kind: instruction.Amend, By: by, Governance: instruction.Governance{Amendment: string(amendment.Append(nil))}}
	switch {
	case by == instruction.Anyone:
		in.Kind, in.Key = instruction.Petition, ledgertest.Key(0, 0)
	case instruction.IsPetitioner(by):
		in.Kind, in.Key = instruction.Petition, instruction.Key(c.Membership().Succession().Base().Validators[by-instruction.ValidatorSender(0)].NetworkKey)
	}
	return in
}

func (c *council) secretOf(member uint64) ed25519.PrivateKey {
	return ledgertest.Signer(member, c.versions[member]).Secret.(ed25519.PrivateKey)
}

func (c *council) approved(terms epoch.Terms, operators ...uint64) instruction.Instruction {
	c.serial++
	amendment := &epoch.Amendment{Terms: terms, Serial: c.serial, After: c.Membership().Governance().Last.Before(terms)}
	for _, operator := range operators {
		amendment.Approve(c.Membership().Succession().Epoch.Chain, operator, c.secretOf(operator))
	}
	return c.carry(amendment, operators[0])
}

func (c *council) setStake(validator stake.Index, amount uint64) instruction.Instruction {
	return c.approved(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: validator, Amount: amount}}}, 0, 1)
}

func (c *council) upgrade() instruction.Instruction {
	return c.approved(&epoch.Upgrade{Version: genesis.NewestVersion + 1, Parameters: genesis.DefaultParameters()}, 0, 3)
}

func (c *council) rotateTo(validator int, key epoch.Newcomer) instruction.Instruction {
	c.serial++
	terms := &epoch.RotateKeys{Validator: stake.Index(validator), VoteKey: key.VoteKey, Proof: key.Proof, NetworkKey: key.NetworkKey}
	amendment := &epoch.Amendment{Terms: terms, Serial: c.serial, After: c.Membership().Governance().Last.Before(terms)}
	vote, _, _ := standin.NewKey([32]byte(key.VoteKey[:32]))
	network := ledgertest.Signer(uint64(c.made[key.NetworkKey]), 9).Secret.(ed25519.PrivateKey)
	amendment.SignAsValidator(c.Membership().Succession().Epoch.Chain, c.Scheme, c.signerOf(validator), vote, network)
	return c.carry(amendment, instruction.ValidatorSender(uint32(validator)))
}

func (c *council) rotate(validator int) instruction.Instruction {
	return c.rotateTo(validator, c.newKey())
}

// accuse has a key ratify two blocks as a validator.
func (c *council) accuse(validator int, key chain.Signer, by uint64) instruction.Instruction {
	id := c.Membership().Succession().Epoch.Chain
	vote := func(block byte) chain.Vote {
		statement := chain.Statement{Kind: chain.Ratify, Height: 3, Block: chain.Hash{block}}
		return chain.Vote{Statement: statement, Signer: stake.Index(validator), Signature: key.Sign(chain.VoteMessage(id, id, statement))}
	}
	return c.carry(&epoch.Amendment{Terms: &epoch.Convict{Evidence: chain.Evidence{First: vote(1), Second: vote(2)}, Epochs: [2]chain.Hash{id, id}}}, by)
}

func retraction(serial uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.Retract, By: 0, Governance: instruction.Governance{Serial: serial}}
}

func (c *council) body(in instruction.Instruction) []byte {
	c.serial++
	in.Ref, in.Expiry = fmt.Sprint(c.serial), math.MaxInt64
	if in.Kind.ByOperators() {
		return ledgertest.Body(in, c.versions, 1)
	}
	if in.Kind == instruction.Repay {
		return ledgertest.Body(in, c.versions, 0, 3)
	}
	return ledgertest.Body(in, c.versions)
}

// run commits a block, after undoing it once. The ledger then goes on from its own snapshot.
func (c *council) run(block Block, instructions ...instruction.Instruction) (outcomes []instruction.Outcome) {
	c.Helper()
	block.Time, c.serial = c.now, max(c.serial, uint64(c.now))
	for _, in := range instructions {
		block.Bodies = append(block.Bodies, ledgertest.SignedTogether(c.body(in), c.now))
	}
	before := encode(c.Snapshot())
	c.Apply(block)
	c.Undo()
	if !bytes.Equal(encode(c.Snapshot()), before) {
		c.Fatal("undoing a block left something behind")
	}
	effects := c.Apply(block)
	c.naive = c.naive.Before(block.Starts, block.Retires).After(block.Time, block.Bodies)
	for i, leaf := range effects.Leaves {
		outcomes = append(outcomes, leaf.Outcome)
		if len(c.naive.Leaves) != len(effects.Leaves) || leaf.Outcome != c.naive.Leaves[i].Outcome {
			c.Fatalf("leaf %d is %q, and the naive ledger differs", i, leaf.Outcome)
		}
	}
	c.Commit()
	c.restart()
	c.compare()
	return outcomes
}

func (c *council) restart() {
	snapshot := encode(c.Snapshot())
	c.Ledger = must.Get(restore(founding(), c.tip().Height, snapshot))
	c.Scheme = standin.Scheme{}
}

func (c *council) compare() {
	got, want := c.Membership().Succession(), c.naive.Amendments
	same := func(a, b *epoch.Amendment) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }
	if got.Epoch.ID != want.Epoch.ID || got.ChangeHash() != (&Succession{Next: want.Next}).ChangeHash() || !slices.EqualFunc(c.Membership().Governance().Waiting, want.Waiting, same) {
		list := func(waiting []*epoch.Amendment) (text string) {
			for _, a := range waiting {
				text += fmt.Sprintf("\n%T %d, with %d approvals", a.Terms, a.Serial, len(a.Approvals))
			}
			return text
		}
		c.Fatalf("got %+v%s\nwant the epoch %v, and next %p%s", got, list(c.Membership().Governance().Waiting), want.Epoch.ID, want.Next, list(want.Waiting))
	}
	if got.Change == nil {
		return
	}
	if _, err := got.Epoch.Apply(c.Scheme, got.Change); err != nil {
		c.Fatalf("a leaf would refuse the proposed change: %v", err)
	}
}

func (c *council) expect(want instruction.Outcome, in instruction.Instruction) {
	c.Helper()
	if got := c.run(Block{}, in); len(got) != 1 || got[0] != want {
		c.Fatalf("got %v, want %v", got, want)
	}
}

func (c *council) wait(duration time.Duration) {
	c.now += duration.Milliseconds()
	c.run(Block{})
}

func (c *council) idle(heights uint64) {
	for range heights {
		c.run(Block{})
	}
}

// complete does what consensus does with a change that is ready.
func (c *council) complete() {
	c.run(Block{Starts: c.Membership().Succession().Change.Number})
	c.run(Block{Retires: true})
}

func (c *council) rejection(in instruction.Instruction) string {
	in = must.Get(instruction.DecodeBody(c.body(in)))
	return fmt.Sprint(c.Membership().CheckParties(&in))
}

func TestABadAmendmentGetsAClearErrorAndChangesNothing(t *testing.T) {
	c := newCouncil(t, 4)
	unproven, stolen := c.newKey(), c.newKey()
	unproven.Proof[0]++
	stolen.NetworkKey = c.Membership().Succession().Epoch.Validators[0].NetworkKey
	everyone := []epoch.Stake{{Validator: 0}, {Validator: 1}, {Validator: 2}, {Validator: 3}}
	byAnother := c.rotate(1)
	byAnother.Kind, byAnother.By, byAnother.Key = instruction.Amend, 2, instruction.Key{}
	tooLate := c.carry(&epoch.Amendment{Terms: &epoch.SetStakes{}, Serial: math.MaxUint64}, 0)
	for reason, in := range map[string]instruction.Instruction{
		"proof of possession":  c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{unproven}}, 0, 1),
		"used twice":           c.rotateTo(2, stolen),
		"63 bits":              c.setStake(0, math.MaxInt64),
		"any stake":            c.approved(&epoch.SetStakes{Stakes: everyone}, 0, 1),
		"too few signatures":   c.approved(&epoch.SetStakes{Stakes: everyone[:1]}, 0),
		"2 is not an operator": c.approved(&epoch.SetStakes{Stakes: everyone[:1]}, 0, 2),
		"9 is not an operator": c.approved(&epoch.SetOperators{Operators: []epoch.Operator{{Member: 9, Key: unproven.NetworkKey}}, Threshold: 1}, 0, 1),
		"within a week":        tooLate,
		"only validator 1":     byAnother,
		"is not signed":        c.accuse(1, c.signerOf(2), instruction.Anyone),
	} {
		if got := c.rejection(in); !strings.Contains(got, reason) {
			t.Errorf("the admission check says %q, and not %q", got, reason)
		}
		c.expect(instruction.AmendmentRefused, in)
		if len(c.Membership().Governance().Waiting) > 0 || c.Membership().Succession().Change != nil {
			t.Fatalf("%s: it is pending", reason)
		}
	}
	forged := c.rotate(1)
	forged.Key = ledgertest.Key(0, 0)
	if len(c.run(Block{}, forged)) > 0 {
		t.Error("a stranger used up a validator's ref")
	}
}

func TestAChangeCanBeRetractedUntilItStartsAndNeverComesBack(t *testing.T) {
	c := newCouncil(t, 4)
	first := c.setStake(0, 99)
	serial := c.serial
	c.expect(instruction.Settled, first)
	c.expect(instruction.Settled, retraction(serial))
	c.expect(instruction.AmendmentRefused, first)
	second := c.setStake(1, 77)
	serial = c.serial
	c.expect(instruction.Settled, second)
	if got := c.run(Block{Starts: 2}, retraction(serial)); got[0] != instruction.NothingToRetract {
		t.Errorf("retracting it in the block that starts it: %v", got)
	}
	c.run(Block{Retires: true})
	if now := c.Membership().Succession().Epoch; now.Number != 2 || now.Validators[0].Stake != 10 || now.Validators[1].Stake != 77 {
		t.Errorf("%+v", now)
	}
}

func TestAnAmendmentCannotFollowItsOwnSerial(t *testing.T) {
	c := newCouncil(t, 4)
	first := c.setStake(0, 99)
	serial := c.serial
	c.expect(instruction.Settled, first)
	c.expect(instruction.Settled, retraction(serial))
	later := c.serial
	c.serial = serial - 1
	again := c.setStake(0, 99) // This one could be handed in after each retraction.
	c.serial = later
	c.expect(instruction.AmendmentRefused, again)
	c.expect(instruction.Settled, c.setStake(0, 99))
}

func TestAnAmendmentOvertakesEveryDraftThatFollowsTheSameOne(t *testing.T) {
	for name, draft := range map[string]func(*council) instruction.Instruction{
		"stakes":   func(c *council) instruction.Instruction { return c.setStake(0, 99) },
		"upgrade":  (*council).upgrade,
		"new keys": func(c *council) instruction.Instruction { return c.rotate(1) },
	} {
		c := newCouncil(t, 4)
		first, second := draft(c), draft(c)
		c.expect(instruction.Settled, first)
		for _, when := range []string{"while the first waits", "once it is retracted"} {
			rejection, _ := errors.AsType[*instruction.FieldError](c.Membership().checkAmendment(&second))
			if rejection == nil || rejection.Reason != instruction.AmendmentOvertaken {
				t.Errorf("%s, %s: %v", name, when, rejection)
			}
			c.expect(instruction.AmendmentRefused, second)
			c.run(Block{}, retraction(1), retraction(0))
		}
		c.expect(instruction.AmendmentRefused, first)
		c.expect(instruction.Settled, draft(c))
	}
}

func TestAListThatASuspensionRetractedDoesNotComeBackByAnotherDraft(t *testing.T) {
	c := newCouncil(t, 4)
	list := &epoch.SetOperators{Operators: []epoch.Operator{{Member: 2, Key: genesis.Key(ledgertest.Key(2, 0))}}, Threshold: 1}
	first, twin := c.approved(list, 0, 1), c.approved(list, 0, 1)
	c.expect(instruction.Settled, first)
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Suspend, Subject: 2})
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.Reinstate, Subject: 2})
	c.expect(instruction.AmendmentRefused, twin)
	c.expect(instruction.Settled, c.approved(list, 0, 1))
}

func TestAChangeThatIsNotReadyHoldsUpNoOther(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.Settled, c.upgrade())
	c.idle(amendments.ShortTurn)
	c.expect(instruction.Settled, c.setStake(0, 1000))
	c.expect(instruction.Settled, c.rotate(1))
	c.now += amendments.FullTurnIntervals * int64(genesis.DefaultParameters().BlockInterval)
	c.idle(amendments.FullTurn - 1)
	c.complete()
	if now := c.Membership().Succession(); now.Epoch.Validators[1].KeySince == 0 || now.Epoch.Validators[0].Stake != 10 || now.Next.Version != genesis.NewestVersion+1 {
		t.Errorf("%+v, then %+v", now.Epoch, now.Next)
	}
}

func TestManyValidatorsRotateAtOnceInBoundedSteps(t *testing.T) {
	const validators = 3 * amendments.ChecksPerBlock
	c := newCouncil(t, validators)
	var left []instruction.Instruction
	for validator := range validators {
		left = append(left, c.rotate(validator))
	}
	for ; len(left) > 0; left = left[amendments.ChecksPerBlock:] {
		outcomes := c.run(Block{}, append(slices.Clone(left), c.setStake(0, uint64(len(left))))...)
		if slices.Index(outcomes, instruction.TooManyChanges) != amendments.ChecksPerBlock && len(left) > amendments.ChecksPerBlock || outcomes[len(left)] != instruction.Settled {
			t.Fatal(outcomes)
		}
	}
	for range 1 + validators/amendments.MaxOwnAmendments { // The operators' amendments make one change too.
		if size := len(c.Membership().Succession().Change.Amendments); size > 16 {
			t.Errorf("every leaf must check %d amendments at once", size)
		}
		c.complete()
	}
	if len(c.Membership().Governance().Waiting) > 0 || slices.ContainsFunc(c.Membership().Succession().Epoch.Validators, func(v epoch.Validator) bool { return v.KeySince == 0 }) {
		t.Errorf("%d still wait", len(c.Membership().Governance().Waiting))
	}
}

func hasNewKeys(v epoch.Validator) bool { return v.KeySince > 0 }

func TestAVersionDoesNotWaitForAQueueOfNewKeys(t *testing.T) {
	const validators = 3 * amendments.MaxOwnAmendments
	c := newCouncil(t, validators)
	for validator := range validators {
		c.expect(instruction.Settled, c.rotate(validator))
	}
	c.expect(instruction.Settled, c.upgrade())
	c.complete() // The keys whose change was proposed already.
	c.complete()
	if now := c.Membership().Succession().Epoch; now.Version != genesis.NewestVersion+1 || hasNewKeys(now.Validators[validators-1]) {
		t.Errorf("version %d is in force, and %d amendments wait", now.Version, len(c.Membership().Governance().Waiting))
	}
}

func TestOperatorsAddValidatorsInBoundedSteps(t *testing.T) {
	c := newCouncil(t, 4)
	add := func(count int) instruction.Instruction {
		terms := new(epoch.SetStakes)
		for range count {
			terms.Newcomers = append(terms.Newcomers, c.newKey())
		}
		return c.approved(terms, 0, 1)
	}
	c.expect(instruction.AmendmentRefused, add(33))
	c.expect(instruction.Settled, add(30))
	c.expect(instruction.TooManyChanges, add(3))
	c.expect(instruction.Settled, add(2))
	c.expect(instruction.Settled, c.setStake(0, 1000))
	c.complete()
	c.expect(instruction.Settled, add(30))
}

func TestNobodyCanFloodThePendingAmendments(t *testing.T) {
	c := newCouncil(t, 4)
	for range amendments.MaxTries {
		c.expect(instruction.Settled, c.rotate(0))
		c.complete()
		c.expect(instruction.AmendmentRefused, c.accuse(1, c.signerOf(2), 77))
	}
	c.expect(instruction.LimitReached, c.rotate(0))
	c.expect(instruction.LimitReached, c.accuse(1, c.signerOf(1), 77))
	junk := slices.Repeat([]instruction.Instruction{c.accuse(1, c.signerOf(2), instruction.Anyone)}, 2*amendments.ChecksPerBlock)
	if got := c.run(Block{}, append(junk, c.rotate(2))...); got[amendments.AnyonesChecksPerBlock] != instruction.TooManyChanges || got[len(junk)] != instruction.Settled {
		t.Error(got)
	}
	for asked := range amendments.AdmissionsPerBlock + 1 {
		if got := c.rejection(junk[0]); strings.Contains(got, "after the next block") != (asked == amendments.AdmissionsPerBlock) {
			t.Errorf("admission %d: %s", asked, got)
		}
	}
	c.wait(amendments.TryInterval)
	c.expect(instruction.Settled, c.rotate(0))
}

func TestReplacingAKeyIsNoEscapeFromEvidenceForADay(t *testing.T) {
	c := newCouncil(t, 4)
	old := []chain.Signer{c.signerOf(0), c.signerOf(1)}
	c.run(Block{}, c.rotate(0), c.rotate(1))
	c.complete()
	c.expect(instruction.Settled, c.accuse(0, old[0], instruction.Anyone))
	c.expect(instruction.NothingToRetract, retraction(0))
	c.complete()
	c.wait(amendments.FormerKeyLife)
	c.expect(instruction.AmendmentRefused, c.accuse(1, old[1], instruction.Anyone))
	if table := c.Membership().Succession().Epoch.Validators; table[0].Stake != 0 || table[1].Stake == 0 {
		t.Errorf("%+v", table)
	}
}

func TestOperatorsAreThoseOfTheEpoch(t *testing.T) {
	c := newCouncil(t, 4)
	c.expect(instruction.Settled, instruction.Instruction{Kind: instruction.ReplaceKey, By: 1, Key: ledgertest.Key(1, 1)})
	follow := c.approved(&epoch.ReplaceOperatorKey{Member: 1, Key: genesis.Key(ledgertest.Key(1, 1))}, 1)
	byOldKey := c.setStake(0, 5)
	c.versions[1] = 1
	c.expect(instruction.AmendmentRefused, byOldKey)
	c.expect(instruction.Settled, follow)
	c.complete()
	operators := []epoch.Operator{{Member: 1, Key: genesis.Key(ledgertest.Key(1, 1))}, {Member: 2, Key: genesis.Key(ledgertest.Key(2, 0))}}
	c.expect(instruction.Settled, c.approved(&epoch.SetOperators{Operators: operators, Threshold: 2}, 0, 1))
	c.complete()
	suspend := instruction.Instruction{Kind: instruction.Suspend, By: 0, Subject: 77}
	if len(c.run(Block{}, suspend)) > 0 {
		t.Error("a former operator suspended a member")
	}
	suspend.By = 2
	c.expect(instruction.Settled, suspend)
}

func (c *council) draw(random *rand.Rand) instruction.Instruction {
	validator := random.IntN(len(c.Membership().Succession().Epoch.Validators))
	switch random.IntN(12) {
	case 0:
		return c.upgrade()
	case 1:
		return retraction(c.serial - random.Uint64N(min(c.serial+1, 12)))
	case 2:
		return retraction(0)
	case 3:
		return c.approved(&epoch.SetStakes{Newcomers: []epoch.Newcomer{c.newKey()}}, 1, 3)
	case 4:
		key, _ := validatorKey(random.IntN(len(c.made))).public()
		return c.accuse(validator, []chain.Signer{key, c.signerOf(validator)}[random.IntN(2)], []uint64{77, instruction.Anyone}[random.IntN(2)])
	case 5:
		operators := []epoch.Operator{{Member: 0}, {Member: 1}, {Member: 3}}[:2+random.IntN(2)]
		for i := range operators {
			operators[i].Key = genesis.Key(ledgertest.Key(operators[i].Member, 0))
		}
		return c.approved(&epoch.SetOperators{Operators: operators, Threshold: 2}, 0, 1)
	case 6, 7:
		return c.setStake(stake.Index(validator), 10*random.Uint64N(2))
	}
	return c.rotate(validator)
}

func TestAmendmentsAgreeWithTheNaiveLedger(t *testing.T) {
	for seed := range uint64(12) {
		c, random := newCouncilIn(t, 4, eitherVersion(seed)), rand.New(rand.NewPCG(seed/3, 0))
		for range 100 {
			c.now += []int64{0, 2000, 2000, 15_000, amendments.TryInterval.Milliseconds() / 3}[random.IntN(5)]
			var block Block
			if now := c.Membership().Succession(); now.Change != nil && random.IntN(3) == 0 {
				block = map[bool]Block{true: {Retires: true}, false: {Starts: now.Change.Number}}[now.Started]
			}
			var instructions []instruction.Instruction
			for range random.IntN(3) {
				instructions = append(instructions, c.draw(random))
			}
			c.run(block, instructions...)
			if random.IntN(25) == 0 {
				c.idle(map[bool]uint64{true: amendments.ShortTurn, false: amendments.FullTurn}[c.tip().amendments.Next != nil && c.tip().amendments.Next.Upgrade])
			}
		}
		if c.Membership().Succession().Epoch.Number == 0 {
			t.Errorf("seed %d: no change was made", seed)
		}
	}
}

func TestReplacingAKeyAgainAndAgainIsNoEscapeEither(t *testing.T) {
	c := newCouncil(t, 4)
	old := []chain.Signer{c.signerOf(0), c.signerOf(1)}
	c.expect(instruction.Settled, c.rotate(1))
	c.complete()
	c.wait(amendments.FormerKeyLife)
	for range amendments.MaxTries {
		c.run(Block{}, c.rotate(0), c.rotate(1))
		c.complete()
	}
	c.expect(instruction.Settled, c.accuse(0, old[0], instruction.Anyone))
	c.expect(instruction.AmendmentRefused, c.accuse(1, old[1], instruction.Anyone)) // Its day is over, whatever came after it.
}

// The thief has only the validator's network key, which signs its petitions, and a relay that puts them in blocks.
func TestAThiefOfANetworkKeyCannotKeepItsValidatorFromReplacingIt(t *testing.T) {
	c := newCouncil(t, 4)
	for range amendments.MaxTries {
		c.run(Block{}, c.accuse(1, c.signerOf(2), instruction.ValidatorSender(0)))
	}
	c.expect(instruction.Settled, c.rotate(0))
}

// The thief sends new keys without the vote key's consent, ahead of the true ones in every block, and to every relay.
func TestAnOperatorCanHandInTheKeysThatAThiefCrowdsOut(t *testing.T) {
	c := newCouncil(t, 4)
	forgeries := func() (forged []instruction.Instruction) {
		for range amendments.MaxTries + amendments.AnyonesChecksPerBlock {
			amendment := must.Get(epoch.DecodeAmendment([]byte(c.rotate(0).Amendment)))
			amendment.Serial++
			forged = append(forged, c.carry(amendment, instruction.ValidatorSender(0)))
		}
		return forged
	}
	c.run(Block{}, forgeries()...)
	if got := c.run(Block{}, append(forgeries(), c.rotate(1))...); got[amendments.AnyonesChecksPerBlock] != instruction.TooManyChanges || got[len(got)-1] != instruction.Settled {
		t.Errorf("the thief's checks have no bound, or keep another validator out: %v", got)
	}
	for _, forged := range forgeries() {
		c.rejection(forged)
	}
	byOperator := c.carry(must.Get(epoch.DecodeAmendment([]byte(c.rotate(0).Amendment))), 0)
	must.Succeed(t, c.Membership().checkAmendment(&byOperator))
	if got := c.run(Block{}, append(forgeries(), byOperator)...); got[len(got)-1] != instruction.Settled {
		t.Error(got)
	}
}

func TestAnOperatorCannotBringBackKeysThatWereRetracted(t *testing.T) {
	c := newCouncil(t, 4)
	rotation := c.rotate(0)
	c.expect(instruction.Settled, rotation)
	c.expect(instruction.Settled, retraction(0))
	c.expect(instruction.AmendmentRefused, c.carry(must.Get(epoch.DecodeAmendment([]byte(rotation.Amendment))), 0))
	c.expect(instruction.Settled, c.carry(must.Get(epoch.DecodeAmendment([]byte(c.rotate(0).Amendment))), 0))
}

// Each time would also cost the validator a try for new keys.
func TestAThiefOfANetworkKeyCannotBringBackKeysThatWereRetracted(t *testing.T) {
	c := newCouncil(t, 4)
	rotation := c.rotate(0)
	c.now += 1000
	c.expect(instruction.Settled, rotation)
	c.expect(instruction.Settled, retraction(0))
	c.expect(instruction.AmendmentRefused, rotation)
	c.serial = uint64(c.now + amendments.TryInterval.Milliseconds())
	c.expect(instruction.Settled, c.rotate(0)) // As a thief of the vote key would sign it.
	c.expect(instruction.Settled, retraction(0))
	c.serial = uint64(c.now)
	c.expect(instruction.Settled, c.rotate(0))
}

// The validator's clock is an hour fast, so the serial of its keys has yet to come.
func TestRetractedKeysDoNotComeBackBeforeTheTimeOfTheirSerial(t *testing.T) {
	c := newCouncil(t, 4)
	c.serial = uint64(c.now + time.Hour.Milliseconds())
	rotation := c.rotate(0)
	c.expect(instruction.Settled, rotation)
	c.expect(instruction.Settled, retraction(0))
	c.expect(instruction.AmendmentRefused, rotation)
}

func TestRetractedKeysDoNotComeBackBelowASerialThatHasYetToCome(t *testing.T) {
	c := newCouncil(t, 4)
	var rotations []instruction.Instruction
	for _, ahead := range []time.Duration{time.Hour, 2 * time.Hour, 0} {
		c.serial = uint64(c.now + ahead.Milliseconds())
		rotations = append(rotations, c.rotate(0))
		c.expect(instruction.Settled, rotations[len(rotations)-1])
		c.expect(instruction.Settled, retraction(0))
	}
	for _, rotation := range rotations {
		c.expect(instruction.AmendmentRefused, rotation)
	}
}

// The second upgrade has the parameters of before the first, and a later serial.
func TestAnUpgradeThatWasMadeWithoutKnowingOfAnotherCannotUndoIt(t *testing.T) {
	c, changed := newCouncil(t, 4), genesis.DefaultParameters()
	changed.Uplinks--
	first, drafted := c.approved(&epoch.Upgrade{Version: genesis.NewestVersion, Parameters: changed}, 0, 3), c.upgrade()
	c.expect(instruction.Settled, first)
	c.run(Block{Starts: c.Membership().Succession().Change.Number})
	c.expect(instruction.AmendmentRefused, drafted)
	c.expect(instruction.Settled, c.approved(&epoch.Upgrade{Version: genesis.NewestVersion + 1, Parameters: changed}, 0, 3))
}
