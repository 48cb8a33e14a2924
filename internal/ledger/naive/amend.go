package naive

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

const day = 24 * 60 * 60 * 1000

// PendingAmendments is the amendments and what has come of them. Package epoch says what each does to an epoch.
type PendingAmendments struct {
	// Scheme checks signatures. It is BLS unless it is replaced at height 0.
	Scheme chain.Scheme
	Epoch  *epoch.Epoch
	// Next is the epoch that the proposed or running change makes, or nil.
	Next    *epoch.Epoch
	Waiting []*epoch.Amendment

	change  []*epoch.Amendment
	started bool
	number  uint32
	track   int
	// serials are those that have been accepted in each track.
	serials [3][]uint64
	// everAccepted has all of validators' new keys, retracted or not.
	everAccepted []*epoch.Amendment
	// proposedAt is when the last change was proposed, and age is the number of blocks since.
	proposedAt int64
	age        int
	// fullAt is when each sender will have all its tries again, and keysFullAt the same of each validator's tries for new
	// keys. replacedAt is when each epoch came into force.
	fullAt, keysFullAt, replacedAt map[uint64]int64
	// starts and retires are the next block's, and checks are this one's: Anyone's, and the others'.
	starts  uint32
	retires bool
	restart *epoch.Epoch
	terms   *epoch.Restart
	// possibleLossAt is the time of the last restart that may have lost receipts.
	possibleLossAt int64
	checks         map[bool]int
	// voided are all the drafts that members' own keys have voided. singly gives each amendment of the track own its own change.
	voided []voidedDraft
	singly bool
}

const table, own, upgrade = 0, 1, 2

func track(amendment *epoch.Amendment) int {
	switch amendment.Terms.(type) {
	case *epoch.SetStakes, *epoch.SetOperators, *epoch.SetBuilds, *epoch.SetRelays:
		return table
	case *epoch.Upgrade:
		return upgrade
	case *epoch.Convict, *epoch.ReplaceOperatorKey, *epoch.RotateKeys:
	}
	return own
}

func convicts(amendment *epoch.Amendment) bool {
	_, is := amendment.Terms.(*epoch.Convict)
	return is
}

func newcomers(amendments ...*epoch.Amendment) (count int) {
	for _, amendment := range amendments {
		if terms, is := amendment.Terms.(*epoch.SetStakes); is {
			count += len(terms.Newcomers)
		}
	}
	return count
}

func only(amendments []*epoch.Amendment, wanted func(*epoch.Amendment) bool) []*epoch.Amendment {
	return slices.DeleteFunc(slices.Clone(amendments), func(amendment *epoch.Amendment) bool { return !wanted(amendment) })
}

func without(amendments, unwanted []*epoch.Amendment) []*epoch.Amendment {
	return only(amendments, func(amendment *epoch.Amendment) bool { return !slices.Contains(unwanted, amendment) })
}

func (a *PendingAmendments) inTrack(wanted int) []*epoch.Amendment {
	return only(a.Waiting, func(amendment *epoch.Amendment) bool { return track(amendment) == wanted })
}

func (a *PendingAmendments) base() *epoch.Epoch {
	if a.started {
		return a.Next
	}
	return a.Epoch
}

// Before returns the same state, told what the next block's header starts or retires.
func (n *Ledger) Before(starts uint32, retires bool) *Ledger {
	told := *n
	told.Amendments.starts, told.Amendments.retires = starts, retires
	return &told
}

// RestartedAs returns a ledger whose next block is the first of a restart's epoch.
func (n *Ledger) RestartedAs(next *epoch.Epoch, terms *epoch.Restart) *Ledger {
	told := *n
	told.Amendments.restart, told.Amendments.terms = next, terms
	return &told
}

func (n *Ledger) followHeader(now int64) {
	a := &n.Amendments
	a.fullAt, a.keysFullAt, a.replacedAt, a.checks = maps.Clone(a.fullAt), maps.Clone(a.keysFullAt), maps.Clone(a.replacedAt), map[bool]int{}
	if a.retires && a.started || a.restart != nil {
		if a.started {
			a.replacedAt[uint64(a.Next.Number)] = now
		}
		a.Epoch, a.Next, a.change, a.started, a.restart = cmp.Or(a.restart, a.Next), nil, nil, false, nil
		a.number = max(a.number, a.Epoch.Number)
		if a.terms != nil && rule.RestartsOverruleStakes.HoldsIn(a.Epoch.Version) {
			a.withdraw(only(a.Waiting, a.terms.Overrules))
		}
		n.roles.Operators, n.roles.OperatorThreshold = nil, a.Epoch.Threshold
		for _, operator := range a.Epoch.Operators {
			n.roles.Operators = append(n.roles.Operators, operator.Member)
		}
	}
	if a.Next != nil && a.starts == a.Next.Number {
		a.Waiting, a.started = without(a.Waiting, a.change), true
		n.retractReplacedKeys()
		a.strike(a.isReplaced)
	}
	a.starts, a.retires, a.terms = 0, false, nil
}

