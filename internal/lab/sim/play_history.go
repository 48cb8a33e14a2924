package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// historyTime is how long a desk takes to find a ref in its history: a round trip for the keys, and one for the receipt.
const historyTime = 240 * time.Millisecond

func (p *playing) readHistory(in *instruction.Instruction, found func(compact []byte)) {
	p.world.after(historyTime, func() {
		if node, compact := p.findUse(in); node == nil {
			p.readHistory(in, found)
		} else {
			p.followed[in.Sender()] = true
			found(compact)
		}
	})
}

// unusedTo lets a desk that has read its history follow its keys, with no delay and at no cost.
func (p *playing) unusedTo(in *instruction.Instruction) uint64 {
	if p.followed[in.Sender()] {
		if node, compact := p.findUse(in); node != nil && compact == nil {
			return node.ledger.Replica().Final().Height
		}
	}
	return 0
}

// findUse answers from the honest relay that has got furthest, among those that serve desks. Like a real
// client, it goes past one whose history does not reach back so far.
func (p *playing) findUse(in *instruction.Instruction) (best *process, compact []byte) {
	for _, m := range p.world.relays {
		if node := m.ledgerNode; m.servesDesks() && node.front.server != nil && (compact == nil || node.told > best.told) {
			if use := node.front.server.FirstUse(in); use != nil || compact == nil {
				best, compact = node, use
			}
		}
	}
	return best, compact
}
