package engine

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
const syncBatchesCost = 2 * syncCost

// A Host answers for the blocks' contents. Its methods don't block.
type Host interface {
	// Results returns what executing a block did, if it has been executed.
	Results(block chain.Hash) (chain.Results, bool)
	Holds(block *chain.Block) chain.Holding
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
	news    bool
	reports []link.Report
}

// link starts the link afresh.
func (r *relay) link() {
	r.follower = follower{host: host{r.pool, r}, forest: forest.New(r.final), moved: true, news: true}
	if wrap := r.engine.config.WrapHost; wrap != nil {
		r.host = wrap(r.host)
	}
	r.promoted, r.serving = true, true
	r.report(link.Progress{Fresh: true, Final: r.final})
	r.reportExecuted(r.final.Hash())
}

func (r *relay) report(report link.Report) {
	if r.promoted {
		r.reports = append(r.reports, report)
	}
}

func (r *relay) reportExecuted(block chain.Hash) {
	if !r.promoted {
		return
	}
	done := r.executions[block]
	if results, executed := r.host.Results(block); executed {
		r.report(link.Executed{Block: block, Height: done.block.Height, Results: results, Change: done.change})
	}
	r.news = true
}

// notify takes a notice from the validator.
func (r *relay) notify(now time.Time, notice link.Notice) {
	r.news = true
	switch notice := notice.(type) {
	case link.Validated:
		if notice.Block.Height <= r.forest.Final().Height {
			return
		}
		r.forest.Add(notice.Block)
		r.pool.Fetch(now, notice.Block, notice.From)
		if notice.Favourite {
			r.favourite = notice.Block
		}
		r.moved = r.moved || notice.Favourite || !r.path.Whole
	case link.Certified:
		r.source = notice.From
		r.certify(notice.Certificate)
	case link.Check:
		r.checks = append(r.checks, notice)
		r.pool.Fetch(now, notice.Candidate, notice.From)
	case link.Select:
		r.selectFor = notice.Parent
	}
}

func (r *relay) certify(certificate *chain.Certificate) {
	before := r.forest.Tip()
	if !r.forest.Certify(certificate).Tip {
		return
	}
	r.moved = true
	if chain.IsClosing(certificate.Height) && forest.PlaceOf(before) == (forest.Place{Height: certificate.Height - 1, Iteration: certificate.Iteration}) {
		r.parentOfClosing, r.closing = before, certificate
	}
}

func (r *relay) tipHeight() uint64 { return forest.PlaceOf(r.forest.Tip()).Height }

// follow does whatever the notices, the mempool and the executor have made possible.
func (r *relay) follow(now time.Time) {
	if !r.news {
		return
	}
	r.news = false
	r.followTip(now)
	r.checkClosingBlock()
	r.proveFinal()
	r.checks = slices.DeleteFunc(r.checks, func(check link.Check) bool { return check.Candidate.Height <= r.tipHeight() || r.judge(check) })
	r.followTip(now) // A candidate may have become the favourite.
	if _, executed := r.executions[r.selectFor]; executed && r.path.Whole && r.selectFor == r.forest.TipHash() {
		batches := r.host.Select(r.path.Blocks)
		next := &chain.Block{Header: chain.Header{Electorate: r.forest.TipBlock().Next}, Batches: batches}
		r.report(link.Selection{Parent: r.selectFor, Batches: batches, Full: r.host.Full(next)})
		r.selectFor = chain.Hash{}
	}
}

// followTip gives the executor the branch once all its blocks are here, and until then asks for the highest that isn't.
func (r *relay) followTip(now time.Time) {
	if !r.moved {
		return
	}
	r.path, r.moved = r.forest.Branch(), false
	var want link.Want
	if known := max(r.forest.Final().Height, r.executed); r.path.MissingHeight > 0 {
		want = link.Want{Block: r.path.Missing, Ancestors: max(r.path.MissingHeight, known+1) - known - 1}
	}
	if want != r.want {
		r.want = want
		r.report(want)
	}
	if !r.path.Whole {
		return
	}
	for _, block := range r.path.Blocks {
		r.pool.Fetch(now, block, r.source)
	}
	if r.favourite != nil && r.favourite.Parent != r.forest.TipHash() && r.favourite.Height <= r.tipHeight() {
		r.favourite = nil
	}
	r.takeBranch(now, r.path.Blocks, r.favourite)
}

