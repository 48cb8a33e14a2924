package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A rival is a block of iteration 0 that the attackers get ratified in secret, while everyone else ratifies a higher
// iteration. Its quorum is the attackers, the leaves and a few honest relays, called the witnesses. The witnesses and
// the leaves are shown the candidate at once. They are shown the validated block only when they have just ratified
// the higher iteration, too late for the news to spread. The attackers are left with a better tip than anyone's, to
// show to whom they like.
type rival struct {
	proposer  *Agent
	block     *chain.Block
	witnesses []stake.Index
	// validated is the block with its certificates, ratified its certificate of Ratify, and closing its closing block.
	validated, ratified, closing overlay.Message
	// overtaken is set once someone has voted to ratify a higher iteration. shown is set once the validated rival has
	// then been shown.
	overtaken, shown bool
	// stranded and distracted are set once StrandLeaves and DistractRelays have used this rival.
	stranded, distracted bool
	// ripe are the leaves that have ratified the higher iteration's closing block, and have yet to hear of the
	// rival's.
	ripe []stake.Index
}

// witnesses returns as few honest relays as make a quorum with the attackers and the leaves that
// they can reach, with a margin for late votes. Collectors come last, since they tell everyone.
func (a *Attack) witnesses(block *chain.Block) (witnesses []stake.Index) {
	const margin = 1.04
	network, signers := a.network(), slices.Clone(a.Accomplices)
	for leaf := range a.uplinkOf {
		signers.Add(leaf)
	}
	suffice := func(electorate stake.Scale) bool {
		return float64(stake.Weigh(electorate, signers).Old) > margin*float64(stake.Quorum(electorate.Total()))
	}
	collectors := stake.SetOf(Holders(network, block.Height, AllCollectors, anchors)...)
	for _, relay := range slices.Concat(slices.DeleteFunc(slices.Clone(a.honestRelays), collectors.Has), a.honestRelays) {
		if suffice(network.Table) && suffice(network.Scale(block.Statement(chain.Validate))) {
			break
		}
		if !signers.Has(relay) {
			signers.Add(relay)
			witnesses = append(witnesses, relay)
		}
	}
	return witnesses
}

// raiseRivals makes a rival at each height where an attacker proposes first. It calls use for all the votes that it
// hears from that height or the next.
func (a *Attack) raiseRivals(use func(r *rival, from stake.Index, statement chain.Statement)) {
	rivals := map[uint64]*rival{}
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		block := candidate.Block
		if block.Iteration > 0 {
			return candidate
		}
		r := &rival{proposer: agent, block: block, witnesses: a.witnesses(block)}
		rivals[block.Height] = r
		agent.tell(candidate, r.witnesses...)
		a.tellLeaves(outlineOf(candidate))
		return nil
	})
	a.mute("hid a validation", func(_ *Agent, _ stake.Index, message overlay.Message) bool {
		block := validatedIn(message)
		return block != nil && block.Iteration == 0 && rivals[block.Height] != nil
	})
	a.onVotes(func(_ *Agent, from stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if r := rivals[(statement.Height-1)|1]; r != nil {
			a.nurse(r, statement, ballots)
			use(r, from, statement)
		}
	})
}

// nurse gathers a rival's certificates, and shows it when the moment has come.
func (a *Attack) nurse(r *rival, statement chain.Statement, ballots []overlay.Ballot) {
	switch {
	case statement.Iteration > 0:
		r.overtaken = r.overtaken || statement.Kind == chain.Ratify
	case (statement.Kind == chain.Validate || statement.Kind == chain.Check) && r.validated == nil:
		r.validated = a.collect(statement, ballots)
	case statement.Kind == chain.Execute && r.closing == nil:
		r.closing = a.collect(statement, ballots)
	case statement.Kind == chain.Ratify && statement.Height == r.block.Height && r.ratified == nil:
		r.ratified = a.collect(statement, ballots)
	}
	if r.overtaken && r.validated != nil && !r.shown {
		r.shown = true
		r.proposer.played("showed a rival")
		r.proposer.tell(r.validated, r.witnesses...)
		a.tellLeaves(r.validated)
	}
}

