package state

import (
	"iter"
	"slices"
)

// Receipts wait for a block to be executed, which only one core can do. But parsing its instructions and hashing their
// refs needs no state, and is a sixth of that work. So for a large block another core does it, a few lots ahead.
const (
	// LotSize is how many instructions are handed over at once. It is a multiple of Stride.
	LotSize   = 512
	lotsAhead = 4
)

// A Preparer has the memory for the instructions in hand. The zero value is ready for use.
type Preparer struct{ lots [lotsAhead][]Prepared }

// Lots yields the index of each lot's first instruction, and the lot, whose memory is used again. beside may be nil.
func (p *Preparer) Lots(bodies [][]byte, beside func(work func())) iter.Seq2[int, []Prepared] {
	return func(yield func(int, []Prepared) bool) {
		if len(bodies) <= LotSize || beside == nil {
			for first := 0; first < len(bodies) && yield(first, p.prepare(0, bodies[first:])); first += LotSize {
			}
			return
		}
		ready := make(chan []Prepared, lotsAhead-2) // One more is being filled, and one executed.
		beside(func() {
			defer close(ready)
			for first := 0; first < len(bodies); first += LotSize {
				ready <- p.prepare(first/LotSize%lotsAhead, bodies[first:])
			}
		})
		first, isWanted := 0, true
		for lot := range ready {
			isWanted, first = isWanted && yield(first, lot), first+LotSize
		}
	}
}

func (p *Preparer) prepare(lot int, bodies [][]byte) []Prepared {
	bodies = bodies[:min(len(bodies), LotSize)]
	p.lots[lot] = slices.Grow(p.lots[lot][:0], len(bodies))[:len(bodies)]
	Prepare(p.lots[lot], bodies)
	return p.lots[lot]
}
