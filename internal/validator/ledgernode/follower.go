package ledgernode

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/forest"
	"github.com/tidewater-clearing/tidewater/internal/validator/job"
	"github.com/tidewater-clearing/tidewater/internal/validator/link"
	"github.com/tidewater-clearing/tidewater/internal/validator/mempool"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// maxLag is how many heights a ledger may be behind the tip and still serve desks. Beyond that they are better off elsewhere.
const maxLag = 6

// syncBatchesCost is what making a block's batches durable takes of a processor, for the simulator.
const syncBatchesCost = 200 * time.Microsecond

// A Host answers for the blocks' contents. Its methods don't block.
type Host interface {
	// Results returns what executing a block did, if it has been executed.
	Results(block chain.Hash) (chain.Results, bool)
	Holds(block *chain.Block) chain.Availability
	// Select picks batches for a child of the branch, which isn't final yet.
	Select(branch []*chain.Block) []chain.Hash
	// Full reports whether a block that the host holds has no room for another batch.
	Full(block *chain.Block) bool
	// Censors reports whether a child of the branch leaves out what it owes
	// a place, and what its proposer must have had before the given time.
	Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool
}

// The follower is the ledger's end of the link to its validator. It works out from the validator's notices which
// blocks to execute and which are final, and answers its questions. Votes never wait for it, so it may fall behind.
type follower struct {
	host   Host
	forest *forest.Forest
	// path leads to the tip. It is worked out again if moved is set.
	path  forest.Path
	moved bool
	// source last brought a certificate, so it should have the batches behind it.
	source stake.Index
	// favourite is likely to be ratified, so it is executed ahead of its certificate if it is a child of the tip.
	favourite *chain.Block
	// parentOfClosing and closing are the certificates of a block of transfers and of its closing block. They are
	// kept until checkClosingBlock has compared the second with this ledger's own results.
	parentOfClosing, closing *chain.Certificate

	// checks and selectFor are the questions that have yet to be answered.
	checks    []link.Check
	selectFor chain.Hash
	want      link.Want
	// news is set when an answer may have become possible.
	news bool
}

// startFollowing tells the validator that the ledger is open, which has it say again whatever still matters.
func (n *Node) startFollowing() {
	n.follower = follower{host: host{n.pool, n}, forest: forest.New(n.final), moved: true, news: true}
	if wrap := n.config.WrapHost; wrap != nil {
		n.host = wrap(n.host)
	}
	n.report(link.Progress{Fresh: true, Final: n.final})
	n.reportExecuted(n.final.Hash())
}

func (n *Node) report(report link.Report) {
	if n.relay && !n.halted() {
		n.config.Report(report)
	}
}

func (n *Node) reportExecuted(block chain.Hash) {
	done := n.executions[block]
	if results, executed := n.host.Results(block); executed {
		n.report(link.Executed{Block: block, Height: done.block.Height, Results: results, Change: done.change})
	}
	n.news = true
}

// notify takes a notice about blocks.
func (n *Node) notify(now time.Time, notice link.Notice) {
	n.news = true
	switch notice := notice.(type) {
	case link.Validated:
		if notice.Block.Height <= n.forest.Final().Height || !notice.Block.HasItsContents() { // An outline would be executed as an empty block.
			return
		}
		n.forest.Add(notice.Block)
		n.pool.Fetch(now, notice.Block, notice.From)
		if notice.Favourite {
			n.favourite = notice.Block
		}
		n.moved = n.moved || notice.Favourite || !n.path.Whole
	case link.Certified:
		n.source = notice.From
		n.certify(notice.Certificate)
	case link.Check:
		n.checks = append(n.checks, notice)
		n.pool.Fetch(now, notice.Candidate, notice.From)
	case link.Canvass:
		n.pool.Canvass(now)
	case link.Select:
		n.selectFor = notice.Parent
	}
}

func (n *Node) certify(certificate *chain.Certificate) {
	before := n.forest.Tip()
	if !n.forest.Certify(certificate).Tip {
		return
	}
	n.moved = true
	if chain.IsClosing(certificate.Height) && forest.PlaceOf(before) == (forest.Place{Height: certificate.Height - 1, Iteration: certificate.Iteration}) {
		n.parentOfClosing, n.closing = before, certificate
	}
}

func (n *Node) tipHeight() uint64 { return forest.PlaceOf(n.forest.Tip()).Height }

// follow does whatever the notices, the mempool and the executor have made possible.
func (n *Node) follow(now time.Time) {
	if !n.news {
		return
	}
	n.news = false
	n.followTip(now)
	n.checkClosingBlock()
	n.proveFinal()
	n.checks = slices.DeleteFunc(n.checks, func(check link.Check) bool { return check.Candidate.Height <= n.tipHeight() || n.judge(check) })
	n.followTip(now) // A candidate may have become the favourite.
	if _, executed := n.executions[n.selectFor]; executed && n.path.Whole && n.selectFor == n.forest.TipHash() && !n.pool.AwaitsOffers() {
		batches := n.host.Select(n.path.Blocks)
		next := &chain.Block{Header: chain.Header{Electorate: n.forest.TipBlock().Next}, Batches: batches}
		n.report(link.Selection{Parent: n.selectFor, Batches: batches, Full: n.host.Full(next)})
		n.selectFor = chain.Hash{}
	}
}

