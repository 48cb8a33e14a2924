package trades

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
)

// A checkpoint has the register's cursors, a row for each trade, and none of the indexes. It has
// nothing of a trade that can be read from the instructions' bodies, but its accounts' numbers: each would be a cache miss to find.

// Encode writes all of the register but its trades.
func Encode(e codec.Encoder, r *Register) {
	e.Numbers(r.numbered, uint64(r.revocationTurn), uint64(len(r.shares)))
	for _, s := range r.shares {
		e.Numbers(uint64(s.revocations), s.revoking, uint64(s.misses), uint64(s.places))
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
	return rowlog.TreeFrom(&r.byNumber, number, recordEncoder())
}

// Changed yields the rows that differ from an earlier version's.
func (r *Register) Changed(since *Register) rowlog.Rows {
	return rowlog.TreeChanges(&since.byNumber, &r.byNumber, recordEncoder())
}

func recordEncoder() func(codec.Encoder, record) {
	var room trade
	return func(e codec.Encoder, r record) { encodeTrade(e, r.in(&room)) }
}

func encodeClock(e codec.Encoder, r *Register) {
	e.Numbers(uint64(r.phase), uint64(r.cycle), r.reviewing, uint64(r.lastCycle), uint64(r.nextSweep))
	e.Numbers(uint64(r.pass.size), uint64(r.pass.repeats), codec.PackFlags(r.pass.begun, r.pass.strict, r.pass.putOff, r.recording, r.rolling))
	e.Numbers(slices.Concat(r.pass.next[:], r.admitted[:], r.swept[:], r.judged[:])...)
	e.Numbers(uint64(r.noCallBefore), uint64(r.night), uint64(len(r.funded)))
	for _, entry := range r.funded {
		e.Numbers(entry>>numberBits, entry%(1<<numberBits))
	}
	e.Number(len(r.ofSmall))
	e.Numbers(r.ofSmall...)
	e.Number(r.overtaken.Len())
	for key, count := range r.overtaken.All() {
		e.Numbers(key[0], key[1], uint64(count))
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
}

func encodeTrade(e codec.Encoder, t *trade) {
	e.Number(len(t.instructions()))
	for i := range t.instructions() {
		encodeOpenInstruction(e, &t.sides[i])
	}
	e.Numbers(uint64(t.step), uint64(t.day), t.need, t.total.Quantity, t.total.Amount,
		uint64(t.revocations[0]), uint64(t.revocations[1]), uint64(t.held), uint64(t.cancelling),
		uint64(t.lacking), uint64(t.wakes), uint64(t.deferredTo), uint64(t.misses), uint64(t.rests),
		uint64(t.due-t.askedDue), uint64(t.cutOff), uint64(t.shown), uint64(t.since), t.seller.Account, t.buyer.Account, codec.PackFlags(t.fresh, t.borrowed))
	e.Sized([]byte(t.extra().marks))
	encodeExtras(e, t)
	if t.request != nil {
		encodeOpenInstruction(e, t.request)
	}
}

func encodeOpenInstruction(e codec.Encoder, open *state.OpenInstruction) {
	e.Sized(open.Body)
	e.Numbers(open.Newest.Height, uint64(open.Newest.Leaf))
}

// A registerDecoder reads the register, once it has the members and their accounts.
type registerDecoder struct {
	*codec.Decoder
	members  *state.Members
	books    []*state.Book
	calendar genesis.Calendar
	in       instruction.Instruction
	hashes   *hashqueue.Queue
}

// Decode reads what Encode has written. The register has an earlier version's trades, and can't be used until Load has
// brought those up to date, and Index or Follow has been called.
func Decode(d *codec.Decoder, earlier *Register, books []*state.Book) *Register {
	r := (&registerDecoder{Decoder: d, books: books}).register()
	r.byNumber = earlier.byNumber.Fork()
	return r
}

func (d *registerDecoder) register() *Register {
	r := NewRegister()
	r.numbered, r.revocationTurn = d.Number(), uint32(d.Number())
	r.shares = make([]share, d.Count(len(d.books)))
	for i := range r.shares {
		r.shares[i] = share{revocations: uint32(d.Number()), revoking: d.Number(), misses: int(d.Number()), places: int(d.Number())}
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
	d.Flags(&r.pass.begun, &r.pass.strict, &r.pass.putOff, &r.recording, &r.rolling)
	d.Words(r.pass.next[:])
	d.Words(r.admitted[:])
	d.Words(r.swept[:])
	d.Words(r.judged[:])
	r.noCallBefore, r.night = int64(d.Number()), int64(d.Number())
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.funded = append(r.funded, d.member()<<numberBits|d.Number()%(1<<numberBits))
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.ofSmall = append(r.ofSmall, d.Number())
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.overtaken.Put([2]uint64{d.Number(), d.member()}, int(d.Number()))
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.repayments = append(r.repayments, slices.Clone(d.body()))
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
	if r.phase >= phases || r.cycle >= cycleKinds {
		d.Fail("bad settlement clock")
	}
}

func (d *registerDecoder) member() uint64 {
	index := d.Number()
	if index >= uint64(len(d.books)) {
		d.Fail("a trade of no member")
	}
	return index
}

// keyOfPosition reads a key that ends with a position.
func (d *registerDecoder) keyOfPosition(key []uint64) {
	if d.Words(key); key[len(key)-1]>>state.AccountBits >= uint64(len(d.books)) {
		d.Fail("a position of no member")
	}
}

// trade reads a trade, but for the keys of its sides' refs. Those are the starts of the digests, once the hashes are flushed. It only
// borrows the sides' bodies.
func (d *registerDecoder) trade(t *trade, number uint64, digests *[2]hashqueue.Digest) {
	sides := d.Count(2)
	if d.side(t, &digests[0]); sides == 2 {
		var second trade
		d.side(&second, &digests[1])
		*t = joined(t, &second)
	}
	var n [20]uint64
	d.Words(n[:])
	t.number, t.step, t.day, t.need = number, instruction.Outcome(n[0]), int32(n[1]), n[2]
	t.total, t.revocations = instruction.Movement{Quantity: n[3], Amount: n[4]}, [2]uint32{uint32(n[5]), uint32(n[6])}
	t.held, t.cancelling, t.lacking = instruction.Sides(n[7]), instruction.Sides(n[8]), instruction.Outcome(n[9])
	t.wakes, t.deferredTo, t.misses, t.rests = int64(n[10]), int64(n[11]), uint8(n[12]), uint8(n[13])
	t.due, t.cutOff, t.shown, t.since = t.askedDue+int64(n[14]), int64(n[15]), instruction.Outcome(n[16]), int64(n[17])
	d.Flags(&t.fresh, &t.borrowed)
	if t.setMarks(marks(d.Borrow(d.Count(maxMarksSize)))); len(t.extra().marks)%markEntrySize != 0 {
		d.Fail("bad marks")
	}
	decodeExtras(d, t)
	t.seller.Account, t.buyer.Account = n[18], n[19] // A closing leg has been turned round by now.
	if t.cancelling != 0 {
		body := d.body()
		sender, _ := d.members.Index(d.in.By)
		t.request = new(state.NewOpenInstruction(&d.in, body, sender))
		d.place(t.request)
	}
	if t.total.Quantity > t.whole.Quantity || t.total.Amount > t.whole.Amount {
		d.Fail("more of a trade has settled than there is")
	}
	if d.Err == nil && !isRequest(t.kind) && !(d.isOpen(t.seller, t.sellersCash) && d.isOpen(t.buyer, t.buyersCash)) {
		d.Fail("an open trade names an account that is not open")
	}
	t.setLapse(d.calendar)
}

func (d *registerDecoder) isOpen(party state.Party, cash state.CashAccount) bool {
	accounts := uint64(d.books[party.Member].Accounts.Size())
	return party.Account < accounts && uint64(cash) <= accounts
}

// body borrows an instruction's body, and parses it into d.in.
func (d *registerDecoder) body() []byte {
	body := d.Borrow(d.Count(codec.BufferSize))
	if d.in.ParseValidBody(body) != nil {
		d.Fail("bad open instruction")
	}
	return body
}

func (d *registerDecoder) side(t *trade, digest *hashqueue.Digest) {
	if body := d.body(); isRequest(d.in.Kind) {
		*t = tradeOfRequest(&d.in, body, d.members)
	} else {
		*t = tradeOf(&d.in, body, state.Ref{}, d.party(d.in.From), d.party(d.in.To), d.calendar)
		t.addTaker(&d.in, d.members)
	}
	d.in.QueueRefKey(d.hashes, digest)
	d.place(&t.sides[0])
}

func (d *registerDecoder) place(open *state.OpenInstruction) {
	open.Newest.Height, open.Newest.Leaf = d.Number(), uint32(d.Number())
}

// party leaves the account's number out.
func (d *registerDecoder) party(account instruction.Account) state.Party {
	member, known := d.members.Index(account.Member)
	if !known {
		d.Fail("a trade of no member")
	}
	return state.Party{Member: member}
}
