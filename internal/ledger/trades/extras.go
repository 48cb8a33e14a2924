package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// extras are what few trades have. Like its trade, a value that is in the register never changes.
type extras struct {
	// lot is the bond's as the trade entered. It is kept only for a trade that allows parts.
	lot   state.Lot
	links []link
	repo  instruction.Repo
	lock  *lock
	// matchedTimes is that of a repo or a trade with a lock.
	matchedTimes int64
	// openedIn is the time of the block that told of a repo's opening, or zero in protocol version 2.
	openedIn int64
	// unlinkedAt is the time as of which a failed link has put it on hold, or zero once no side is held.
	unlinkedAt int64
	// unlinkedIn is the height of the block that told of that.
	unlinkedIn uint64
	// heldAt is, for the From and the To side, the time of the last Hold or revocation that holds it, or zero.
	heldAt [2]int64
	// heldIn is the height of the block that has told of that.
	heldIn [2]uint64
	// claims are the latest market claims that it has raised. Some may have ended. See exemptFromUnreached too.
	claims []instruction.RefKey
	// claimed is how much of its quantity, at par, all its claims have come to. It stops at one more than there is.
	claimed  uint64
	noClaims bool
	marks    marks
	// releasedWithinLimits are the sides whose last hold was lifted by a user with limits.
	releasedWithinLimits instruction.Sides
	// inherited is for a claim, and so are signers: the keys that signed its trade.
	inherited inheritance
	signers   []signer
	// holidays counts the added ones that have put off its lapse.
	holidays int
	// turn is nil unless it awaits its turn.
	turn *turn
}

var noExtras extras

// extra returns the trade's extras, to be read.
func (t *trade) extra() *extras {
	if t.extras == nil {
		return &noExtras
	}
	return t.extras
}

// ownExtras returns extras that may be changed, for a copy of a trade that is not in the register.
func (t *trade) ownExtras() *extras {
	t.extras = new(*t.extra())
	return t.extras
}

// joinExtras adds the other side's to those of a trade that has just been matched.
func (t *trade) joinExtras(other *extras) {
	own := t.ownExtras()
	own.marks, own.noClaims = own.marks+other.marks, own.noClaims && other.noClaims
	own.releasedWithinLimits |= other.releasedWithinLimits
	for i := range own.heldAt {
		own.heldAt[i], own.heldIn[i] = max(own.heldAt[i], other.heldAt[i]), max(own.heldIn[i], other.heldIn[i])
	}
	if own.lock != nil {
		t.buyer = own.lock.vault
	}
	for _, l := range other.links {
		t.addLink(l)
	}
}

func (t *trade) setMarks(m marks) {
	if m != t.extra().marks {
		t.ownExtras().marks = m
	}
}

// keepTo has a trade's parts keep to a lot.
func (t *trade) keepTo(lot state.Lot) {
	if !t.partial || lot.Minimum == 1 {
		lot = state.Lot{}
	}
	if lot != t.extra().lot {
		t.ownExtras().lot = lot
	}
}

// encodeExtras writes what doesn't follow from the trade's first instruction.
func encodeExtras(e codec.Encoder, t *trade) {
	x := t.extra()
	hasClaims := x.claimed > 0 || len(x.claims) > 0
	e.Numbers(codec.PackFlags(x.lot != state.Lot{}, len(x.links) > 0, t.closing, t.followed, t.partial, t.sellersCash|t.buyersCash != 0, hasClaims, x.inherited.sides != 0, x.openedIn != 0,
		x.releasedWithinLimits != 0, len(x.signers) > 0, x.unlinkedAt != 0, x.heldAt != [2]int64{}))
	e.Numbers(uint64(t.wishes.priorities[0]) | uint64(t.wishes.priorities[1])<<2 | uint64(t.wishes.parts)<<4 | uint64(x.holidays)<<6)
	if t.awaitsTurn() {
		e.Numbers(codec.PackFlags(x.turn.taken[0], x.turn.taken[1], x.turn.matches, x.turn.isAside))
	}
	if t.sellersCash|t.buyersCash != 0 {
		e.Numbers(uint64(t.sellersCash), uint64(t.buyersCash))
	}
	if x.lot != (state.Lot{}) {
		e.Numbers(x.lot.Minimum, x.lot.Multiple)
	}
	if len(x.links) > 0 {
		e.Number(len(x.links))
	}
	for _, l := range x.links {
		e.Write(l.key[:])
		e.Numbers(codec.PackFlags(l.after), uint64(l.back))
	}
	if hasClaims {
		e.Numbers(x.claimed, uint64(len(x.claims)))
	}
	for _, key := range x.claims {
		e.Write(key[:])
	}
	if x.openedIn != 0 {
		e.Numbers(uint64(x.openedIn))
	}
	if x.unlinkedAt != 0 {
		e.Numbers(uint64(x.unlinkedAt), x.unlinkedIn)
	}
	if x.heldAt != [2]int64{} {
		e.Numbers(uint64(x.heldAt[0]), uint64(x.heldAt[1]), x.heldIn[0], x.heldIn[1])
	}
	if x.releasedWithinLimits != 0 {
		e.Numbers(uint64(x.releasedWithinLimits))
	}
	if x.inherited.sides != 0 {
		e.Write(x.inherited.trade[:])
		e.Numbers(uint64(x.inherited.sides), codec.PackFlags(x.inherited.isReversed))
	}
	if t.isLocked() {
		e.Sized(x.lock.proceeds)
	}
	if len(x.signers) > 0 {
		e.Number(len(x.signers))
	}
	for _, s := range x.signers {
		e.Numbers(s.member, s.version)
	}
}

