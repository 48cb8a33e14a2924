package ledger

import (
	"runtime"

	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A transfer misses the processor's cache about a dozen times, which would take longer than all its work. So each
// instruction is parsed, and its accounts are found, at least a stride ahead of its turn. It then takes two steps that ask
// for the memory that it will need: see state/prefetch.go. That arrives while the instructions before it are executed.

const (
	// stepsApart is how many instructions are executed between two steps of one.
	stepsApart = 3
	// With cores to spare, one of them prepares a large block, a lot at a time, and stays at most lotsAhead ahead.
	lot, lotsAhead = 512, 4
	coresToSpare   = 4
)

// A lookahead is a ring of the instructions in hand.
type lookahead struct {
	ring   []state.Prepared
	bodies [][]byte
	valid  bool
	finder state.Finder
	// ready has a token for each lot that the other core has prepared, and free for each that it may. Both are nil without one.
	ready, free chan struct{}
}

func (x *execution) lookAhead() *lookahead {
	l, size := &lookahead{bodies: x.block.Bodies, valid: x.block.Valid, finder: x.Finder()}, 2*state.Stride
	if x.block.Beside != nil && len(l.bodies) > lot*lotsAhead && runtime.NumCPU() >= coresToSpare {
		size, l.ready, l.free = lot*lotsAhead, make(chan struct{}, lotsAhead), make(chan struct{}, len(l.bodies)/lot+1)
	}
	if len(x.ledger.prepared) < size {
		x.ledger.prepared = make([]state.Prepared, size)
	}
	if l.ring = x.ledger.prepared[:size]; l.ready != nil {
		x.block.Beside(l.prepareAll)
	}
	return l
}

func (l *lookahead) has(index int) bool           { return uint(index) < uint(len(l.bodies)) }
func (l *lookahead) at(index int) *state.Prepared { return &l.ring[index&(len(l.ring)-1)] }

// prepare fills the stride that begins at an index.
func (l *lookahead) prepare(first int) {
	end := min(first+state.Stride, len(l.bodies))
	window := l.ring[first%len(l.ring):][:end-first]
	for _, body := range l.bodies[end:min(end+state.Stride, len(l.bodies))] {
		prefetch.Slice(body)
	}
	state.Prepare(window, l.bodies[first:], l.valid)
	l.finder.Guess(window)
}

func (l *lookahead) prepareAll() {
	for first := 0; l.has(first); first += state.Stride {
		if first%lot == 0 && first >= len(l.ring) {
			<-l.free
		}
		l.prepare(first)
		if next := first + state.Stride; next%lot == 0 || !l.has(next) {
			l.ready <- struct{}{}
		}
	}
}

// await returns once the stride that begins at an index is prepared. All but the stride before it must have been executed.
func (l *lookahead) await(first int) {
	switch {
	case l.ready == nil:
		l.prepare(first)
	case first%lot == 0:
		<-l.ready
	case first%lot == state.Stride && first > lot:
		l.free <- struct{}{}
	}
}

// executeAll executes a block's instructions.
func (x *execution) executeAll() {
	ahead := x.lookAhead()
	for i := -state.Stride; i < len(ahead.bodies); i++ {
		if next := i + state.Stride; next%state.Stride == 0 && ahead.has(next) {
			ahead.await(next)
			x.showLeaves()
			x.ledger.errands.run()
		}
		if next := i + 3*stepsApart; ahead.ready != nil && ahead.has(next) { // The other core's cache has it.
			prefetch.Whole(ahead.at(next))
			prefetch.Slice(ahead.bodies[next])
		}
		if p := ahead.at(i + 2*stepsApart); ahead.has(i + 2*stepsApart) {
			prefetch.Slice(p.Signatures)
			x.trading.Resolve(p)
			x.refs.Prefetch(p.Name())
		}
		if ahead.has(i + stepsApart) {
			x.trading.Reach(ahead.at(i + stepsApart))
		}
		if ahead.has(i) {
			x.execute(ahead.at(i), i)
		}
	}
}
