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

// draw returns enough envelopes to make up a load, or one.
func (h *hoard) draw(random *rand.Rand, room int) (drawn [][]byte) {
	const framing = 64
	for {
		one := pick(random, h.instructions...)
		e, _ := instruction.ReadSealed(one) // Can't fail: it comes from a batch.
		if room -= e.Load() + framing; room < 2*framing && len(drawn) > 0 {
			return drawn
		}
		drawn = append(drawn, one)
	}
}

// nextSlot goes round the slots of one of the agent's lanes, from the end that its own engine uses last.
func (a *Agent) nextSlot(isBulk bool) mempool.Slot {
	slots, round := mempool.SlotsPerLane(a.network()), uint64(0)
	if a.tip != nil {
		round = mempool.RoundAfter(a.tip.Height)
	}
	a.slotsUsed++
	return mempool.NewSlot(round, a.self, isBulk, slots-1-a.slotsUsed%slots)
}

// batchIn returns the push of a new batch that the agent's own engine knows nothing of.
func (a *Agent) batchIn(slot mempool.Slot, instructions ...[]byte) []byte {
	batch := mempool.Encode(a.self, slot.Serial(), instructions)
	if signAs := a.attack.SignAs; signAs != nil {
		batch = mempool.WithSignature(batch, a.network().ID, func(message []byte) []byte { return signAs(a.self, message) })
	}
	return mempool.PushOf(nil, batch)
}

// batchOf is batchIn for the express lane. Once that has no credit, relays take the batch only if a block names it.
func (a *Agent) batchOf(instructions ...[]byte) []byte {
	push := a.batchIn(a.nextSlot(false), instructions...)
	for a.attack.gifts[digestOf(push)] != nil { // The same contents in a slot of a later round are still a new batch.
		push = a.batchIn(mempool.NewSlot(1<<32+a.random.Uint64N(1<<32), a.self, false, 0), instructions...)
	}
	a.attack.remember(push)
	return push
}

// A gift is a batch that attackers have made, and the relays that are meant to have it.
type gift struct {
	push []byte
	to   stake.Set
}

func (a *Attack) remember(push []byte) {
	if len(a.gifts) >= maxHoard || a.gifts == nil {
		a.gifts = map[chain.Hash]*gift{}
	}
	a.gifts[digestOf(push)] = &gift{push: push}
}

// give pushes a batch to some relays. They may turn it away, and so they get it again if they ask any attacker.
func (a *Agent) give(push []byte, to ...stake.Index) {
	if given := a.attack.gifts[digestOf(push)]; given != nil {
		given.to.AddAll(stake.SetOf(to...))
	}
	a.validator.Send(peer.Batch, push, to...)
}

// serveGifts is part of every attack.
func serveGifts(a *Attack) {
	a.onPackets(func(agent *Agent, from stake.Index, arrived packet) {
		if len(a.gifts) == 0 {
			return
		}
		for _, digest := range arrived.peek().Digests {
			if given := a.gifts[digest]; given != nil && given.to.Has(from) {
				agent.validator.Send(peer.Batch, mempool.AnswerOf(mempool.PeekAt(given.push).Batches[0]), from)
			}
		}
	})
}

// plant gives a new batch to some relays, and returns its digest.
func (a *Agent) plant(to []stake.Index, instructions ...[]byte) chain.Hash {
	batch := a.batchOf(instructions...)
	a.give(batch, to...)
	return digestOf(batch)
}

// plantIn gives one relay a new transfer, in a slot of the express lane.
func (a *Agent) plantIn(slot mempool.Slot, to stake.Index) {
	a.validator.Send(peer.Batch, a.batchIn(slot, a.attack.NewTransfer()), to)
}

// serveNoBatches gives nobody a batch that they have missed. Forwarders acknowledge what they are to pass on, and don't.
func serveNoBatches(a *Attack) {
	a.listeners = append(a.listeners, func(_ *Agent, _ stake.Index, arrived packet) bool { return !arrived.asksForBatches() })
	a.filters = append(a.filters, func(agent *Agent, _ stake.Index, sent packet) []byte {
		if sent.peek().IsPush && sent.batcher() != agent.self {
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
				// The first is all that the express lane takes. The bulk lane takes none of the second.
				for isBulk, load := range []int{mempool.MaxExpressLoad(a.network()), mempool.MaxSize} {
					agent.validator.Send(peer.Batch, agent.batchIn(agent.nextSlot(isBulk == 1), hoard.draw(a.random, min(load, mempool.MaxSize))...), a.network().Relays()...)
				}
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
