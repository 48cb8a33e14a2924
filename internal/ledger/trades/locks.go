package trades

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A trade that is paid outside moves its bonds twice. Once matched, it is a free delivery into the seller's vault, which is an
// account that no instruction can name. So the queues and netting know nothing of locks. When that has settled, the trade stays
// open as a delivery from the vault to the buyer. It is then in no queue and has no alarm: only a request ends it.

// A lock is what such a trade has among its extras. It never changes.
type lock struct {
	// terms is a digest of all that both sides must give, beyond those of a free delivery.
	terms [sha256.Size]byte
	agent uint64
	// vault is source in a buyer's side, which opens no account of the seller's.
	source, vault, receiver state.Party
	// proceeds is nil until the bond has been repaid. It is then the body of the claim that moves the cash in its place.
	proceeds []byte
}

func (t *trade) hasLock() bool { return t.extras != nil && t.extras.lock != nil }

func (t *trade) isLocked() bool {
	return t.step == instruction.Locked || t.step == instruction.BeingPaid
}

// setLock gives a new side its lock. vault is the seller's, if the side is.
func (t *trade) setLock(in *instruction.Instruction, vault state.Party) {
	deal := in.Deal()
	terms := sha256.Sum256(slices.Concat(deal[:], in.Lock.Delivers[:], in.Lock.Returns[:], binary.AppendUvarint(nil, uint64(t.askedDue))))
	own := t.ownExtras()
	own.lock, own.matchedTimes = &lock{terms: terms, agent: in.Lock.Agent, source: t.seller, vault: vault, receiver: t.buyer}, int64(binary.BigEndian.Uint64(terms[:])|1<<63)
}

func (t *trade) lockTerms() (terms [sha256.Size]byte) {
	if t.hasLock() {
		terms = t.extras.lock.terms
	}
	return terms
}

// ends returns the accounts between which a trade's bonds go in the end.
func (t *trade) ends() (from, to state.Party) {
	if t.hasLock() {
		return t.extras.lock.source, t.extras.lock.receiver
	}
	return t.seller, t.buyer
}

// takeLock is the part of Enter for an instruction with a lock.
func (x *Run) takeLock(t *trade, in *instruction.Instruction) (refusal instruction.Outcome) {
	if _, known := x.Members.Index(in.Lock.Agent); !known {
		return instruction.UnknownMember
	}
	vault := t.seller
	if !in.Kind.Receives() {
		vault, refusal = x.EnsureOpen(t.seller.Member, in.From.Locked().ID)
	}
	t.setLock(in, vault)
	return refusal
}

// becomeLocked gives a trade what follows from its bonds' being in the vault.
func (t *trade) becomeLocked() {
	t.seller, t.buyer = t.extras.lock.vault, t.extras.lock.receiver
	t.immediate, t.giveUp, t.lapse, t.cutOff = false, instruction.MaxTime, instruction.MaxTime, 0
}

// lock is book for a trade whose bonds have just reached the vault.
func (t *trade) lock() (instruction.Outcome, instruction.Progress) {
	t.step, t.total, t.standing, t.cancelling = instruction.Locked, instruction.Movement{}, standing{}, 0
	t.becomeLocked()
	return t.step, t.progress()
}

// isFor reports whether a member has a say in a trade.
func (x *Run) isFor(t *trade, member uint32) bool {
	return slices.Contains(t.members[:], member) || t.hasLock() && t.extras.lock.agent == x.Members.List[member].ID
}

// lockedTarget returns the locked trade that a request is about, if its sender has a say in that.
func (x *Run) lockedTarget(p *state.Prepared) *trade {
	sender, _ := x.Members.Index(p.By)
	t, open := x.register.findEntered(instruction.KeyOfRef(p.TargetName()))
	switch {
	case t == nil || !t.isLocked() || open == t.request || !x.isFor(t, sender) || p.ClosingLeg:
		return nil
	case x.stopUnlessLive(t):
		return x.lockedTarget(p)
	}
	return t
}

// requestOfLock is request for a locked trade.
func (x *Run) requestOfLock(p *state.Prepared, body []byte, t *trade) instruction.Outcome {
	sender, _ := x.Members.Index(p.By)
	isAgent := p.By == t.extras.lock.agent
	switch {
	case p.Kind == instruction.Unlock:
		return x.unlock(p, t, sender)
	case p.Kind == instruction.StartPayment && !isAgent:
		return instruction.NotPermitted
	case t.step == instruction.BeingPaid:
		return instruction.IsLocked
	case p.Kind == instruction.StartPayment:
		return x.startPayment(t, sender)
	case p.Kind != instruction.Cancel:
		return instruction.IsLocked
	case isAgent || t.cancelling|t.sidesOf(sender) == t.agreed:
		return x.endLock(t, false)
	}
	return x.cancel(p, body)
}

// startPayment refuses where the payment would better not be made. Once it has settled, none of that counts any more.
func (x *Run) startPayment(old *trade, agent uint32) instruction.Outcome {
	switch freeze := x.freezeOnLock(old); {
	case x.isSuspended(old) || x.IsSuspended(agent):
		return instruction.MemberSuspended
	case freeze != state.Unrefused:
		return freeze
	case x.Terms.Of(x.Assets.Index(old.bond)).Repaid:
		return instruction.Repaid
	case x.BondWatcher.IsFrozen(x.Assets.Index(old.bond)):
		return instruction.BeingRepaid
	case old.held != 0:
		return instruction.NotPermitted
	}
	t := new(*old)
	t.step, t.cancelling = instruction.BeingPaid, 0
	x.report(old, t, t.step, t.progress())
	return instruction.Settled
}

