package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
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
var perChange = [trackCount]int{tableTrack: maxTableAmendments, ownTrack: maxOwnAmendments, upgradeTrack: 1}

// A turn is how long a change may wait to start while others wait behind it.
const (
	// A full turn lasts fullTurn heights, and fullTurnIntervals block intervals of the chain's time. That is well over
	// the 13.5 intervals for which consensus waits for stragglers, and over the time that a new relay takes to fetch
	// the ledger. Heights alone would not do, since full blocks make them come several times as fast.
	fullTurn, fullTurnIntervals = 60, 20
	// shortTurn is the heights of an upgrade that keeps the parameters. A validator that has the build is ready at
	// once. An upgrade needs at least 90% of stake, and this one makes no new relay, so no stragglers are left to wait for.
	shortTurn = 12
)

const (
	// maxTableAmendments is how many amendments may wait in tableTrack. They all go into one change, so a further
	// amendment is refused.
	maxTableAmendments = 16
	// These bound the time that checking one change takes. Every validator checks it at the same moment, and a small one may have only
	// an eighth of a core. There, 16 amendments with two pairing checks each, or 32 new validators with one each, take half a second.
	// The TypeScript client refuses a change with over 32 vote keys.
	maxOwnAmendments, maxNewcomers = 16, 32
)

func newcomersIn(amendments ...*epoch.Amendment) int {
	return len((&epoch.Change{Amendments: amendments}).Possessions())
}

