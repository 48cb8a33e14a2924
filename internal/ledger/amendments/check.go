package amendments

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Checking an amendment takes milliseconds, a hundred times what a transfer does, and a change stays in every desk's
// file of handovers for ever. So both checks and changes are rationed. An honest relay admits no bad amendment, so the
// limits on failed checks are for the amendments that a dishonest relay puts in a block.
const (
	// Each sender has a budget of MaxTries tries, and gets one try back every TryInterval. It spends a try on each
	// amendment of its own that fails the full check, and an operator on each new key too. A validator's new keys come
	// out of a second such budget, which only its vote key can spend. Whoever steals its network key can spend the first.
	MaxTries, TryInterval = 8, 24 * time.Hour
	// ChecksPerBlock is how many amendments one block checks in full, not counting those that operators send. So many
	// checks take about 50 ms, for which the block's receipts wait, and accept amendments faster than changes can take
	// them in. A sender's tries run out, so nobody can use up all the checks for long.
	ChecksPerBlock = 16
	// AnyonesChecksPerBlock is how many petitions one block checks in full that have no try to pay with, on top of
	// ChecksPerBlock: those of instruction.Anyone, and the new keys of a validator that has no try left. A flood of
	// those could otherwise use up ChecksPerBlock for ever.
	AnyonesChecksPerBlock = 4
	// AdmissionsPerBlock is how many of one sender's amendments a relay checks between two final blocks.
	AdmissionsPerBlock = 8
	// FormerKeyLife is how long after a vote key is replaced evidence signed with it can still convict its validator.
	// If that time were zero, a culprit would escape by replacing its key at once. If it were endless, a validator
	// whose key had leaked could be convicted with it for ever.
	FormerKeyLife = 24 * time.Hour
	// SerialReach is how far an amendment's serial, which is a time, may be from the block's time. So a signed
	// amendment that was never handed in lapses. And since serials must rise, one from a clock that is far ahead would
	// block all that follow it.
	SerialReach = 7 * 24 * time.Hour
)

var (
	errNoRoom  = errors.New("too many changes at once")
	errNoTries = fmt.Errorf("its sender has used up its %d tries, and gets one back each day", MaxTries)
)

// A check decides whether one amendment can be accepted, against the state at some time. It
// has two stages: screen, which is cheap, and verify, which checks signatures and so is rationed.
type check struct {
	members    Members
	amendments *Pending
	scheme     chain.Scheme
	now        int64
	lossAt     int64
	sender     uint64
	amendment  *epoch.Amendment
	// original is the pending amendment of which this one is a copy, or nil.
	original *epoch.Amendment
}

// Authorise checks that a validator's petition is signed with its network key.
func (a *Pending) Authorise(petition *instruction.Instruction) error {
	validator, table := petition.By-instruction.ValidatorSender(0), a.Base().Validators
	if petition.By == instruction.Anyone || validator < uint64(len(table)) && table[validator].NetworkKey == genesis.Key(petition.Key) {
		return nil
	}
	return instruction.SignerNotPermitted.At("key", "is not the network key of validator %d", validator)
}

func (b *Block) newCheck(sender uint64) *check {
	return &check{members: b.Members, amendments: b.Pending, scheme: b.Scheme, now: b.Time, lossAt: b.PossibleLossAt, sender: sender}
}

// Amend carries out an Amend or a Petition.
func (b *Block) Amend(in *instruction.Instruction) instruction.Outcome {
	c := b.newCheck(in.By)
	switch err := c.screen(in.Amendment); {
	case errors.Is(err, errNoTries):
		return instruction.LimitReached
	case err == nil && c.addsNothing(): // It takes no check, or anyone could use them all up with copies.
		return instruction.Settled
	case errors.Is(err, errNoRoom) || err == nil && !b.takeCheck(c):
		return instruction.TooManyChanges
	case err != nil:
		return instruction.AmendmentRefused
	}
	failed, own := c.verify() != nil, b.own()
	_, replacesKey := c.amendment.Terms.(*epoch.ReplaceOperatorKey)
	if rotation, rotates := c.amendment.Terms.(*epoch.RotateKeys); rotates && !failed {
		own.noteRotation(uint64(rotation.Validator), c.amendment.Serial, c.now)
	} else if (failed || replacesKey) && c.canPay() {
		own.spent.spend(in.By, c.now)
	}
	switch {
	case failed:
		return instruction.AmendmentRefused
	case c.original != nil:
		own.setApprovals(c.original, jointApprovals(c.original, c.amendment))
	default:
		own.waiting = append(own.waiting, c.amendment)
	}
	return instruction.Settled
}