func (x *Run) freezeOnLock(t *trade) instruction.Outcome {
	return x.FreezeOn(t.bond, t.extras.lock.source, t.extras.lock.receiver)
}

// unlock takes the secret that delivers only once the payment has started. The agent starts one payment for a pair of hashes, so a
// secret that has become known delivers no second lock.
func (x *Run) unlock(p *state.Prepared, t *trade, sender uint32) instruction.Outcome {
	_ = x.signed.ParseValidBody(t.sides[0].Body) // It has parsed before.
	switch hashes := x.signed.Lock.Hashes; {
	case p.Secret == nil && sender != t.members[0]:
		return instruction.NotPermitted
	case p.Secret == nil && x.isSuspended(t):
		return instruction.MemberSuspended
	case p.Secret == nil && x.freezeOnLock(t) != state.Unrefused:
		return x.freezeOnLock(t)
	case p.Secret == nil:
	case p.Secret.Hash() == hashes.Returns:
		return x.endLock(t, false)
	case p.Secret.Hash() != hashes.Delivers:
		return instruction.WrongSecret
	case t.step != instruction.BeingPaid:
		return instruction.NotPermitted
	}
	return x.endLock(t, true)
}

// endLock empties a lock, and returns the request's outcome. If that is a refusal, the lock stays.
func (x *Run) endLock(t *trade, delivers bool) instruction.Outcome {
	l, e := t.extras.lock, t.exchange(t.whole)
	if e.Kind = instruction.Unlock; !delivers {
		e.Buyer = l.source.Place()
	}
	switch {
	case l.proceeds != nil:
		return x.endLockInCash(t, e.Buyer.Party())
	case x.Terms.Of(x.Assets.Index(t.bond)).Repaid: // The clock has yet to review it.
		return instruction.BeingRepaid
	}
	x.Charge(state.TryWork)
	outcome := x.Settle(&e)
	if progress := t.progress(); outcome == instruction.Settled && delivers {
		progress.Moved, progress.Total = t.whole, t.whole
		x.report(t, new(*t), instruction.Settled, progress)
	} else if outcome == instruction.Settled {
		x.end(t, instruction.Returned)
	}
	return outcome
}

// noteRepayment has a lock hold the cash for which its bonds have been repaid.
func (x *Run) noteRepayment(old *trade) {
	var terms instruction.Instruction
	_ = terms.ParseBody(old.sides[0].Body) // It has parsed before.
	if repayment, found := x.repaymentOf(terms.ISIN); found {
		claim, _ := repayment.ClaimOn(&terms, terms.Quantity, false)
		claim.From, claim.Record = claim.From.Locked(), x.Now
		t := new(*old)
		t.setProceeds(claim.AppendBody(nil))
		x.replace(old, t)
	}
}

func (t *trade) setProceeds(body []byte) {
	own := t.ownExtras()
	own.lock, own.noClaims = new(*own.lock), true
	own.lock.proceeds = body
}

// endLockInCash is endLock once the bond has been repaid. The trade's outcome has no currency, so a claim tells of the cash.
func (x *Run) endLockInCash(t *trade, to state.Party) instruction.Outcome {
	var claim instruction.Instruction
	_ = claim.ParseValidBody(t.extras.lock.proceeds) // It was written here.
	ending := instruction.Repaid
	if to == t.extras.lock.source {
		claim.To, _ = claim.From.Source()
		ending = instruction.Cancelled
	}
	e := state.Exchange{Kind: instruction.Unlock, Seller: to.Place(), Buyer: t.seller.Place(), Cash: state.AssetCode(claim.Currency),
		Movement: instruction.Movement{Amount: claim.Amount}, SellersCash: x.CashAccountOf(to)}
	if outcome := x.Settle(&e); outcome != instruction.Settled {
		return outcome
	}
	if x.end(t, ending); claim.Amount > 0 {
		x.EmitFor(&state.OpenInstruction{Body: claim.AppendBody(nil), Newest: state.Ref{Key: claim.RefKey(), Height: x.Height}}, instruction.Settled,
			x.Said(instruction.Progress{Moved: e.Movement, Total: e.Movement, ToCash: x.NameOfCash(to.Member, e.SellersCash)}))
	}
	return instruction.Settled
}

// unlockingContests reports whether to deliver or return a locked trade ahead of the clock could change what a limit refuses.
func (x *Run) unlockingContests(t *trade) bool {
	returning := *t
	returning.buyer = t.extras.lock.source
	return x.contestsLimits(t) || x.contestsLimits(&returning)
}

// countUnlocking counts what a trade with a lock may bring to either end, by a request that awaits its turn.
func (q *Queues) countUnlocking(f *flows, t *trade, change int) {
	for _, end := range [...]state.Party{t.extras.lock.source, t.extras.lock.vault, t.extras.lock.receiver} {
		q.pressure.note(f, f.in.add(q.debts.wordOf(state.PositionKey{Party: end, Asset: t.bond}), t.whole.Quantity, change))
	}
}

// mayUnlockCash reports whether the backlog may move the cash of a lock whose bond has been repaid.
func (x *Run) mayUnlockCash() bool {
	return x.queues.debts.locksOfCash > 0 || x.queues.debts.locks > 0 && len(x.register.repayments) > 0
}
