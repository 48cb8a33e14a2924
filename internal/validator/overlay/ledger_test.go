package overlay

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// farBehind is how many heights a ledger node makes up block by block, before it catches up in bulk.
const farBehind = 16

// A ledgerNode is the far end of a relay's link. It has no batches, and executing a block takes it no time.
type ledgerNode struct {
	*validator
	reachedFor chain.Hash
	forest     *forest.Forest
	results    map[chain.Hash]chain.Results
	favourite  *chain.Block
	checks     []*chain.Block
	selectFor  chain.Hash
	want       link.Want
	reports    []link.Report
}

// followRole starts or stops the ledger node as the table asks. One that is new has the ledger at once.
func (v *validator) followRole() {
	switch isRelay := v.router.Status().Relay; {
	case isRelay && v.ledger == nil && !v.cannotCatchUp:
		v.note(v.self, "becomes a relay")
		v.disk.final = v.final[len(v.final)-1]
		v.startLedger()
	case !isRelay && v.ledger != nil:
		v.note(v.self, "becomes a leaf")
		v.ledger = nil
		v.router.Unlink()
	}
}

func (v *validator) startLedger() {
	l := &ledgerNode{validator: v, forest: forest.New(v.disk.final), results: map[chain.Hash]chain.Results{}}
	l.reports = []link.Report{link.Progress{Fresh: true, Final: v.disk.final}}
	l.execute(v.disk.final.Block)
	v.ledger = l
}

func (l *ledgerNode) notify(notice link.Notice) {
	switch notice := notice.(type) {
	case link.Validated:
		l.forest.Add(notice.Block)
		if notice.Favourite {
			l.favourite = notice.Block
		}
	case link.Certified:
		l.forest.Certify(notice.Certificate)
	case link.Check:
		l.checks = append(l.checks, notice.Candidate)
	case link.Select:
		l.selectFor = notice.Parent
	}
}

// work does all that has become possible, unless the ledger node is busy, and tells the validator.
func (l *ledgerNode) work() {
	if l.busy.Has(l.self) {
		return
	}
	path := l.forest.Branch()
	if newest := l.final[len(l.final)-1]; !path.Whole && newest.Height > l.disk.final.Height+farBehind && !l.cannotCatchUp {
		l.note(l.self, "catches up")
		l.execute(newest.Block)
		l.setFinal(newest)
		path = l.forest.Branch()
	}
	want := link.Want{Block: path.Missing, Ancestors: max(path.MissingHeight, l.disk.final.Height+1) - l.disk.final.Height - 1}
	if want != l.want {
		l.want, l.reports = want, append(l.reports, want)
	}
	if path.Whole {
		l.follow(path.Blocks)
	}
	if proposed := l.router.core.Changes().Proposed(); proposed != l.reachedFor || len(l.reports) > 0 {
		l.reachedFor, l.reports = proposed, append(l.reports, link.Reach{Relays: l.group("all")})
	}
	if reports := l.reports; len(reports) > 0 {
		l.reports = nil
		l.carryOut(l.router.Hear(l.kept(), reports...))
	}
}

func (l *ledgerNode) follow(branch []*chain.Block) {
	tip := l.forest.TipHash()
	if l.favourite != nil && l.favourite.Parent == tip {
		branch = append(slices.Clip(branch), l.favourite)
	}
	for _, block := range branch {
		if !l.holds(block) {
			break
		}
		l.execute(block)
	}
	l.finalizeProven()
	results, executed := l.results[tip]
	if !executed {
		return
	}
	l.checks = slices.DeleteFunc(l.checks, func(candidate *chain.Block) bool {
		if candidate.Parent != tip || !l.holds(candidate) {
			return false
		}
		if candidate.Results == results && l.Network.IsPaced() {
			l.execute(candidate)
		}
		l.reports = append(l.reports, link.Verdict{Candidate: candidate.Hash(), Fit: candidate.Results == results})
		return true
	})
	if l.selectFor == tip {
		l.selectFor, l.reports = chain.Hash{}, append(l.reports, link.Selection{Parent: tip, Batches: l.unordered()})
	}
}

func (l *ledgerNode) holds(block *chain.Block) bool {
	return len(block.Batches) == 0 || l.lag == 0 || !l.now.Before(l.proposedAt[block.Hash()].Add(l.lag))
}

func (l *ledgerNode) execute(block *chain.Block) {
	if _, executed := l.results[block.Hash()]; !executed {
		results := l.resultsOfBlock(block)
		l.results[block.Hash()] = results
		l.reports = append(l.reports, link.Executed{Block: block.Hash(), Height: block.Height, Results: results, Change: l.changes[results.Change]})
	}
}

func (l *ledgerNode) finalizeProven() {
	for {
		proof, path := l.forest.NextFinality(l.router.core.Latest().Electorate.Epoch())
		if proof == nil || !path.Whole {
			return
		}
		final := chain.FinalBlock{Block: path.Blocks[0], Finality: proof}
		if _, executed := l.results[final.Hash()]; !executed {
			return
		}
		if !final.HasItsContents() || final.Parent != l.disk.final.Hash() {
			l.Fatalf("the ledger of %s skipped to height %d, or has only its outline", nameOf(l.self), final.Height)
		}
		if final.Height == uint64(len(l.final)) {
			l.final = append(l.final, final)
		}
		l.setFinal(final)
	}
}

func (l *ledgerNode) setFinal(final chain.FinalBlock) {
	l.forest.SetFinal(final)
	l.forest.Prune(final.Height)
	l.disk.final, l.reports = final, append(l.reports, link.Progress{Final: final})
}

// unordered returns the batches that no block up to the tip names.
func (l *ledgerNode) unordered() []chain.Hash {
	var used []chain.Hash
	for _, final := range l.final[:l.disk.final.Height+1] {
		used = append(used, final.Batches...)
	}
	for _, block := range l.forest.Branch().Blocks {
		used = append(used, block.Batches...)
	}
	return slices.DeleteFunc(slices.Clone(l.batches), func(batch chain.Hash) bool { return slices.Contains(used, batch) })
}

// resumeAllBut has every ledger node that isn't busy do its work.
func (c *cluster) resumeAllBut(busy stake.Set) {
	c.busy = busy
	for _, v := range c.validators {
		if v.router != nil && v.ledger != nil {
			v.ledger.work()
		}
	}
}
