package trades

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// Most instructions can overtake a clock that is behind, since they need only balances. One that makes a link can't: whether
// the trade that it names is still open is for the backlog to decide. Nor can one that changes a trade which the clock
// has yet to treat as it was. Such an instruction awaits its turn, and the clock carries it out at its place on the
// agenda. So does any later one that it could meet there. Only a trade's own parties can thus keep an instruction waiting.
//
// Meanwhile it is kept as a trade that is in no queue, even if it is a request. So it has its ref and the
// number that it would have had, and is listed and saved.

// A turn is what an instruction that waits has noted in its own block.
type turn struct {
	// names are the refs of its links with and after, or of its target. Either may be zero.
	names [2]instruction.RefKey
	// taken says which of its links' refs had been used.
	taken [2]bool
	// matches says that it is a side whose other side was open, or awaited its turn too.
	matches bool
	// isAside says that it takes neither spare room nor any of its sender's share.
	isAside bool
}

// plainTurn is the extras of all plain transfers that wait, of which a block may have half a million.
var plainTurn = &extras{turn: &turn{isAside: true}}

func namesOf(in *instruction.Instruction) (names [2]instruction.RefKey) {
	if isRequest(in.Kind) {
		return [2]instruction.RefKey{instruction.KeyOfRef(in.TargetName())}
	}
	for i, ref := range [...]string{in.Schedule.With, in.Schedule.After} {
		if ref != "" {
			names[i] = instruction.KeyOfRef(in.Sender(), ref)
		}
	}
	return names
}

func isRequest(kind instruction.Kind) bool {
	return kind == instruction.Hold || kind == instruction.Release || kind == instruction.Cancel || kind == instruction.Modify || kind.IsForLock()
}

func tradeOfRequest(in *instruction.Instruction, body []byte, members *state.Members) trade {
	sender, _ := members.Index(in.By)
	return trade{kind: in.Kind, members: [2]uint32{sender, sender}, agreed: instruction.FromSide, giveUp: instruction.MaxTime,
		sides: [2]state.OpenInstruction{{Body: body, Newest: state.NameOf(in), Sender: sender}}}
}

func (t *trade) awaitsTurn() bool { return t.step == instruction.AwaitingTurn }

func (t *trade) isAside() bool { return t.awaitsTurn() && t.extras.turn.isAside }

// findEntered is find, but for the instructions that await their turn.
func (r *Register) findEntered(key instruction.RefKey) (*trade, *state.OpenInstruction) {
	if t, open := r.find(key); t != nil && !t.awaitsTurn() {
		return t, open
	}
	return nil, nil
}

// awaited counts what the waiting instructions will look for: the refs that they name, and their terms for matching.
type awaited struct {
	counts hashtable.Map[int]
	// releases has the waiting releases, by their sender, their target's key and their number.
	releases btree.Set[[4]uint64]
}

func releaseKey(sender uint32, target instruction.RefKey, number uint64) [4]uint64 {
	return [4]uint64{uint64(sender), wordOf(target), binary.BigEndian.Uint64(target[8:]), number}
}