// proveFinal queues the blocks that are proven final and have been executed. It takes their
// batches now, since their executions may have been dropped by the time that they are finalized.
func (r *relay) proveFinal() {
	for {
		proof, path := r.forest.NextFinality(r.engine.config.History.Latest().Number)
		if proof == nil || !path.Whole || r.executions[path.Blocks[0].Hash()] == nil {
			return
		}
		final := chain.FinalBlock{Block: path.Blocks[0], Finality: proof}
		r.finals = append(r.finals, finalization{Final{FinalBlock: final}, r.executions[final.Hash()].batches})
		r.forest.SetFinal(final)
		r.forest.Prune(final.Height)
	}
}

// caughtUp takes the newest block that catching up has made final.
func (r *relay) caughtUp(final chain.FinalBlock) {
	if final.Height > r.forest.Final().Height {
		r.forest.SetFinal(final)
		r.forest.Prune(final.Height)
		r.certify(final.Finality.Seal)
		r.certify(final.Finality.Latest())
		r.moved, r.news = true, true
	}
}

// judge reports whether it has been able to judge a candidate.
func (r *relay) judge(check link.Check) (judged bool) {
	candidate := check.Candidate
	results, executed := r.host.Results(candidate.Parent)
	if !executed || !r.path.Whole || candidate.Parent != r.forest.TipHash() {
		return false
	}
	holding := chain.Invalid
	if candidate.Results == results {
		holding = r.host.Holds(candidate)
	}
	switch {
	case holding == chain.Missing:
		return false
	case holding == chain.Invalid || !check.OwedBefore.IsZero() && r.host.Censors(candidate, r.path.Blocks, check.OwedBefore):
		r.report(link.Verdict{Candidate: candidate.Hash()})
		return true
	}
	r.secure(candidate)
	// A later candidate is no likelier to win than the one in hand, which would have to be undone for it.
	if r.favourite == nil || r.favourite.Parent != candidate.Parent {
		r.favourite, r.moved = candidate, true
	}
	return true
}

// secure finds a candidate fit once its batches are on disk.
func (r *relay) secure(candidate *chain.Block) {
	fit := link.Verdict{Candidate: candidate.Hash(), Fit: true}
	if len(candidate.Batches) == 0 {
		r.report(fit)
		return
	}
	var batches []*mempool.Batch
	for _, digest := range candidate.Batches {
		if batch := r.pool.Get(digest); batch != nil { // Only a host that a test has corrupted holds what isn't here.
			batches = append(batches, batch)
		}
	}
	r.Start(job.Job{Lane: job.Contents, Cost: syncBatchesCost, Work: func() error { return syncBatches(r.store, batches) }, Done: func(time.Time) { r.report(fit) }})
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
func (r *relay) checkClosingBlock() {
	if r.parentOfClosing == nil {
		return
	}
	results, executed := r.host.Results(r.parentOfClosing.Block)
	if !executed {
		return
	}
	if right := r.executions[r.parentOfClosing.Block].block.Closing(results); right.Hash() != r.closing.Block {
		r.engine.raiseAlarm(fmt.Errorf("ratified block %d.%d (%v) does not have the results that its parent gives here", right.Height, right.Iteration, r.closing.Block))
	}
	r.parentOfClosing, r.closing = nil, nil
}

// isBehind reports whether the ledger is too far behind the tip to serve desks.
func (r *relay) isBehind() bool { return r.promoted && r.executed+maxLag < r.tipHeight() }

type host struct {
	*mempool.Pool
	relay *relay
}

func (h host) Results(block chain.Hash) (chain.Results, bool) {
	if done := h.relay.executions[block]; done != nil {
		return done.results, true
	}
	return chain.Results{}, false
}
