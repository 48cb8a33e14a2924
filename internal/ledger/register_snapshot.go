package ledger

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A snapshot has the register's trades and cursors, and none of its indexes. It has
// nothing of a trade that can be read from the instructions' bodies.

func (e encoder) register(r *register) {
	e.numbers(r.numbered, r.examined, uint64(r.lastCycle), uint64(r.nextSweep),
		uint64(r.retryTurn), uint64(r.timetableTurn), uint64(r.sweepTurn), uint64(r.revocationTurn), uint64(r.roundBegan), r.roundsLeft)
	e.Write(wire.AppendBool(e.AvailableBuffer(), r.changedSinceSweep))
	e.number(len(r.shares))
	for _, s := range r.shares {
		e.numbers(uint64(s.unswept), uint64(s.revocations), s.revoking, uint64(s.swept.priority), uint64(s.swept.day), s.swept.need, s.swept.number)
		e.positionKey(s.swept.lacks)
	}
	e.number(r.credited.size)
	for words := range r.credited.all() {
		e.positionKey(words.key())
	}
	e.number(r.byNumber.size)
	for _, t := range r.byNumber.all() {
		e.trade(t)
	}
}

func (e encoder) positionKey(key positionKey) { e.numbers(uint64(key.member), key.account, key.asset) }

func (e encoder) trade(t *trade) {
	e.number(len(t.instructions()))
	for i := range t.instructions() {
		e.openInstruction(&t.sides[i])
	}
	e.numbers(t.number, uint64(t.step), uint64(t.day), t.need, t.total.Quantity, t.total.Amount,
		uint64(t.revocations[0]), uint64(t.revocations[1]), uint64(t.held), uint64(t.cancelling), t.postponed.times, uint64(t.postponed.last), uint64(t.postponed.found))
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
	r.numbered, r.examined, r.lastCycle, r.nextSweep = d.number(), d.number(), int64(d.number()), int64(d.number())
	r.retryTurn, r.timetableTurn, r.sweepTurn, r.revocationTurn = uint32(d.number()), uint32(d.number()), uint32(d.number()), uint32(d.number())
	r.roundBegan, r.roundsLeft = int64(d.number()), d.number()
	r.changedSinceSweep = d.take(1)[0] != 0
	r.shares = make([]share, d.count(len(d.books)))
	for i := range r.shares {
		r.shares[i] = share{unswept: int(d.number()), revocations: uint32(d.number()), revoking: d.number(),
			swept: shortEntry{priority: instruction.Priority(d.number()), day: instruction.Date(d.number()), need: d.number(), number: d.number(), lacks: d.positionKey()}}
	}
	for count := d.count(unlimited); count > 0 && d.err == nil; count-- {
		r.credited.add(d.positionKey().words())
	}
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

func (d *registerDecoder) positionKey() positionKey {
	member, account := d.number(), d.number()
	if member >= uint64(len(d.books)) || account > maxAccounts {
		d.fail("a position of no account")
	}
	return positionKey{party{uint32(member), account}, d.number()}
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
	t.postponed = postponement{d.number(), int64(d.number()), finding(d.number())}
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
