package amendments

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Amendments that have been accepted are pending until the ledger makes changes of them, one change at a time. The
// ledger only proposes a change. Consensus starts the change once enough stake is ready for it, and ends it once the
// old and the new table have sealed a block together. The ledger learns of both from blocks' headers.
//
// Validators may never be ready for a change. The stake that it names may be absent, or an upgrade may be proposed days
// before they have installed the new build. That must not keep a validator from replacing a leaked key. So amendments
// wait in three tracks, a change takes from one track only, and a change that has not started within its turn gives way
// to whatever else is waiting. That change comes back later under a new number.
//
// For example, an upgrade is proposed at height 100, and too few validators have the build. A validator asks for new
// keys at height 105. At height 112 the upgrade has had its 12 heights, so the new keys are proposed in its place. Once
// that change is over, the upgrade is proposed again.

// A track is one of the three queues of amendments. Only amendments of the same track may share a change.
type track uint8

const (
	tableTrack   track = iota // the operators' changes to stakes, validators and the list of operators
	ownTrack                  // keys that their holders replace, and evidence
	upgradeTrack              // versions and parameters
	trackCount
)

// perChange bounds the amendments of one change, in each track.
var perChange = [trackCount]int{tableTrack: maxTableAmendments, ownTrack: MaxOwnAmendments, upgradeTrack: 1}

// A turn is how long a change may wait to start while others wait behind it.
const (
	// A full turn lasts FullTurn heights, and FullTurnIntervals longest gaps of the chain's time. That is well over
	// the 13.5 gaps for which consensus waits for stragglers, and over the time that a new relay takes to fetch
	// the ledger. Heights alone would not do, since full blocks make them come several times as fast.
	FullTurn, FullTurnIntervals = 60, 20
	// ShortTurn is the heights of an upgrade that keeps the parameters. A validator that has the build is ready at
	// once. An upgrade needs at least 90% of stake, and this one makes no new relay, so no stragglers are left to wait for.
	ShortTurn = 12
)

const (
	// maxTableAmendments is how many amendments may wait in tableTrack. They all go into one change, so a further
	// amendment is refused.
	maxTableAmendments = 16
	// These bound the time that checking one change takes. Every validator checks it at the same moment, and a small one may have only
	// an eighth of a core. There, 16 amendments with two pairing checks each, or 32 new validators with one each, take half a second.
	// The TypeScript client refuses a change with over 32 vote keys.
	MaxOwnAmendments, maxNewcomers = 16, 32
)

func newcomersIn(amendments ...*epoch.Amendment) int {
	return len((&epoch.Change{Amendments: amendments}).Possessions())
}

func trackOf(amendment *epoch.Amendment) track {
	switch amendment.Terms.(type) {
	case *epoch.SetStakes, *epoch.SetOperators, *epoch.SetBuilds, *epoch.SetRelays:
		return tableTrack
	case *epoch.Upgrade:
		return upgradeTrack
	case *epoch.Convict, *epoch.ReplaceOperatorKey, *epoch.RotateKeys:
	}
	return ownTrack
}

// A Succession is the epoch in force, and the change to it that is proposed or running. It is never modified.
type Succession struct {
	Epoch *epoch.Epoch
	// Change is the change that is proposed or running, and Next is the epoch that it makes. Both are nil if there is
	// no change.
	Change *epoch.Change
	Next   *epoch.Epoch
	// Started means that the change is running: the old and the new table vote together, and the change can't be
	// withdrawn.
	Started bool
}

// ChangeHash is what a header says of the change: its hash, or zero.
func (s *Succession) ChangeHash() chain.Hash {
	if s.Next == nil {
		return chain.Hash{}
	}
	return s.Next.ID
}

// Base is the epoch that the waiting amendments will amend.
func (s *Succession) Base() *epoch.Epoch {
	if s.Started {
		return s.Next
	}
	return s.Epoch
}

// Pending is the amendments that have been accepted and have not started, with the state of the change that
// is made of them. Blocks share this struct and its parts, so a block that changes any of them makes a copy first.
type Pending struct {
	*Succession
	// waiting includes the amendments of a change until it starts.
	waiting []*epoch.Amendment
	// These describe the last change that was proposed: its number, its track, and the height and time at which it
	// was proposed.
	number    uint32
	track     track
	since     uint64
	sinceTime int64
	// serials has the highest serial that has left each track for good: see lastSerial.
	serials [trackCount]uint64
	// spent are the senders' tries, and rotated the validators' tries for new keys: see MaxTries.
	spent, rotated tries
	// lastRotation has the serial of each validator's last new keys that were accepted, even if they were retracted.
	lastRotation map[uint64]int64
	// answerable has, for each recent epoch, the time until which the keys that it replaced can still convict their validators.
	answerable map[uint64]int64
	// withdrawn has, for each member that has voided a draft, the time at which the latest of those lapses.
	withdrawn map[uint64]int64
	// singly is set once a change of ownTrack has had its turn in vain, until that track is empty. Nobody can tell which
	// amendment was not ready, so each then gets a change of its own.
	singly bool
}

