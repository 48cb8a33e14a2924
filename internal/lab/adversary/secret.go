package adversary

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A secret is a block for an attack on the seal. The attackers never vote in the open, so every quorum needs almost
// all honest stake. A faulty proposer shows its candidate to just enough of the committee for the attackers to
// validate it in secret. While a higher iteration is being ratified, the attackers show their block to the leaves,
// who pass nothing on. The leaves ratify that block too, and so can't seal the higher iteration. If the secret is
// shown early, they ratify it first.
type secret struct {
	candidate *chain.Block
	// validated is the block with its certificates, once it has them.
	validated overlay.Message
	// rivalled is set once a higher iteration has got far enough for the secret to be shown, and shown once it has
	// been.
	rivalled, shown bool
}

// ShowSecretLate shows a secret block once a higher iteration is being ratified.
func ShowSecretLate(a *Attack) { a.keepSecrets(false) }

// ShowSecretEarly shows a secret block as soon as a higher iteration is validated.
func ShowSecretEarly(a *Attack) { a.keepSecrets(true) }

func (a *Attack) keepSecrets(early bool) {
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		block := candidate.Block
		a.secrets = append(slices.DeleteFunc(a.secrets, func(s *secret) bool { return s.candidate.Height < block.Height }), &secret{candidate: block})
		agent.tell(candidate, a.confidants(block)...)
		return nil
	})
	a.mute("kept a secret", func(_ *Agent, _ stake.Index, message overlay.Message) bool { return a.wouldGiveAway(message) })
	a.onPackets(func(agent *Agent, _ stake.Index, arrived packet) {
		about, found := blockIn(arrived.message)
		block := arrived.message
		if statement, ballots := votesIn(block); statement.Kind == chain.Validate || statement.Kind == chain.Check {
			block = a.collect(statement, ballots)
		}
		isValidated := validatedIn(block) != nil
		for _, s := range a.secrets {
			if !found || s.shown || about.Height != s.candidate.Height {
				continue
			}
			if isValidated && about.Block == s.candidate.Hash() {
				s.validated = block
			}
			s.rivalled = s.rivalled || about.Iteration > s.candidate.Iteration && (about.Kind == chain.Ratify || isValidated && early)
			if s.rivalled && s.validated != nil {
				s.show(agent)
			}
		}
	})
}

// wouldGiveAway is true of the attackers' votes, and of what might show a secret block.
// The rest goes out, so that their relays look alive and keep their leaves.
func (a *Attack) wouldGiveAway(message overlay.Message) bool {
	if block := validatedIn(message); block != nil {
		proposer, known := a.proposerOf(block)
		return known && a.Accomplices.Has(proposer)
	}
	if certificate := overlay.CertificateIn(message); certificate != nil {
		return certificate.Kind == chain.Request
	}
	return carriesVotes(message)
}

// confidants returns the honest leaves of a block's committee, and as few of its relays as will do: a relay shows
// a candidate to its leaves and passes on their votes. The margin is for the votes that the attackers won't overhear.
func (a *Attack) confidants(block *chain.Block) (shown []stake.Index) {
	const margin = 1.15
	committee := a.network().Committee(block.Height, block.Iteration)
	seats := stake.Weigh(committee, a.Accomplices).Old
	for _, validator := range slices.Backward(a.network().Table.Largest()) {
		if held := committee.Of(validator); held > 0 && !a.Accomplices.Has(validator) && float64(seats) < margin*float64(stake.Quorum(committee.Total())) {
			seats, shown = seats+held, append(shown, validator)
		}
	}
	return shown
}

// show sends the secret block to the largest quarter of the leaves. They hold far more stake than a quorum can spare,
// and are few enough to be told quickly.
func (s *secret) show(relay *Agent) {
	s.shown = true
	relay.played("showed a secret block")
	leaves := LargestLeaves(relay.network())
	relay.tell(s.validated, leaves[:(len(leaves)+3)/4]...)
}
