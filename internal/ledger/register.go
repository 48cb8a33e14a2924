package ledger

import "slices"

// The register holds the open trades, of which there may be millions. Between them, the register and the queues index
// the trades in every order that execution needs. So a block never scans all the trades, but only seeks those that it
// wants.
//
// Each block that changes the register has its own version. Only byNumber points to trades, and the other indexes name
// them by number. A seek then follows no pointers, and the garbage collector has one tree to scan.
type register struct {
	byNumber tree[[1]uint64, *trade]
	byRef    *refIndex
	byMember [][]uint64 // by member index; it may be shorter than the members
	// credited has the positions whose waiting trades are to be retried: each position that a short trade lacks, and
	// that has risen since its waiting trades were last tried.
	credited set[positionWords]
	// refs counts the open instructions, the Cancels included.
	refs int

	shares []share // by member index; it may be shorter than the members
	// numbered is the highest number that a trade has been given. examined is what numbered was at the last cycle, so
	// trades with higher numbers are new since then.
	numbered, examined uint64
	// Members take turns at each of these four kinds of work. Each field is the member whose turn it was when the last
	// block reached its limit for that work, and so the member with whom the next block starts.
	retryTurn, timetableTurn, sweepTurn, revocationTurn uint32
	// lastCycle is the block time of the last cycle. nextSweep is the earliest block time for the next sweep.
	lastCycle, nextSweep int64
	// roundsLeft is for how many more rounds a backlog can postpone trades, and roundBegan is the time of the cycle after
	// which the present round began: see graceRounds.
	roundBegan int64
	roundsLeft uint64
	// changedSinceSweep says that another sweep might find more: since the last sweep a trade has fallen short or been
	// repriced, a position has changed while some trades were short, or netting had to leave a candidate out.
	changedSinceSweep bool
}

// A share is what the register knows of one member. It has nothing to do with a member's share of a block.
type share struct {
	// open counts the member's open instructions for trades. short counts the trades that are waiting for one of the
	// member's positions.
	open, short int
	// unswept is how many of those short trades the sweep has yet to pass, and swept is the last that it passed.
	unswept int
	swept   shortEntry
	// revocations counts the keys that the member has revoked. If revoking is not zero, it is a trade's number, and the
	// last revocation has yet to be applied to the member's trades from that number on.
	revocations uint32
	revoking    uint64
}

func newRegister() *register { return &register{byRef: newRefIndex(0)} }

// ownRegister returns this block's own copy of the register.
func (x *execution) ownRegister() *register {
	if x.register == x.parent.register {
		r := *x.register
		r.byNumber, r.credited, r.byMember, r.shares = r.byNumber.fork(), r.credited.fork(), slices.Clone(r.byMember), slices.Clone(r.shares)
		x.register = &r
	}
	return x.register
}

// trade returns the open trade with a number, or nil if that trade has ended.
func (r *register) trade(number uint64) *trade { return r.byNumber.get([1]uint64{number}) }

// openUnder returns the open instruction that has used a ref, or nil.
func (r *registry) openUnder(key RefKey) *openInstruction {
	if p := r.payouts.byKey[key]; p != nil {
		return &p.openInstruction
	}
	_, open := r.register.find(key)
	return open
}

// shareOf returns a copy of a member's share. To change it, use ownShare.
func (r *register) shareOf(member uint32) share {
	if int(member) < len(r.shares) {
		return r.shares[member]
	}
	return share{}
}

func (r *register) ownShare(member uint32) *share {
	for len(r.shares) <= int(member) {
		r.shares = append(r.shares, share{})
	}
	return &r.shares[member]
}

// replace puts one version of a trade in the place of another. Either may be nil.
func (r *register) replace(old, next *trade) {
	if old != nil {
		r.count(old, -1)
		if next == nil || next.number != old.number {
			r.byNumber.remove([1]uint64{old.number})
		}
	}
	if next != nil {
		r.count(next, 1)
		r.byNumber.put([1]uint64{next.number}, next)
	}
	r.index(old, next)
}

// count adds a trade to the register's totals if change is 1, and takes it off them if change is -1.
func (r *register) count(t *trade, change int) {
	for i := range t.instructions() {
		r.ownShare(t.sides[i].sender).open += change
		r.refs += change
	}
	if t.request != nil {
		r.refs += change
	}
	if t.isShort() {
		r.ownShare(t.lacks().member).short += change
	}
}
