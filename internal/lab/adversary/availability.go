package adversary

import (
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These tactics exploit that validators order a block while only some ledger nodes check it. With the attackers'
// votes, a block is ratified when only a few honest relays have its contents. If the attackers then stop voting, its
// closing block needs most relays to have those contents, and a closing height has no timeout.

// sponsor returns a function that marks a block as the attackers' own. They vote for such a block, and collect its
// votes, until it is ratified.
func (a *Attack) sponsor() (adopt func(*chain.Block)) {
	own := map[chain.Hash]bool{}
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if !own[statement.Block] || statement.Kind.Attests() {
			return
		}
		if collected := a.collect(statement, ballots); collected != nil {
			agent.played("certified a block of its own")
			a.publish(agent, collected, a.network().Relays()...)
		}
	})
	return func(block *chain.Block) { own[block.Hash()] = true }
}

// HideLists shows the whole of a block to only as few relays as make a quorum with the attackers and the leaves. The
// other relays get its outline. The few are those that a relay would ask last, if it went by the height's public
// order.
func HideLists(a *Attack) {
	adopt := a.sponsor()
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		network := a.network()
		table, shown := network.Table, slices.Clone(a.Accomplices)
		held := table.Total() - table.Sum(stake.SetOf(a.honestRelays...))
		for _, relay := range slices.Backward(CollectorsInOrder(network, candidate.Block.Height)) {
			if !shown.Has(relay) && (held < stake.Quorum(table.Total())+table.Total()/100 || !network.Certifies(chain.Statement{Kind: chain.Check}, shown)) {
				shown.Add(relay)
				held += table.Of(relay)
			}
		}
		adopt(candidate.Block)
		agent.played("hid a block's lists")
		agent.tell(candidate, slices.DeleteFunc(LargestRelays(network), func(relay stake.Index) bool { return !shown.Has(relay) })...)
		agent.tell(outlineOf(candidate), slices.DeleteFunc(LargestRelays(network), shown.Has)...)
		return nil
	})
	a.listeners = append(a.listeners, func(_ *Agent, from stake.Index, arrived packet) bool {
		return !asksForBlock(arrived.message) || a.Accomplices.Has(from)
	})
}

// rareBatches gives new batches to some honest relays and to the attackers, and returns them with their digests.
func (a *Attack) rareBatches(agent *Agent, count int, instruction []byte, to []stake.Index) (batches [][]byte, digests []chain.Hash) {
	for range count {
		batch := agent.batchOf(instruction)
		batches, digests = append(batches, batch), append(digests, digestOf(batch))
		agent.give(batch, to...)
		for i, relay := range a.relays {
			a.relays[(i+1)%len(a.relays)].give(batch, relay.self)
		}
	}
	return batches, digests
}

// DribbleBatches names many batches that only the block's checkers have. Whenever the other relays are about to ask
// elsewhere, another attacker sends them one of the batches, and so looks like a good source.
func DribbleBatches(a *Attack) {
	const count, gap = 48, 150 * time.Millisecond
	var left [][]byte
	a.nameRareBatches(count, func(batches [][]byte) { left = batches })
	a.every(gap, func() {
		if len(left) > 0 {
			a.dribble(left[len(left)-1])
			left = left[:len(left)-1]
		}
	})
}

// RotateCheckers leaves out as many transfers as it may, and has a different few honest relays check each block. The
// other relays lack the block's batches when it is ratified.
func RotateCheckers(a *Attack) {
	const count = 8
	OmitNewest(a)
	a.nameRareBatches(count, func([][]byte) {})
}

