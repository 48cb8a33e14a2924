package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// historyTime is how long a desk takes to find a ref in its history: a round trip for the keys, and one for the receipt.
const historyTime = 240 * time.Millisecond

// readHistory answers from the honest relay that has got furthest, among those that serve desks.
func (p *playing) readHistory(in *instruction.Instruction, found func(compact []byte)) {
	p.world.after(historyTime, func() {
		var best *process
		for _, m := range p.world.relays {
			if node := m.ledgerNode; m.servesDesks() && node.front.server != nil && (best == nil || node.told > best.told) {
				best = node
			}
		}
		if best == nil {
			p.readHistory(in, found)
		} else {
			found(best.front.server.FirstUse(in))
		}
	})
}
