package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics that keep honest relays busy. While the adversary withholds its votes, a quorum can
// spare very little honest stake, so it is enough to slow a few relays at a time. A ban
// protects only the relay that imposed it, and so the adversary moves from one few to the next.

// victims returns a function that goes round the honest relays, each time taking more stake than can be spared.
func (a *adversary) victims() (next func() []stake.Index) {
	turn := 0
	return func() (victims []stake.Index) {
		for held := uint64(0); held <= a.spare() && len(victims) < len(a.honestRelays); turn++ {
			victim := a.honestRelays[turn%len(a.honestRelays)]
			victims, held = append(victims, victim), held+a.network.Table.Of(victim)
		}
		return victims
	}
}

// madeUp returns a statement whose certificate would be news to everyone.
func (a *adversary) madeUp(liar *process) chain.Statement {
	return chain.Statement{Kind: chain.Ratify, Height: a.status().Ratified + 2, Iteration: uint32(liar.index)}
}

// forgeQuorums has each relay claim a vote from every validator. The victim finds
// that the sum is wrong, and checks all the signatures before it bans the sender.
func forgeQuorums(a *adversary) {
	next := a.victims()
	ballots := make([]overlay.Ballot, a.network.Table.Len())
	for i := range ballots {
		ballots[i].Signer = stake.Index(i)
	}
	a.every(a.parameters.BlockInterval.Duration(), func() {
		victims := next()
		for _, liar := range a.relays {
			liar.tell(&overlay.Votes{Statement: a.madeUp(liar), Ballots: ballots}, victims...)
		}
	})
}

// forgeCertificates has each of the adversary's many leaves cost the victims one pairing.
func forgeCertificates(a *adversary) {
	next, everyone := a.victims(), stake.SetOf(largest(a.world)...)
	a.every(a.parameters.BlockInterval.Duration(), func() {
		victims := next()
		for _, liar := range a.leaves {
			liar.tell(&overlay.Certified{Certificate: &chain.Certificate{Statement: a.madeUp(liar), Signers: everyone}}, victims...)
		}
	})
}

// crowdRelays does nothing that earns a ban. All the adversary's leaves take the same few
// relays for uplinks, and each asks them a few times a second for all that has happened.
func crowdRelays(a *adversary) {
	victims := a.victims()()
	a.every(200*time.Millisecond, func() {
		for _, leaf := range a.leaves {
			leaf.tell(&overlay.Sync{Returning: true, Nonce: chain.Nonce{1}}, victims...)
		}
	})
}
