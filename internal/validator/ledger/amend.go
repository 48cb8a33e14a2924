package ledger

import (
	"cmp"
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

// Checking an amendment takes milliseconds, a hundred times what a transfer does, and a change
// stays in every desk's file of handovers for ever. So both are rationed. An honest relay admits
// no bad amendment, and the rations are for the ones that a dishonest relay puts in a block.
const (
	// A sender has maxTries, and gets one back every tryInterval. It spends one on
	// replacing its keys, and one on each amendment that fails its checks.
	maxTries, tryInterval = 8, 24 * time.Hour
	// checksPerBlock take about 50 ms, for which the block's receipts wait. They are more than changes
	// can take in that time. Tries run out, so nobody can take them all for long. Operators need none.
	checksPerBlock = 16
	// anyonesChecksPerBlock are apart from those, since Anyone can't be made to run out.
	anyonesChecksPerBlock = 4
	// admissionsPerBlock is how many of one sender's a relay checks between two final blocks.
	admissionsPerBlock = 8
	// formerKeyLife is how long a key that has been replaced still convicts. With none, a culprit would
	// escape by replacing it at once. With no end, a key that had leaked could never be left behind.
	formerKeyLife = 24 * time.Hour
	// serialReach is how far a serial, which is a time, may be from the block's. So signatures
	// that were never used lapse, and a clock that is far ahead can't use up all the serials.
	serialReach = 7 * 24 * time.Hour
)

var (
	errNoRoom  = errors.New("too many changes at once")
	errNoTries = fmt.Errorf("its sender has used up its %d tries, and gets one back each day", maxTries)
)

// A hearing is the checking of one amendment against the state at some time.
type hearing struct {
	members   *members
	agenda    *agenda
	scheme    chain.Scheme
	now       int64
	sender    uint64
	amendment *epoch.Amendment
}

// authorise is members.authorise, and for a validator's petition that its key is the validator's.
func (r *registry) authorise(in *instruction.Instruction) error {
	if in.Kind != instruction.Petition {
		return r.members.authorise(in)
	}
	return r.agenda.authorise(in)
}

func (a *agenda) authorise(petition *instruction.Instruction) error {
	validator, table := petition.By-instruction.ValidatorSender(0), a.base().Validators
	if petition.By == instruction.Anyone || validator < uint64(len(table)) && table[validator].NetworkKey == genesis.Key(petition.Key) {
		return nil
	}
	return &instruction.FieldError{Field: "key", Problem: fmt.Sprintf("is not the network key of validator %d", validator)}
}

func (x *execution) amend(p *prepared) instruction.Outcome {
	h := &hearing{members: x.members, agenda: x.agenda, scheme: x.ledger.Scheme, now: x.block.Time, sender: p.By}
	switch err := h.screen(p.Amendment); {
	case errors.Is(err, errNoTries):
		return instruction.LimitReached
	case errors.Is(err, errNoRoom) || err == nil && !x.takeCheck(p.By):
		return instruction.TooManyChanges
	case err != nil:
		return instruction.AmendmentRefused
	}
	failed, own, track := h.check() != nil, x.ownAgenda(), trackOf(h.amendment)
	if p.By != instruction.Anyone && (failed || track == ownTrack && !isEvidence(h.amendment)) {
		own.spendTry(p.By, x.block.Time)
	}
	if failed {
		return instruction.AmendmentRefused
	}
	own.waiting = append(own.waiting, h.amendment)
	if track != ownTrack {
		own.serials[track] = h.amendment.Serial
	}
	return instruction.Settled
}

func (x *execution) takeCheck(sender uint64) bool {
	switch {
	case slices.Contains(x.members.roles.Operators, sender):
		return true
	case sender == instruction.Anyone:
		x.anyonesChecks++
		return x.anyonesChecks <= anyonesChecksPerBlock
	}
	x.checks++
	return x.checks <= checksPerBlock
}

// spendTry moves a sender's mark one interval further ahead. It has no tries left while the mark is too far ahead.
func (a *agenda) spendTry(sender uint64, now int64) {
	a.spent[sender] = max(a.spent[sender], now) + tryInterval.Milliseconds()
}

// screen decodes the amendment, and makes the checks that cost next to nothing.
func (h *hearing) screen(encoded string) (err error) {
	if h.agenda.spent[h.sender] > h.now+(maxTries-1)*tryInterval.Milliseconds() {
		return errNoTries
	}
	if h.amendment, err = epoch.DecodeAmendment([]byte(encoded)); err != nil {
		return err
	}
	if terms, convicts := h.amendment.Terms.(*epoch.Convict); convicts {
		return h.screenEvidence(terms)
	}
	if serial, reach := h.amendment.Serial, serialReach.Milliseconds(); serial > uint64(h.now+reach) || int64(serial) < h.now-reach {
		return fmt.Errorf("its serial, %d, must be a time in milliseconds within a week of now", serial)
	}
	switch terms := h.amendment.Terms.(type) {
	case *epoch.RotateKeys:
		return h.screenRotation(terms)
	case *epoch.ReplaceOperatorKey:
		return h.screenOperatorKey(terms)
	}
	return h.screenOperators()
}

// anyWaiting reports whether an amendment with such terms is on the agenda.
func anyWaiting[Terms epoch.Terms](a *agenda, matches func(Terms) bool) bool {
	return slices.ContainsFunc(a.waiting, func(amendment *epoch.Amendment) bool {
		terms, same := amendment.Terms.(Terms)
		return same && matches(terms)
	})
}

func (h *hearing) screenEvidence(terms *epoch.Convict) error {
	culprit, table := terms.Evidence.First.Signer, h.agenda.base().Validators
	if uint64(culprit) < uint64(len(table)) && table[culprit].Convicted ||
		anyWaiting(h.agenda, func(other *epoch.Convict) bool { return other.Evidence.First.Signer == culprit }) {
		return fmt.Errorf("evidence against validator %d has been accepted already", culprit)
	}
	return nil
}

// screenRotation lets nobody else hand in a validator's amendment, or anyone could bring back one that was retracted.
func (h *hearing) screenRotation(terms *epoch.RotateKeys) error {
	switch {
	case h.sender != instruction.ValidatorSender(uint32(terms.Validator)) || h.sender == instruction.Anyone:
		return fmt.Errorf("only validator %d can send it", terms.Validator)
	case anyWaiting(h.agenda, func(other *epoch.RotateKeys) bool { return other.Validator == terms.Validator }):
		return fmt.Errorf("%w: new keys for validator %d are waiting already", errNoRoom, terms.Validator)
	case anyWaiting(h.agenda, func(other *epoch.RotateKeys) bool {
		return other.VoteKey == terms.VoteKey || other.NetworkKey == terms.NetworkKey
	}):
		return fmt.Errorf("%w: another validator has asked for it", epoch.ErrKeyUsed)
	}
	return nil
}

// screenOperatorKey lets an operator's key for amendments only follow its key as a member.
func (h *hearing) screenOperatorKey(terms *epoch.ReplaceOperatorKey) error {
	switch {
	case h.sender != terms.Member || !h.isPresentKey(terms.Member, terms.Key):
		return fmt.Errorf("only member %d can send it, and only for its present key", terms.Member)
	case anyWaiting(h.agenda, func(other *epoch.ReplaceOperatorKey) bool { return other.Member == terms.Member }):
		return fmt.Errorf("%w: a new key for operator %d is waiting already", errNoRoom, terms.Member)
	}
	return nil
}

func (h *hearing) isPresentKey(id uint64, key genesis.Key) bool {
	m := h.members.find(id)
	return m != nil && m.keys[len(m.keys)-1].key == instruction.Key(key)
}

// screenOperators adds what only the ledger knows of operators: who is suspended, and whose key has been replaced.
func (h *hearing) screenOperators() error {
	track := trackOf(h.amendment)
	earlier := h.agenda.inTrack(track)
	switch last := h.agenda.serials[track]; {
	case instruction.IsPetitioner(h.sender):
		return errors.New("only a member can send the operators' amendment")
	case h.amendment.Serial <= last:
		return fmt.Errorf("%w: its serial is %d, and must be above %d", epoch.ErrReplay, h.amendment.Serial, last)
	case newcomersIn(h.amendment) > maxNewcomers:
		return fmt.Errorf("one amendment can add %d validators at most", maxNewcomers)
	case len(earlier) >= tracks[track].perChange || newcomersIn(earlier...)+newcomersIn(h.amendment) > maxNewcomers:
		return fmt.Errorf("%w: wait for the operators' earlier amendment to start, or retract it", errNoRoom)
	}
	var named []epoch.Operator
	for _, approval := range h.amendment.Approvals {
		operator, _ := h.agenda.base().Operator(approval.Member)
		named = append(named, epoch.Operator{Member: approval.Member, Key: operator.Key})
	}
	if terms, appoints := h.amendment.Terms.(*epoch.SetOperators); appoints {
		named = append(named, terms.Operators...)
	}
	for _, operator := range named {
		if !h.isPresentKey(operator.Member, operator.Key) || h.members.find(operator.Member).suspended {
			return fmt.Errorf("member %d is not an operator in good standing with that key", operator.Member)
		}
	}
	return nil
}

// check makes the checks that leaves will, against the epoch as the amendment will find it.
func (h *hearing) check() error {
	base := h.agenda.base()
	draft := base.Draft(h.scheme, h.agenda.number+1)
	if trackOf(h.amendment) == tableTrack {
		for _, earlier := range h.agenda.inTrack(tableTrack) {
			_ = draft.Redo(earlier) // One that no longer fits will be left out of the change too.
		}
	}
	if err := draft.Add(h.amendment); err != nil {
		return err
	}
	if terms, convicts := h.amendment.Terms.(*epoch.Convict); convicts {
		return h.checkAge(terms)
	}
	return nil
}

func (h *hearing) checkAge(terms *epoch.Convict) error {
	base, culprit := h.agenda.base(), terms.Evidence.First.Signer
	if len(base.Validators[culprit].FormerKeys) == 0 {
		return nil
	}
	staleSince, _ := base.Convicts(h.scheme, terms)
	if staleSince == 0 || staleSince > h.agenda.Epoch.Number || h.agenda.answerable[uint64(staleSince)] > h.now {
		return nil
	}
	return fmt.Errorf("the votes are by a key that validator %d replaced more than a day ago", culprit)
}

// checkAmendment is the admission check of an instruction that carries one. It says why it would be refused.
func (m *Membership) checkAmendment(in *instruction.Instruction) error {
	if in.Kind == instruction.Petition {
		if err := m.agenda.authorise(in); err != nil {
			return err
		}
	}
	h := &hearing{members: m.members, agenda: m.agenda, scheme: *m.scheme, sender: in.By}
	h.now = cmp.Or(m.time, in.Stamp) // The ledger has no time before its first block.
	err := h.screen(in.Amendment)
	if err == nil {
		err = m.ration(in, h.check)()
	}
	if err != nil {
		return &instruction.FieldError{Field: "amendment", Problem: err.Error()}
	}
	return nil
}

// ration lets copies of an instruction share one check, so that whoever sees it can't use up its sender's ration.
func (m *Membership) ration(in *instruction.Instruction, check func() error) func() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	terms := Terms(in)
	if m.verdicts[terms] == nil {
		if m.asked[in.By] == admissionsPerBlock {
			return func() error { return fmt.Errorf("%w: send it again after the next block", errNoRoom) }
		}
		m.asked[in.By]++
		m.verdicts[terms] = sync.OnceValue(check)
	}
	return m.verdicts[terms]
}
