package mempool

import (
	"iter"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A relay asks whether each envelope can still bring an outcome as it checks the batch. A member can change that answer
// when it likes, by replacing its key for example. Relays that got the batch before and after would then disagree about
// what is fresh, and refuse each other's blocks.
//
// Asking about all that waits after each final block would add the most work in a backlog. So a relay asks again only
// where it matters: a judge about a batch before it blames a block for leaving that out, and a proposer that must leave
// some batches out about a sample of each.
//
// A relay usually learns what has settled from the final batches that it holds. One that was cut off catches up without
// them, so it too asks about a sample of each batch, once in a round. Its desks' instructions may have settled through
// other relays. It would otherwise go on listing those, be charged for them each time, and count them against its window.

// sampleStride is how many instructions one of the sample stands for. Leniency covers what so dense a sample can miss.
const sampleStride = 16

// askAgainAbout brings a batch's answered up to the final block.
func (p *Pool) askAgainAbout(h *heldBatch) {
	if h.askedAt < p.chain.final {
		h.ask(p.config.Answered)
		h.askedAt, h.spentBelow = p.chain.final, 0
		p.recharge(h)
	}
}

// sampleWaiting asks again about each pending batch in which a random sample finds a changed answer.
func (p *Pool) sampleWaiting() {
	for _, h := range p.held.pending() {
		if h.askedAt >= p.chain.final {
			continue
		}
		for drawn := range p.sample(h.Batch, (h.Count+sampleStride-1)/sampleStride) {
			if !p.isSpent(h, drawn.envelope) && areAnswered(drawn.bodies, p.config.Answered) {
				p.askAgainAbout(h)
				break
			}
		}
	}
}

// A draw is an envelope that a sample has hit so many times. bodies has just the first instruction that was hit.
type draw struct {
	envelope, hits int
	bodies         [][]byte
}

// sample draws count of a batch's instructions, evenly spread, and yields each envelope that has any of them.
func (p *Pool) sample(b *Batch, count int) iter.Seq[draw] {
	return func(yield func(draw) bool) {
		var d draw
		first := 0 // The index in the batch of the first instruction of d's envelope.
		for i := range count {
			start, end := i*b.Count/count, (i+1)*b.Count/count
			index := start + p.random.IntN(end-start)
			for index >= first+len(b.Envelopes[d.envelope].Bodies) {
				if d.hits > 0 && !yield(d) {
					return
				}
				first, d = first+len(b.Envelopes[d.envelope].Bodies), draw{envelope: d.envelope + 1}
			}
			if d.hits++; d.hits == 1 {
				d.bodies = b.Envelopes[d.envelope].Bodies[index-first:][:1]
			}
		}
		yield(d)
	}
}

// ask sets a batch's answered. For a fresh envelope that takes a look at one instruction.
func (h *heldBatch) ask(isAnswered func(*instruction.Instruction) bool) {
	h.answered = make([]bool, len(h.Envelopes))
	for index, e := range h.Envelopes {
		h.answered[index] = areAnswered(e.Bodies, isAnswered)
	}
}

func areAnswered(bodies [][]byte, isAnswered func(*instruction.Instruction) bool) bool {
	var in instruction.Instruction
	for _, body := range bodies {
		if in.ParseBody(body) != nil || !isAnswered(&in) {
			return false
		}
	}
	return true
}
