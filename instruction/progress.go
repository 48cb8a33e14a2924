package instruction

import (
	"cmp"
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Movement is a quantity of securities and an amount of cash.
type Movement struct{ Quantity, Amount uint64 }

// Sides is a set of the two sides of a trade.
type Sides uint8

const (
	// FromSide is the member of the From account: the deliverer, or the payer of cash alone.
	FromSide Sides = 1 << iota
	// ToSide is the member of the To account.
	ToSide
	// BothSides is the two together.
	BothSides = FromSide | ToSide
)

func (s Sides) String() string { return [...]string{"neither", "from", "to", "both"}[s&BothSides] }

// Progress is what a leaf of a block's outcome tree says about a trade, in addition to its outcome. Most
// other kinds have at most a Clock.
type Progress struct {
	// Moved is what this very leaf settled, and Total all that the trade has settled so far, Moved included. If the two
	// sides gave different amounts of cash, these figures go by the seller's.
	Moved, Total Movement
	// Held are the sides that have the trade on hold. Cancelling is the side that has asked to cancel it.
	Held, Cancelling Sides
	// Netted says that the trade settled together with others, as a set whose leaves follow each other. Each position
	// had to cover only its net change over the whole set, so a balance worked out part of the way through the set
	// never existed.
	Netted bool
	// Closing says that the outcome is about a repo's closing leg, in which the securities go from To back to From.
	Closing bool
	// FromCash and ToCash name the account of From's or To's member in which the cash moved, if that is another account.
	FromCash, ToCash string
	// Clock is the time of the settlement clock, in Unix milliseconds, if the clock brought the outcome about. It is
	// earlier than the block's time while the clock works off a backlog. It is zero if an instruction brought the outcome
	// about, which then counts as of its block's time.
	Clock int64
}

// SaysMoreThanClock reports whether anything but the Clock is set.
func (p Progress) SaysMoreThanClock() bool { return p != Progress{Clock: p.Clock} }

func (k Kind) hasProgress() bool {
	return k.IsTrade() || k.IsPayout() || k.IsProceeds() || k == Sweep || k == Total
}

// AsOf returns the time as of which an outcome counts, given the time of its block.
func (p Progress) AsOf(blockTime int64) int64 { return cmp.Or(p.Clock, blockTime) }

// MaxProgressSize bounds the encoding of a Progress.
const MaxProgressSize = 1 + 5*binary.MaxVarintLen64 + 2*(1+MaxAccountIDLength)

const nettedBit, clockBit, closingBit, cashBit = 1 << 4, 1 << 5, 1 << 6, 1 << 7

// Append appends nothing for the zero Progress.
func (p *Progress) Append(b []byte) []byte {
	if *p == (Progress{}) {
		return b
	}
	namesCash := p.FromCash != "" || p.ToCash != ""
	b = append(b, byte(p.Held|p.Cancelling<<2)|bitIf(p.Netted, nettedBit)|bitIf(p.Clock != 0, clockBit)|bitIf(p.Closing, closingBit)|bitIf(namesCash, cashBit))
	for _, number := range [...]uint64{p.Moved.Quantity, p.Moved.Amount, p.Total.Quantity, p.Total.Amount} {
		b = binary.AppendUvarint(b, number)
	}
	if p.Clock != 0 {
		b = binary.AppendUvarint(b, uint64(p.Clock))
	}
	if namesCash {
		b = wire.AppendBytes(wire.AppendBytes(b, p.FromCash), p.ToCash)
	}
	return b
}

// ReadProgress reads what Progress.Append wrote, which must be all that is left.
func ReadProgress(r *wire.Reader) Progress {
	if r.Remaining() == 0 {
		return Progress{}
	}
	bits := r.Byte()
	p := Progress{Held: Sides(bits) & BothSides, Cancelling: Sides(bits>>2) & BothSides, Netted: bits&nettedBit != 0, Closing: bits&closingBit != 0}
	p.Moved, p.Total = Movement{r.Uvarint(), r.Uvarint()}, Movement{r.Uvarint(), r.Uvarint()}
	if bits&clockBit != 0 {
		if p.Clock = int64(r.Uvarint()); p.Clock <= 0 {
			r.Fail("bad time of the settlement clock")
		}
	}
	if bits&cashBit != 0 {
		p.FromCash, p.ToCash = string(r.Bytes(MaxAccountIDLength)), string(r.Bytes(MaxAccountIDLength))
		if cmp.Or(CheckAccountID(cmp.Or(p.FromCash, p.ToCash)), CheckAccountID(cmp.Or(p.ToCash, p.FromCash))) != nil {
			r.Fail("bad cash account")
		}
	}
	if p == (Progress{}) {
		r.Fail("bad progress")
	}
	return p
}