func wordOf(key instruction.RefKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// termsWord is the same for both sides of a trade.
func (t *trade) termsWord() uint64 { return new(t.matchKey(0)).hash() }

func (a *awaited) count(waiting *trade, change int) {
	add := func(word uint64) { a.counts.Set(word, a.counts.Get(word)+change) }
	for _, key := range waiting.extras.turn.names {
		if key != (instruction.RefKey{}) {
			add(wordOf(key))
		}
	}
	if key := releaseKey(waiting.members[0], waiting.extras.turn.names[0], waiting.number); waiting.kind == instruction.Release && change > 0 {
		a.releases.Add(key)
	} else if waiting.kind == instruction.Release {
		a.releases.Remove(key)
	}
	if waiting.kind.OneSided() {
		add(waiting.termsWord())
		add(new(waiting.matchKey(waiting.kind)).hash())
	}
}

func (a *awaited) hasRef(key instruction.RefKey) bool {
	return a.counts.Len() > 0 && a.counts.Get(wordOf(key)) > 0
}

func (a *awaited) hasTermsOf(side *trade) bool {
	return a.counts.Len() > 0 && side.kind.OneSided() && a.counts.Get(side.termsWord()) > 0
}

func (a *awaited) hasOtherSideOf(side *trade) bool {
	other, oneSided := side.kind.OtherSide()
	return oneSided && a.counts.Get(new(side.matchKey(other)).hash()) > 0
}

// IsNamed reports whether a ref is named by a link, or by an instruction that awaits its turn.
func (x *Run) IsNamed(key instruction.RefKey) bool {
	return x.isLinkedTo(key) || x.queues.awaited.hasRef(key)
}

// isEntangled reports whether no instruction may touch an open trade ahead of the clock.
func (x *Run) isEntangled(t *trade) bool {
	a := &x.queues.awaited
	return t.awaitsTurn() || t.hasLinks() || t.followed || t.step == instruction.Unmatched && a.hasTermsOf(t) ||
		slices.ContainsFunc(t.instructions(), func(side state.OpenInstruction) bool { return a.hasRef(side.Newest.Key) })
}

// Request is Hold, Release, Cancel, Modify, StartPayment and Unlock.
func (x *Run) Request(p *state.Prepared, body []byte) instruction.Outcome {
	var lot state.Lot
	target, _ := x.register.find(instruction.KeyOfRef(p.TargetName()))
	if target != nil {
		lot = x.Terms.Of(x.Assets.Index(target.bond)).Lot
	}
	if x.isAhead() && x.requestMustWait(p, target) {
		if t := new(tradeOfRequest(&p.Instruction, body, x.Members)); x.hasRoomAside(t) || x.findRoom(t) {
			return x.awaitTurn(p, t, lot)
		}
		if p.Kind != instruction.Hold && rule.OnlyAHoldOvertakes.HoldsIn(x.Protocol) {
			return instruction.TooManyOpen
		}
		return x.overtake(p, body, lot)
	}
	return x.request(p, body, lot)
}

// overtake carries out a request that has no room to wait, since a hold must never be refused. The sender's releases of that
// trade came before it, so those that still wait are cancelled.
func (x *Run) overtake(p *state.Prepared, body []byte, lot state.Lot) instruction.Outcome {
	sender, _ := x.Members.Index(p.By)
	x.register.run.suspect(sender)
	outcome := x.request(p, body, lot)
	if outcome != instruction.Settled || !rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
		return outcome
	}
	for target := range x.register.Synonyms(&p.Instruction) {
		x.cancelWaitingReleases(sender, target, func(*trade) bool { return true })
	}
	return outcome
}

// cancelWaitingReleases ends a member's releases under one ref, oldest first, for as long as they have been overtaken.
func (x *Run) cancelWaitingReleases(member uint32, target instruction.RefKey, isOvertaken func(release *trade) bool) {
	for first := releaseKey(member, target, 0); ; {
		key, found := x.queues.awaited.releases.Seek(first)
		if !found || [3]uint64(key[:]) != [3]uint64(first[:]) || !isOvertaken(x.register.trade(key[3])) {
			return
		}
		release := x.register.trade(key[3])
		x.replace(release, nil)
		x.EmitFor(new(release.sides[0]), instruction.Cancelled, nil)
		x.NoteEnding(release.sides[0].Newest.Key, false)
	}
}

// cancelReleasesBeforeRevocation is for a trade that is being disowned. That forgets a Cancel of the revoked key's, so it
// could be too late to tell at the releases' turn.
func (x *Run) cancelReleasesBeforeRevocation(t *trade) {
	for _, member := range t.members {
		for _, side := range t.instructions() {
			x.cancelWaitingReleases(member, side.Newest.Key, x.isOvertakenByRevocation)
		}
	}
}

