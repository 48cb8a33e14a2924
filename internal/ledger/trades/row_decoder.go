package trades

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/hashqueue"
)

// A rowDecoder makes records of a checkpoint's rows, which is the largest part of a large ledger's start.
//
// It takes a few rows at a time, in two steps. The first parses their bodies, asks for their accounts' slots and queues their refs
// to be hashed side by side. The second then finds all of that ready, and builds each trade in the same place.
type rowDecoder struct {
	registerDecoder
	members *state.Members
	dates   dateCache
	// numbered is the highest number that a trade may have.
	numbered uint64

	begun        [rowsAtOnce]begunRow
	trade, other trade
}

// rowsAtOnce is enough for the accounts to arrive meanwhile, and keeps the parsed bodies in the nearest cache.
const rowsAtOnce = 8

// A loadingRow says where a trade's bytes are. Once those are decoded it has the trade, unless that has ended.
type loadingRow struct {
	number      uint64
	start, size int
	trade       *record
}

// A begunRow has been read as far as the end of its sides.
type begunRow struct {
	*loadingRow
	rest    codec.Decoder
	matched bool
	sides   [2]parsedSide
	// from and to are the first side's accounts.
	from, to state.Sought
}

type parsedSide struct {
	instruction.Instruction
	body   []byte
	digest hashqueue.Digest
	newest state.Ref
}

func newRowDecoder(members *state.Members, books []*state.Book, calendar genesis.Calendar, numbered uint64) *rowDecoder {
	return &rowDecoder{registerDecoder: registerDecoder{books: books}, members: members, dates: dateCache{calendar: calendar}, numbered: numbered}
}

func (d *rowDecoder) decode(rows []loadingRow, data []byte) error {
	hashes := hashqueue.New()
	defer hashes.Close()
	for len(rows) > 0 {
		count := 0
		for ; len(rows) > 0 && count < rowsAtOnce; rows = rows[1:] {
			if row := &rows[0]; row.size > 0 {
				if d.begin(&d.begun[count], row, data[row.start:][:row.size], hashes); d.Err != nil {
					return d.Err
				}
				count++
			}
		}
		hashes.Flush()
		for i := range d.begun[:count] {
			if d.end(&d.begun[i]); d.Finish() != nil {
				return d.Err
			}
		}
	}
	return nil
}

func (d *rowDecoder) begin(b *begunRow, row *loadingRow, data []byte, hashes *hashqueue.Queue) {
	b.loadingRow, b.rest, d.Decoder = row, codec.DecoderOf(data), &b.rest
	if row.number == 0 || row.number > d.numbered {
		d.Fail("an open trade has a number that was never given")
	}
	b.matched = d.Count(2) == 2
	d.parse(&b.sides[0], hashes)
	b.from.Aim(&b.sides[0].From, d.members, d.books)
	b.to.Aim(&b.sides[0].To, d.members, d.books)
	if b.matched {
		d.parse(&b.sides[1], hashes)
	}
}

func (d *rowDecoder) parse(side *parsedSide, hashes *hashqueue.Queue) {
	if side.body = d.body(&side.Instruction); d.Err == nil {
		side.QueueRefKey(hashes, &side.digest)
		d.place(&side.newest)
	}
}

func (d *rowDecoder) place(newest *state.Ref) {
	newest.Height, newest.Leaf = d.Number(), uint32(d.Number())
}

func (d *rowDecoder) end(b *begunRow) {
	t, last := &d.trade, &b.sides[0]
	d.Decoder = &b.rest
	switch in := &last.Instruction; {
	case isRequest(in.Kind):
		*t = tradeOfRequest(in, last.body, d.members)
		t.sides[0].Newest = *last.name()
	case changesSupply(in.Kind):
		*t = tradeOfSupply(in, last.body, d.members, d.party(new(cmp.Or(in.From, in.To))))
		t.sides[0].Newest = *last.name()
	default:
		from, to := d.found(b.from.Find()), d.found(b.to.Find())
		*t = trade{}
		t.fillAssets(in)
		if d.fill(t, last, from, to); b.matched {
			last = &b.sides[1]
			d.join(t, &b.sides, from, to)
		} else {
			t.optional.fill(&in.Schedule.Matching)
		}
	}
	t.number = b.number
	d.progress(t)
	if decodeExtras(d.Decoder, t, &last.Instruction); t.cancelling != 0 {
		body := d.body(&last.Instruction)
		sender, _ := d.members.Index(last.By)
		t.request = new(state.NewOpenInstruction(&last.Instruction, body, sender))
		d.place(&t.request.Newest)
	}
	if t.total.Quantity > t.whole.Quantity || t.total.Amount > t.whole.Amount {
		d.Fail("more of a trade has settled than there is")
	}
	if d.Err == nil && (int(t.sellersCash) > d.books[t.seller.Member].Accounts.Size() || int(t.buyersCash) > d.books[t.buyer.Member].Accounts.Size()) {
		d.Fail("a cash account is not open")
	}
	if t.lapse = t.giveUp; t.hasLastDay() {
		t.lapse = min(t.giveUp, d.dates.endOf(t.day, t.daysOpen()))
	}
	t.pack()
	b.trade = t.record
}

