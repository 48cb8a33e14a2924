package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func inGoroutine(work func()) { go work() }

func TestATreeThatIsBuiltAsItGrowsIsThePlainOne(t *testing.T) {
	for _, count := range []int{1, groupSize, groupSize + 1, 5*groupSize - 3, 3000} {
		seed := saltSeed{1}
		builder := newTreeBuilder(seed, histories.NewCutter(nil), inGoroutine)
		var leaves []ledger.Leaf
		var hashes, shown []merkle.Hash
		var indexes []int
		for index := range count {
			leaves = append(leaves, ledger.Leaf{Body: fmt.Append(nil, index), Outcome: instruction.Settled})
			hashes = append(hashes, merkle.Leaf(appendLeaf(nil, &leaves[index], seed.salts().Of(index))))
			if index%50 < 3 || index == count-1 {
				builder.follow(ledger.Emission{Leaves: leaves})
				indexes, shown = append(indexes, index), append(shown, hashes[index])
			}
		}
		built, plain := builder.finish(ledger.Emission{Leaves: leaves}), merkle.NewTree(hashes)
		proven := must.Get(merkle.NewPartial(count, indexes, shown, built.AppendProof(nil, indexes)))
		if built.crown.Root() != plain.Root() || proven.Root() != plain.Root() || !slices.Equal(built.Path(count-1), plain.Path(count-1)) {
			t.Errorf("%d leaves give another root, proof or path", count)
		}
	}
}
