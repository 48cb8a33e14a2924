package ledgernode

import (
	"log/slog"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// idle is a runner that runs nothing.
type idle struct{}

func (idle) Start(job.Job) {}

func TestARatifiedBlockThatBeliesItsParentRaisesTheAlarm(t *testing.T) {
	parent := &chain.Block{Header: chain.Header{Height: 2, Time: 1000}}
	for name, c := range map[string]struct {
		chain.Header
		halts bool
	}{
		"sound":         {chain.Header{Time: 1000}, false},
		"back in time":  {chain.Header{Time: 999}, true},
		"other results": {chain.Header{Time: 1000, Results: chain.Results{State: chain.Hash{1}}}, true},
	} {
		c.Height, c.Parent = 3, parent.Hash()
		n := &Node{config: Config{Log: slog.New(slog.DiscardHandler), Jobs: idle{}}, final: chain.FinalBlock{Block: parent}}
		n.executions = map[chain.Hash]*execution{c.Parent: {block: parent}}
		n.branch, n.ratified = []hashedBlock{{&chain.Block{Header: c.Header}, c.Hash()}}, 1
		n.checkBranch()
		if n.halted() != c.halts {
			t.Errorf("%s: the alarm is %q", name, n.alarm)
		}
	}
}