// addsNothing reports whether the amendment is a copy, all of whose approvers the original has already.
func (c *check) addsNothing() bool {
	return c.original != nil && len(jointApprovals(c.original, c.amendment)) == len(c.original.Approvals)
}

// takeCheck counts one full check of an amendment against the block's limit, and reports whether the limit allows it.
// Operators' amendments are not counted.
func (b *Block) takeCheck(c *check) bool {
	switch {
	case b.Members.IsOperator(c.sender):
		return true
	case !c.canPay():
		b.anyonesChecks++
		return b.anyonesChecks <= AnyonesChecksPerBlock
	}
	b.checks++
	return b.checks <= ChecksPerBlock
}

// noteRotation records that a validator's new keys were accepted.
func (a *Pending) noteRotation(validator, serial uint64, now int64) {
	a.rotated.spend(validator, now)
	a.lastRotation[validator] = int64(serial)
}

// canPay reports whether the sender has a try with which to pay for a check that fails.
func (c *check) canPay() bool {
	return c.sender != instruction.Anyone && !c.amendments.spent.isUsedUp(c.sender, c.now)
}

// tries has, for each who has spent any, the time at which it will have all 8 back. Each try moves that time on by a
// day. While that time is over 7 days away, it has no try left.
type tries map[uint64]int64

func (t tries) spend(who uint64, now int64) { t[who] = max(t[who], now) + TryInterval.Milliseconds() }

func (t tries) isUsedUp(who uint64, now int64) bool {
	return t[who] > now+(MaxTries-1)*TryInterval.Milliseconds()
}

// isOwnRotation reports whether the amendment is new keys for the validator that sends it.
func (c *check) isOwnRotation() bool {
	terms, rotates := c.amendment.Terms.(*epoch.RotateKeys)
	return rotates && c.sender == instruction.ValidatorSender(uint32(terms.Validator)) && c.sender != instruction.Anyone
}

// screen decodes the amendment, and makes the checks that cost next to nothing.
func (c *check) screen(encoded string) (err error) {
	c.amendment, err = epoch.DecodeAmendment([]byte(encoded))
	if c.amendments.spent.isUsedUp(c.sender, c.now) && (err != nil || !c.isOwnRotation()) {
		return errNoTries
	}
	if err != nil {
		return err
	}
	if epoch.NeedsVersion4(c.amendment.Terms) && c.amendments.Epoch.Version < genesis.Version4 {
		return errors.New("builds and relays are approved only from protocol version 4 on")
	}
	if _, rotates := c.amendment.Terms.(*epoch.RotateKeys); !rotates && trackOf(c.amendment) == ownTrack && c.amendment.After != 0 {
		return errors.New("evidence and an operator's new key follow no other amendment")
	}
	if terms, convicts := c.amendment.Terms.(*epoch.Convict); convicts {
		return c.screenEvidence(terms)
	}
	if serial, reach := c.amendment.Serial, SerialReach.Milliseconds(); serial > uint64(c.now+reach) || int64(serial) < c.now-reach {
		return fmt.Errorf("its serial, %d, must be a time in milliseconds within a week of now", serial)
	}
	switch terms := c.amendment.Terms.(type) {
	case *epoch.RotateKeys:
		return c.screenRotation(terms)
	case *epoch.ReplaceOperatorKey:
		return c.screenOperatorKey(terms)
	case *epoch.Convict, *epoch.SetBuilds, *epoch.SetOperators, *epoch.SetRelays, *epoch.SetStakes, *epoch.Upgrade:
	}
	return c.screenOperators()
}

func (c *check) overtakenBy(last uint64) error {
	return fmt.Errorf("%w: its serial is %d and it follows %d, but the last that was accepted is %d", epoch.ErrReplay, c.amendment.Serial, c.amendment.After, last)
}

