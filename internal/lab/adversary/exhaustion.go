package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These tactics keep honest relays busy. While the attackers withhold their votes, a quorum can spare very little
// honest stake, so it is enough to slow a few relays at a time. A ban protects only the relay that imposed it, and so
// the attackers move from one group of victims to the next.

// turnLength is how long the attackers stay with one group of victims. They go by the clock, and so agree without
// talking.
const turnLength = 2 * time.Second

// victimGroups divides the honest relays so that each group holds more than a quorum can spare. The last may overlap the first.
func (a *Attack) victimGroups() (groups [][]stake.Index) {
	relays, spare := a.honestRelays, a.spare()
	for next := 0; next < len(relays) || len(groups) == 0; {
		var group []stake.Index
		for held := uint64(0); held <= spare && len(group) < len(relays); next++ {
			victim := relays[next%len(relays)]
			group, held = append(group, victim), held+a.network().Table.Of(victim)
		}
		groups = append(groups, group)
	}
	return groups
}

// inTurns has some agents send a forgery about the next heights to other victims in every turn.
func (a *Attack) inTurns(liars []*Agent, forgery func(liar *Agent, tip chain.Statement) overlay.Message) {
	groups, now := a.victimGroups(), a.world.Now()
	strike := func() {
		victims := groups[a.world.Now().Round(turnLength).UnixNano()/int64(turnLength)%int64(len(groups))]
		for _, liar := range liars {
			if a.tip != nil {
				liar.played("swamped")
				liar.tell(forgery(liar, a.tip.Statement), victims...)
			}
		}
	}
	a.after(now.Truncate(turnLength).Add(turnLength).Sub(now), func() { a.every(turnLength, strike) })
}

// madeUpResults returns an Execute statement for a closing block that doesn't exist. An Execute certificate needs
// less stake than a quorum.
func (a *Attack) madeUpResults(tip chain.Statement) chain.Statement {
	closing := &chain.Block{Header: chain.Header{Height: (tip.Height + 2) &^ 1, Electorate: tip.Electorate, Next: tip.Electorate}}
	a.blocks[closing.Hash()] = closing
	return closing.Statement(chain.Execute)
}

// ForgeQuorums has each relay claim a vote from every leaf, so that the victims add the votes up and look for the liars.
func ForgeQuorums(a *Attack) {
	leaves := LargestLeaves(a.network())
	a.inTurns(a.relays, func(liar *Agent, tip chain.Statement) overlay.Message {
		var ballots []overlay.Ballot
		signature := liar.wrongSignature()
		for _, signer := range append(slices.Clip(leaves), liar.self) {
			ballots = append(ballots, overlay.Ballot{Signer: signer, Signature: signature})
		}
		return a.votes(a.madeUpResults(tip), ballots...)
	})
}

// ForgeCertificates has each of the attackers' many leaves send the victims a forged certificate, which costs a
// pairing to refute.
func ForgeCertificates(a *Attack) {
	everyone := stake.SetOf(a.network().Table.Largest()...)
	a.inTurns(a.leaves, func(liar *Agent, tip chain.Statement) overlay.Message {
		madeUp := chain.Statement{Kind: chain.Ratify, Electorate: tip.Electorate, Height: tip.Height + 2}
		sum, _ := a.network().Keys.Add([]bls.Signature{liar.wrongSignature()})
		return certified(&chain.Certificate{Statement: madeUp, Signers: everyone, Sum: sum})
	})
}

// ForgeCandidates has each of the attackers' leaves send the victims a candidate that its proposer never signed.
func ForgeCandidates(a *Attack) {
	a.inTurns(a.leaves, func(_ *Agent, tip chain.Statement) overlay.Message {
		header := chain.Header{Height: (tip.Height + 1) | 1, Contents: chain.ContentsHash(nil), Electorate: tip.Electorate, Next: tip.Electorate}
		return unsignedCandidate(&chain.Block{Header: header})
	})
}

// onNewBlocks is told of each validated block, when the first agent hears of it.
func (a *Attack) onNewBlocks(hear func(*chain.Block)) {
	var height uint64
	a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) {
		if block := validatedIn(arrived.message); block != nil && block.Height > height {
			height = block.Height
			hear(block)
		}
	})
}

