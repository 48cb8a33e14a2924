package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A rival is a block of iteration 0 that the adversary gets ratified in secret, while
// everyone else ratifies a higher iteration. Its own stake, the leaves and a few relays,
// the witnesses, make a quorum. They are shown the candidate at once, and the validated
// block only when they have just ratified the higher one, too late for the news to spread.
// The adversary is left with a better tip than anyone's, to show to whom it likes.
type rival struct {
	proposer  *process
	block     *chain.Block
	witnesses []stake.Index
	// validated, ratified and executed are its certificates. The last is of its closing block.
	validated, ratified, executed *chain.Certificate
	// overtaken is set once a higher iteration is validated, and shown once this block is then.
	overtaken, shown bool
	// ripe are the leaves that have ratified the other closing block, and have yet to hear of this one's.
	ripe []stake.Index
}

// witnesses returns as few honest relays as make a quorum with the adversary and the leaves that
// it can reach, with a margin for late votes. Collectors come last, since they tell everyone.
func (a *adversary) witnesses(block *chain.Block) (witnesses []stake.Index) {
	const margin = 1.04
	signers := slices.Clone(a.coalition.members)
	for leaf, uplink := range a.uplinkOf {
		if uplink != nil {
			signers.Add(stake.Index(leaf))
		}
	}
	suffice := func(electorate stake.Scale) bool {
		return float64(stake.Weigh(electorate, signers).Old) > margin*float64(stake.Quorum(electorate.Total()))
	}
	collectors := stake.SetOf(slices.Concat(a.firstCollectors(block.Height), a.network.FallbackCollectors())...)
	for _, relay := range slices.Concat(slices.DeleteFunc(slices.Clone(a.honestRelays), collectors.Has), a.honestRelays) {
		if suffice(a.network.Table) && suffice(a.network.Committee(block.Height, block.Iteration)) {
			break
		}
		if !signers.Has(relay) {
			signers.Add(relay)
			witnesses = append(witnesses, relay)
		}
	}
	return witnesses
}

// raiseRivals makes a rival at each height where the adversary proposes first.
// It passes on all votes that it hears from that height or the next.
func (a *adversary) raiseRivals(use func(r *rival, from stake.Index, votes *overlay.Votes)) {
	rivals := map[uint64]*rival{}
	a.onProposing = append(a.onProposing, func(p *process, candidate *overlay.Candidate) *overlay.Candidate {
		if block := candidate.Block; block.Iteration == 0 {
			rivals[block.Height] = &rival{proposer: p, block: block, witnesses: a.witnesses(block)}
			p.tell(candidate, rivals[block.Height].witnesses...)
			a.tellLeaves(outlineOf(candidate))
			return nil
		}
		return candidate
	})
	a.mutes = append(a.mutes, func(message overlay.Message) bool {
		certified, is := message.(*overlay.Certified)
		return is && certified.Certificate.Kind == chain.Validate
	})
	a.onVotes(func(_ *process, from stake.Index, votes *overlay.Votes) {
		if r := rivals[(votes.Statement.Height-1)|1]; r != nil {
			a.nurse(r, votes)
			use(r, from, votes)
		}
	})
}

// nurse gathers a rival's certificates, and shows it when the moment has come.
func (a *adversary) nurse(r *rival, votes *overlay.Votes) {
	switch statement := votes.Statement; {
	case statement.Iteration > 0:
		r.overtaken = r.overtaken || statement.Kind == chain.Ratify
	case statement.Kind == chain.Validate && r.validated == nil:
		r.validated = a.pool(votes)
	case statement.Kind == chain.Execute && r.executed == nil:
		r.executed = a.pool(votes)
	case statement.Kind == chain.Ratify && statement.Height == r.block.Height && r.ratified == nil:
		r.ratified = a.pool(votes)
	}
	if r.overtaken && r.validated != nil && !r.shown {
		r.shown = true
		block := *r.block
		block.Validation = r.validated
		a.note("RIVAL %s is shown", describeBlock(&block))
		r.proposer.tell(&overlay.Validated{Block: &block}, r.witnesses...)
		a.tellLeaves(&overlay.Validated{Block: block.Outline()})
	}
}

// spoilSeal waits until a leaf has ratified the closing block of the higher iteration, and
// then has it ratify the rival's too. The Seal rule now keeps it from sealing the first, and
// the second is never ratified. Nothing becomes final until a height passes without a rival.
func spoilSeal(a *adversary) {
	a.raiseRivals(func(r *rival, from stake.Index, votes *overlay.Votes) {
		statement := votes.Statement
		if statement.Kind == chain.Ratify && chain.IsClosing(statement.Height) && statement.Iteration > 0 && !a.network.IsRelay(from) {
			r.ripe = append(r.ripe, from)
		}
		if r.ratified == nil || r.executed == nil || len(r.ripe) == 0 {
			return
		}
		closing := &chain.Block{Header: r.block.Closing(a.resultsOf(r.block.Hash())), Validation: r.executed}
		for _, leaf := range r.ripe {
			a.uplinkOf[leaf].tell(&overlay.Certified{Certificate: r.ratified}, leaf)
			a.uplinkOf[leaf].tell(&overlay.Validated{Block: closing}, leaf)
		}
		r.ripe = nil
	})
}

// sealLate completes a spoilt seal with the adversary's own votes, once the relays have requested the
// emergency block for want of it. They then no longer know why that block came.
func sealLate(a *adversary) {
	seals := map[uint64]*chain.Certificate{}
	a.onVotes(func(p *process, from stake.Index, votes *overlay.Votes) {
		switch statement := votes.Statement; {
		case statement.Kind == chain.Seal && statement.Iteration > 0 && seals[statement.Height] == nil:
			seals[statement.Height] = a.pool(votes)
		case statement.Kind == chain.Request && a.network.IsRelay(from) && seals[statement.Height-1] != nil:
			seal := seals[statement.Height-1]
			delete(seals, seal.Height)
			p.after(shortestTrip, func() { p.tellRelays(&overlay.Certified{Certificate: seal}) })
		}
	})
	a.onVotes(func(p *process, _ stake.Index, votes *overlay.Votes) {
		if votes.Statement.Kind != chain.Request {
			return
		}
		if request := a.pool(votes); request != nil {
			p.after(longestTrip, func() { p.tellRelays(&overlay.Certified{Certificate: request}) })
		}
	})
}

// strandLeaves makes the rival the leaves' tip as soon as it is ratified. They refuse the closing
// block that the relays build on the other, until the height is overdue and they compare progress.
func strandLeaves(a *adversary) {
	told := map[*rival]bool{}
	a.raiseRivals(func(r *rival, _ stake.Index, _ *overlay.Votes) {
		if r.ratified != nil && !told[r] {
			told[r] = true
			a.tellLeaves(&overlay.Certified{Certificate: r.ratified})
		}
	})
}