func (a *PendingAmendments) mayPetition(in instruction.Instruction) bool {
	for index, validator := range a.base().Validators {
		if in.By == instruction.ValidatorSender(uint32(index)) {
			return validator.NetworkKey == genesis.Key(in.Key)
		}
	}
	return in.By == instruction.Anyone
}

func setsApprovals(amendment *epoch.Amendment) bool {
	_, builds := amendment.Terms.(*epoch.SetBuilds)
	_, relays := amendment.Terms.(*epoch.SetRelays)
	return builds || relays
}

// rekeyed returns the validator, as a sender, to which an amendment gives new keys.
func rekeyed(amendment *epoch.Amendment) (validator uint64, rekeys bool) {
	if amendment == nil {
		return 0, false
	}
	terms, rekeys := amendment.Terms.(*epoch.RotateKeys)
	if !rekeys {
		return 0, false
	}
	return instruction.ValidatorSender(uint32(terms.Validator)), true
}

func (n *Ledger) amend(in instruction.Instruction, now int64) instruction.Outcome {
	a := &n.Amendments
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	validator, rekeys := rekeyed(amendment)
	spent, byOperator := a.fullAt[in.By]-now > 7*day, slices.Contains(n.roles.Operators, in.By)
	switch {
	case spent && (err != nil || !rekeys || validator != in.By):
		return instruction.LimitReached
	case err != nil, !convicts(amendment) && math.Abs(float64(amendment.Serial)-float64(now)) > 7*day, rekeys && validator != in.By && !byOperator:
		return instruction.AmendmentRefused
	case setsApprovals(amendment) && a.Epoch.Version < 4:
		return instruction.AmendmentRefused
	case rekeys && a.keysFullAt[validator]-now > 7*day:
		return instruction.LimitReached
	case rekeys && (amendment.After != a.lastKeys(validator) || amendment.Serial == amendment.After), !rekeys && track(amendment) == own && amendment.After != 0:
		return instruction.AmendmentRefused
	}
	if refusal := n.screen(in.By, amendment); refusal != 0 {
		return refusal
	}
	original := a.originalOf(amendment)
	if original != nil && len(further(amendment, original)) == 0 {
		return instruction.Settled
	}
	anyone := spent || in.By == instruction.Anyone
	if !byOperator {
		a.checks[anyone]++
		if a.checks[anyone] > map[bool]int{true: 4, false: 16}[anyone] {
			return instruction.TooManyChanges
		}
	}
	passes := a.passes(amendment, now)
	if _, forOperator := amendment.Terms.(*epoch.ReplaceOperatorKey); !anyone && (!passes || forOperator) {
		a.fullAt[in.By] = max(a.fullAt[in.By], now) + day
	}
	if !passes {
		return instruction.AmendmentRefused
	}
	if rekeys {
		a.keysFullAt[validator], a.everAccepted = max(a.keysFullAt[validator], now)+day, append(slices.Clip(a.everAccepted), amendment)
	}
	a.accept(amendment, original)
	return instruction.Settled
}

func (a *PendingAmendments) lastKeys(validator uint64) (serial uint64) {
	for _, old := range a.everAccepted {
		if of, _ := rekeyed(old); of == validator {
			serial = old.Serial
		}
	}
	return serial
}

func (a *PendingAmendments) accept(amendment, original *epoch.Amendment) {
	if original != nil {
		a.setApprovals(original, append(further(amendment, original), original.Approvals...))
	} else {
		a.Waiting, a.serials[track(amendment)] = append(slices.Clone(a.Waiting), amendment), append(slices.Clip(a.serials[track(amendment)]), amendment.Serial)
	}
}

