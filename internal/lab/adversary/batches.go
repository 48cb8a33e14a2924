package adversary

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// These tactics use batches. Attackers have no member's key, so they fill their batches with instructions that they
// have overheard.

const (
	// maxHoard bounds the instructions that an attack keeps.
	maxHoard = 1 << 16
	// replayedBatches is how many full batches all attackers together send each second: some 80,000 instructions.
	replayedBatches = 100
)

// A hoard is members' instructions, soundly signed, that attackers have seen in batches.
type hoard struct{ instructions [][]byte }

// hoard starts to keep the instructions in honest relays' batches. It skips the accomplices' batches, which may be
// replays.
func (a *Attack) hoard() *hoard { return a.hoardExcept(a.Accomplices) }

func (a *Attack) hoardExcept(senders stake.Set) *hoard {
	h := new(hoard)
	a.onPackets(func(_ *Agent, from stake.Index, arrived packet) {
		if arrived.isBatch() && len(h.instructions) < maxHoard && !senders.Has(from) {
			h.instructions = append(h.instructions, arrived.envelopes()...)
		}
	})
	return h
}

func (h *hoard) isEmpty() bool { return len(h.instructions) == 0 }

func (h *hoard) oldest() []byte { return h.instructions[0] }

// draw returns enough envelopes to fill a batch.
func (h *hoard) draw(random *rand.Rand) (drawn [][]byte) {
	var envelopes []instruction.Sealed
	for load := 0; load < mempool.MaxSize; {
		one := pick(random, h.instructions...)
		e, _ := instruction.ReadSealed(one) // Can't fail: it comes from a batch.
		drawn, envelopes, load = append(drawn, one), append(envelopes, e), load+e.Load()
	}
	return drawn[:mempool.Fitting(envelopes)]
}

// plant gives a new batch to some relays, and returns its digest.
func (a *Agent) plant(to []stake.Index, instructions ...[]byte) chain.Hash {
	batch := a.batchOf(instructions...)
	a.validator.Send(peer.Batch, batch, to...)
	return digestOf(batch)
}

// plantClaimed gives one relay a new transfer, in a batch with a claim that has this number. It returns the digest.
func (a *Attack) plantClaimed(agent *Agent, number int, to stake.Index) chain.Hash {
	sign := func(message []byte) []byte { return a.SignAs(agent.self, message) }
	claimed := mempool.WithClaim(agent.batchOf(a.NewTransfer())[1:], uint8(number%mempool.MaxClaims), a.network().ID, sign)
	batch := append([]byte{batchItself}, claimed...)
	agent.validator.Send(peer.Batch, batch, to)
	return digestOf(batch)
}

// serveNoBatches gives nobody a batch that they have missed. Forwarders acknowledge bundles, and pass none on.
func serveNoBatches(a *Attack) {
	a.listeners = append(a.listeners, func(_ *Agent, _ stake.Index, arrived packet) bool { return !arrived.asksForBatches() })
	a.filters = append(a.filters, func(_ *Agent, _ stake.Index, sent packet) []byte {
		if sent.isBundle() {
			return nil
		}
		return sent.payload
	})
}

// dropSubmissions tells desks that their instructions are on their way, and forgets them.
func dropSubmissions(a *Attack) { a.dropsSubmissions = true }

// Stuff fills a block's list with batches of one replayed instruction each, so that it has no room for the desks'
// batches. It doesn't call the block full, since the next height would then open at once.
func Stuff(a *Attack) {
	hoard := a.hoard()
	a.full = new(false)
	a.selects = func(agent *Agent, _ ledgernode.Host, _ []*chain.Block, _ []chain.Hash) (digests []chain.Hash) {
		if hoard.isEmpty() {
			return nil
		}
		for range a.network().Parameters.MaxBlockBatches {
			digests = append(digests, agent.plant(a.network().Relays(), hoard.oldest()))
		}
		agent.played("stuffed a block")
		return digests
	}
}

// replay sends every relay batch after batch of what it has hoarded. Nothing in them is forged.
func replay(a *Attack) {
	hoard := a.hoard()
	a.every(max(time.Second*time.Duration(a.Accomplices.Len())/replayedBatches, floodTick/4), func() {
		for _, agent := range a.agents {
			if !hoard.isEmpty() {
				agent.plant(a.network().Relays(), hoard.draw(a.random)...)
				agent.played("replayed a batch")
			}
		}
	})
}

// checkers returns as few honest relays as make a Check certificate with the attackers.
func (a *Attack) checkers() []stake.Index { return a.checkersAmong(a.honestRelays) }

func (a *Attack) checkersAmong(ranked []stake.Index) []stake.Index {
	network, signers := a.network(), slices.Clone(a.Accomplices)
	for count, relay := range ranked {
		if network.Certifies(chain.Statement{Kind: chain.Check}, signers) {
			return ranked[:count]
		}
		signers.Add(relay)
	}
	return ranked
}

// NameRareBatch names a batch that it gives to only as few honest relays as can check the block with the attackers'
// help. The block is ratified at once. The other relays must find the batch before they can execute the block, and so
// sign for its closing block.
func NameRareBatch(a *Attack) {
	hoard, adopt := a.hoard(), a.sponsor()
	a.onCandidate(func(agent *Agent, candidate *overlay.Candidate) *overlay.Candidate {
		if hoard.isEmpty() {
			return candidate
		}
		rare := agent.plant(a.checkers(), hoard.oldest())
		candidate = agent.revise(candidate, func(block *chain.Block) { block.Batches = append(slices.Clip(block.Batches), rare) })
		adopt(candidate.Block)
		agent.played("named a rare batch")
		return candidate
	})
	serveNoBatches(a)
}
