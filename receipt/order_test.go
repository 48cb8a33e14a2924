package receipt

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

func TestOrderFollowsExecutionInTreesOfAnyShape(t *testing.T) {
	in := instruction.Instruction{Kind: instruction.FOP, Ref: "ref", Expiry: 1, ISIN: "XS0000000017", Quantity: 1, Signatures: make([]instruction.Signature, 1)}
	in.From.ID, in.To.ID = "0", "1"
	leaf := instruction.AppendLeaf(nil, in.AppendBody(nil), instruction.Settled, instruction.Salt{})
	var hashes []merkle.Hash
	for count := 1; count <= 40; count++ {
		hashes = append(hashes, merkle.Leaf(leaf))
		tree, previous := merkle.NewTree(hashes), int64(-1)
		for index := range count {
			opened, err := (&Block{outcomes: tree.Root()}).Open(AppendInclusion(nil, leaf, index, count, tree.Path(index)))
			if err != nil {
				t.Fatal(err)
			}
			if int64(opened.Order) <= previous {
				t.Fatalf("leaf %d of %d has order %d, after %d", index, count, opened.Order, previous)
			}
			previous = int64(opened.Order)
		}
	}
}
