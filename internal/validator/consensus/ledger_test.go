package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestANewLedgerNodeIsToldTheChainAndInheritsNoResults(t *testing.T) {
	c := newTestCore(t, aRelay)
	l, block := &ledgerNode{view: c.view, out: new(output)}, c.chain.Child(c.chain.Origin.Block, chain.Results{})
	l.forest.Add(block)
	l.forest.Certify(c.chain.Certify(block.Statement(chain.Ratify)))
	if l.show(block, 1); len(l.out.Notices) > 0 {
		t.Errorf("with no link it sends %v", l.out.Notices)
	}
	l.link(1)
	if want := []link.Notice{link.Certified{Certificate: l.forest.Tip(), From: 1}, link.Validated{Block: block, From: 1}}; !slices.Equal(l.out.Notices, want) {
		t.Errorf("a new link is sent %v", l.out.Notices)
	}
	l.noteExecuted(link.Executed{Block: block.Hash(), Height: 1})
	if _, ready := l.emptyChild(0); !ready || !l.isCurrent() {
		t.Error("it has no results for the tip")
	}
	l.link(1)
	if _, ready := l.emptyChild(0); ready || l.isCurrent() {
		t.Error("it goes by the results of a ledger node that is gone")
	}
}

func TestAProposerTakesOnlyTheSelectionThatItAskedFor(t *testing.T) {
	s := selecting{asked: chain.Hash{1}}
	if s.hear(link.Selection{Parent: chain.Hash{2}}); s.selection != nil {
		t.Error("it takes one for another parent")
	}
	if s.hear(link.Selection{Parent: chain.Hash{1}}); s.selection == nil {
		t.Error("it drops its own")
	}
}

func TestTheFirstTimeoutRunsFromWhenTheTipHasBeenExecuted(t *testing.T) {
	c := newTestCore(t, aRelay)
	l := &ledgerNode{view: c.view, out: new(output), linked: true, executed: 1, executions: map[chain.Hash]execution{}}
	h, began := c.newHeight(3), c.clock.Now
	h.pacemaker.openNext()
	runsFromAfter := func(wait time.Duration) time.Duration {
		c.wait(wait)
		l.awaitTip(&h)
		return h.pacemaker.openedAt.Sub(began)
	}
	executing := runsFromAfter(900 * ms)
	l.noteExecuted(link.Executed{Block: l.forest.TipHash(), Height: 2})
	executed := runsFromAfter(200 * ms)
	l.executed = 1
	if stuck := runsFromAfter(time.Minute); executing != 900*ms || executed != 900*ms || stuck != c.waits.Interval() {
		t.Errorf("it runs from %v while the tip is being executed, from %v afterwards, and from %v if that never ends", executing, executed, stuck)
	}
}
