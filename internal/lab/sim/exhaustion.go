package sim

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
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

// inTurns has the adversary strike other victims in every block interval.
func (a *adversary) inTurns(strike func(victims []stake.Index)) {
	next := a.victims()
	a.every(a.parameters.BlockInterval.Duration(), func() { strike(next()) })
}

// forgeQuorums has each relay claim a vote from every leaf, for the results of a block that
// doesn't exist. That takes only a third of stake, so the victims add the votes up and look for the liars.
func forgeQuorums(a *adversary) {
	var ballots []overlay.Ballot
	for _, leaf := range largest(a.world)[len(a.network.Relays()):] {
		ballots = append(ballots, overlay.Ballot{Signer: leaf})
	}
	a.inTurns(func(victims []stake.Index) {
		madeUp := chain.Statement{Kind: chain.Execute, Electorate: a.status().Electorate, Height: (a.status().Ratified + 2) &^ 1}
		for _, liar := range a.relays {
			liar.tell(&overlay.Votes{Statement: madeUp, Ballots: append(slices.Clip(ballots), overlay.Ballot{Signer: liar.index})}, victims...)
		}
	})
}

// forgeCertificates has each of the adversary's many leaves cost the victims one pairing.
func forgeCertificates(a *adversary) {
	everyone := stake.SetOf(largest(a.world)...)
	a.inTurns(func(victims []stake.Index) {
		madeUp := chain.Statement{Kind: chain.Ratify, Electorate: a.status().Electorate, Height: a.status().Ratified + 2}
		for _, liar := range a.leaves {
			liar.tell(&overlay.Certified{Certificate: &chain.Certificate{Statement: madeUp, Signers: everyone}}, victims...)
		}
	})
}

// forgeCandidates does the same with a candidate that its proposer never signed.
func forgeCandidates(a *adversary) {
	a.inTurns(func(victims []stake.Index) {
		madeUp := &chain.Block{Header: chain.Header{Height: (a.status().Ratified + 1) | 1, Contents: chain.ContentsHash(nil)}}
		for _, liar := range a.leaves {
			liar.tell(&overlay.Candidate{Candidate: consensus.Candidate{Block: madeUp}}, victims...)
		}
	})
}

// onNewBlocks is told of each validated block, when the first of the adversary's machines hears of it.
func (a *adversary) onNewBlocks(hear func(*chain.Block)) {
	var height uint64
	a.onHearing = append(a.onHearing, func(_ *process, _ stake.Index, message overlay.Message) {
		if validated, is := message.(*overlay.Validated); is && validated.Block.Height > height {
			height = validated.Block.Height
			hear(validated.Block)
		}
	})
}

// forgeVotes has its leaves send every honest relay a wrong signature for the block in hand, a
// few hundred of them at each height. Honest leaves' votes wait while the relays look for those.
func forgeVotes(a *adversary) {
	const turns = 4
	a.onNewBlocks(func(block *chain.Block) {
		for i, liar := range a.leaves {
			if uint64(i)%turns == block.Height%turns {
				liar.tell(&overlay.Votes{Statement: block.Statement(chain.Ratify), Ballots: []overlay.Ballot{{Signer: liar.index}}}, a.honestRelays...)
			}
		}
	})
}

// crowdRelays does nothing that earns a ban. All the adversary's leaves take the same few relays for uplinks.
// Each asks them a few times a second for all that has happened, and attests every block before anyone else would.
func crowdRelays(a *adversary) {
	victims := a.victims()()
	a.every(200*time.Millisecond, func() {
		for _, leaf := range a.leaves {
			leaf.tell(&overlay.Sync{Returning: true, Nonce: chain.Nonce{1}}, victims...)
		}
	})
	a.onNewBlocks(func(block *chain.Block) {
		statement := block.Statement(chain.Attest)
		for _, leaf := range a.leaves {
			leaf.tell(&overlay.Votes{Statement: statement, Ballots: []overlay.Ballot{{Signer: leaf.index, Signature: leaf.sign(statement)}}}, victims...)
		}
	})
}

// crowdNonces has its leaves pretend to every relay that they have just started, ahead of the smaller leaves that really have.
func crowdNonces(a *adversary) {
	a.every(a.parameters.BlockInterval.Duration(), func() {
		for _, leaf := range a.leaves {
			leaf.tell(&overlay.Sync{Progress: consensus.Progress{Tip: consensus.Place{Height: math.MaxUint32}}, Nonce: chain.Nonce{1}, Reply: true}, a.network.Relays()...)
		}
	})
}

// pester earns no ban either. Each of its relays asks the same few, a hundred times a second, for all that has happened.
func pester(a *adversary) {
	victims := a.victims()()
	a.every(10*time.Millisecond, func() {
		for _, relay := range a.relays {
			relay.tell(&overlay.Sync{Returning: true}, victims...)
		}
	})
}