// own returns this block's own copy of the pending amendments, to be changed.
func (b *Block) own() *Pending {
	if !b.copied {
		own := *b.Pending
		own.waiting, own.answerable = slices.Clone(own.waiting), stillToCome(own.answerable, b.Time)
		own.spent, own.rotated = stillToCome(own.spent, b.Time), stillToCome(own.rotated, b.Time)
		own.lastRotation = maps.Collect(maps.All(own.lastRotation))
		own.withdrawn = stillToCome(own.withdrawn, b.Time)
		b.Pending, b.copied = &own, true
	}
	return b.Pending
}

func stillToCome(times map[uint64]int64, now int64) map[uint64]int64 {
	kept := map[uint64]int64{}
	maps.Copy(kept, times)
	maps.DeleteFunc(kept, func(_ uint64, at int64) bool { return at <= now })
	return kept
}

// FollowHeader starts the proposed change, or retires the old table, if the block's header says so. It
// comes before the block's instructions, so none of them can retract a change that this block starts.
func (b *Block) FollowHeader(starts uint32, retires bool) (retired bool) {
	now := b.Pending.Succession
	switch {
	case starts != 0 && now.Change != nil && now.Change.Number == starts:
		own := b.own()
		own.Succession = &Succession{now.Epoch, now.Change, now.Next, true}
		own.discard(own.isProposed)
		b.RetractOutdatedLists()
		b.strikeApprovals(func(member uint64) bool {
			before, sat := now.Epoch.Operator(member)
			after, _ := now.Next.Operator(member)
			return sat && before.Key != after.Key
		})
	case retires && now.Started:
		own := b.own()
		own.Succession = &Succession{Epoch: now.Next}
		own.answerable[uint64(now.Next.Number)] = b.Time + FormerKeyLife.Milliseconds()
		return true
	}
	return false
}

// FollowRestart puts the epoch of a restart in force. A change that was only proposed is proposed again later, if it can still
// be made. One that was running is part of that epoch. The restart's own stakes are the operators' later word.
func (b *Block) FollowRestart(next *epoch.Epoch, terms *epoch.Restart) {
	own := b.own()
	if own.Started {
		own.answerable[uint64(own.Next.Number)] = b.Time + FormerKeyLife.Milliseconds()
	}
	own.Succession, own.number = &Succession{Epoch: next}, max(own.number, next.Number)
	if rule.RestartsOverruleStakes.HoldsIn(next.Version) {
		b.withdraw(terms.Overrules)
	}
}

func (a *Pending) isProposed(amendment *epoch.Amendment) bool {
	return a.Change != nil && slices.Contains(a.Change.Amendments, amendment)
}

// Retract withdraws the operators' pending amendment that has a serial. Serial 0 withdraws every pending replacement of a key.
func (b *Block) Retract(serial uint64) instruction.Outcome {
	named := func(amendment *epoch.Amendment) bool {
		if trackOf(amendment) == ownTrack {
			return serial == 0 && !isEvidence(amendment)
		}
		return amendment.Serial == serial
	}
	if !b.withdraw(named) {
		return instruction.NothingToRetract
	}
	return instruction.Settled
}

// withdraw removes the pending amendments for which named is true. If the proposed change contains any of them and has
// not started, that change is dropped too. It reports whether it removed any amendment.
func (b *Block) withdraw(named func(*epoch.Amendment) bool) bool {
	if !slices.ContainsFunc(b.Pending.waiting, named) {
		return false
	}
	own := b.own()
	own.retractBuiltOn(named)
	own.discard(named)
	own.dropProposalWith(named)
	return true
}

// dropProposalWith drops the proposed change, if it contains any of the named amendments and has not started.
func (a *Pending) dropProposalWith(named func(*epoch.Amendment) bool) {
	if a.Change != nil && !a.Started && slices.ContainsFunc(a.Change.Amendments, named) {
		a.Succession = &Succession{Epoch: a.Epoch}
	}
}

// discard removes the named amendments for good.
func (a *Pending) discard(named func(*epoch.Amendment) bool) {
	for _, amendment := range a.waiting {
		if track := trackOf(amendment); track != ownTrack && named(amendment) {
			a.serials[track] = max(a.serials[track], amendment.Serial)
		}
	}
	a.waiting = slices.DeleteFunc(a.waiting, named)
}

