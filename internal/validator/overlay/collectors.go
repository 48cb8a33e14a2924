package overlay

import (
	"iter"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A round's votes go to two relays that are drawn for it, and to the block's proposer. The proposer was alive a moment
// ago, and in emergency mode nobody knew it in advance. So neither an outage nor an attack on those with public roles
// stops an honest proposer's block.
//
// But a proposer that collected all six rounds would handle eight times the packets of any other relay, and fall further
// behind with each. In an outage of 30%, one round in seven would have no other collector. So a drawn collector that
// is away has a substitute, and the proposer is sent a round's votes only if the others have been slow.

// collectors returns whom a statement's votes go to at once.
func (r *Router) collectors(statement chain.Statement, header *chain.Header) []stake.Index {
	if statement.Kind == chain.Timely {
		return []stake.Index{stake.Index(statement.Iteration)} // Its pollster.
	}
	network := r.electorateOf(statement)
	drawn := network.CollectorsOf(statement)
	collectors := r.withSubstitutes(drawn, len(drawn), network.SubstitutesOf(statement))
	// A collector's own votes would otherwise reach only one relay that could remind it of them after a restart.
	if !r.isOfCandidate(statement) && !slices.Contains(collectors, r.self) {
		return collectors
	}
	if proposer, known := r.collectingProposer(statement, header); known && !r.isSpared(proposer) && !slices.Contains(collectors, proposer) {
		return append(collectors, proposer)
	}
	return collectors
}

// At most mostLocal relays collect for their regions, and they are among the first localSearch of a round's substitutes.
const mostLocal, localSearch = 3, 24

// withLocal adds to a statement's collectors a relay of each region that has no fit one. A certificate then reaches
// every relay in one trip between regions, that of the votes. Without a collector nearby it takes two, and in an outage
// the next round waits for every region.
func (r *Router) withLocal(collectors []stake.Index, statement chain.Statement) []stake.Index {
	regionOf := r.config.RegionOf
	if regionOf == nil || !r.holdsUpDesks(statement) {
		return collectors
	}
	served, most, searched := []string{""}, len(collectors)+mostLocal, 0
	for _, collector := range collectors {
		if r.isFit(collector) {
			served = append(served, regionOf(collector))
		}
	}
	for relay := range r.electorateOf(statement).SubstitutesOf(statement) {
		if searched++; searched > localSearch || len(collectors) == most {
			break
		}
		if region := regionOf(relay); !slices.Contains(served, region) && r.isFit(relay) {
			collectors, served = append(collectors, relay), append(served, region)
		}
	}
	return collectors
}

// withSubstitutes adds fit relays to some that have a duty, until so many are fit. If that succeeds it leaves out those
// that are spared. Those that only seem absent stay, since a faulty collector can leave anyone out of its roll.
func (r *Router) withSubstitutes(usual []stake.Index, wanted int, substitutes iter.Seq[stake.Index]) []stake.Index {
	chosen := slices.Clone(usual)
	for _, relay := range usual {
		if r.isFit(relay) {
			wanted--
		}
	}
	for relay := range substitutes {
		if wanted <= 0 {
			return slices.DeleteFunc(chosen, r.isSpared)
		}
		if r.isFit(relay) && !slices.Contains(chosen, relay) {
			chosen, wanted = append(chosen, relay), wanted-1
		}
	}
	return chosen
}

// isFit reports whether a relay is likely to add votes up promptly. All relays have nearly the same view of that, and so
// choose the same substitutes.
func (r *Router) isFit(relay stake.Index) bool {
	present := r.relay.present
	return (present == nil || present.Has(relay)) && r.state(relay) < health.Broken && !r.isSpared(relay)
}

// turnToProposers sends a block's proposer, in one packet, the votes that have had no certificate by the time of the
// last bundle. The bound on a round asks for no more.
func (r *Router) turnToProposers() {
	for _, t := range r.relay.tallies.all {
		if t.bundles == 0 || t.proposer != nil || !r.awaitsCertificate(t.statement) || !r.clock.Due(t.beganAt.Add(r.waits.LastBundle())) {
			continue
		}
		if proposer, known := r.collectingProposer(t.statement, t.header); known && !slices.Contains(r.collectors(t.statement, t.header), proposer) {
			t.proposer = []stake.Index{proposer}
			r.send(t.votes(slices.Clip(t.checked)), proposer)
		}
	}
}

// collects reports whether this relay tells every relay of a statement's certificate, even if another relay made it. A
// faulty collector can always be first, and could otherwise silence the honest ones by showing the certificate to them
// alone. The winner of a ticket does so too, since the bound on its rounds rests on it.
func (r *Router) collects(statement chain.Statement, header *chain.Header) bool {
	proposer, known := r.collectingProposer(statement, header)
	return known && proposer == r.self && !r.network().IsSequential(statement.Iteration) || slices.Contains(r.collectors(statement, header), r.self)
}

func (r *Router) collectingProposer(statement chain.Statement, header *chain.Header) (proposer stake.Index, known bool) {
	proposer, known = r.proposerOf(statement, header)
	return proposer, known && r.electorateOf(statement).IsRelay(proposer)
}

// proposerOf returns who proposed the block that a statement is about, or for a closing block who proposed its
// parent.
//
// An emergency block has no proposer, so the proposer of the block of transfers before it stands in, if that won a
// ticket. When a seal has been spoilt, this is the honest proposer whose transfers wait for the emergency block's
// three rounds of votes, while the public collectors may all be faulty.
func (r *Router) proposerOf(statement chain.Statement, header *chain.Header) (proposer stake.Index, known bool) {
	network, hash := r.electorateOf(statement), statement.Block
	switch {
	case statement.Kind == chain.Ready || statement.Kind == chain.Timely || statement.Height == 0:
		return 0, false
	case network.IsSequential(statement.Iteration):
		return network.Proposer((statement.Height-1)|1, statement.Iteration), true
	case statement.Kind == chain.Request && r.core.Tip() != nil:
		hash = r.core.Tip().Block
	case header != nil && statement.Kind != chain.Validate: // A closing block or an emergency block.
		hash = header.Parent
	}
	block := r.core.Block(hash)
	if candidate := r.core.Candidate(hash); candidate != nil {
		block = candidate.Block
	}
	for block != nil && block.Ticket == nil && !network.IsSequential(block.Iteration) && block.Height+2 > statement.Height {
		block = r.core.Block(block.Parent)
	}
	if block == nil || block.Ticket == nil {
		return 0, false
	}
	return block.Ticket.Proposer, true
}
