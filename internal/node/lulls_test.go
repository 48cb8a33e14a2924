package node

import (
	"testing"
	"time"
)

func TestACollectionIsBroughtForwardOnlyByOneBlock(t *testing.T) {
	const live, goal = 300, 600
	for pace, want := range map[uint64]int{10: 27, 60: 4, 120: 2, 200: 1} {
		l, blocks := newLulls(), 1
		for garbage := pace; !l.isDue(garbage, live, live+garbage, goal); garbage += pace {
			blocks++
		}
		if blocks != want {
			t.Errorf("with %d for each block it collects after %d, and not %d", pace, blocks, want)
		}
	}
	if newLulls().isDue(1000, live, live+10, goal) {
		t.Error("it collects just after a collection")
	}
}

func TestABlockThatIsFinalLateLeavesNoLull(t *testing.T) {
	l := newLulls()
	if l.expect(1800*time.Millisecond, 2*time.Second); len(l.coming) > 0 {
		t.Error("it would collect during the next block")
	}
	if l.expect(time.Second, 2*time.Second); len(l.coming) == 0 {
		t.Error("it has missed a lull")
	}
}
