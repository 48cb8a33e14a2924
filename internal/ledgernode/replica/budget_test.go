package replica

import (
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A height ends empty if its parent was slow. Were its two blocks slow too, no transfer would get in until a backlog was gone.
func TestOnlyTheClosingBlockOfAProposedBlockHasALargeBudget(t *testing.T) {
	v := newWorld(t).validator()
	v.ledger.Limits.Budget = 400_000
	var trades [][]byte
	for i := range 1000 {
		in := transfer(fmt.Sprint(i))
		in.Schedule = instruction.Schedule{Hold: true, GiveUp: int64(v.Final().Time) + 60_000}
		trades = append(trades, ledgertest.Body(in, nil))
	}
	v.settle(trades...)
	later := v.settle().Time + 120_000
	lapsedIn := func(iteration uint32) int {
		empty := v.world.child(v.tip(), nil)
		empty.Time, empty.Iteration = later, iteration
		empty.results = must.Get(v.Execute(empty.Block, nil))
		must.Do(v.apply(empty))
		return must.Get(v.Outcomes(empty.Height)).Len()
	}
	expectClosingToDo := func(timesAsMuch int) {
		emergency, itsClosing, proposed, whole := lapsedIn(chain.WaveLength-1), lapsedIn(chain.WaveLength-1), lapsedIn(0), lapsedIn(0)
		if most := max(emergency, itsClosing, proposed); most == 0 || whole < timesAsMuch*most {
			t.Errorf("the four blocks lapsed %d, %d, %d and %d trades", emergency, itsClosing, proposed, whole)
		}
	}
	expectClosingToDo(3) // A backlog begins with a quarter of the budget, and quick pairs make it whole.
	for range 4 {
		later += 100
		lapsedIn(0)
		lapsedIn(0)
	}
	expectClosingToDo(10)
}