// isOvertakenByRevocation reports whether a release's target has been revoked while the release waited. That has put it on hold.
func (x *Run) isOvertakenByRevocation(release *trade) bool {
	if release.kind != instruction.Release || !rule.NoReleaseLiftsALaterHold.HoldsIn(x.Protocol) {
		return false
	}
	target, _ := x.register.findEntered(release.extras.turn.names[0])
	return target != nil && x.isRevokedSince(target, release.members[0], release.revocations[0])
}

func (x *Run) requestMustWait(p *state.Prepared, target *trade) bool {
	if target == nil {
		key := instruction.KeyOfRef(p.TargetName())
		return instruction.IsClaimRef(p.Target) || // The backlog may raise it.
			mayCancelPayout(p) && x.Protocol >= 3 && x.BondWatcher.IsInPlay(key)
	}
	sender, _ := x.Members.Index(p.By)
	hasClosed := target.cutOff != 0 && target.cutOff <= x.Now || x.NextChangeOfHours(x.Clock-1) <= x.Now
	mayHaveSettled := target.isOwed() && target.due <= x.Now && x.Protocol >= 3 && (!target.isLocked() || x.unlockingContests(target))
	return x.isFor(target, sender) && (p.Kind == instruction.Modify || mayHaveSettled || x.mayBeRepaid(target) || x.mayBeClosedOut(target) || hasClosed || x.isEntangled(target) ||
		x.IsNamed(p.OwnKey) || len(x.couponsUnreviewed(target)) > 0 || p.Kind == instruction.Release && x.firstHeir(target, instruction.BothSides) != nil)
}

func (x *Run) request(p *state.Prepared, body []byte, lot state.Lot) instruction.Outcome {
	if x.queues.debts.locks > 0 {
		if t := x.lockedTarget(p); t != nil {
			return x.requestOfLock(p, body, t)
		}
	}
	// Only requests come here.
	//exhaustive:ignore
	switch p.Kind {
	case instruction.StartPayment, instruction.Unlock:
		return instruction.NotOpen
	case instruction.Cancel:
		return x.cancel(p, body)
	case instruction.Modify:
		return x.modify(p, lot)
	}
	return x.setHeld(p)
}

func (x *Run) hasRoomAside(t *trade) bool {
	own, all := x.Limits.RoomAside(x.Protocol)
	return x.Protocol >= 3 && x.register.shareOf(t.sides[0].Sender).aside < own && x.register.aside < all
}

// enterLater has a new trade await its turn. Without room it is refused, since to go ahead could cost another trade its cover.
func (x *Run) enterLater(p *state.Prepared, t *trade, lot state.Lot) instruction.Outcome {
	if t.step = instruction.AwaitingTurn; !x.hasRoomAside(t) && !x.findRoom(t) {
		return instruction.TooManyOpen
	}
	return x.awaitTurn(p, t, lot)
}

func (x *Run) awaitTurn(p *state.Prepared, t *trade, lot state.Lot) instruction.Outcome {
	noted := turn{namesOf(&p.Instruction), x.takenLinks(p), x.matchFor(&p.Instruction, t) != nil || x.queues.awaited.hasOtherSideOf(t), x.hasRoomAside(t)}
	if t.extras == nil && lot == (state.Lot{}) && noted == *plainTurn.turn {
		t.extras = plainTurn
	} else {
		own := t.ownExtras()
		own.lot, own.turn = lot, new(noted)
	}
	if t.step, t.deferredTo = instruction.AwaitingTurn, x.Now; x.Protocol >= 3 {
		x.setCashAccounts(t) // So later instructions see which positions it contests.
	}
	x.number(t, x.Calendar.DateAt(max(t.due, x.Now)))
	x.report(nil, t, t.step, instruction.Progress{})
	x.log.noteDeferred(t.sides[0].Sender, footprint.Source(&p.Instruction))
	return state.Reported
}