// anyWaiting reports whether an amendment with such terms is pending.
func anyWaiting[Terms epoch.Terms](a *Pending, matches func(Terms) bool) bool {
	return slices.ContainsFunc(a.waiting, func(amendment *epoch.Amendment) bool {
		terms, same := amendment.Terms.(Terms)
		return same && matches(terms)
	})
}

func (c *check) screenEvidence(terms *epoch.Convict) error {
	culprit, table := terms.Evidence.First.Signer, c.amendments.Base().Validators
	if uint64(culprit) < uint64(len(table)) && table[culprit].Convicted ||
		anyWaiting(c.amendments, func(other *epoch.Convict) bool { return other.Evidence.First.Signer == culprit }) {
		return fmt.Errorf("evidence against validator %d has been accepted already", culprit)
	}
	return nil
}

// screenRotation screens a validator's new keys. That validator hands them in, or an operator does: a thief of the
// validator's network key can crowd out all that is sent in its name, and an operator's amendments are always checked.
func (c *check) screenRotation(terms *epoch.RotateKeys) error {
	switch last := uint64(c.amendments.lastRotation[uint64(terms.Validator)]); {
	case !c.isOwnRotation() && !c.members.IsOperator(c.sender):
		return fmt.Errorf("only validator %d can send it, or an operator", terms.Validator)
	case c.amendments.rotated.isUsedUp(uint64(terms.Validator), c.now):
		return errNoTries
	case c.amendment.After != last || c.amendment.Serial == last:
		return c.overtakenBy(last)
	case anyWaiting(c.amendments, func(other *epoch.RotateKeys) bool { return other.Validator == terms.Validator }):
		return fmt.Errorf("%w: new keys for validator %d are waiting already", errNoRoom, terms.Validator)
	case anyWaiting(c.amendments, func(other *epoch.RotateKeys) bool {
		return other.VoteKey == terms.VoteKey || other.NetworkKey == terms.NetworkKey
	}):
		return fmt.Errorf("%w: another validator has asked for it", epoch.ErrKeyUsed)
	}
	return nil
}

// screenOperatorKey screens a new key with which an operator approves amendments. It must be the key
// that the operator now has as a member. It must be new too: all that the same key would change is the operator's
// serial, which a thief could so put a week ahead.
func (c *check) screenOperatorKey(terms *epoch.ReplaceOperatorKey) error {
	switch operator, _ := c.amendments.Base().Operator(terms.Member); {
	case c.sender != terms.Member || !c.members.IsPresentKey(terms.Member, terms.Key):
		return fmt.Errorf("only member %d can send it, and only for its present key", terms.Member)
	case operator.Key == terms.Key:
		return fmt.Errorf("operator %d has that key already", terms.Member)
	case anyWaiting(c.amendments, func(other *epoch.ReplaceOperatorKey) bool { return other.Member == terms.Member }):
		return fmt.Errorf("%w: a new key for operator %d is waiting already", errNoRoom, terms.Member)
	}
	return nil
}

// mayHaveBeenUndone is for what a restart doesn't carry, and so can't know to have been made. A build's approval, above all, may well be
// signed in the halt and handed in afterwards.
func (c *check) mayHaveBeenUndone() bool {
	_, appoints := c.amendment.Terms.(*epoch.SetOperators)
	return (appoints || trackOf(c.amendment) == upgradeTrack) && int64(c.amendment.Serial) < c.lossAt && rule.ALossEndsOldDrafts.HoldsIn(c.amendments.Epoch.Version)
}

