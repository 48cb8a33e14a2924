package mempool

import "github.com/tidewater-clearing/tidewater/instruction"

// A relay asks whether each instruction can still get an outcome as it checks the batch. A member can change that answer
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
		_, _ = h.read(p.config.Answered) // Can't fail: it has been checked.
		h.askedAt, h.spentBelow = p.chain.final, 0
		p.recharge(h)
	}
}

// sampleWaiting asks again about each pending batch in which a random sample finds a changed answer.
func (p *Pool) sampleWaiting() {
	for _, h := range p.held.pending() {
		for start := 0; start < len(h.Bodies) && h.askedAt < p.chain.final; start += sampleStride {
			index := start + p.random.IntN(min(sampleStride, len(h.Bodies)-start))
			if !p.isSpent(h, index) && p.isAnsweredNow(h.Bodies[index]) {
				p.askAgainAbout(h)
			}
		}
	}
}

func (p *Pool) isAnsweredNow(body []byte) bool {
	var in instruction.Instruction
	return in.ParseBody(body) == nil && p.config.Answered(&in)
}
