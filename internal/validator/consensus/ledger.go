package consensus

import (
	"maps"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/validator/forest"
	"github.com/tidewater-clearing/tidewater/internal/validator/link"
)

// ledgerNode is what a validator has heard from its own ledger node. It stays empty if there is none.
// Only Check, Execute, Ready and candidates depend on it. No other vote ever waits for it.
type ledgerNode struct {
	linked bool
	// final is on its disk, and executed is the highest block that it has executed.
	final, executed uint64
	// executions are those of the last few heights.
	executions map[chain.Hash]link.Executed
	want       link.Want
	// canvassedFor is the last turn to propose that it was told of in advance.
	canvassedFor forest.Place
	// asked is the parent for which a Selection is awaited, and selection the answer until it is used.
	asked     chain.Hash
	selection *link.Selection
}

// Hear takes a report from the validator's own ledger node.
func (c *Core) Hear(report link.Report) {
	l := &c.ledger
	switch report := report.(type) {
	case link.Progress:
		l.final = report.Final.Height
		c.learnFinal(report.Final)
		if report.Fresh {
			c.link()
		}
	case link.Executed:
		l.executed = max(l.executed, report.Height)
		l.executions[report.Block] = report
		maps.DeleteFunc(l.executions, func(_ chain.Hash, old link.Executed) bool { return old.Height+keptExecutions < l.executed })
	case link.Verdict:
		if candidate := c.height.candidates.find(report.Candidate); candidate != nil {
			candidate.fit, candidate.refused = report.Fit, candidate.refused || !report.Fit
		}
	case link.Selection:
		if report.Parent == l.asked {
			l.selection = &report
		}
	case link.Want:
		l.want = report
		c.showWanted()
	}
}

// keptExecutions is how many heights of results are kept, for a change that they name. A seal may be that far behind.
const keptExecutions = 4

// link starts afresh with a ledger node, which may know nothing above its final block.
func (c *Core) link() {
	c.ledger = ledgerNode{linked: true, final: c.ledger.final, executions: map[chain.Hash]link.Executed{}}
	for _, certificate := range []*chain.Certificate{c.forest.Seal(), c.forest.Attested(), c.forest.Tip()} {
		if certificate != nil {
			c.tell(link.Certified{Certificate: certificate, From: c.source})
		}
	}
	for _, block := range c.forest.From(c.ledger.final + 1) {
		c.show(block, c.source)
	}
	for _, candidate := range c.height.candidates {
		candidate.asked = false
	}
	for _, validated := range c.height.validated {
		validated.asked = false
	}
}

// Unlink says that the ledger node has gone.
func (c *Core) Unlink() { c.ledger = ledgerNode{final: c.ledger.final} }

func (c *Core) tell(notice link.Notice) {
	if c.ledger.linked {
		c.effects.Notices = append(c.effects.Notices, notice)
	}
}

func (c *Core) showWanted() {
	want := c.ledger.want
	for block := c.forest.Block(want.Block); block != nil && block.HasItsContents(); block = c.forest.Block(block.Parent) {
		c.show(block, c.source)
		if want.Ancestors == 0 {
			return
		}
		want.Ancestors--
	}
}

func (l *ledgerNode) results(block chain.Hash) (chain.Results, bool) {
	execution, executed := l.executions[block]
	return execution.Results, executed
}

// change returns the one that has a hash, if the results of a recent block name it.
func (l *ledgerNode) change(hash chain.Hash) *epoch.Change {
	for _, execution := range l.executions {
		if execution.Results.Change == hash && execution.Change != nil {
			return execution.Change
		}
	}
	return nil
}

// HasCurrentLedger reports whether the ledger node has executed the chain to within a pair of heights of the tip.
func (c *Core) HasCurrentLedger() bool {
	return len(c.ledger.executions) > 0 && c.ledger.executed+2 >= forest.PlaceOf(c.forest.Tip()).Height
}
