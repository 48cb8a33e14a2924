package client

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestATwinIsRuledOutOnlyByCredibleNodesThatShowEveryUse(t *testing.T) {
	t.Parallel()
	chain, old := startForgetful(t, 1)
	nodes, later := nodesOf(chain), chain.Transfer("old", 6)
	later.Stamp, later.Signatures = time.Now().Add(time.Hour).UnixMilli(), nil
	must.Get(warmClient(t, chain, []Node{own(nodes[0])}).Transfer(testContext(t), later, payer))
	liar := startLiar(t, chain, 3, lie{status: func(status *v1.InstructionStatus) {
		status.Receipt, status.Unused = nil, &v1.Span{UntilMs: later.Stamp}
	}})
	for name, test := range map[string]struct {
		nodes           []Node
		found, ruledOut bool
	}{
		"the desk's archive":  {[]Node{own(nodes[0])}, true, true},
		"another's archive":   {nodes[:3], true, false},
		"the desk's relay":    {[]Node{own(nodes[1])}, false, false},
		"a liar among relays": {[]Node{nodes[1], nodes[2], liar}, false, false},
	} {
		twins, _ := warmClient(t, chain, test.nodes).Twins(testContext(t), payer, []*instruction.Instruction{old, chain.Transfer("old", 7)})
		if twins[0].Moves != test.found || !twins[0].SearchedUntil.IsZero() || twins[1].Moves || twins[1].SearchedUntil.IsZero() == test.ruledOut {
			t.Errorf("%s: %+v", name, twins)
		}
	}
}