// lastSerial returns the serial that a new amendment of the operators' must follow, so that nobody can hand in again one
// that was retracted. The only amendments that leave no trace here are those that lost their approvals.
func (a *Pending) lastSerial(of track) uint64 {
	last := a.serials[of]
	for _, amendment := range a.inTrack(of) {
		last = max(last, amendment.Serial)
	}
	return last
}

func itself(amendment *epoch.Amendment) func(*epoch.Amendment) bool {
	return func(other *epoch.Amendment) bool { return other == amendment }
}

func isEvidence(amendment *epoch.Amendment) bool {
	_, convicts := amendment.Terms.(*epoch.Convict)
	return convicts
}

// ProposeChange makes a change from the next track that has amendments waiting, if no change is
// proposed or the proposed one has had its turn. It comes after the block's instructions.
func (b *Block) ProposeChange() {
	if b.Pending.singly && len(b.Pending.inTrack(ownTrack)) == 0 {
		b.own().singly = false
	}
	if a := b.Pending; a.Started || len(a.waiting) == 0 || a.Change != nil && !a.hasHadItsTurn(b.Height, b.Time) {
		return
	}
	own := b.own()
	// This track can hold more than one change takes, so the amendments that have had their turn go to the back.
	if own.Change != nil && own.track == ownTrack {
		own.waiting = append(slices.DeleteFunc(own.waiting, own.isProposed), own.Change.Amendments...)
		own.singly = own.Epoch.GuardsAmendments()
	}
	own.Succession = &Succession{Epoch: own.Epoch}
	for range trackCount {
		own.track = (own.track + 1) % trackCount
		if draft := own.draft(b.Scheme, b.proposable(own.track)); draft.Len() > 0 {
			own.Change, own.Next = draft.Finish()
			own.number, own.since, own.sinceTime = own.Change.Number, b.Height, b.Time
			return
		}
	}
}

func (a *Pending) hasHadItsTurn(height uint64, now int64) bool {
	canSplit := a.track == ownTrack && len(a.Change.Amendments) > 1 && a.Epoch.GuardsAmendments()
	switch parameters := a.Epoch.Parameters; {
	case len(a.waiting) == len(a.Change.Amendments) && !canSplit:
		return false
	case a.track == upgradeTrack && a.Next.Parameters == parameters:
		return height >= a.since+ShortTurn
	default:
		return height >= a.since+FullTurn && now >= a.sinceTime+FullTurnIntervals*parameters.LongestGap(a.Epoch.Version).Milliseconds()
	}
}

func (a *Pending) inTrack(wanted track) []*epoch.Amendment {
	return slices.DeleteFunc(slices.Clone(a.waiting), func(amendment *epoch.Amendment) bool { return trackOf(amendment) != wanted })
}

// draft collects the present track's waiting amendments into a change. It drops any amendment that other amendments
// have made impossible since it was accepted. Every validator will check the change, so the change must pass the very
// same checks here.
func (a *Pending) draft(scheme chain.Scheme, candidates []*epoch.Amendment) *epoch.Draft {
	draft := a.Epoch.Draft(scheme, a.number+1)
	// Once a change has had its turn in vain they go in order of arrival again, or a large one that is never ready would block the rest.
	if a.track == ownTrack && !a.singly && rule.LargestStakesGetKeysFirst.HoldsIn(a.Epoch.Version) {
		slices.SortStableFunc(candidates, func(x, y *epoch.Amendment) int { return cmp.Compare(a.urgency(y), a.urgency(x)) })
	}
	// Evidence goes first, while the keys that signed it are still the culprit's.
	evidence := slices.DeleteFunc(slices.Clone(candidates), func(amendment *epoch.Amendment) bool { return !isEvidence(amendment) })
	for _, amendment := range append(evidence, slices.DeleteFunc(candidates, isEvidence)...) {
		if draft.Len() == perChange[a.track] || draft.Len() == 1 && a.singly && a.track == ownTrack {
			break
		}
		add := draft.Add
		if _, rotates := amendment.Terms.(*epoch.RotateKeys); rotates {
			// Redo skips the signatures. They were checked on arrival, and nothing else can have replaced that key
			// since.
			add = draft.Redo
		}
		if slices.Contains(a.waiting, amendment) && add(amendment) != nil {
			a.retractBuiltOn(itself(amendment))
			a.discard(itself(amendment))
		}
	}
	return draft
}

// urgency is the stake that an old key could vote with. An operator's key goes before any validator's.
func (a *Pending) urgency(amendment *epoch.Amendment) uint64 {
	if keys, rotates := amendment.Terms.(*epoch.RotateKeys); rotates && int(keys.Validator) < len(a.Epoch.Validators) {
		return a.Epoch.Validators[keys.Validator].Stake
	}
	return math.MaxUint64
}
