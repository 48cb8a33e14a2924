package trades

import (
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/btree"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// The Register holds the open trades, of which there may be millions. Between them, the register and the queues index
// the trades in every order that execution needs. So a block never scans all the trades, but only seeks those that it
// wants.
//
// Each block that changes the register has its own version. Only byNumber points to the trades' records, and the other
// indexes name them by number.
type Register struct {
	byNumber recordTable
	byRef    *refIndex
	byMember [][]uint64 // by member index; it may be shorter than the members
	// refs counts the open instructions, the Cancels included, borrowed the trades in spare room, and aside those that await
	// their turn in room of their own.
	refs, borrowed, aside int

	shares []share // by member index; it may be shorter than the members
	// numbered is the highest number that a trade has been given.
	numbered uint64
	// revocationTurn is the member with whom the next block's work on revocations starts.
	revocationTurn uint32
	// closingOut is the number from which the close-out at the head of the agenda goes on, or 0 if the clock has yet to begin one.
	closingOut uint64
	// revokedKeys has the number of the last revocation that named a key, by member index and version.
	revokedKeys btree.Tree[[2]uint64, uint32]

	moment
	ready
	notices btree.Set[notice]
	// lifted has the obstacles whose trades have yet to be woken, from some number on.
	lifted btree.Tree[[2]uint64, uint64]
	recent recent
	// claimedOn has, by bond, the last date on which a trade owed a coupon without a record time.
	claimedOn btree.Tree[[1]uint64, instruction.Date]
	// admitted is the key of the last trade that the clock has admitted.
	admitted datedKey
	// judged is how far it has got in looking for funded trades. None that it has left to a cycle has its last moment
	// before noCallBefore.
	judged       datedKey
	noCallBefore int64
	// called is the time of the latest last call, or zero in protocol version 2.
	called int64
	// lastCycle is the time of the last regular cycle. nextSweep is the earliest time for the next sweep, and swept is
	// where that goes on.
	lastCycle, nextSweep int64
	swept                shortKey
	// wasMadeUp says that the last regular cycle was no block's, and so doesn't put off the next block's.
	wasMadeUp bool
	// owesCycle says that a position has been credited since such a cycle began, which may have made a circle possible.
	owesCycle bool
}

// A share is what the register knows of one member. It has nothing to do with a member's share of a block.
type share struct {
	// open counts the member's open instructions for trades within its share, borrowed those in spare room,
	// and aside the rest.
	open, borrowed, aside int
	// claims counts the market claims among open.
	claims int
	// misses and places count those that the member has used since the last regular cycle began.
	misses, places int
	// revocations counts the keys that the member has revoked. If revoking is not zero, it is a trade's number, and the
	// last revocation has yet to be applied to the member's trades from that number on.
	revocations uint32
	revoking    uint64
	// revokesAgain says that it came too late for those before, so the pass must then begin again.
	revokesAgain bool
	// revokedAt is the time of the last revocation, or zero before protocol version 5.
	revokedAt int64
}

func NewRegister() *Register { return &Register{byRef: newRefIndex(0)} }

// trade returns a copy of the open trade with a number, or nil if that trade has ended.
func (r *Register) trade(number uint64) *trade { return r.record(number).trade() }

func (r *Register) record(number uint64) *record { return r.byNumber.get(number) }

// from yields the open trades from a number on. Each is overwritten by the next.
func (r *Register) from(first uint64) iter.Seq[*trade] {
	return func(yield func(*trade) bool) {
		var t trade
		for _, packed := range r.byNumber.from(first) {
			if !yield(packed.unpack(&t)) {
				return
			}
		}
	}
}

// each yields those that are open of the trades with some numbers. Each is overwritten by the next.
func (r *Register) each(numbers []uint64) iter.Seq[*trade] {
	return func(yield func(*trade) bool) {
		var t trade
		for some := range slices.Chunk(numbers, fetchedAtOnce) {
			for _, packed := range r.byNumber.getAll(some) {
				if packed != nil && !yield(packed.unpack(&t)) {
					return
				}
			}
		}
	}
}

// shareOf returns a copy of a member's share. To change it, use ownShare.
func (r *Register) shareOf(member uint32) share {
	if int(member) < len(r.shares) {
		return r.shares[member]
	}
	return share{}
}

// OpenAndAside counts a member's open instructions, and apart from them those that await their turn in room of their own.
func (r *Register) OpenAndAside(member uint32) (open, aside int) {
	s := r.shareOf(member)
	return s.open + s.borrowed, s.aside
}

func (r *Register) ownShare(member uint32) *share {
	for len(r.shares) <= int(member) {
		r.shares = append(r.shares, share{})
	}
	return &r.shares[member]
}

// replace puts one version of a trade in the place of another. Either may be nil. It packs the next.
func (r *Register) replace(old, next *trade) {
	if next != nil {
		next.pack()
	}
	r.replacePacked(old, next)
}

func (r *Register) replacePacked(old, next *trade) {
	if old != nil {
		r.count(old, -1)
		if next == nil || next.number != old.number {
			r.byNumber.set(old.number, nil)
		}
	}
	if next != nil {
		r.count(next, 1)
		r.byNumber.set(next.number, next.record)
	}
	r.index(old, next)
}

// count adds a trade to the register's totals if change is 1, and takes it off them if change is -1.
func (r *Register) count(t *trade, change int) {
	for i := range t.instructions() {
		if share := r.ownShare(t.sides[i].Sender); t.isAside() {
			share.aside, r.aside = share.aside+change, r.aside+change
		} else if t.borrowed {
			share.borrowed += change
		} else {
			share.open += change
		}
		r.refs += change
	}
	if t.request != nil {
		r.refs += change
	}
	if t.borrowed {
		r.borrowed += change
	} else if t.kind == instruction.Claim {
		r.ownShare(t.sides[0].Sender).claims += change
	}
}

// Fork returns a version that may be changed. The original must never change again.
func (r Register) Fork() *Register {
	r.byNumber, r.stirred, r.offers = r.byNumber.fork(), r.stirred.Fork(), r.offers.Fork()
	r.revokedKeys, r.notices, r.lifted = r.revokedKeys.Fork(), r.notices.Fork(), r.lifted.Fork()
	r.claimedOn, r.run = r.claimedOn.Fork(), r.run.fork()
	r.byMember, r.shares = slices.Clone(r.byMember), slices.Clone(r.shares)
	return &r
}

// Len counts the open trades.
func (r *Register) Len() int { return r.byNumber.size }

// OpenUnder returns the open instruction that has a ref, or nil.
func (r *Register) OpenUnder(key instruction.RefKey) *state.OpenInstruction {
	_, open := r.find(key)
	return open
}
