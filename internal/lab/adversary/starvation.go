package adversary

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics against the way that batches travel, and against the shares of a block.

// WasteRequests has one attacker keep listing the honest relays' slots, filled or not, and send none. So it is the first
// to be asked for whatever a relay misses.
func WasteRequests(a *Attack) {
	const gap, each = 100 * time.Millisecond, 4
	a.every(gap, func() {
		if a.tip == nil || len(a.relays) == 0 {
			return
		}
		var slots []mempool.Slot
		for _, relay := range a.honestRelays {
			for index := range 2 * each {
				slots = append(slots, mempool.NewSlot(mempool.RoundAfter(a.tip.Height), relay, index >= each, index%each))
			}
		}
		a.relays[0].played("wasted requests")
		a.relays[0].validator.Send(peer.Batch, mempool.ListingOf(slots), a.honestRelays...)
	})
}

// KeepPrivateBatches gives each honest relay batches that no other relay has, so every honest candidate names some
// batches that all the others must fetch. A relay gets new batches once it has proposed, or is about to forget the
// old ones. It takes a member's key.
func KeepPrivateBatches(a *Attack) {
	const each, plantsLast = 48, 20 * time.Second
	plantedAt, named := map[stake.Index]time.Time{}, map[chain.Hash]bool{}
	a.every(a.timeout()/3, func() {
		for _, relay := range a.honestRelays {
			if a.world.Now().Sub(plantedAt[relay]) >= plantsLast && len(a.relays) > 0 {
				plantedAt[relay] = a.world.Now()
				agent := pick(a.random, a.relays...)
				for range each {
					agent.plant([]stake.Index{relay}, a.NewTransfer())
				}
			}
		}
	})
	a.onPackets(func(_ *Agent, from stake.Index, arrived packet) {
		if candidate, is := arrived.message.(*overlay.Candidate); is && !named[candidate.Block.Hash()] {
			named[candidate.Block.Hash()] = true
			delete(plantedAt, from)
		}
	})
	serveNoBatches(a)
}

// A burial is the state of BuryTransfers, which keeps one desk's transfer out of blocks.
type burial struct {
	// victim is that transfer, or nil until one is chosen. It is the first instruction of its batch.
	victim []byte
	// others has the honest batches that don't hold the victim.
	others map[chain.Hash]bool
}

// BuryTransfers keeps one transfer out of all the attackers' blocks. The first attacker that gets the transfer's batch
// from its batcher passes on a copy instead, in a batch that is mostly replays. They then leave both out of a block that
// is stuffed with junk.
func BuryTransfers(a *Attack) {
	const replays = 32
	hoard, adopt := a.hoard(), a.sponsor()
	b := burial{others: map[chain.Hash]bool{}}
	a.onPackets(func(agent *Agent, from stake.Index, arrived packet) {
		if !arrived.isBatch() || a.Accomplices.Has(arrived.batcher()) {
			return
		}
		digest, contents := digestOfFirst(arrived), arrived.envelopes()
		if b.victim == nil && arrived.batcher() == from {
			b.victim = contents[0]
			agent.played("front-ran a batch")
			agent.plant(a.honestRelays, slices.Concat(contents, slices.Repeat([][]byte{hoard.oldest()}, replays))...)
		}
		b.others[digest] = !slices.ContainsFunc(contents, func(one []byte) bool { return bytes.Equal(one, b.victim) })
	})
	a.onNewBlocks(func(block *chain.Block) {
		if proposer, known := a.proposerOf(block); known && !a.Accomplices.Has(proposer) {
			b.victim = nil
		}
	})
	a.backsCensors, a.full = true, new(false)
	a.selects = func(agent *Agent, _ ledgernode.Host, _ []*chain.Block, waiting []chain.Hash) []chain.Hash {
		digests := slices.DeleteFunc(slices.Clone(waiting), func(digest chain.Hash) bool { return !b.others[digest] })
		for b.victim != nil && len(digests) < int(a.network().Parameters.MaxBlockBatches) {
			digests = append(digests, agent.plant(a.network().Relays(), hoard.oldest()))
		}
		return digests
	}
	a.onCandidate(func(_ *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		adopt(candidate.Block)
		return candidate
	})
	serveNoBatches(a)
}
