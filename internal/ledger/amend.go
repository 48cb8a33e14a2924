package ledger

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Checking an amendment takes milliseconds, a hundred times what a transfer does, and a change stays in every desk's
// file of handovers for ever. So both checks and changes are rationed. An honest relay admits no bad amendment, so the
// limits on failed checks are for the amendments that a dishonest relay puts in a block.
const (
	// Each sender has a budget of maxTries tries, and gets one try back every tryInterval. It spends a try on each
	// amendment of its own that fails the full check, and an operator on each new key too. A validator's new keys come
	// out of a second such budget, which only its vote key can spend. Whoever steals its network key can spend the first.
	maxTries, tryInterval = 8, 24 * time.Hour
	// checksPerBlock is how many amendments one block checks in full, not counting those that operators send. So many
	// checks take about 50 ms, for which the block's receipts wait, and accept amendments faster than changes can take
	// them in. A sender's tries run out, so nobody can use up all the checks for long.
	checksPerBlock = 16
	// anyonesChecksPerBlock is how many petitions one block checks in full that have no try to pay with, on top of
	// checksPerBlock: those of instruction.Anyone, and the new keys of a validator that has no try left. A flood of
	// those could otherwise use up checksPerBlock for ever.
	anyonesChecksPerBlock = 4
	// admissionsPerBlock is how many of one sender's amendments a relay checks between two final blocks.
	admissionsPerBlock = 8
	// formerKeyLife is how long after a vote key is replaced evidence signed with it can still convict its validator.
	// If that time were zero, a culprit would escape by replacing its key at once. If it were endless, a validator
	// whose key had leaked could be convicted with it for ever.
	formerKeyLife = 24 * time.Hour
	// serialReach is how far an amendment's serial, which is a time, may be from the block's time. So a signed
	// amendment that was never handed in lapses. And since serials must rise, one from a clock that is far ahead would
	// block all that follow it.
	serialReach = 7 * 24 * time.Hour
)

var (
	errNoRoom  = errors.New("too many changes at once")
	errNoTries = fmt.Errorf("its sender has used up its %d tries, and gets one back each day", maxTries)
)

// An amendmentCheck decides whether one amendment can be accepted, against the state at some time. It
// has two stages: screen, which is cheap, and verify, which checks signatures and so is rationed.
type amendmentCheck struct {
	members    *members
	amendments *pendingAmendments
	scheme     chain.Scheme
	now        int64
	sender     uint64
	amendment  *epoch.Amendment
	// original is the pending amendment of which this one is a copy, or nil.
	original *epoch.Amendment
}

// authorise checks that an instruction's signers may speak for it. For a validator's petition, that
// means that it is signed with the validator's network key.
func (r *registry) authorise(in *instruction.Instruction) error {
	if in.Kind != instruction.Petition {
		return r.members.authorise(in)
	}
	return r.amendments.authorise(in)
}

func (a *pendingAmendments) authorise(petition *instruction.Instruction) error {
	validator, table := petition.By-instruction.ValidatorSender(0), a.base().Validators
	if petition.By == instruction.Anyone || validator < uint64(len(table)) && table[validator].NetworkKey == genesis.Key(petition.Key) {
		return nil
	}
	return instruction.SignerNotPermitted.At("key", "is not the network key of validator %d", validator)
}

