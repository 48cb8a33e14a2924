package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A checkpoint has the register's cursors, a row for each trade, and none of the indexes. It has
// nothing of a trade that can be read from the instructions' bodies.

// These are flags beside a trade's number.
const revokesAgain, hasRevokedAt = 1 << numberBits, 2 << numberBits

// Encode writes all of the register but its trades.
func Encode(e codec.Encoder, r *Register) {
	e.Numbers(r.numbered, uint64(r.revocationTurn), uint64(len(r.shares)))
	for _, s := range r.shares {
		e.Numbers(uint64(s.revocations), s.revoking|revokesAgain*codec.PackFlags(s.revokesAgain, s.revokedAt != 0), uint64(s.misses), uint64(s.places))
		if s.revokedAt != 0 {
			e.Numbers(uint64(s.revokedAt))
		}
	}
	e.Number(r.revokedKeys.Len())
	for key, number := range r.revokedKeys.All() {
		e.Numbers(key[0], key[1], uint64(number))
	}
	encodeClock(e, r)
	r.recent.encode(e)
}

// From yields the rows of the trades from a number on.
func (r *Register) From(number uint64) rowlog.Rows {
	return rowlog.RowsOf(r.byNumber.from(number), recordEncoder())
}

// Changed yields the rows that differ from an earlier version's.
func (r *Register) Changed(since *Register) rowlog.Rows {
	return rowlog.ChangedRows(r.byNumber.changesSince(&since.byNumber), recordEncoder())
}

func encodeClock(e codec.Encoder, r *Register) {
	e.Numbers(uint64(r.phase), uint64(r.cycle), r.reviewing, uint64(r.lastCycle), uint64(r.nextSweep))
	e.Numbers(uint64(r.pass.size), uint64(r.pass.repeats), codec.PackFlags(r.pass.begun, r.pass.strict, r.pass.putOff, r.recording, r.rolling, r.called != 0, r.wasMadeUp, r.lifted.Len() > 0,
		r.claimedOn.Len() > 0, r.owesCycle, r.keptForSeniors, r.seniorsTried, r.closingOut != 0))
	if r.closingOut != 0 {
		e.Numbers(r.closingOut)
	}
	if r.called != 0 {
		e.Numbers(uint64(r.called))
	}
	if r.lifted.Len() > 0 {
		e.Number(r.lifted.Len())
	}
	for obstacle, next := range r.lifted.All() {
		e.Numbers(obstacle[0], obstacle[1], next)
	}
	if r.claimedOn.Len() > 0 {
		e.Number(r.claimedOn.Len())
	}
	for bond, day := range r.claimedOn.All() {
		e.Numbers(bond[0], uint64(day))
	}
	e.Numbers(slices.Concat(r.pass.next[:], r.admitted[:], r.swept[:], r.judged[:])...)
	e.Numbers(uint64(r.noCallBefore), uint64(len(r.funded)))
	for _, entry := range r.funded {
		e.Numbers(entry>>numberBits, entry%(1<<numberBits))
	}
	e.Number(len(r.repayments))
	for _, body := range r.repayments {
		e.Sized(body)
	}
	e.Number(r.notices.Len())
	for key := range r.notices.All() {
		e.Numbers(key[:]...)
	}
	e.Number(r.stirred.Len())
	for key := range r.stirred.All() {
		e.Numbers(key[:]...)
	}
	e.Number(r.offers.Len())
	for key := range r.offers.All() {
		e.Numbers(key[:]...)
	}
	if r.phase == running {
		r.run.encode(e)
	}
}

func recordEncoder() func(codec.Encoder, *record) {
	var t trade
	return func(e codec.Encoder, r *record) { encodeTrade(e, r.unpack(&t)) }
}

func encodeTrade(e codec.Encoder, t *trade) {
	e.Number(len(t.instructions()))
	for i := range t.instructions() {
		encodeOpenInstruction(e, &t.sides[i])
	}
	e.Numbers(uint64(t.step), uint64(t.day), t.need, t.total.Quantity, t.total.Amount,
		uint64(t.revocations[0]), uint64(t.revocations[1]), uint64(t.held), uint64(t.cancelling),
		uint64(t.lacking), uint64(t.wakes), uint64(t.deferredTo), uint64(t.misses), uint64(t.rests), codec.PackFlags(t.fresh, t.borrowed, t.obstruction != 0,
			t.groupsPriority == instruction.High, t.groupsPriority == instruction.Top))
	if t.obstruction != 0 {
		e.Numbers(uint64(t.obstruction))
	}
	e.Sized([]byte(t.extra().marks))
	e.Numbers(uint64(t.due-t.askedDue), uint64(t.cutOff), uint64(t.shown), uint64(t.since))
	encodeExtras(e, t)
	if t.request != nil {
		encodeOpenInstruction(e, t.request)
	}
}

