package ledger

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A transfer misses the processor's cache about a dozen times, which would take longer than all its work. So each
// instruction is parsed a stride ahead of its turn, and then takes three steps that ask for the memory that it will
// need: see state/prefetch.go. That memory arrives while the instructions before it are executed.

// stepsApart is how many instructions are executed between two steps of one.
const stepsApart = 2

// A lookahead has the instructions in hand: the stride that is being executed, and the next.
type lookahead [2 * state.Stride]state.Prepared

func (l *lookahead) at(index int) *state.Prepared { return &l[uint(index)%uint(len(l))] }

// executeAll executes a block's instructions.
func (x *execution) executeAll() {
	ahead, bodies := &x.ledger.ahead, x.block.Bodies
	has := func(index int) bool { return uint(index) < uint(len(bodies)) }
	for i := -state.Stride; i < len(bodies); i++ {
		if next := i + state.Stride; next%state.Stride == 0 && has(next) {
			if x.block.HasLost != nil && x.block.HasLost() { // The block ends here, and gives the clock no time.
				bodies, x.Budget, x.isStopped = bodies[:next], state.BudgetOf(0, true), true
			}
			state.Prepare(ahead[next%len(ahead):][:min(state.Stride, len(bodies)-next)], bodies[next:], x.block.Valid)
			x.showLeaves()
			x.ledger.errands.run()
		}
		if has(i + 2*state.Stride) {
			prefetch.Slice(bodies[i+2*state.Stride])
		}
		if p := ahead.at(i + 3*stepsApart); has(i + 3*stepsApart) {
			x.Aim(p)
			if x.refs.Prefetch(p.Name()); p.IsJoint(1) {
				x.refs.PrefetchJoint(p.JointName(1))
			}
		}
		if has(i + 2*stepsApart) {
			x.trading.Resolve(ahead.at(i + 2*stepsApart))
		}
		if has(i + stepsApart) {
			x.trading.Reach(ahead.at(i + stepsApart))
		}
		if has(i) {
			x.execute(ahead.at(i), i)
		}
	}
}
