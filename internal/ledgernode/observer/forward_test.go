package observer

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestAnObserverForwardsNoMoreThanItsMemoryHolds(t *testing.T) {
	for spare, wanted := range map[int]int{-1: 100, 1050 * outstandingMemory: 1100} {
		f := &forwarder{outstanding: map[chain.Hash]bool{}, spareMemory: func() int { return spare }}
		for i := range byte(50) {
			f.enter([]*instruction.Envelope{{Sealed: instruction.Sealed{Contents: []byte{i}, Bodies: make([][]byte, 100)}}})
		}
		if f.count != wanted {
			t.Errorf("with %d bytes to spare it has taken %d", spare, f.count)
		}
	}
}