// decodeExtras also takes the trade's last instruction.
func decodeExtras(d *codec.Decoder, t *trade, last *instruction.Instruction) {
	flags, asked := d.Number(), d.Number()
	is := func(place int) bool { return flags>>place&1 != 0 }
	hasLot, hasLinks, closing, sharesCash, hasClaims, inherits := is(0), is(1), is(2), is(5), is(6), is(7)
	hasOpenedIn, wasReleased, hasSigners, wasUnlinked, wasHeld := is(8), is(9), is(10), is(11), is(12)
	t.followed, t.partial = is(3), is(4)
	t.wishes = wishes{[2]instruction.Priority{instruction.Priority(asked & 3), instruction.Priority(asked >> 2 & 3)}, instruction.Sides(asked >> 4 & 3)}
	if holidays := asked >> 6; holidays > state.MaxAddedHolidays {
		d.Fail("too many holidays")
	} else if holidays > 0 {
		t.ownExtras().holidays = int(holidays)
	}
	if t.priority = max(t.wishes.priorities[0], t.wishes.priorities[1]); t.priority > instruction.Top || closing && !t.isRepo() {
		d.Fail("bad priority or closing leg")
	} else if closing {
		t.turnRound()
	}
	if t.awaitsTurn() {
		noted := &turn{names: namesOf(last)}
		d.Flags(&noted.taken[0], &noted.taken[1], &noted.matches, &noted.isAside)
		t.ownExtras().turn = noted
	} else if isRequest(t.kind) {
		d.Fail("a request is open as a trade")
	}
	if sharesCash {
		t.sellersCash, t.buyersCash = state.CashAccount(d.Number()), state.CashAccount(d.Number())
	}
	if hasLot {
		t.ownExtras().lot = state.DecodeLot(d)
	}
	if hasLinks {
		own := t.ownExtras()
		for range d.Count(codec.Unlimited) {
			own.links = append(own.links, link{instruction.RefKey(d.Take(len(instruction.RefKey{}))), d.Number() != 0, instruction.Sides(d.Number())})
		}
	}
	if hasClaims {
		own := t.ownExtras()
		own.claimed = d.Number()
		for range d.Count(2 * maxClaims) { // In a backlog, a bond may have twice as many coupons.
			own.claims = append(own.claims, instruction.RefKey(d.Take(len(instruction.RefKey{}))))
		}
	}
	if hasOpenedIn {
		t.ownExtras().openedIn = int64(d.Number())
	}
	if wasUnlinked {
		own := t.ownExtras()
		own.unlinkedAt, own.unlinkedIn = int64(d.Number()), d.Number()
	}
	if wasHeld {
		own := t.ownExtras()
		own.heldAt, own.heldIn = [2]int64{int64(d.Number()), int64(d.Number())}, [2]uint64{d.Number(), d.Number()}
	}
	if wasReleased {
		t.ownExtras().releasedWithinLimits = instruction.Sides(d.Number())
	}
	if inherits {
		t.ownExtras().inherited = inheritance{instruction.RefKey(d.Take(len(instruction.RefKey{}))), instruction.Sides(d.Number()), d.Number() != 0}
	}
	if t.isLocked() && (!t.hasLock() || !t.matched) {
		d.Fail("a trade without a lock is locked")
	} else if t.isLocked() {
		t.becomeLocked()
		if proceeds := d.Borrow(d.Count(instruction.MaxSize)); len(proceeds) > 0 {
			t.setProceeds(slices.Clone(proceeds))
		}
	}
	if hasSigners {
		own := t.ownExtras()
		for range d.Count(codec.Unlimited) {
			own.signers = append(own.signers, signer{d.Number(), d.Number()})
		}
	}
}
