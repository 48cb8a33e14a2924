package sim

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/consensus"
	"github.com/tidewater-clearing/tidewater/internal/stake"
)

// An ambush is the attack on the seal. The coalition never votes in the open, so
// every quorum needs almost all honest stake. A faulty proposer shows its candidate
// to just enough of the committee for the coalition to validate it in secret. As
// soon as a higher iteration is validated, it shows its own to the leaves, who pass
// nothing on. They ratify it, and so can't seal the higher one.
type ambush struct {
	candidate *chain.Block
	// warrant is the secret validation.
	warrant *chain.Certificate
	// rivalled is set once a higher iteration has been validated.
	rivalled, sprung bool
}

// letsThrough keeps back the coalition's votes, and whatever would give an ambush
// away. The rest goes out, so that its relays look alive and keep their leaves.
func (p *process) letsThrough(message consensus.Message) bool {
	switch message := message.(type) {
	case *consensus.Votes:
		return false
	case *consensus.Certified:
		return message.Certificate.Kind.ShowsRatified()
	}
	return true
}

func (p *process) layAmbush(candidate *consensus.Candidate) {
	w, block := p.world, candidate.Block
	c := w.coalition
	c.ambushes = slices.DeleteFunc(c.ambushes, func(a *ambush) bool { return a.candidate.Height < block.Height })
	if slices.ContainsFunc(c.ambushes, func(a *ambush) bool { return a.candidate == block }) {
		return
	}
	c.ambushes = append(c.ambushes, &ambush{candidate: block})
	committee, voters := w.network.Committee(block.Height, block.Iteration), slices.Clone(c.members)
	var shown []stake.Index
	for _, validator := range w.network.Table.Largest() {
		if committee.Of(validator) > 0 && !voters.Has(validator) && !committee.IsQuorum(voters) {
			voters.Add(validator)
			shown = append(shown, validator)
		}
	}
	p.spokesman().send(consensus.Envelope{To: shown, Message: candidate})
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

func (p *process) lieInWait(message consensus.Message) {
	votes, _ := message.(*consensus.Votes)
	var validated *chain.Certificate
	if votes != nil && votes.Statement.Kind == chain.Validate {
		validated = p.world.pool(votes)
	} else if certified, ok := message.(*consensus.Certified); ok && certified.Certificate.Kind == chain.Validate {
		validated = certified.Certificate
	}
	for _, a := range p.world.coalition.ambushes {
		if validated == nil || a.sprung || validated.Height != a.candidate.Height {
			continue
		}
		if validated.Block == a.candidate.Hash() {
			a.warrant = validated
		}
		if a.rivalled = a.rivalled || validated.Iteration > a.candidate.Iteration; a.rivalled && a.warrant != nil {
			p.spring(a)
		}
	}
}

func (p *process) spring(a *ambush) {
	w := p.world
	a.sprung = true
	w.note("AMBUSH with %s", describeBlock(a.candidate))
	block := &chain.Block{Header: a.candidate.Header, Batches: a.candidate.Batches, Warrant: a.warrant}
	leaves := slices.DeleteFunc(w.network.Table.Largest(), w.network.IsRelay)
	// A quarter of them hold far more than the quorum can spare, and are quickly told.
	p.spokesman().send(consensus.Envelope{To: leaves[:(len(leaves)+3)/4], Message: &consensus.Warranted{Block: block}})
}

// attacks are those of the attack study.
var attacks = []struct {
	name    string
	conduct conduct
}{
	{"blocks the seal", conduct{blocksSeal: true}},
	{"censors", conduct{censors: true}},
	{"never proposes", conduct{mute: true}},
}

// Attack has the study's share of stake attack from the first height on, so that
// the measurement includes the time before any attacker is known. Successive seeds
// take each attack in turn, by validators at random and then by the largest.
func (s Study) Attack(seed uint64) (Result, error) {
	w, err := s.world(seed)
	if err != nil {
		return Result{}, err
	}
	attack, order := attacks[seed%uint64(len(attacks))], victimOrders[seed/uint64(len(attacks))%2]
	for attacker := range w.choose(order.rank(w), s.amount(w)).All() {
		w.corrupt(w.machines[attacker], attack.conduct)
	}
	w.begin()
	return w.measure(attack.name+", "+order.name, s.warmUp(), s.warmUp()+before+after)
}
