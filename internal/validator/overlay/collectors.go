package overlay

import (
	"iter"
	"slices"
	"time"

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

// duties says which relays collect a round, and which take appeals.
type duties struct {
	*station
	presence *presence

	// fullAt is when each relay, this one too, last said that it is full.
	fullAt map[stake.Index]time.Time
}

// collectors returns whom a statement's votes go to at once.
func (d *duties) collectors(statement chain.Statement, header *chain.Header) []stake.Index {
	if statement.Kind == chain.Timely {
		return []stake.Index{stake.Index(statement.Iteration)} // Its pollster.
	}
	network := d.electorateOf(statement)
	drawn := network.CollectorsOf(statement)
	collectors := d.withSubstitutes(drawn, len(drawn), network.SubstitutesOf(statement))
	// A collector's own votes would otherwise reach only one relay that could remind it of them after a restart.
	if !d.isOfCandidate(statement) && !slices.Contains(collectors, d.self) {
		return collectors
	}
	if proposer, known := d.collectingProposer(statement, header); known && !slices.Contains(collectors, proposer) {
		return append(collectors, proposer)
	}
	return collectors
}

// At most mostLocal relays collect for their regions, and they are among the first localSearch of a round's substitutes.
const mostLocal, localSearch = 3, 24

// withLocal adds to a statement's collectors a relay of each region that has no fit one. A certificate then reaches
// every relay in one trip between regions, that of the votes. Without a collector nearby it takes two, and in an outage
// the next round waits for every region.
func (d *duties) withLocal(collectors []stake.Index, statement chain.Statement) []stake.Index {
	regionOf := d.config.RegionOf
	if regionOf == nil || !d.holdsUpDesks(statement) {
		return collectors
	}
	served, most, searched := []string{""}, len(collectors)+mostLocal, 0
	for _, collector := range collectors {
		if d.isFit(collector) {
			served = append(served, regionOf(collector))
		}
	}
	for relay := range d.electorateOf(statement).SubstitutesOf(statement) {
		if searched++; searched > localSearch || len(collectors) == most {
			break
		}
		if region := regionOf(relay); !slices.Contains(served, region) && d.isFit(relay) {
			collectors, served = append(collectors, relay), append(served, region)
		}
	}
	return collectors
}

// withSubstitutes adds fit relays to some that have a duty, until so many are fit. If that succeeds it leaves out those
// that are spared. Those that only seem absent stay, since a faulty collector can leave anyone out of its roll.
func (d *duties) withSubstitutes(usual []stake.Index, wanted int, substitutes iter.Seq[stake.Index]) []stake.Index {
	chosen := slices.Clone(usual)
	for _, relay := range usual {
		if d.isFit(relay) {
			wanted--
		}
	}
	for relay := range substitutes {
		if wanted <= 0 {
			return slices.DeleteFunc(chosen, d.isSpared)
		}
		if d.isFit(relay) && !slices.Contains(chosen, relay) {
			chosen, wanted = append(chosen, relay), wanted-1
		}
	}
	return chosen
}

// isFit reports whether a relay is likely to add votes up promptly. All relays have nearly the same view of that, and so
// choose the same substitutes.
func (d *duties) isFit(relay stake.Index) bool {
	present := d.presence.present
	return (present == nil || present.Has(relay)) && d.state(relay) < health.Broken && !d.isSpared(relay)
}

// collects reports whether this relay tells every relay of a statement's certificate, even if another relay made it. A
// faulty collector can always be first, and could otherwise silence the honest ones by showing the certificate to them
// alone. The winner of a ticket does so too, since the bound on its rounds rests on it.
func (d *duties) collects(statement chain.Statement, header *chain.Header) bool {
	proposer, known := d.collectingProposer(statement, header)
	return known && proposer == d.self && !d.network().IsSequential(statement.Iteration) || slices.Contains(d.collectors(statement, header), d.self)
}

// collectingProposer returns a statement's proposer, unless that is no relay or is spared.
func (d *duties) collectingProposer(statement chain.Statement, header *chain.Header) (proposer stake.Index, known bool) {
	proposer, known = d.proposerOf(statement, header)
	return proposer, known && d.electorateOf(statement).IsRelay(proposer) && !d.isSpared(proposer)
}

// proposerOf returns who proposed the block that a statement is about, or for a closing block who proposed its
// parent.
//
// An emergency block has no proposer, so the proposer of the block of transfers before it stands in, if that won a
// ticket. When a seal has been spoilt, this is the honest proposer whose transfers wait for the emergency block's
// three rounds of votes, while the public collectors may all be faulty.
func (d *duties) proposerOf(statement chain.Statement, header *chain.Header) (proposer stake.Index, known bool) {
	network, hash := d.electorateOf(statement), statement.Block
	switch {
	case statement.Kind == chain.Ready || statement.Kind == chain.Timely || statement.Height == 0:
		return 0, false
	case network.IsSequential(statement.Iteration):
		return network.Proposer((statement.Height-1)|1, statement.Iteration+uint32(d.deputyOf(statement, header))), true
	case statement.Kind == chain.Request && d.core.Tip() != nil:
		hash = d.core.Tip().Block
	case header != nil && statement.Kind != chain.Validate: // A closing block or an emergency block.
		hash = header.Parent
	}
	block := d.core.Block(hash)
	if candidate := d.core.Candidate(hash); candidate != nil {
		block = candidate.Block
	}
	for block != nil && block.Ticket == nil && !network.IsSequential(block.Iteration) && block.Height+2 > statement.Height {
		block = d.core.Block(block.Parent)
	}
	if block == nil || block.Ticket == nil {
		return 0, false
	}
	return block.Ticket.Proposer, true
}

// deputyOf returns which deputy proposed the pair that a statement is about, or 0 if none is known to have.
func (d *duties) deputyOf(statement chain.Statement, header *chain.Header) uint8 {
	hash := statement.Block
	if closing := d.core.Block(hash); closing != nil {
		header = &closing.Header
	}
	if header != nil && chain.IsClosing(header.Height) {
		hash = header.Parent
	}
	if candidate := d.core.Candidate(hash); candidate != nil {
		return candidate.Block.Deputy
	}
	if block := d.core.Block(hash); block != nil {
		return block.Deputy
	}
	return 0
}

func (d *duties) isSpared(relay stake.Index) bool {
	at, said := d.fullAt[relay]
	return said && d.clock.Now.Sub(at) < d.waits.Spared()
}

func (d *duties) askToBeSpared() {
	if d.clock.Now.Sub(d.fullAt[d.self]) >= d.waits.Spared()/3 {
		d.fullAt[d.self] = d.clock.Now
		d.broadcast(new(Full))
	}
}
