package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A snapshot has the register's trades and cursors, and none of its indexes. It has
// nothing of a trade that can be read from the instructions' bodies.

func (e encoder) register(r *register) {
	e.numbers(r.numbered, uint64(r.revocationTurn), uint64(len(r.shares)))
	for _, s := range r.shares {
		e.numbers(uint64(s.revocations), s.revoking, uint64(s.misses), uint64(s.places))
	}
	e.clock(r)
	e.number(r.byNumber.size)
	for _, t := range r.byNumber.all() {
		e.trade(t)
	}
}

func (e encoder) clock(r *register) {
	e.numbers(uint64(r.clock), uint64(r.phase), uint64(r.cycle), uint64(r.lastCycle), uint64(r.nextSweep))
	e.numbers(uint64(r.pass.size), uint64(r.pass.repeats), packFlags(r.pass.begun, r.pass.strict, r.pass.putOff))
	e.numbers(slices.Concat(r.pass.next[:], r.admitted[:], r.swept[:])...)
	e.number(r.stirred.size)
	for key := range r.stirred.all() {
		e.numbers(key[:]...)
	}
	e.number(r.offers.size)
	for key := range r.offers.all() {
		e.numbers(key[:]...)
	}
}

func packFlags(flags ...bool) (packed uint64) {
	for i, set := range flags {
		if set {
			packed |= 1 << i
		}
	}
	return packed
}

func (d *decoder) flags(into ...*bool) {
	packed := d.number()
	for i, flag := range into {
		*flag = packed>>i&1 != 0
	}
}

func (d *decoder) words(into []uint64) {
	for i := range into {
		into[i] = d.number()
	}
}

func (e encoder) trade(t *trade) {
	e.number(len(t.instructions()))
	for i := range t.instructions() {
		e.openInstruction(&t.sides[i])
	}
	e.numbers(t.number, uint64(t.step), uint64(t.day), t.need, t.total.Quantity, t.total.Amount,
		uint64(t.revocations[0]), uint64(t.revocations[1]), uint64(t.held), uint64(t.cancelling),
		uint64(t.lacking), uint64(t.wakes), uint64(t.deferredTo), uint64(t.misses), uint64(t.rests), packFlags(t.fresh, t.borrowed))
	if t.request != nil {
		e.openInstruction(t.request)
	}
}

func (e encoder) openInstruction(open *openInstruction) {
	e.Write(wire.AppendBytes(e.AvailableBuffer(), open.body))
	e.numbers(open.newest.Height, uint64(open.newest.Leaf))
}

// A registerDecoder reads the register, once it has the members and their accounts.
type registerDecoder struct {
	*decoder
	members  *members
	books    []*book
	calendar genesis.Calendar
	in       instruction.Instruction
}

func (d *registerDecoder) register() *register {
	r := newRegister()
	r.numbered, r.revocationTurn = d.number(), uint32(d.number())
	r.shares = make([]share, d.count(len(d.books)))
	for i := range r.shares {
		r.shares[i] = share{revocations: uint32(d.number()), revoking: d.number(), misses: int(d.number()), places: int(d.number())}
	}
	d.clock(r)
	var last uint64
	for count := d.count(unlimited); count > 0; count-- {
		t := d.trade()
		if d.err != nil || t.number <= last || t.number > r.numbered {
			d.fail("bad open trade")
			break
		}
		r.replace(nil, t)
		last = t.number
	}
	return r
}

func (d *registerDecoder) clock(r *register) {
	r.moment = moment{clock: int64(d.number()), phase: phase(d.number()), cycle: cycleKind(d.number())}
	r.lastCycle, r.nextSweep, r.pass.size, r.pass.repeats = int64(d.number()), int64(d.number()), int(d.number()), int(d.number())
	d.flags(&r.pass.begun, &r.pass.strict, &r.pass.putOff)
	d.words(r.pass.next[:])
	d.words(r.admitted[:])
	d.words(r.swept[:])
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		var key stirredKey
		d.keyOfPosition(key[:])
		r.stirred.add(key)
	}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		var key offerKey
		d.keyOfPosition(key[:])
		r.offers.add(key)
	}
	if r.phase >= phases || r.cycle >= cycleKinds {
		d.fail("bad settlement clock")
	}
}

// keyOfPosition reads a key that ends with a position.
func (d *registerDecoder) keyOfPosition(key []uint64) {
	if d.words(key); key[len(key)-1]>>accountBits >= uint64(len(d.books)) {
		d.fail("a position of no member")
	}
}

func (d *registerDecoder) trade() *trade {
	sides := d.count(2)
	t := d.side()
	if sides == 2 {
		t = joined(&t, new(d.side()))
	}
	t.number, t.step = d.number(), instruction.Outcome(d.number())
	day := instruction.Date(d.number())
	t.need, t.total = d.number(), instruction.Movement{Quantity: d.number(), Amount: d.number()}
	t.revocations = [2]uint32{uint32(d.number()), uint32(d.number())}
	t.held, t.cancelling = instruction.Sides(d.number()), instruction.Sides(d.number())
	t.lacking, t.wakes, t.deferredTo = instruction.Outcome(d.number()), int64(d.number()), int64(d.number())
	t.misses, t.rests = uint8(d.number()), uint8(d.number())
	d.flags(&t.fresh, &t.borrowed)
	if t.cancelling != 0 {
		body := d.body()
		sender, _ := d.members.index(d.in.By)
		t.request = new(newOpenInstruction(&d.in, body, sender))
		d.place(t.request)
	}
	if t.total.Quantity > t.whole.Quantity || t.total.Amount > t.whole.Amount {
		d.fail("more of a trade has settled than there is")
	}
	t.setDay(day, d.calendar)
	return &t
}

// body reads an instruction's body, and parses it into d.in.
func (d *registerDecoder) body() []byte {
	body := d.take(d.count(bufferSize))
	if d.in.ParseBody(body) != nil {
		d.fail("bad open instruction")
	}
	return body
}

func (d *registerDecoder) side() trade {
	body := d.body()
	t := tradeOf(&d.in, body, nameOf(&d.in), d.party(d.in.From), d.party(d.in.To), d.calendar)
	d.place(&t.sides[0])
	return t
}

func (d *registerDecoder) place(open *openInstruction) {
	open.newest.Height, open.newest.Leaf = d.number(), uint32(d.number())
}

func (d *registerDecoder) party(account instruction.Account) party {
	if member, known := d.members.index(account.Member); known {
		if number, open := d.books[member].accounts.find(account.ID); open {
			return party{member, number}
		}
	}
	d.fail("an open trade names an account that is not open")
	return party{}
}
