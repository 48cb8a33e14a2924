package state

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
)

// Stride is how many instructions are prepared together. Execution mostly waits
// for memory, so we load what a whole stride needs before executing any of it, and
// the cache misses overlap.
const Stride = 32

// Prepared is an instruction with all that can be worked out before its turn.
type Prepared struct {
	instruction.Instruction
	Malformed          bool
	OwnKey             instruction.RefKey
	Bond, Cash         uint64 // asset codes
	FromGuess, ToGuess guess
}

func Prepare(window []Prepared, bodies [][]byte) {
	for i := range window {
		p := &window[i]
		p.Malformed = p.ParseBody(bodies[i]) != nil
		p.OwnKey, p.Bond, p.Cash = p.RefKey(), AssetCode(p.ISIN), AssetCode(p.Currency)
	}
}

func (p *Prepared) Name() refs.Name { return refs.Name{Sender: p.Sender(), Ref: p.Ref, Key: p.OwnKey} }
