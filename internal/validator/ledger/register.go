package ledger

import "slices"

// The register holds the open trades, of which there may be millions. With the queues, it has them in
// every order that they are looked for in. So no block goes through them all: it only seeks.
//
// Each block that changes the register has its own version. Only byNumber points to trades, and the other
// indexes name them by number. A seek then follows no pointers, and the garbage collector has one tree to scan.
type register struct {
	byNumber tree[[1]uint64, *trade]
	byRef    *refIndex
	byMember [][]uint64 // by member index; it may be shorter than the members
	// credited has the positions that short trades lack, and that have risen since those were tried.
	credited set[positionWords]
	// refs counts the open instructions, the Cancels included.
	refs int

	shares []share // by member index; it may be shorter than the members
	// numbered is the highest number given out, and examined the highest at the last cycle.
	numbered, examined uint64
	// Each kind of work starts with the member whose turn it was when the last block's allowance ran out.
	retryTurn, timetableTurn, sweepTurn, revocationTurn uint32
	// lastCycle is a time, and nextSweep the earliest for a sweep.
	lastCycle, nextSweep int64
	// changedSinceSweep says that another sweep might find more: a trade has fallen short since the last,
	// or a position has risen while some trades were short.
	changedSinceSweep bool
}

// A share is what the register knows of one member.
type share struct {
	// open counts the instructions that it has sent, and short the trades that lack one of its positions.
	open, short int
	// unswept is how many of those short trades the sweep has yet to pass, and swept is the last that it passed.
	unswept int
	swept   shortEntry
	// revocations counts its revoked keys. If revoking is not zero, the last revocation has yet to be
	// applied to its trades from that number on.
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

// trade returns nil for one that has ended.
func (r *register) trade(number uint64) *trade { return r.byNumber.get([1]uint64{number}) }

// openRef returns the newest leaf of an open instruction.
func (r *registry) openRef(key RefKey) (Ref, bool) {
	if p := r.payouts.byKey[key]; p != nil {
		return p.newest, true
	}
	if _, open := r.register.find(key); open != nil {
		return open.newest, true
	}
	return Ref{}, false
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

// count adds a trade to the totals, or takes it off.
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