func (n *Ledger) screen(sender uint64, amendment *epoch.Amendment) instruction.Outcome {
	var refused, noRoom, keyTaken bool
	switch terms := amendment.Terms.(type) {
	case *epoch.Convict:
		culprit, validators := int(terms.Evidence.First.Signer), n.Amendments.base().Validators
		refused = culprit < len(validators) && validators[culprit].Convicted
		for _, other := range only(n.Amendments.Waiting, convicts) {
			refused = refused || int(other.Terms.(*epoch.Convict).Evidence.First.Signer) == culprit
		}
	case *epoch.RotateKeys:
		for _, waiting := range n.Amendments.Waiting {
			other, rotates := waiting.Terms.(*epoch.RotateKeys)
			noRoom = noRoom || rotates && other.Validator == terms.Validator
			keyTaken = keyTaken || rotates && (other.VoteKey == terms.VoteKey || other.NetworkKey == terms.NetworkKey)
		}
	case *epoch.ReplaceOperatorKey:
		operator, _ := n.Amendments.base().Operator(terms.Member)
		refused = sender != terms.Member || n.Members[sender].Key != instruction.Key(terms.Key) || operator.Key == terms.Key || n.revoked[n.ownKey(sender)]
		for _, waiting := range n.Amendments.Waiting {
			other, replaces := waiting.Terms.(*epoch.ReplaceOperatorKey)
			noRoom = noRoom || replaces && other.Member == sender
		}
	case *epoch.SetBuilds, *epoch.SetOperators, *epoch.SetRelays, *epoch.SetStakes, *epoch.Upgrade:
		isNew, last := n.Amendments.originalOf(amendment) == nil, slices.Max(append([]uint64{0}, n.Amendments.serials[track(amendment)]...))
		refused = instruction.IsPetitioner(sender) || isNew && (amendment.Serial <= last || amendment.After != last) || newcomers(amendment) > 32
		if _, appoints := amendment.Terms.(*epoch.SetOperators); isNew && (appoints || track(amendment) == upgrade) && rule.ALossEndsOldDrafts.HoldsIn(n.protocol) {
			refused = refused || amendment.Serial < uint64(n.Amendments.possibleLossAt)
		}
		noRoom = isNew && (len(n.Amendments.inTrack(track(amendment))) == map[int]int{table: 16, upgrade: 1}[track(amendment)] ||
			track(amendment) == table && newcomers(n.Amendments.Waiting...)+newcomers(amendment) > 32 ||
			slices.ContainsFunc(n.Amendments.inTrack(track(amendment)), n.awaitsRestoration))
		keyTaken = !n.inGoodStanding(amendment) || n.hasEndedApproval(amendment)
	}
	switch {
	case refused, keyTaken && !noRoom:
		return instruction.AmendmentRefused
	case noRoom:
		return instruction.TooManyChanges
	}
	return 0
}

func (n *Ledger) inGoodStanding(amendment *epoch.Amendment) bool {
	good := func(id uint64, key genesis.Key) bool {
		member, known := n.Members[id]
		return known && !member.Suspended && member.Key == instruction.Key(key) && !n.revoked[n.ownKey(id)] && !n.isNamedSupervisor(id)
	}
	for _, approval := range amendment.Approvals {
		if operator, _ := n.Amendments.base().JudgeOf(amendment, n.Amendments.Waiting).Operator(approval.Member); !good(approval.Member, operator.Key) {
			return false
		}
	}
	terms, appoints := amendment.Terms.(*epoch.SetOperators)
	if !appoints {
		return true
	}
	guarded := n.Amendments.Epoch.GuardsAmendments()
	for _, operator := range terms.Operators {
		sitting, sits := n.Amendments.base().Operator(operator.Member)
		pending, announced := n.notices[operator.Member]
		stays := sitting.Key == operator.Key || announced && n.now > pending.until && pending.key == instruction.Key(operator.Key)
		if !(guarded && sits && stays) && !good(operator.Member, operator.Key) {
			return false
		}
	}
	return !guarded || n.reliable(terms.Operators) >= min(len(terms.Operators), int(terms.Threshold))
}

func (a *PendingAmendments) passes(amendment *epoch.Amendment, now int64) bool {
	draft := a.base().Draft(a.Scheme, a.number+1)
	for _, earlier := range a.inTrack(table) {
		if track(amendment) != table || earlier == a.originalOf(amendment) {
			break
		}
		_ = draft.Redo(earlier)
	}
	if draft.Add(amendment) != nil {
		return false
	}
	evidence, is := amendment.Terms.(*epoch.Convict)
	if !is {
		return true
	}
	staleSince, _ := a.base().Convicts(a.Scheme, evidence)
	replacedAt, replaced := a.replacedAt[uint64(staleSince)]
	return staleSince == 0 || staleSince > a.Epoch.Number || replaced && now < replacedAt+day
}

