package watchdog

import (
	"errors"
	"time"
)

// firstAllowance is how long a ledger node may compute without answering or making a block final. The heaviest block
// takes a few seconds.
const firstAllowance = 20 * time.Second

// ErrLooping is why a ledger node is to be replaced although it is at work.
var ErrLooping = errors.New("it hangs: it has computed for far longer than any block takes, and has finished nothing")

// A LoopGuard finds a ledger node in an endless loop. It goes by processor time, which doesn't grow while a process is
// starved, stopped or waiting for its disk.
//
// It can't be sure, since a huge ledger may take long to import. So it serves all of a validator's ledger nodes in turn,
// and allows each twice as much as the one that it has had replaced. Work that has an end is then done in the end.
type LoopGuard struct {
	replaced int
	// headway and ran are as of the last look. computed is the processor time since the last answer or headway.
	headway       uint64
	ran, computed time.Duration
}

// Answered says that the ledger node owes no answer.
func (g *LoopGuard) Answered() { g.headway = 0 }

// Look takes the vitals of a ledger node that still owes its answer. headway is any number that changes with each final
// block, and is 0 while the ledger is being opened, which may take any time.
func (g *LoopGuard) Look(vitals Vitals, headway uint64) error {
	if headway == 0 || headway != g.headway {
		g.computed = 0
	} else {
		g.computed += min(max(vitals.Ran-g.ran, 0), Interval) // A loop takes one core, however many other work takes.
	}
	if g.headway, g.ran = headway, vitals.Ran; g.computed < firstAllowance<<g.replaced {
		return nil
	}
	g.replaced, g.headway = g.replaced+1, 0
	return ErrLooping
}
