package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// ledgerNode is what a validator has heard from its own ledger node. It stays empty if there is none.
// Only Check, Execute, Ready and candidates depend on it. No other vote ever waits for it.
type ledgerNode struct {
	*view
	out *output

	linked bool
	// final is the height of the last final block on the ledger node's disk. executed is the highest height that it
	// has executed.
	final, executed uint64
	// executions are the ledger node's results for the blocks of the last few heights.
	executions map[chain.Hash]execution
	want       link.Want
	// build has no name unless the ledger node has said what it runs. Only one that can't follow protocol version 4 doesn't.
	build epoch.Build
}

type execution struct {
	link.Executed
	heardAt time.Time
}

// Hear takes a report from the validator's own ledger node.
func (c *Core) Hear(report link.Report) {
	l := c.ledger
	switch report := report.(type) {
	case link.Progress:
		l.final = report.Final.Height
		c.learnFinal(report.Final)
		if report.Fresh {
			c.Unlink()
			l.link(c.source)
			c.changes.proposal.reached = nil
		}
	case link.Executed:
		l.noteExecuted(report)
	case link.Build:
		l.build = report.Build
	case link.Reach:
		c.changes.proposal.reached = report.Relays
	case link.Verdict:
		c.height.judge(report)
	case link.Selection:
		c.proposer.hear(report)
	case link.Want:
		l.want = report
		l.showWanted(c.source)
	case link.Recalled:
		if hash := report.Block.Hash(); hash == l.want.Block {
			_, _ = c.addBlock(c.self, report.Block, hash, true) // If it is unsound, peers are asked as usual.
		}
	}
}

// keptExecutions is how many heights of results are kept. The proposed change is looked up in them once a seal names
// it, and the seal may be that many heights behind.
const keptExecutions = 4

func (l *ledgerNode) noteExecuted(report link.Executed) {
	l.executed = max(l.executed, report.Height)
	l.executions[report.Block] = execution{report, l.clock.Now}
	maps.DeleteFunc(l.executions, func(_ chain.Hash, old execution) bool { return old.Height+keptExecutions < l.executed })
}

// link starts afresh with a ledger node that has just connected. That node may know nothing above its final block, so
// it is sent the newest certificates and the later blocks.
func (l *ledgerNode) link(source stake.Index) {
	l.unlink()
	l.linked, l.executions = true, map[chain.Hash]execution{}
	for _, certificate := range []*chain.Certificate{l.forest.Seal(), l.forest.Attested(), l.forest.Tip()} {
		if certificate != nil {
			l.tell(link.Certified{Certificate: certificate, From: source})
		}
	}
	for _, block := range l.forest.From(l.final + 1) {
		l.show(block, source)
	}
}

func (l *ledgerNode) unlink() { *l = ledgerNode{view: l.view, out: l.out, final: l.final} }

// Unlink says that the ledger node has gone. Its verdicts go with it, since they count only while its build is known.
func (c *Core) Unlink() {
	c.ledger.unlink()
	c.proposer.selecting = selecting{}
	for _, block := range slices.Concat(c.height.candidates, c.height.validated) {
		block.asked, block.fit = false, false
	}
}

func (l *ledgerNode) tell(notice link.Notice) {
	if l.linked {
		l.out.Notices = append(l.out.Notices, notice)
	}
}

func (l *ledgerNode) showWanted(source stake.Index) {
	want := l.want
	for block := l.forest.Block(want.Block); block != nil && block.HasItsContents(); block = l.forest.Block(block.Parent) {
		l.show(block, source)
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

// isBarredIn reports whether an electorate may not have this ledger node's word. While two tables vote, the new one decides. Its
// column can't be filled by its canaries, and enough of both tables have said by Ready that it clears them.
func (l *ledgerNode) isBarredIn(electorate chain.Electorate) bool {
	if l.build.Name == "" {
		return false
	}
	deciding, known := l.history.Epoch(electorate.Epoch())
	return !known || deciding.Clears(l.self, l.build) == epoch.Barred
}

// Executed returns the highest height that the ledger node has executed.
func (c *Core) Executed() uint64 { return c.ledger.executed }

// awaitTip keeps the first iteration's timeout from running while the ledger node is at work on the closing block that is the tip.
// No proposer can have its results much sooner, and in a backlog every height would go to emergency mode. This ends when the height
// could have opened anyway, so it lengthens no bound.
func (l *ledgerNode) awaitTip(h *height) {
	ready := l.tipResultsAt()
	if l.linked && l.executed+2 == h.number {
		ready = l.clock.Now
	}
	if p := &h.pacemaker; p.open == 1 {
		p.openedAt = timer.Later(p.openedAt, timer.Earlier(ready, h.enteredAt.Add(l.waits.LongestGap())))
	}
}

// isCurrent reports whether the ledger node has executed the chain to within a pair of heights of the tip.
func (l *ledgerNode) isCurrent() bool {
	return len(l.executions) > 0 && l.executed+2 >= forest.PlaceOf(l.forest.Tip()).Height
}

// emptyChild returns the header of an empty block of transfers on the tip. It fails until the ledger node has executed the tip.
func (l *ledgerNode) emptyChild(iteration uint32) (chain.Header, bool) {
	results, executed := l.results(l.forest.TipHash())
	if tip := l.forest.TipBlock(); tip != nil && executed {
		child := tip.Following(iteration, results)
		child.Electorate = l.childElectorate()
		child.Next = child.Electorate
		return child, true
	}
	return chain.Header{}, false
}

func (l *ledgerNode) show(block *chain.Block, from stake.Index) {
	if l.linked && block.HasItsContents() {
		l.tell(link.Validated{Block: block, From: from})
	}
}
