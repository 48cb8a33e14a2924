package sim

import (
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// historyTime is how long a desk takes to find a ref in its history: a round trip for the keys, and one for the receipt.
const historyTime = 240 * time.Millisecond

// readHistory answers from the honest relay that has got furthest, among those that serve desks. Like a real
// client, it goes past one whose history does not reach back so far.
func (p *playing) readHistory(in *instruction.Instruction, found func(compact []byte)) {
	p.world.after(historyTime, func() {
		var best *process
		var compact []byte
		for _, m := range p.world.relays {
			if node := m.ledgerNode; m.servesDesks() && node.front.server != nil && (compact == nil || node.told > best.told) {
				if use := node.front.server.FirstUse(in); use != nil || compact == nil {
					best, compact = node, use
				}
			}
		}
		if best == nil {
			p.readHistory(in, found)
		} else {
			found(compact)
		}
	})
}