// ForgeVotes has leaves send every honest relay a wrong signature for the block that is being ratified. A quarter of
// the leaves do so at each height. Honest leaves' votes wait while the relays look for the wrong signatures.
func ForgeVotes(a *Attack) {
	const turns = 4
	a.onNewBlocks(func(block *chain.Block) {
		for i, liar := range a.leaves {
			if uint64(i)%turns == block.Height%turns {
				liar.played("forged a vote")
				liar.tell(a.votes(block.Statement(chain.Ratify), overlay.Ballot{Signer: liar.self, Signature: liar.wrongSignature()}), a.honestRelays...)
			}
		}
	})
}

// repeatTo has some agents send the same message again and again.
func (a *Attack) repeatTo(victims []stake.Index, senders []*Agent, period time.Duration, message overlay.Message) {
	a.every(period, func() {
		for _, sender := range senders {
			sender.played("repeated a question")
			sender.tell(message, victims...)
		}
	})
}

// CrowdRelays does nothing that earns a ban. All the attackers' leaves take the same few relays for uplinks.
// Each asks them a few times a second for all that has happened, and attests every block before anyone else would.
func CrowdRelays(a *Attack) {
	victims := a.victimGroups()[0]
	a.repeatTo(victims, a.leaves, 200*time.Millisecond, greeting(chain.Nonce{1}))
	a.onNewBlocks(func(block *chain.Block) {
		for _, leaf := range a.leaves {
			leaf.tell(leaf.vote(block.Statement(chain.Attest)), victims...)
		}
	})
}

// CrowdNonces has leaves pretend to every relay that they have just started, ahead of the smaller leaves that really have.
func CrowdNonces(a *Attack) {
	a.repeatTo(a.network().Relays(), a.leaves, a.network().Parameters.BlockInterval.Duration(), bareNonce(chain.Nonce{1}))
}

// PoseAsStrangers has every leaf greet every relay with a nonce, in the name of a later epoch. A relay hears that even from a leaf that it doesn't serve.
func PoseAsStrangers(a *Attack) {
	question := &overlay.Sync{Returning: true, Leaf: true, Nonce: chain.Nonce{1}}
	question.Epoch = a.network().Electorate.Epoch() + 1
	a.repeatTo(a.honestRelays, a.leaves, a.network().Parameters.BlockInterval.Duration(), question)
}

// Pester has each of the attackers' relays ask the same few victims, a hundred times a second, for all that has
// happened. That earns a ban only once it has lasted.
func Pester(a *Attack) {
	a.repeatTo(a.victimGroups()[0], a.relays, 10*time.Millisecond, greeting(chain.Nonce{}))
}

// KeepAsking has each of the attackers' relays keep a standing question with every honest relay, which then sends it
// all that it learns.
func KeepAsking(a *Attack) { a.repeatTo(a.honestRelays, a.relays, a.timeout(), standingQuestion()) }

// DrainRelays has each of the attackers' relays ask the same few victims for one large batch, enough times to make a
// block's worth. A few bytes then cost each victim hundreds of megabytes on the network link that its votes leave by.
// Each turn the attackers move on to other victims, where their rate limits are not used up.
func DrainRelays(a *Attack) {
	hoard, groups, turn := a.hoard(), a.victimGroups(), 0
	a.listeners = append(a.listeners, func(_ *Agent, _ stake.Index, arrived packet) bool {
		return !arrived.peek().IsAnswer || len(arrived.payload) < mempool.MaxSize/2
	})
	a.every(turnLength, func() {
		if hoard.isEmpty() || len(a.relays) == 0 {
			return
		}
		victims := groups[turn%len(groups)]
		turn++
		large := a.relays[0].plant(victims, hoard.draw(a.random, min(2*mempool.MaxExpressLoad(a.network()), mempool.MaxSize))...)
		request := mempool.RequestOf(slices.Repeat([]chain.Hash{large}, int(a.network().Parameters.MaxBlockBytes)/mempool.MaxSize)...)
		for _, relay := range a.relays {
			relay.played("asked for a block's worth")
			a.after(2*longestTrip, func() { relay.validator.Send(peer.Batch, request, victims...) })
		}
	})
}
