package mempool

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestAgesAreOfInstructionsNotOfBatches(t *testing.T) {
	now := time.Now()
	heldFor := func(age time.Duration, instructions int) *shelved {
		return &shelved{Batch: &Batch{Bodies: make([][]byte, instructions)}, since: now.Add(-age)}
	}
	s := &state{now: now, shelf: shelf{held: map[chain.Hash]*shelved{
		{1}: heldFor(5*time.Second, 1), {2}: heldFor(time.Second, 3), {3}: heldFor(time.Minute, 0),
	}}}
	if oldest, mean := s.ages([]chain.Hash{{1}, {2}, {3}, {4}}); oldest != 5*time.Second || mean != 2*time.Second {
		t.Errorf("oldest %v, mean %v", oldest, mean)
	}
	if oldest, mean := s.ages(nil); oldest != 0 || mean != 0 {
		t.Errorf("of no batches: oldest %v, mean %v", oldest, mean)
	}
}