func trackOf(amendment *epoch.Amendment) track {
	switch amendment.Terms.(type) {
	case *epoch.SetStakes, *epoch.SetOperators:
		return tableTrack
	case *epoch.Upgrade:
		return upgradeTrack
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

// base is the epoch that the waiting amendments will amend.
func (s *Succession) base() *epoch.Epoch {
	if s.Started {
		return s.Next
	}
	return s.Epoch
}

// pendingAmendments is the amendments that have been accepted and have not started, with the state of the change that
// is made of them. Blocks share this struct and its parts, so a block that changes any of them makes a copy first.
type pendingAmendments struct {
	*Succession
	// waiting includes the amendments of a change until it starts.
	waiting []*epoch.Amendment
	// These describe the last change that was proposed: its number, its track, and the height and time at which it
	// was proposed.
	number    uint32
	track     track
	since     uint64
	sinceTime int64
	// serials has the highest serial that has left each track for good, or if that is later, the time at which the last
	// upgrade started: see lastSerial.
	serials [trackCount]uint64
	// spent are the senders' tries, and rotated the validators' tries for new keys: see maxTries.
	spent, rotated tries
	// keysLapse has, for each validator, the times at which its accepted new keys get too old to send again, in order.
	// Its tries keep them to about 16.
	keysLapse map[uint64][]int64
	// answerable has, for each recent epoch, the time until which the keys that it replaced can still convict their validators.
	answerable map[uint64]int64
	// retracted has, for the digest of some terms that were retracted, the time at which all that was made before then
	// is too old to send: see isRetractedSince.
	retracted map[uint64]int64
}

// ownPendingAmendments returns this block's own copy of the pending amendments, to be changed.
func (x *execution) ownPendingAmendments() *pendingAmendments {
	if x.amendments == x.parent.amendments {
		own := *x.amendments
		own.waiting, own.answerable = slices.Clone(own.waiting), stillToCome(own.answerable, x.block.Time)
		own.spent, own.rotated = stillToCome(own.spent, x.block.Time), stillToCome(own.rotated, x.block.Time)
		own.keysLapse, own.retracted = allStillToCome(own.keysLapse, x.block.Time), stillToCome(own.retracted, x.block.Time)
		x.amendments = &own
	}
	return x.amendments
}

func stillToCome(times map[uint64]int64, now int64) map[uint64]int64 {
	kept := map[uint64]int64{}
	maps.Copy(kept, times)
	maps.DeleteFunc(kept, func(_ uint64, at int64) bool { return at <= now })
	return kept
}

func allStillToCome(lists map[uint64][]int64, now int64) map[uint64][]int64 {
	kept := map[uint64][]int64{}
	for key, times := range lists {
		if first, _ := slices.BinarySearch(times, now+1); first < len(times) {
			kept[key] = times[first:]
		}
	}
	return kept
}

// followHeader starts the proposed change, or retires the old table, if the block's header says so. It
// comes before the block's instructions, so none of them can retract a change that this block starts.
func (x *execution) followHeader() {
	now := x.amendments.Succession
	switch {
	case x.block.Starts != 0 && now.Change != nil && now.Change.Number == x.block.Starts:
		own := x.ownPendingAmendments()
		own.Succession = &Succession{now.Epoch, now.Change, now.Next, true}
		own.discard(own.isProposed)
		if own.track == upgradeTrack { // An upgrade sets every parameter, so one that was made before now would undo this one.
			own.serials[upgradeTrack] = max(own.serials[upgradeTrack], uint64(x.block.Time))
		}
		x.retractOutdatedLists()
		x.strikeApprovals(func(member uint64) bool {
			before, _ := now.Epoch.Operator(member)
			after, _ := now.Next.Operator(member)
			return before.Key != after.Key
		})
	case x.block.Retires && now.Started:
		own := x.ownPendingAmendments()
		own.Succession = &Succession{Epoch: now.Next}
		own.answerable[uint64(now.Next.Number)] = x.block.Time + formerKeyLife.Milliseconds()
		roles := &x.ownMembers().roles
		roles.Operators, roles.OperatorThreshold = now.Next.OperatorMembers(), now.Next.Threshold
		x.endPayoutsOutOfOffice()
	}
}

func (a *pendingAmendments) isProposed(amendment *epoch.Amendment) bool {
	return a.Change != nil && slices.Contains(a.Change.Amendments, amendment)
}

// retract withdraws the operators' pending amendment that has a serial. Serial 0 withdraws every pending replacement of a key.
func (x *execution) retract(serial uint64) instruction.Outcome {
	named := func(amendment *epoch.Amendment) bool {
		if trackOf(amendment) == ownTrack {
			return serial == 0 && !isEvidence(amendment)
		}
		return amendment.Serial == serial
	}
	if !x.withdraw(named) {
		return instruction.NothingToRetract
	}
	return instruction.Settled
}

// withdraw removes the pending amendments for which named is true. If the proposed change contains any of them and has
// not started, that change is dropped too. It reports whether it removed any amendment.
func (x *execution) withdraw(named func(*epoch.Amendment) bool) bool {
	if !slices.ContainsFunc(x.amendments.waiting, named) {
		return false
	}
	own := x.ownPendingAmendments()
	for _, amendment := range own.waiting {
		if trackOf(amendment) != ownTrack && named(amendment) {
			own.retracted[digestOf(amendment.Terms)] = lapseOf(uint64(x.block.Time))
		}
	}
	own.discard(named)
	own.dropProposalWith(named)
	return true
}

// isRetractedSince reports whether the operators' amendment has terms that were retracted after it was made. Two of them
// may each draft the same terms, and so give them two serials. A retraction names only the one that was accepted, but
// takes back both. Drafts of other terms stay good, as does one of the same terms that is made afterwards.
func (a *pendingAmendments) isRetractedSince(amendment *epoch.Amendment) bool {
	return lapseOf(amendment.Serial) < a.retracted[digestOf(amendment.Terms)]
}

// digestOf can be short: only the operators could make two collide, and that would only cost them a new draft.
func digestOf(terms epoch.Terms) uint64 {
	digest := sha256.Sum256((&epoch.Amendment{Terms: terms}).Append(nil))
	return binary.BigEndian.Uint64(digest[:])
}

// dropProposalWith drops the proposed change, if it contains any of the named amendments and has not started.
func (a *pendingAmendments) dropProposalWith(named func(*epoch.Amendment) bool) {
	if a.Change != nil && !a.Started && slices.ContainsFunc(a.Change.Amendments, named) {
		a.Succession = &Succession{Epoch: a.Epoch}
	}
}

// discard removes the named amendments for good.
func (a *pendingAmendments) discard(named func(*epoch.Amendment) bool) {
	for _, amendment := range a.waiting {
		if track := trackOf(amendment); track != ownTrack && named(amendment) {
			a.serials[track] = max(a.serials[track], amendment.Serial)
		}
	}
	a.waiting = slices.DeleteFunc(a.waiting, named)
}

// lastSerial returns the serial that a new amendment of the operators' must exceed, so that nobody can hand in again one
// that was retracted. The only amendments that leave no trace here are those that lost their approvals.
func (a *pendingAmendments) lastSerial(of track) uint64 {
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

// proposeChange makes a change from the next track that has amendments waiting, if no change is
// proposed or the proposed one has had its turn. It comes after the block's instructions.
func (x *execution) proposeChange() {
	if a := x.amendments; a.Started || len(a.waiting) == 0 || a.Change != nil && !a.hasHadItsTurn(x.height, x.block.Time) {
		return
	}
	own := x.ownPendingAmendments()
	// This track can hold more than one change takes, so the amendments that have had their turn go to the back.
	if own.Change != nil && own.track == ownTrack {
		own.waiting = append(slices.DeleteFunc(own.waiting, own.isProposed), own.Change.Amendments...)
	}
	own.Succession = &Succession{Epoch: own.Epoch}
	for range trackCount {
		own.track = (own.track + 1) % trackCount
		if draft := own.draft(x.ledger.Scheme); draft.Len() > 0 {
			own.Change, own.Next = draft.Finish()
			own.number, own.since, own.sinceTime = own.Change.Number, x.height, x.block.Time
			return
		}
	}
}

func (a *pendingAmendments) hasHadItsTurn(height uint64, now int64) bool {
	switch parameters := a.Epoch.Parameters; {
	case len(a.waiting) == len(a.Change.Amendments):
		return false
	case a.track == upgradeTrack && a.Next.Parameters == parameters:
		return height >= a.since+shortTurn
	default:
		return height >= a.since+fullTurn && now >= a.sinceTime+fullTurnIntervals*int64(parameters.BlockInterval)
	}
}

func (a *pendingAmendments) inTrack(wanted track) []*epoch.Amendment {
	return slices.DeleteFunc(slices.Clone(a.waiting), func(amendment *epoch.Amendment) bool { return trackOf(amendment) != wanted })
}

// draft collects the present track's waiting amendments into a change. It drops any amendment that other amendments
// have made impossible since it was accepted. Every validator will check the change, so the change must pass the very
// same checks here.
func (a *pendingAmendments) draft(scheme chain.Scheme) *epoch.Draft {
	draft, candidates := a.Epoch.Draft(scheme, a.number+1), a.inTrack(a.track)
	// Evidence goes first, while the keys that signed it are still the culprit's.
	evidence := slices.DeleteFunc(slices.Clone(candidates), func(amendment *epoch.Amendment) bool { return !isEvidence(amendment) })
	for _, amendment := range append(evidence, slices.DeleteFunc(candidates, isEvidence)...) {
		if draft.Len() == perChange[a.track] {
			break
		}
		add := draft.Add
		if _, rotates := amendment.Terms.(*epoch.RotateKeys); rotates {
			// Redo skips the signatures. They were checked on arrival, and nothing else can have replaced that key
			// since.
			add = draft.Redo
		}
		if add(amendment) != nil {
			a.discard(itself(amendment))
		}
	}
	return draft
}

// Succession returns the epoch, and the change to it that is proposed or running.
func (m *Membership) Succession() *Succession { return m.amendments.Succession }

// Governance is who governs as of a final block, and what is under way. Nothing in it may be changed.
type Governance struct {
	Height uint64
	*Succession
	// Waiting are the amendments that have been accepted and have not started, in the order in which they wait.
	Waiting []*epoch.Amendment
	Roles   genesis.Roles
	Notices []Notice
}

// Governance returns who governs.
func (m *Membership) Governance() Governance {
	return Governance{m.height, m.amendments.Succession, m.amendments.waiting, m.members.roles, m.members.notices()}
}