// nameRareBatches adds count batches to each of the attackers' blocks, and gives them to only as few honest relays as
// the Check certificate needs. The honest relays take turns at that.
func (a *Attack) nameRareBatches(count int, named func(batches [][]byte)) {
	hoard, adopt, turn := a.hoard(), a.sponsor(), slices.Clone(a.honestRelays)
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if hoard.isEmpty() {
			return candidate
		}
		checkers := a.checkersAmong(turn)
		turn = slices.Concat(turn[len(checkers):], checkers)
		batches, digests := a.rareBatches(agent, count, hoard.oldest(), checkers)
		// The batches of blocks that have failed pile up, and a block with too many would get its proposer banned.
		room := min(len(candidate.Block.Batches), int(a.network().Parameters.MaxBlockBatches)-count)
		candidate = agent.revise(candidate, func(block *chain.Block) { block.Batches = slices.Concat(block.Batches[:max(0, room)], digests) })
		adopt(candidate.Block)
		named(batches)
		agent.played("named rare batches")
		return candidate
	})
	serveNoBatches(a)
}

// SlowEveryStep makes each of the attackers' heights as long as it can be while their block still wins. The block
// names batches that few relays have, and only as many of the desks' batches as relays insist on. It comes late, and
// so do the attackers' votes for it.
func SlowEveryStep(a *Attack) {
	const count = 8
	turn, hoard := slices.Clone(a.honestRelays), a.hoard()
	OmitNewest(a)
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if hoard.isEmpty() || candidate.Block.Iteration > 0 {
			return nil
		}
		checkers := a.checkersAmong(turn)
		turn = slices.Concat(turn[len(checkers):], checkers)
		_, digests := a.rareBatches(agent, count, hoard.oldest(), checkers)
		candidate = agent.revise(candidate, func(block *chain.Block) { block.Batches = slices.Concat(block.Batches, digests) })
		a.after(a.timeout()/2-longestTrip, func() { agent.tellRelays(candidate) })
		return nil
	})
	a.onVotes(func(agent *Agent, _ stake.Index, statement chain.Statement, ballots []overlay.Ballot) {
		if statement.Kind != chain.Validate && statement.Kind != chain.Check || statement.Iteration > 0 {
			return
		}
		if collected := a.collect(statement, ballots); collected != nil {
			agent.played("held a certificate back")
			a.after(a.timeout()/3, func() { a.publish(agent, collected, a.network().Relays()...) })
		}
	})
	serveNoBatches(a)
}

// PlantPrivateBatches gives each honest relay batches that no other relay has. An honest proposer then names its
// private batches in its block. The attackers send the other relays one of those batches whenever they are about to
// ask elsewhere. It takes a member's key.
func PlantPrivateBatches(a *Attack) {
	const each, gap, plantsLast = 32, 150 * time.Millisecond, 30 * time.Second
	planted, unsent := map[stake.Index]time.Time{}, map[chain.Hash][]byte{}
	a.every(a.network().Parameters.BlockInterval.Duration(), func() {
		for _, relay := range a.honestRelays {
			if a.world.Now().Sub(planted[relay]) < plantsLast || len(a.relays) == 0 {
				continue
			}
			planted[relay] = a.world.Now()
			agent := pick(a.random, a.relays...)
			for range each {
				batch := agent.batchOf(a.NewTransfer())
				unsent[digestOf(batch)] = batch
				agent.validator.Send(peer.Batch, batch, relay)
			}
		}
	})
	a.onPackets(func(_ *Agent, _ stake.Index, arrived packet) {
		candidate, is := arrived.message.(*overlay.Candidate)
		if !is {
			return
		}
		var wait time.Duration
		for _, digest := range candidate.Block.Batches {
			if batch := unsent[digest]; batch != nil {
				delete(unsent, digest)
				delete(planted, a.network().ProposerOf(candidate.Block))
				wait += gap
				a.after(wait-gap/2, func() { a.dribble(batch) })
			}
		}
	})
	serveNoBatches(a)
}

// dribble has any of the attackers send a batch to every honest relay.
func (a *Attack) dribble(batch []byte) {
	sender := pick(a.random, a.relays...)
	sender.played("dribbled a batch")
	sender.validator.Send(peer.Batch, batch, a.honestRelays...)
}