// SpoilSeal waits until a leaf has ratified the closing block of the higher iteration, and then has it ratify the
// rival's closing block too. The Seal rule now keeps the leaf from sealing the higher iteration's, and the rival's
// never gets a quorum. Nothing becomes final until a height passes without a rival.
func SpoilSeal(a *Attack) {
	a.raiseRivals(func(r *rival, from stake.Index, statement chain.Statement) {
		if statement.Kind == chain.Ratify && chain.IsClosing(statement.Height) && statement.Iteration > 0 && a.uplinkOf[from] != nil {
			r.ripe = append(r.ripe, from)
		}
		if r.ratified == nil || r.closing == nil {
			return
		}
		for _, leaf := range r.ripe {
			uplink := a.uplinkOf[leaf]
			uplink.played("closed a rival")
			uplink.tell(r.ratified, leaf)
			uplink.tell(r.closing, leaf)
		}
		r.ripe = nil
	})
}

// SealLate completes a spoilt seal with the attackers' own votes, once the relays have requested the emergency block
// for want of that seal. When the emergency block comes, the relays then no longer see the reason for it.
func SealLate(a *Attack) {
	seals := map[uint64]*chain.Certificate{}
	a.onVotes(func(agent *Agent, from stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if statement.Kind == chain.Seal && statement.Iteration > 0 && seals[statement.Height] == nil {
			seals[statement.Height] = a.pool(statement, ballots)
		}
		if statement.Kind != chain.Request {
			return
		}
		if seal := seals[statement.Height-1]; seal != nil && a.network().IsRelay(from) {
			delete(seals, seal.Height)
			agent.played("sealed late")
			a.after(shortestTrip, func() { agent.tellRelays(certified(seal)) })
		}
		if request := a.pool(statement, ballots); request != nil {
			a.after(longestTrip, func() { agent.tellRelays(certified(request)) })
		}
	})
}

// StrandLeaves makes the rival the leaves' tip as soon as it is ratified. The leaves then refuse the closing block
// that the relays build on the higher iteration, until the height is overdue and they compare progress.
func StrandLeaves(a *Attack) { a.raiseRivals(a.strandLeaves) }

func (a *Attack) strandLeaves(r *rival, _ stake.Index, _ chain.Statement) {
	if r.ratified != nil && !r.stranded {
		r.stranded = true
		r.proposer.played("stranded leaves")
		a.tellLeaves(r.ratified)
	}
}

// DistractRelays shows the validated rival to a few relays just before they would back an honest ticket, and to a few
// more just before those would ratify the honest block. Each group waits a timeout for the rival to win, and no
// quorum can do without it. If the honest block is ratified all the same, the rival replaces it as in StrandLeaves.
func DistractRelays(a *Attack) {
	var latest *rival
	a.raiseRivals(func(r *rival, from stake.Index, statement chain.Statement) {
		latest = r
		a.strandLeaves(r, from, statement)
	})
	a.onPackets(func(_ *Agent, from stake.Index, arrived packet) {
		r := latest
		candidate, is := arrived.message.(*overlay.Candidate)
		if !is || a.Accomplices.Has(from) || r == nil || r.validated == nil || r.distracted ||
			candidate.Block.Height != r.block.Height || candidate.Block.Ticket == nil {
			return
		}
		r.distracted = true
		r.proposer.played("distracted relays")
		first, rest := a.indispensable(a.honestRelays)
		second, _ := a.indispensable(rest)
		r.proposer.tell(r.validated, first...)
		a.after(a.timeout(), func() { r.proposer.tell(r.validated, second...) })
	})
}

// indispensable takes relays from the end of a list, until they hold twice what a quorum can spare.
func (a *Attack) indispensable(relays []stake.Index) (few, rest []stake.Index) {
	cut := len(relays)
	for held := uint64(0); cut > 0 && held <= 2*a.spare(); cut-- {
		held += a.network().Table.Of(relays[cut-1])
	}
	return relays[cut:], relays[:cut]
}
