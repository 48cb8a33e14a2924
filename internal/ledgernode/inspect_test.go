package ledgernode

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// grow makes so many empty blocks final.
func (n testNode) grow(heights int) {
	for range heights {
		next := n.chain.Child(n.replica.Final().Block, n.replica.Results())
		must.Do(n.replica.Finalize(n.chain.Finalize(next, n.chain.Child(next, must.Get(n.replica.Execute(next, nil))))))
	}
}

func TestAStoppedLedgerSaysWhatItCouldGoOnFrom(t *testing.T) {
	n := newTestNode(t)
	n.grow(7)
	if _, err := Inspect(n.config, 4); err == nil {
		t.Error("a ledger is opened while its node runs")
	}
	must.Succeed(t, n.Close())
	for asked, want := range map[int]int{4: 4, 100: 7} {
		held := must.Get(Inspect(n.config, asked))
		if last := n.replica.Final().Header; held.Final.Header != last || len(held.Headers) != want || held.Headers[want-1] != last || held.Headers[0].Height != uint64(8-want) {
			t.Errorf("asked for %d headers, it gives %+v", asked, held)
		}
	}
}