// screenOperators screens an amendment that the operators have approved. That includes two checks that package epoch
// can't make: no operator that approves it or that it brings in may be suspended, or have replaced the named key as a member.
func (c *check) screenOperators() error {
	track := trackOf(c.amendment)
	earlier := c.amendments.inTrack(track)
	c.original = c.amendments.original(c.amendment)
	switch last := c.amendments.lastSerial(track); {
	case instruction.IsPetitioner(c.sender):
		return errors.New("only a member can send the operators' amendment")
	case c.original != nil:
	case c.amendment.After != last || c.amendment.Serial <= last:
		return c.overtakenBy(last)
	case c.mayHaveBeenUndone():
		return fmt.Errorf("%w: it is from before the restart", epoch.ErrReplay)
	case newcomersIn(c.amendment) > maxNewcomers:
		return fmt.Errorf("one amendment can add %d validators at most", maxNewcomers)
	case len(earlier) >= perChange[track] || newcomersIn(earlier...)+newcomersIn(c.amendment) > maxNewcomers:
		return fmt.Errorf("%w: wait for the operators' earlier amendment to start, or retract it", errNoRoom)
	case slices.ContainsFunc(earlier, c.amendments.awaitsRestoration(c.members, c.now)):
		return fmt.Errorf("%w: a list of operators waits for restore-key, so send that first, or retract the list", errNoRoom)
	}
	judge := c.amendments.Base().JudgeOf(c.amendment, earlier)
	for _, approval := range c.amendment.Approvals {
		operator, _ := judge.Operator(approval.Member)
		if err := c.amendments.checkApproval(c.members, epoch.Operator{Member: approval.Member, Key: operator.Key}, c.amendment.Serial, c.now); err != nil {
			return err
		}
	}
	terms, appoints := c.amendment.Terms.(*epoch.SetOperators)
	// One without approvals expires too, and so uses none of its sender's tries.
	if err := c.amendments.checkLapse(c.amendment.Serial, c.now); err != nil || !appoints {
		return err
	}
	for _, operator := range slices.DeleteFunc(slices.Clone(terms.Operators), c.keepsSeat) {
		if err := CheckStanding(c.members, operator); err != nil {
			return err
		}
	}
	if c.amendments.Epoch.GuardsAmendments() && Approvers(c.members, terms.Operators, c.now) < min(len(terms.Operators), int(terms.Threshold)) {
		return errors.New("the list must reach its threshold without operators who are suspended, or whose key is replaced, revoked or to be restored")
	}
	return nil
}

// keepsSeat reports whether a list leaves a sitting operator its key, or gives it that of a notice that has run out.
func (c *check) keepsSeat(named epoch.Operator) bool {
	sitting, sits := c.amendments.Base().Operator(named.Member)
	key, isDue := c.members.DueKey(named.Member, c.now)
	return sits && (named.Key == sitting.Key || isDue && named.Key == key) && c.amendments.Epoch.GuardsAmendments()
}

// Approvers counts the operators of a list who can be relied on to approve an amendment now: each is listed with its
// present key, is not suspended, and has let no notice run out.
func Approvers(members Members, list []epoch.Operator, now int64) (count int) {
	for _, operator := range list {
		if _, isLost := members.DueKey(operator.Member, now); !isLost && members.IsPresentKey(operator.Member, operator.Key) && !members.IsSuspended(operator.Member) {
			count++
		}
	}
	return count
}

// verify makes the same checks of the amendment, signatures included, that every validator will later make of the
// change that contains it. It checks against the epoch that the amendment will be applied to.
func (c *check) verify() error {
	base := c.amendments.Base()
	draft := base.Draft(c.scheme, c.amendments.number+1)
	if trackOf(c.amendment) == tableTrack {
		for _, earlier := range c.amendments.inTrack(tableTrack) {
			if earlier == c.original {
				break
			}
			_ = draft.Redo(earlier) // An earlier amendment that fails here will be left out of the change too.
		}
	}
	if err := draft.Add(c.amendment); err != nil {
		return err
	}
	if terms, convicts := c.amendment.Terms.(*epoch.Convict); convicts {
		return c.checkAge(terms)
	}
	return nil
}

// checkAge refuses evidence that is signed with a key which was replaced more than FormerKeyLife ago.
func (c *check) checkAge(terms *epoch.Convict) error {
	base, culprit := c.amendments.Base(), terms.Evidence.First.Signer
	if len(base.Validators[culprit].FormerKeys) == 0 {
		return nil
	}
	staleSince, _ := base.Convicts(c.scheme, terms)
	if staleSince == 0 || staleSince > c.amendments.Epoch.Number || c.amendments.answerable[uint64(staleSince)] > c.now {
		return nil
	}
	return fmt.Errorf("the votes are by a key that validator %d replaced more than a day ago", culprit)
}