func (x *execution) amend(p *prepared) instruction.Outcome {
	c := &amendmentCheck{members: x.members, amendments: x.amendments, scheme: x.ledger.Scheme, now: x.block.Time, sender: p.By}
	switch err := c.screen(p.Amendment); {
	case errors.Is(err, errNoTries):
		return instruction.LimitReached
	case err == nil && c.addsNothing(): // It takes no check, or anyone could use them all up with copies.
		return instruction.Settled
	case errors.Is(err, errNoRoom) || err == nil && !x.takeCheck(c):
		return instruction.TooManyChanges
	case err != nil:
		return instruction.AmendmentRefused
	}
	failed, own := c.verify() != nil, x.ownPendingAmendments()
	_, replacesKey := c.amendment.Terms.(*epoch.ReplaceOperatorKey)
	if rotation, rotates := c.amendment.Terms.(*epoch.RotateKeys); rotates && !failed {
		own.noteRotation(uint64(rotation.Validator), c.amendment.Serial, c.now)
	} else if (failed || replacesKey) && c.canPay() {
		own.spent.spend(p.By, c.now)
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
func (c *amendmentCheck) addsNothing() bool {
	return c.original != nil && len(jointApprovals(c.original, c.amendment)) == len(c.original.Approvals)
}

// takeCheck counts one full check of an amendment against the block's limit, and reports whether the limit allows it.
// Operators' amendments are not counted.
func (x *execution) takeCheck(c *amendmentCheck) bool {
	switch {
	case slices.Contains(x.members.roles.Operators, c.sender):
		return true
	case !c.canPay():
		x.anyonesChecks++
		return x.anyonesChecks <= anyonesChecksPerBlock
	}
	x.checks++
	return x.checks <= checksPerBlock
}

// noteRotation records that a validator's new keys were accepted.
func (a *pendingAmendments) noteRotation(validator, serial uint64, now int64) {
	a.rotated.spend(validator, now)
	a.keysLapse[validator] = append(slices.Clone(a.keysLapse[validator]), lapseOf(serial))
	slices.Sort(a.keysLapse[validator])
}

// lapseOf returns the first time at which an amendment with a serial is too old to be accepted.
func lapseOf(serial uint64) int64 { return int64(serial) + serialReach.Milliseconds() + 1 }

// canPay reports whether the sender has a try with which to pay for a check that fails.
func (c *amendmentCheck) canPay() bool {
	return c.sender != instruction.Anyone && !c.amendments.spent.isUsedUp(c.sender, c.now)
}

// tries has, for each who has spent any, the time at which it will have all 8 back. Each try moves that time on by a
// day. While that time is over 7 days away, it has no try left.
type tries map[uint64]int64

func (t tries) spend(who uint64, now int64) { t[who] = max(t[who], now) + tryInterval.Milliseconds() }

func (t tries) isUsedUp(who uint64, now int64) bool {
	return t[who] > now+(maxTries-1)*tryInterval.Milliseconds()
}

// isOwnRotation reports whether the amendment is new keys for the validator that sends it.
func (c *amendmentCheck) isOwnRotation() bool {
	terms, rotates := c.amendment.Terms.(*epoch.RotateKeys)
	return rotates && c.sender == instruction.ValidatorSender(uint32(terms.Validator)) && c.sender != instruction.Anyone
}

// screen decodes the amendment, and makes the checks that cost next to nothing.
func (c *amendmentCheck) screen(encoded string) (err error) {
	c.amendment, err = epoch.DecodeAmendment([]byte(encoded))
	if c.amendments.spent.isUsedUp(c.sender, c.now) && (err != nil || !c.isOwnRotation()) {
		return errNoTries
	}
	if err != nil {
		return err
	}
	if terms, convicts := c.amendment.Terms.(*epoch.Convict); convicts {
		return c.screenEvidence(terms)
	}
	if serial, reach := c.amendment.Serial, serialReach.Milliseconds(); serial > uint64(c.now+reach) || int64(serial) < c.now-reach {
		return fmt.Errorf("its serial, %d, must be a time in milliseconds within a week of now", serial)
	}
	switch terms := c.amendment.Terms.(type) {
	case *epoch.RotateKeys:
		return c.screenRotation(terms)
	case *epoch.ReplaceOperatorKey:
		return c.screenOperatorKey(terms)
	}
	return c.screenOperators()
}

// anyWaiting reports whether an amendment with such terms is pending.
func anyWaiting[Terms epoch.Terms](a *pendingAmendments, matches func(Terms) bool) bool {
	return slices.ContainsFunc(a.waiting, func(amendment *epoch.Amendment) bool {
		terms, same := amendment.Terms.(Terms)
		return same && matches(terms)
	})
}

func (c *amendmentCheck) screenEvidence(terms *epoch.Convict) error {
	culprit, table := terms.Evidence.First.Signer, c.amendments.base().Validators
	if uint64(culprit) < uint64(len(table)) && table[culprit].Convicted ||
		anyWaiting(c.amendments, func(other *epoch.Convict) bool { return other.Evidence.First.Signer == culprit }) {
		return fmt.Errorf("evidence against validator %d has been accepted already", culprit)
	}
	return nil
}

// screenRotation screens a validator's new keys. That validator hands them in, or an operator does: a thief of the
// validator's network key can crowd out all that is sent in its name, and an operator's amendments are always checked.
func (c *amendmentCheck) screenRotation(terms *epoch.RotateKeys) error {
	switch {
	case !c.isOwnRotation() && !slices.Contains(c.members.roles.Operators, c.sender):
		return fmt.Errorf("only validator %d can send it, or an operator", terms.Validator)
	case c.amendments.rotated.isUsedUp(uint64(terms.Validator), c.now):
		return errNoTries
	case c.isReplayedRotation(uint64(terms.Validator)):
		return fmt.Errorf("%w: keys for validator %d with that serial or a later one were accepted", epoch.ErrReplay, terms.Validator)
	case anyWaiting(c.amendments, func(other *epoch.RotateKeys) bool { return other.Validator == terms.Validator }):
		return fmt.Errorf("%w: new keys for validator %d are waiting already", errNoRoom, terms.Validator)
	case anyWaiting(c.amendments, func(other *epoch.RotateKeys) bool {
		return other.VoteKey == terms.VoteKey || other.NetworkKey == terms.NetworkKey
	}):
		return fmt.Errorf("%w: another validator has asked for it", epoch.ErrKeyUsed)
	}
	return nil
}

// isReplayedRotation reports whether new keys are no newer than some that were accepted. Otherwise a thief of the
// network key, or one operator, could bring back what was retracted. But the validator may go below a serial that has
// yet to come, since a thief of its vote key may have signed that. Even then it can't use a serial twice.
func (c *amendmentCheck) isReplayedRotation(validator uint64) bool {
	accepted := c.amendments.keysLapse[validator]
	place, used := slices.BinarySearch(accepted, lapseOf(c.amendment.Serial))
	return used || place < len(accepted) && (!c.isOwnRotation() || accepted[len(accepted)-1] <= lapseOf(uint64(c.now)))
}

// screenOperatorKey screens a new key with which an operator approves amendments. It must be the key
// that the operator now has as a member. It must be new too: all that the same key would change is the operator's
// serial, which a thief could so put a week ahead.
func (c *amendmentCheck) screenOperatorKey(terms *epoch.ReplaceOperatorKey) error {
	switch operator, _ := c.amendments.base().Operator(terms.Member); {
	case c.sender != terms.Member || !c.members.isPresentKey(terms.Member, terms.Key):
		return fmt.Errorf("only member %d can send it, and only for its present key", terms.Member)
	case operator.Key == terms.Key:
		return fmt.Errorf("operator %d has that key already", terms.Member)
	case anyWaiting(c.amendments, func(other *epoch.ReplaceOperatorKey) bool { return other.Member == terms.Member }):
		return fmt.Errorf("%w: a new key for operator %d is waiting already", errNoRoom, terms.Member)
	}
	return nil
}

// screenOperators screens an amendment that the operators have approved. That includes two checks that package epoch
// can't make: no operator that it names may be suspended, or have replaced the named key as a member.
func (c *amendmentCheck) screenOperators() error {
	track := trackOf(c.amendment)
	earlier := c.amendments.inTrack(track)
	c.original = c.amendments.original(c.amendment)
	switch last := c.amendments.lastSerial(track); {
	case instruction.IsPetitioner(c.sender):
		return errors.New("only a member can send the operators' amendment")
	case c.original != nil:
	case c.amendment.Serial <= last:
		return fmt.Errorf("%w: its serial is %d, and must be above %d", epoch.ErrReplay, c.amendment.Serial, last)
	case c.amendments.isRetractedSince(c.amendment):
		return fmt.Errorf("%w: its serial is %d, and the same terms were retracted after that time", epoch.ErrReplay, c.amendment.Serial)
	case newcomersIn(c.amendment) > maxNewcomers:
		return fmt.Errorf("one amendment can add %d validators at most", maxNewcomers)
	case len(earlier) >= perChange[track] || newcomersIn(earlier...)+newcomersIn(c.amendment) > maxNewcomers:
		return fmt.Errorf("%w: wait for the operators' earlier amendment to start, or retract it", errNoRoom)
	}
	var named []epoch.Operator
	for _, approval := range c.amendment.Approvals {
		operator, _ := c.amendments.base().Operator(approval.Member)
		named = append(named, epoch.Operator{Member: approval.Member, Key: operator.Key})
	}
	if terms, appoints := c.amendment.Terms.(*epoch.SetOperators); appoints {
		named = append(named, terms.Operators...)
	}
	for _, operator := range named {
		if !c.members.isPresentKey(operator.Member, operator.Key) || c.members.find(operator.Member).suspended {
			return fmt.Errorf("member %d is not an operator in good standing with that key", operator.Member)
		}
	}
	return nil
}

// verify makes the same checks of the amendment, signatures included, that every validator will later make of the
// change that contains it. It checks against the epoch that the amendment will be applied to.
func (c *amendmentCheck) verify() error {
	base := c.amendments.base()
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

// checkAge refuses evidence that is signed with a key which was replaced more than formerKeyLife ago.
func (c *amendmentCheck) checkAge(terms *epoch.Convict) error {
	base, culprit := c.amendments.base(), terms.Evidence.First.Signer
	if len(base.Validators[culprit].FormerKeys) == 0 {
		return nil
	}
	staleSince, _ := base.Convicts(c.scheme, terms)
	if staleSince == 0 || staleSince > c.amendments.Epoch.Number || c.amendments.answerable[uint64(staleSince)] > c.now {
		return nil
	}
	return fmt.Errorf("the votes are by a key that validator %d replaced more than a day ago", culprit)
}

// checkAmendment is the admission check of an instruction that carries one. It says why it would be refused.
func (m *Membership) checkAmendment(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		if err := m.amendments.authorise(in); err != nil {
			return err
		}
	}
	c := &amendmentCheck{members: m.members, amendments: m.amendments, scheme: *m.scheme, sender: in.By}
	c.now = cmp.Or(m.time, in.Stamp) // The ledger has no time before its first block.
	err := c.screen(in.Amendment)
	if err == nil {
		err = m.ration(in, c.verify)()
	}
	if err != nil {
		return instruction.AmendmentInvalid.At("amendment", "%v", err)
	}
	return nil
}

// ration limits the amendments that a relay checks for one sender between two final blocks. It returns a function that
// runs the check or, if the sender has used up its admissionsPerBlock, a function that returns a refusal. Copies of one
// instruction share a single check, so whoever sees the instruction can't use up its sender's ration by sending it
// again.
func (m *Membership) ration(in *instruction.Instruction, check func() error) func() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	terms := chain.Hash(sha256.Sum256(in.AppendTerms(nil)))
	if m.verdicts[terms] == nil {
		if m.asked[in.By] == admissionsPerBlock {
			return func() error { return fmt.Errorf("%w: send it again after the next block", errNoRoom) }
		}
		m.asked[in.By]++
		m.verdicts[terms] = sync.OnceValue(check)
	}
	return m.verdicts[terms]
}
