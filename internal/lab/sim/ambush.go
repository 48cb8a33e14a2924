package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// An ambush is the attack on the seal. The coalition never votes in the open, so
// every quorum needs almost all honest stake. A faulty proposer shows its candidate
// to just enough of the committee for the coalition to validate it in secret. While
// a higher iteration is being ratified, it shows its own to the leaves, who pass
// nothing on. They ratify that too, and so can't seal the higher one. Sprung early,
// they ratify it first.
type ambush struct {
	candidate *chain.Block
	// validation is the committee's secret certificate.
	validation *chain.Certificate
	// rivalled is set once it is time to spring.
	rivalled, sprung bool
}

// letsThrough keeps back the coalition's votes, and whatever would give an ambush
// away, which a committee's certificate might. The rest goes out, so that its
// relays look alive and keep their leaves.
func (p *process) letsThrough(message overlay.Message) bool {
	switch message := message.(type) {
	case *overlay.Votes:
		return false
	case *overlay.Validated:
		return message.Block.Validation.Kind != chain.Validate || p.world.machines[p.world.network.ProposerOf(message.Block)].honest()
	case *overlay.Certified:
		return message.Certificate.Kind.ShowsRatified()
	}
	return true
}

func (p *process) layAmbush(candidate *overlay.Candidate) {
	w, block := p.world, candidate.Block
	c := w.coalition
	c.ambushes = slices.DeleteFunc(c.ambushes, func(a *ambush) bool { return a.candidate.Height < block.Height })
	if slices.ContainsFunc(c.ambushes, func(a *ambush) bool { return a.candidate == block }) {
		return
	}
	c.ambushes = append(c.ambushes, &ambush{candidate: block})
	p.spokesman().send(overlay.Envelope{To: w.audience(block), Message: candidate})
}

// audience returns the honest leaves of a block's committee, and as few of its
// relays as will do: a relay shows a candidate to its leaves and passes on their
// votes. The margin is for the votes that the coalition won't overhear.
func (w *world) audience(block *chain.Block) (shown []stake.Index) {
	const margin = 1.15
	committee := w.network.Committee(block.Height, block.Iteration)
	var seats uint64
	for member := range w.coalition.members.All() {
		seats += committee.Of(member)
	}
	for _, validator := range reversed(w.network.Table.Largest()) {
		if held := committee.Of(validator); held > 0 && !w.coalition.members.Has(validator) && float64(seats) < margin*float64(stake.Quorum(committee.Total())) {
			seats, shown = seats+held, append(shown, validator)
		}
	}
	return shown
}

// spokesman returns one of the coalition's relays, since leaves listen to no others.
func (p *process) spokesman() *process {
	for _, relay := range p.world.network.Relays() {
		if m := p.world.machines[relay]; !m.honest() && m.process != nil {
			return m.process
		}
	}
	return p
}

func (p *process) lieInWait(message overlay.Message) {
	votes, _ := message.(*overlay.Votes)
	if votes == nil {
		return
	}
	statement := votes.Statement
	var validation *chain.Certificate
	if statement.Kind == chain.Validate {
		validation = p.world.pool(votes)
	}
	for _, a := range p.world.coalition.ambushes {
		if a.sprung || statement.Height != a.candidate.Height {
			continue
		}
		if validation != nil && statement.Block == a.candidate.Hash() {
			a.validation = validation
		}
		if statement.Iteration > a.candidate.Iteration && (statement.Kind == chain.Ratify || validation != nil && p.conduct.early) {
			a.rivalled = true
		}
		if a.rivalled && a.validation != nil {
			p.spring(a)
		}
	}
}

func (p *process) spring(a *ambush) {
	w := p.world
	a.sprung = true
	w.note("AMBUSH with %s", describeBlock(a.candidate))
	block := &chain.Block{Header: a.candidate.Header, Ticket: a.candidate.Ticket, Validation: a.validation}
	leaves := slices.DeleteFunc(w.network.Table.Largest(), w.network.IsRelay)
	// A quarter of them hold far more than the quorum can spare, and are quickly told.
	p.spokesman().send(overlay.Envelope{To: leaves[:(len(leaves)+3)/4], Message: &overlay.Validated{Block: block}})
}

func ambushLate(a *adversary)  { a.layAmbushes(false) }
func ambushEarly(a *adversary) { a.layAmbushes(true) }

func (a *adversary) layAmbushes(early bool) {
	for member := range a.coalition.members.All() {
		a.machines[member].conduct = &conduct{blocksSeal: true, early: early}
	}
}
