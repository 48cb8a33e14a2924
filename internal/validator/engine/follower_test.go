package engine

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/validator/link"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay/health"
)

// A testFollower is a follower whose validator and executor are both played by the test.
type testFollower struct {
	*relay
	*chaintest.Network
	now time.Time
}

func newTestFollower(t *testing.T) *testFollower {
	network := chaintest.New(t, []uint64{1, 1, 1, 1})
	engine := &Engine{config: Config{Log: slog.New(slog.DiscardHandler), Jobs: idle{}, History: network.History}}
	f := &testFollower{relay: &relay{engine: engine, final: network.Origin}, Network: network, now: time.UnixMilli(int64(network.Genesis.Time))}
	f.pool = mempool.New(mempool.Config{Network: network.Network, Health: new(health.View), Jobs: idle{}, Store: emptyStore{}}, f.now)
	f.executions = map[chain.Hash]*execution{network.Origin.Hash(): {block: network.Origin.Block, results: resultsOf(network.Origin.Block)}}
	f.link()
	return f
}

type emptyStore struct{ mempool.Store }

func (emptyStore) PendingBatches() []chain.Hash { return nil }

func resultsOf(block *chain.Block) chain.Results { return chain.Results{State: block.Hash()} }

// tell returns the reports that the notices lead to.
func (f *testFollower) tell(notices ...link.Notice) []link.Report {
	f.reports = nil
	for _, notice := range notices {
		f.notify(f.now, notice)
	}
	f.follow(f.now)
	return f.reports
}

func (f *testFollower) execute(block *chain.Block) []link.Report {
	f.executions[block.Hash()], f.executed = &execution{block: block, results: resultsOf(block)}, max(f.executed, block.Height)
	f.reportExecuted(block.Hash())
	return f.tell()
}

func (f *testFollower) child(parent *chain.Block, iteration uint32) *chain.Block {
	if chain.IsClosing(parent.Height) {
		return &chain.Block{Header: parent.Following(iteration, resultsOf(parent))}
	}
	return &chain.Block{Header: parent.Closing(resultsOf(parent))}
}

func (f *testFollower) certified(block *chain.Block, kind chain.Kind) link.Notice {
	return link.Certified{Certificate: f.Certify(block.Statement(kind))}
}

// Forgers with enough stake need never show honest relays the block that they sealed.
func TestARelayRaisesTheAlarmOnAFalseClosingBlockThatItIsNeverShown(t *testing.T) {
	for _, isFalse := range []bool{false, true} {
		f := newTestFollower(t)
		block := f.child(f.Origin.Block, 0)
		closing := f.child(block, 0)
		if isFalse {
			closing.Results.State[0]++
		}
		f.tell(link.Validated{Block: block}, f.certified(block, chain.Ratify))
		f.tell(f.certified(closing, chain.Seal))
		f.execute(block)
		if f.engine.halted() != isFalse || len(f.finals) > 0 {
			t.Errorf("false results: %v; the alarm is %q, and %d blocks are final", isFalse, f.engine.alarm, len(f.finals))
		}
	}
}

func TestARelayDoesNotUndoACandidateToExecuteALaterOne(t *testing.T) {
	f := newTestFollower(t)
	first, later := f.child(f.Origin.Block, 0), f.child(f.Origin.Block, 1)
	f.tell(link.Check{Candidate: first})
	f.tell(link.Check{Candidate: later})
	if len(f.branch) != 1 || f.branch[0].Block != first {
		t.Fatalf("with two candidates, it executes %v", f.branch)
	}
	f.tell(link.Validated{Block: later, Favourite: true})
	if len(f.branch) != 1 || f.branch[0].Block != later {
		t.Errorf("with the later one validated, it executes %v", f.branch)
	}
}