func (a *PendingAmendments) retract(serial uint64) instruction.Outcome {
	named := only(a.Waiting, func(amendment *epoch.Amendment) bool {
		return track(amendment) != own && amendment.Serial == serial || track(amendment) == own && !convicts(amendment) && serial == 0
	})
	if len(named) == 0 {
		return instruction.NothingToRetract
	}
	a.takeBack(named...)
	return instruction.Settled
}

func (a *PendingAmendments) takeBack(named ...*epoch.Amendment) {
	a.withdraw(named)
}

// meanings returns, for each waiting amendment, who is at each index that it names or fills.
func (a *PendingAmendments) meanings() map[*epoch.Amendment]string {
	meant, rows := map[*epoch.Amendment]string{}, map[int]string{}
	for _, amendment := range a.Waiting {
		if terms, is := amendment.Terms.(*epoch.SetRelays); is {
			for _, relay := range terms.Approved {
				meant[amendment] += rows[int(relay)] + ";"
			}
		}
		if terms, is := amendment.Terms.(*epoch.SetBuilds); is {
			for _, canary := range terms.Canaries {
				meant[amendment] += rows[int(canary)] + ";"
			}
		}
		if terms, is := amendment.Terms.(*epoch.SetStakes); is {
			for _, set := range terms.Stakes {
				meant[amendment] += rows[int(set.Validator)] + ";"
			}
			for range terms.Newcomers {
				index := len(a.base().Validators) + len(rows)
				rows[index] = fmt.Sprint(index, amendment.Serial)
				meant[amendment] += rows[index] + ";"
			}
		}
	}
	return meant
}

func (a *PendingAmendments) withdraw(named []*epoch.Amendment) {
	before := a.meanings()
	a.Waiting = without(a.Waiting, named)
	for _, amendment := range a.inTrack(table) {
		if a.Epoch.GuardsAmendments() && a.meanings()[amendment] != before[amendment] {
			a.Waiting = without(a.Waiting, []*epoch.Amendment{amendment})
		}
	}
	if len(without(a.change, named)) < len(a.change) {
		a.Next, a.change = nil, nil
	}
}

func (a *PendingAmendments) propose(now int64, isHeldBack func(*epoch.Amendment) bool) {
	a.age++
	turnOver := a.age >= 60 && now-a.proposedAt >= 20*a.Epoch.Parameters.LongestGap(a.Epoch.Version).Milliseconds()
	if a.track == upgrade && a.Next != nil && a.Next.Parameters == a.Epoch.Parameters {
		turnOver = a.age >= 12
	}
	a.singly = a.singly && len(a.inTrack(own)) > 0
	splits := a.Epoch.GuardsAmendments() && a.track == own && len(a.change) > 1
	if a.started || len(a.Waiting) == len(a.change) && !splits || a.Next != nil && !turnOver {
		return
	}
	if a.track == own {
		a.Waiting = append(without(a.Waiting, a.change), a.change...)
		a.singly = a.singly || a.Next != nil && a.Epoch.GuardsAmendments()
	}
	a.Next, a.change = nil, nil
	for tried := 0; tried < 3 && a.Next == nil; tried++ {
		a.track = (a.track + 1) % 3
		draft, evidence := a.Epoch.Draft(a.Scheme, a.number+1), only(a.inTrack(a.track), convicts)
		for _, amendment := range append(evidence, a.largestFirst(without(a.inTrack(a.track), evidence))...) {
			if a.singly && a.track == own && draft.Len() > 0 || isHeldBack(amendment) {
				break
			}
			if draft.Len() < 16 && slices.Contains(a.Waiting, amendment) && draft.Add(amendment) != nil {
				a.takeBack(amendment)
			}
		}
		if change, next := draft.Finish(); draft.Len() > 0 {
			a.change, a.Next, a.number, a.age, a.proposedAt = change.Amendments, next, change.Number, 0, now
		}
	}
}

func (a *PendingAmendments) largestFirst(amendments []*epoch.Amendment) []*epoch.Amendment {
	if a.singly || !rule.LargestStakesGetKeysFirst.HoldsIn(a.Epoch.Version) {
		return amendments
	}
	rotations := only(amendments, func(amendment *epoch.Amendment) bool {
		_, is := amendment.Terms.(*epoch.RotateKeys)
		return is
	})
	stakeOf := func(amendment *epoch.Amendment) uint64 {
		return a.Epoch.Validators[amendment.Terms.(*epoch.RotateKeys).Validator].Stake
	}
	slices.SortStableFunc(rotations, func(x, y *epoch.Amendment) int { return cmp.Compare(stakeOf(y), stakeOf(x)) })
	return append(without(amendments, rotations), rotations...)
}
