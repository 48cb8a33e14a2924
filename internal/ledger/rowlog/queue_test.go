package rowlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAQueuesCheckpointCostsOnlyWhatIsNew(t *testing.T) {
	const most = 4
	r, stored, written := rand.New(rand.NewPCG(1, 2)), map[Hash][]byte{}, 0
	keep := func(hash Hash, data []byte) { stored[hash], written = slices.Clone(data), written+len(data) }
	var items []byte
	var pieces []Piece
	for range 2000 {
		added := r.IntN(1 << r.IntN(6))
		for range added {
			items = append(items, byte(r.Uint32()))
		}
		passed := min(r.IntN(1<<r.IntN(6)), len(items))
		earlier := append(Cut([]byte("before"), keep), pieces...)
		items, written = items[passed:], 0
		pieces = NextQueue(earlier, passed, len(items), most, func(first, end int) []byte { return items[first:end] }, keep)
		if joined := must.Get(Join(pieces, func(hash Hash, _ []byte) ([]byte, error) { return stored[hash], nil })); !bytes.Equal(joined, items) {
			t.Fatalf("the pieces have %x, and not %x", joined, items)
		}
		if written > added+2*most || len(pieces) > len(items)/most+2 {
			t.Fatalf("%d new items of %d took %d bytes, and there are %d pieces", added, len(items), written, len(pieces))
		}
	}
}
