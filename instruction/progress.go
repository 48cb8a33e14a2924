package instruction

import (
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

// Progress is what a leaf says of a trade beyond its outcome. It is zero for an
// instruction that is neither one-sided nor scheduled.
type Progress struct {
	// Moved is what this very leaf settled, and Total all that the trade has settled
	// so far, Moved included. The cash is out of the seller's amount.
	Moved, Total Movement
	// Held are the sides that have it on hold, and Cancelling the one that has asked to cancel it.
	Held, Cancelling Sides
	// Netted says that it settled in a set of trades, whose leaves follow each other. Only
	// the set's net changes were covered, and no position stood anywhere in between.
	Netted bool
}

// MaxProgressSize bounds the encoding of a Progress.
const MaxProgressSize = 1 + 4*binary.MaxVarintLen64

const nettedBit = 1 << 4

// Append appends nothing for the zero Progress.
func (p *Progress) Append(b []byte) []byte {
	if *p == (Progress{}) {
		return b
	}
	b = append(b, byte(p.Held|p.Cancelling<<2)|bitIf(p.Netted, nettedBit))
	for _, number := range [...]uint64{p.Moved.Quantity, p.Moved.Amount, p.Total.Quantity, p.Total.Amount} {
		b = binary.AppendUvarint(b, number)
	}
	return b
}

// ReadProgress reads what Progress.Append wrote, which must be all that is left.
func ReadProgress(r *wire.Reader) Progress {
	if r.Remaining() == 0 {
		return Progress{}
	}
	bits := r.Byte()
	p := Progress{Held: Sides(bits) & BothSides, Cancelling: Sides(bits>>2) & BothSides, Netted: bits&nettedBit != 0}
	p.Moved, p.Total = Movement{r.Uvarint(), r.Uvarint()}, Movement{r.Uvarint(), r.Uvarint()}
	if bits >= 2*nettedBit || p == (Progress{}) {
		r.Fail("bad progress")
	}
	return p
}

// Moved returns what a leaf of this instruction moved. Both sides of a matched trade
// have a leaf, and the two speak of one movement.
func (in *Instruction) Moved(outcome Outcome, progress Progress) Movement {
	if outcome == Settled && progress == (Progress{}) && !in.Kind.IsPayout() {
		return Movement{in.Quantity, in.Amount}
	}
	return progress.Moved
}
