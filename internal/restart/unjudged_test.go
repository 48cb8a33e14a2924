package restart

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// The lowest header names its parent, so a receipt of that height is still judged.
func TestAReceiptBelowTheReportsIsNamed(t *testing.T) {
	s, lowest := &Survey{headers: map[chain.Hash]chain.Header{}}, chain.Header{Height: 9, Parent: chain.Hash{8}}
	base := chain.Header{Height: 10, Parent: lowest.Hash()}
	s.note(lowest, base)
	for height := range uint64(3) {
		s.AddReceipt(fmt.Sprint(7+height), &chain.Finality{Headers: []chain.Header{{Height: 7 + height}}}, nil)
	}
	if names, height := s.Unjudged(&base); !slices.Equal(names, []string{"7"}) || height != 9 {
		t.Errorf("it names %v, below height %d", names, height)
	}
}
