package consensus

import (
	"maps"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// ledgerNode is what a validator has heard from its own ledger node. It stays empty if there is none.
// Only Check, Execute, Ready and candidates depend on it. No other vote ever waits for it.
type ledgerNode struct {
	linked bool
	// final is the height of the last final block on the ledger node's disk. executed is the highest height that it
	// has executed.
	final, executed uint64
	// executions are the ledger node's results for the blocks of the last few heights.
	executions map[chain.Hash]execution
	want       link.Want
	// canvassedFor is the last turn to propose for which the ledger node was told to canvass.
	canvassedFor forest.Place
	// asked is the parent block for which the ledger node has been asked to select batches. selection is its answer,
	// until that is used.
	asked     chain.Hash
	selection *link.Selection
}

type execution struct {
	link.Executed
	heardAt time.Time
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
		l.executions[report.Block] = execution{report, c.clock.Now}
		maps.DeleteFunc(l.executions, func(_ chain.Hash, old execution) bool { return old.Height+keptExecutions < l.executed })
	case link.Verdict:
		if candidate := c.height.candidates.find(report.Candidate); candidate != nil {
			candidate.fit, candidate.refused = report.Fit, candidate.refused || !report.Fit
			c.height.judgedAt = timer.FirstDeadline(c.height.judgedAt, c.clock.Now)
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

// keptExecutions is how many heights of results are kept. The proposed change is looked up in them once a seal names
// it, and the seal may be that many heights behind.
const keptExecutions = 4

// link starts afresh with a ledger node that has just connected. That node may know nothing above its final block, so
// it is sent the newest certificates and the later blocks.
func (c *Core) link() {
	c.ledger = ledgerNode{linked: true, final: c.ledger.final, executions: map[chain.Hash]execution{}}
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

// change returns the change with this hash, if the results of a recent block have it, or else nil.
func (l *ledgerNode) change(hash chain.Hash) *epoch.Change {
	for _, execution := range l.executions {
		if execution.Results.Change == hash && execution.Change != nil {
			return execution.Change
		}
	}
	return nil
}

// Executed returns the highest height that the ledger node has executed.
func (c *Core) Executed() uint64 { return c.ledger.executed }

// HasCurrentLedger reports whether the ledger node has executed the chain to within a pair of heights of the tip.
func (c *Core) HasCurrentLedger() bool {
	return len(c.ledger.executions) > 0 && c.ledger.executed+2 >= forest.PlaceOf(c.forest.Tip()).Height
}
