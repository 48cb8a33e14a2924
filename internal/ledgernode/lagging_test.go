package ledgernode

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestTheStandbyOfAFormerRelayLeavesNoDeadlineInThePast(t *testing.T) {
	n := newTestNode(t)
	n.relay, n.follows = false, "twin:1"
	n.at(75, 141, 20)
	later := n.now.Add(time.Minute)
	if n.Tick(later); timer.HasPassed(n.Deadline(), later) {
		t.Error("it asks for another tick at once")
	}
}

func TestAFollowerThatLacksOlderBlocksProvesTheNewestForCatchingUp(t *testing.T) {
	f := newTestFollower(t)
	blocks := []*chain.Block{f.Origin.Block}
	for range 8 {
		blocks = append(blocks, f.child(blocks[len(blocks)-1], 0))
	}
	rival := f.child(blocks[6], 1)
	f.tell(link.Validated{Block: blocks[6]}, link.Validated{Block: rival}, link.Validated{Block: blocks[7]}, link.Validated{Block: blocks[8]})
	f.tell(f.certified(blocks[8], chain.Seal))
	for height, block := range blocks {
		final, found := f.provenAt(uint64(height))
		if found != (height == 6 || height == 7) || found && (final.Block != block || *final.Finality.Header() != block.Header || final.Finality.Reach() != 8) {
			t.Errorf("at height %d it has found %v: %+v", height, found, final)
		}
	}
}