// A Deferral counts a member's instructions that a block has made await their turn.
type Deferral struct {
	Count    int
	BySource map[footprint.Key]int
}

func (u *UndoLog) noteDeferred(member uint32, source footprint.Key) {
	for len(u.deferred) <= int(member) {
		u.deferred = append(u.deferred, Deferral{})
	}
	d := &u.deferred[member]
	if d.Count++; d.BySource == nil {
		d.BySource = map[footprint.Key]int{}
	}
	d.BySource[source]++
}

// Deferred returns a member's Deferral.
func (u *UndoLog) Deferred(member uint32) Deferral {
	if int(member) < len(u.deferred) {
		return u.deferred[member]
	}
	return Deferral{}
}

// takeTurn carries out an instruction that has waited. It reports false if it has only ended a side that was in the way.
func (x *Run) takeTurn(waiting *trade) bool {
	x.Charge(state.AdmitWork)
	parsed := make([]state.Prepared, 1)
	state.Prepare(parsed, [][]byte{waiting.sides[0].Body}, true)
	if x.Source = state.Earlier; x.clearWayFor(&parsed[0].Instruction, waiting) {
		return false
	}
	if outcome := x.carryOut(&parsed[0], waiting); outcome != state.Reported {
		if x.register.trade(waiting.number) != nil {
			x.replace(waiting, nil)
		}
		x.EmitFor(new(waiting.sides[0]), outcome, x.Said(instruction.Progress{}))
		x.NoteEnding(parsed[0].OwnKey, false)
	}
	return true
}

func (x *Run) carryOut(p *state.Prepared, waiting *trade) instruction.Outcome {
	t, noted, body, revoked := *waiting, waiting.extras, waiting.sides[0].Body, x.revokedSides(waiting)
	t.step, t.deferredTo, t.ownExtras().turn, t.sellersCash, t.buyersCash = 0, 0, nil, 0, 0
	isPlain := !p.Scheduled() && !p.Kind.OneSided() && !x.isLinkedTo(p.OwnKey)
	switch {
	case revoked != 0 && (isPlain || !t.isAgreedByTwo()), x.isOvertakenByRevocation(waiting):
		return instruction.Cancelled
	case isRequest(p.Kind):
		x.replace(waiting, nil)
		return x.request(p, body, noted.lot)
	case p.Kind == instruction.Sweep && x.isLinkedTo(p.OwnKey):
		return instruction.LinksContradict
	case p.Kind == instruction.Sweep && waiting.isAside() && !x.findRoom(&t):
		return instruction.TooManyOpen
	case p.Kind == instruction.Sweep:
		x.advanceAgain(waiting, &t)
		return state.Reported
	case p.Kind == instruction.AskWithdrawal:
		return x.AskWithdrawal(p)
	case changesSupply(p.Kind):
		return x.ChangeSupply(p, body)
	case x.isRepaid(&t):
		return instruction.Repaid
	case isPlain && x.isSuspended(&t):
		return instruction.MemberSuspended
	case p.Kind == instruction.TakeOver:
		x.replace(waiting, nil)
		return x.TransferBetween(p, body, t.seller.Place(), t.buyer.Place())
	case isPlain:
		x.replace(waiting, nil)
		return x.notePlain(p, x.TransferBetween(p, body, t.seller.Place(), t.buyer.Place()))
	case max(t.due, x.Now) > t.giveUp:
		return instruction.Lapsed
	}
	t.held = revoked
	x.noteRevoked(&t, revoked)
	return x.enter(p, &t, noted.lot, waiting)
}

// noteFailureLater is NoteEnding for an instruction that is ahead of the clock, which may yet change who names its ref.
func (x *Run) noteFailureLater(key instruction.RefKey) {
	x.Note(state.Event{Kind: state.TimeReached, Value: x.Now})
	x.Note(state.FailureOf(key))
}