func (s *parsedSide) name() *state.Ref {
	s.newest.Key = instruction.RefKey(s.digest[:])
	return &s.newest
}

func (d *rowDecoder) fill(t *trade, side *parsedSide, from, to state.Party) {
	in := &side.Instruction
	t.fillTerms(in, side.body, side.name(), from, to)
	if t.addTaker(in, d.members); in.Lock != nil && in.Kind.Receives() {
		t.setLock(in, t.seller)
	} else if in.Lock != nil {
		t.setLock(in, d.party(new(in.From.Locked())))
	}
}

// join adds the receiver's side to the deliverer's, whose accounts it is given.
func (d *rowDecoder) join(t *trade, sides *[2]parsedSide, from, to state.Party) {
	side := &sides[1]
	if t.kind.Receives() || !side.Kind.Receives() {
		d.Fail("a matched trade lacks a side")
	}
	if side.From != sides[0].From || side.To != sides[0].To {
		from, to = d.party(&side.From), d.party(&side.To)
	}
	d.other = trade{}
	d.fill(&d.other, side, from, to)
	t.join(&d.other)
}

func (d *rowDecoder) party(account *instruction.Account) state.Party {
	var sought state.Sought
	sought.Aim(account, d.members, d.books)
	return d.found(sought.Find())
}

func (d *rowDecoder) found(party state.Party, isOpen bool) state.Party {
	if !isOpen {
		d.Fail("an open trade names an account that is not open")
	}
	return party
}

// progress reads what encodeTrade has written between the sides and the extras.
func (d *rowDecoder) progress(t *trade) {
	var n [15]uint64
	d.Words(n[:])
	t.step, t.day, t.need, t.total = instruction.Outcome(n[0]), int32(n[1]), n[2], instruction.Movement{Quantity: n[3], Amount: n[4]}
	t.revocations, t.held, t.cancelling = [2]uint32{uint32(n[5]), uint32(n[6])}, instruction.Sides(n[7]), instruction.Sides(n[8])
	t.lacking, t.wakes, t.deferredTo, t.misses, t.rests = instruction.Outcome(n[9]), int64(n[10]), int64(n[11]), uint8(n[12]), uint8(n[13])
	const fresh, borrowed, isObstructed, priorityShift = 1, 2, 4, 3
	flags := n[14]
	if t.fresh, t.borrowed = flags&fresh != 0, flags&borrowed != 0; flags&isObstructed != 0 {
		t.obstruction = obstruction(d.Number())
	}
	t.groupsPriority = min(instruction.Priority(flags>>priorityShift&3), instruction.Top)
	if size := d.Count(maxMarksSize); size%markEntrySize != 0 {
		d.Fail("bad marks")
	} else if size > 0 {
		t.setMarks(marks(d.Borrow(size)))
	}
	d.Words(n[:4])
	t.due, t.cutOff, t.shown, t.since = t.askedDue+int64(n[0]), int64(n[1]), instruction.Outcome(n[2]), int64(n[3])
}

// A dateCache remembers when trades lapse. Millions of them have a few dates, and to count business days in a zone takes long.
type dateCache struct {
	calendar genesis.Calendar
	known    [64]knownEnd
}

// A knownEnd is unused if its days are zero.
type knownEnd struct {
	day  int32
	days int
	end  int64
}

// endOf is endOfBusinessDays.
func (c *dateCache) endOf(day int32, days int) int64 {
	known := &c.known[(uint(day)+uint(days))%uint(len(c.known))]
	if known.day != day || known.days != days {
		*known = knownEnd{day, days, endOfBusinessDays(&c.calendar, instruction.Date(day), days)}
	}
	return known.end
}