func encodeOpenInstruction(e codec.Encoder, open *state.OpenInstruction) {
	e.Sized(open.Body)
	e.Numbers(open.Newest.Height, uint64(open.Newest.Leaf))
}

// A registerDecoder reads the register, once it has the members.
type registerDecoder struct {
	*codec.Decoder
	books []*state.Book
}

// Decode reads what Encode has written. The register has an earlier version's trades, and can't be used until Load has
// brought those up to date, and Index or Follow has been called.
func Decode(d *codec.Decoder, earlier *Register, books []*state.Book) *Register {
	r := (&registerDecoder{Decoder: d, books: books}).register()
	r.byNumber = earlier.byNumber.fork()
	return r
}

func (d *registerDecoder) register() *Register {
	r := NewRegister()
	r.numbered, r.revocationTurn = d.Number(), uint32(d.Number())
	r.shares = make([]share, d.Count(len(d.books)))
	for i := range r.shares {
		r.shares[i] = share{revocations: uint32(d.Number()), revoking: d.Number(), misses: int(d.Number()), places: int(d.Number())}
		if r.shares[i].revoking&hasRevokedAt != 0 {
			r.shares[i].revokedAt = int64(d.Number())
		}
		r.shares[i].revoking, r.shares[i].revokesAgain = r.shares[i].revoking%revokesAgain, r.shares[i].revoking&revokesAgain != 0
	}
	for range d.Count(codec.Unlimited) {
		r.revokedKeys.Put([2]uint64{d.Number(), d.Number()}, uint32(d.Number()))
	}
	d.clock(r)
	r.recent.decode(d.Decoder)
	return r
}

func (d *registerDecoder) clock(r *Register) {
	r.moment = moment{phase: phase(d.Number()), cycle: CycleKind(d.Number()), reviewing: d.Number()}
	r.lastCycle, r.nextSweep, r.pass.size, r.pass.repeats = int64(d.Number()), int64(d.Number()), int(d.Number()), int(d.Number())
	var hasCalled, hasLifted, hasClaimed, isClosingOut bool
	if d.Flags(&r.pass.begun, &r.pass.strict, &r.pass.putOff, &r.recording, &r.rolling, &hasCalled, &r.wasMadeUp, &hasLifted, &hasClaimed, &r.owesCycle,
		&r.keptForSeniors, &r.seniorsTried, &isClosingOut); isClosingOut {
		r.closingOut = d.Number()
	}
	if hasCalled {
		r.called = int64(d.Number())
	}
	if hasLifted {
		for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
			r.lifted.Put([2]uint64{d.Number(), d.Number()}, d.Number())
		}
	}
	if hasClaimed {
		for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
			r.claimedOn.Put([1]uint64{d.Number()}, instruction.Date(d.Number()))
		}
	}
	d.Words(r.pass.next[:])
	d.Words(r.admitted[:])
	d.Words(r.swept[:])
	d.Words(r.judged[:])
	r.noCallBefore = int64(d.Number())
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.funded = append(r.funded, d.Number()<<numberBits|d.Number())
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.repayments = append(r.repayments, slices.Clone(d.body(new(instruction.Instruction))))
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.notices.Add(notice{d.Number(), d.Number(), d.Number(), d.Number()})
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		var key stirredKey
		d.keyOfPosition(key[:])
		r.stirred.Add(key)
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		var key offerKey
		d.keyOfPosition(key[:])
		r.offers.Add(key)
	}
	if r.phase == running {
		r.run = d.run()
	}
	if r.phase >= phases || r.cycle >= cycleKinds {
		d.Fail("bad settlement clock")
	}
}

// keyOfPosition reads a key that ends with a position.
func (d *registerDecoder) keyOfPosition(key []uint64) {
	if d.Words(key); key[len(key)-1]>>state.AccountBits >= uint64(len(d.books)) {
		d.Fail("a position of no member")
	}
}

// body reads an instruction's body, and parses it. The decoder must be one of bytes that are in memory.
func (d *registerDecoder) body(into *instruction.Instruction) []byte {
	body := d.Borrow(d.Count(codec.BufferSize))
	if into.ParseValidBody(body) != nil {
		d.Fail("bad open instruction")
	}
	return body
}