// followTip gives the executor the branch once all its blocks are here, and until then asks for the highest that isn't.
func (n *Node) followTip(now time.Time) {
	if !n.moved {
		return
	}
	n.path, n.moved = n.forest.Branch(), false
	var want link.Want
	if known := max(n.forest.Final().Height, n.executed); n.path.MissingHeight > 0 {
		want = link.Want{Block: n.path.Missing, Ancestors: max(n.path.MissingHeight, known+1) - known - 1}
	}
	if want != n.want {
		n.want = want
		n.report(want)
	}
	if !n.path.Whole {
		return
	}
	for _, block := range n.path.Blocks {
		n.pool.Fetch(now, block, n.source)
	}
	if n.favourite != nil && n.favourite.Parent != n.forest.TipHash() && n.favourite.Height <= n.tipHeight() {
		n.favourite = nil
	}
	n.takeBranch(now, n.path.Blocks, n.favourite)
}

// proveFinal queues the blocks that are proven final and have been executed. It takes their
// batches now, since their executions may have been dropped by the time that they are finalized.
func (n *Node) proveFinal() {
	for {
		proof, path := n.forest.NextFinality(n.config.History.Latest().Number)
		if proof == nil || !path.Whole || n.executions[path.Blocks[0].Hash()] == nil {
			return
		}
		final := chain.FinalBlock{Block: path.Blocks[0], Finality: proof}
		n.finals = append(n.finals, finalization{Final: Final{FinalBlock: final}, batches: n.executions[final.Hash()].batches})
		n.forest.SetFinal(final)
		n.forest.Prune(final.Height)
	}
}

// skipTo takes the newest block that catching up has made final.
func (n *Node) skipTo(final chain.FinalBlock) {
	if final.Height > n.forest.Final().Height {
		n.forest.SetFinal(final)
		n.forest.Prune(final.Height)
		n.certify(final.Finality.Seal)
		n.certify(final.Finality.Latest())
		n.moved, n.news = true, true
	}
}

// judge reports whether it has been able to judge a candidate.
func (n *Node) judge(check link.Check) (judged bool) {
	candidate := check.Candidate
	results, executed := n.host.Results(candidate.Parent)
	if !executed || !n.path.Whole || candidate.Parent != n.forest.TipHash() {
		return false
	}
	holding := chain.Invalid
	if candidate.Results == results {
		holding = n.host.Holds(candidate)
	}
	switch {
	case holding == chain.Missing:
		return false
	case holding == chain.Invalid || !check.OwedBefore.IsZero() && n.host.Censors(candidate, n.path.Blocks, check.OwedBefore):
		n.report(link.Verdict{Candidate: candidate.Hash()})
		return true
	}
	n.secure(candidate)
	// A later candidate is no likelier to win than the one in hand, which would have to be undone for it.
	if n.favourite == nil || n.favourite.Parent != candidate.Parent {
		n.favourite, n.moved = candidate, true
	}
	return true
}

// secure finds a candidate fit once its batches are on disk.
func (n *Node) secure(candidate *chain.Block) {
	fit := link.Verdict{Candidate: candidate.Hash(), Fit: true}
	if len(candidate.Batches) == 0 {
		n.report(fit)
		return
	}
	var batches []*mempool.Batch
	for _, digest := range candidate.Batches {
		if batch := n.pool.Get(digest); batch != nil { // Only a host that a test has corrupted holds what isn't here.
			batches = append(batches, batch)
		}
	}
	jobs{n}.Start(job.Job{Lane: job.Contents, Cost: syncBatchesCost, Work: func() error { return syncBatches(n.store, batches) }, Done: func(time.Time) { n.report(fit) }})
}

// syncBatches nearly always finds them in the store, and then writes nothing. But the store and
// the mempool each forget batches by their own rules, and a vote must not depend on their agreeing.
func syncBatches(into *store.Store, batches []*mempool.Batch) error {
	for _, batch := range batches {
		if err := into.PutBatch(batch.Digest, batch.Signed()); err != nil {
			return err
		}
	}
	return into.Sync()
}

// checkClosingBlock catches false results from their certificate alone, since whoever has
// enough stake to forge them can also keep the block itself from honest nodes. At most one block is
// ratified in an iteration, and its closing block follows from it, so a ledger node can tell what the hash must be.
func (n *Node) checkClosingBlock() {
	if n.parentOfClosing == nil {
		return
	}
	results, executed := n.host.Results(n.parentOfClosing.Block)
	if !executed {
		return
	}
	if right := n.executions[n.parentOfClosing.Block].block.Closing(results); right.Hash() != n.closing.Block {
		n.raiseAlarm(fmt.Errorf("ratified block %d.%d (%v) does not have the results that its parent gives here", right.Height, right.Iteration, n.closing.Block))
	}
	n.parentOfClosing, n.closing = nil, nil
}

// isBehind reports whether the ledger is too far behind the tip to serve desks.
func (n *Node) isBehind() bool { return n.executed+maxLag < n.tipHeight() }

type host struct {
	*mempool.Pool
	node *Node
}

func (h host) Results(block chain.Hash) (chain.Results, bool) {
	if done := h.node.executions[block]; done != nil {
		return done.results, true
	}
	return chain.Results{}, false
}
