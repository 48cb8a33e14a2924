package forest

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

var origin = &chain.Block{}

func child(parent *chain.Block, iteration uint32) *chain.Block {
	return &chain.Block{Header: chain.Header{Height: parent.Height + 1, Iteration: iteration, Parent: parent.Hash(), ParentIteration: parent.Iteration}}
}

// grow returns a forest with so many blocks in a row, and those blocks by height.
func grow(count int) (*Forest, []*chain.Block) {
	f, blocks := New(chain.FinalBlock{Block: origin}), []*chain.Block{origin}
	for range count {
		blocks = append(blocks, child(blocks[len(blocks)-1], 0))
		f.Add(blocks[len(blocks)-1])
	}
	return f, blocks
}

func certificate(kind chain.Kind, block *chain.Block) *chain.Certificate {
	return &chain.Certificate{Statement: block.Statement(kind)}
}

func TestTheHigherHeightWinsAndThenTheLowerIteration(t *testing.T) {
	f, _ := grow(0)
	low, high := child(origin, 0), child(origin, 7)
	for i, step := range []struct {
		kind  chain.Kind
		block *chain.Block
		want  Gains
	}{
		{chain.Ratify, high, Gains{Tip: true}},
		{chain.Ratify, high, Gains{}},
		{chain.Attest, high, Gains{Attested: true}},
		{chain.Ratify, low, Gains{Tip: true}},
		{chain.Ratify, high, Gains{}},
		{chain.Seal, child(high, 7), Gains{Tip: true, Attested: true, Seal: true}},
		{chain.Seal, low, Gains{}},
	} {
		needed := f.Needs(step.block.Statement(step.kind))
		if got := f.Certify(certificate(step.kind, step.block)); got != step.want || needed != (got != Gains{}) {
			t.Fatalf("step %d gained %+v, and was needed: %v", i, got, needed)
		}
	}
}

func TestABranchNamesTheHighestBlockThatItLacks(t *testing.T) {
	f, blocks := grow(1)
	second := child(blocks[1], 0)
	third := child(second, 0)
	f.Add(third)
	f.Certify(certificate(chain.Ratify, third))
	if path := f.Branch(); path.Whole || path.Missing != second.Hash() || path.MissingHeight != 2 {
		t.Fatalf("with a gap: %+v", path)
	}
	f.Add(second)
	if path := f.Branch(); !path.Whole || !slices.Equal(path.Blocks, []*chain.Block{blocks[1], second, third}) {
		t.Errorf("without: %+v", path)
	}
}

func TestAForkThatTheFinalBlockHasLeftBehindIsNoBranch(t *testing.T) {
	f, blocks := grow(2)
	f.Certify(certificate(chain.Ratify, blocks[2]))
	f.SetFinal(chain.FinalBlock{Block: child(origin, 1)})
	if path := f.Branch(); path.Whole || len(path.Blocks) > 0 || path.MissingHeight > 0 {
		t.Errorf("%+v", path)
	}
}

func TestABlockIsFinalOnlyWhenItIsIrrevocableAndALaterOneIsAttested(t *testing.T) {
	_, blocks := grow(3)
	stranger, unproven := child(child(origin, 1), 1), child(blocks[1], 0)
	unproven.Electorate = chain.Jointly(1)
	for name, c := range map[string]struct {
		sealed, attested *chain.Block
		headers          int
	}{
		"no seal":                         {nil, blocks[3], 0},
		"its own seal alone":              {blocks[1], nil, 0},
		"its seal and its child attested": {blocks[1], blocks[2], 2},
		"its child's seal":                {blocks[2], nil, 2},
		"a later seal":                    {blocks[3], nil, 3},
		"a rival's child attested":        {blocks[1], stranger, 0},
		"attested by an unproven table":   {blocks[1], unproven, 0},
	} {
		f, _ := grow(3)
		for _, block := range []*chain.Block{child(origin, 1), stranger, unproven} {
			f.Add(block)
		}
		if c.sealed != nil {
			f.Certify(certificate(chain.Seal, c.sealed))
		}
		if c.attested != nil {
			f.Certify(certificate(chain.Attest, c.attested))
		}
		proof, _ := f.NextFinality(0)
		if (proof != nil) != (c.headers > 0) || proof != nil && (len(proof.Headers) != c.headers || proof.Headers[0] != blocks[1].Header) {
			t.Errorf("%s: %+v", name, proof)
		}
	}
}

func TestPruningKeepsEveryBlockThatAProofCouldStillReach(t *testing.T) {
	f, blocks := grow(chain.MaxFinalityHeaders + 5)
	f.Prune(2)
	if kept := f.From(0); !slices.Equal(kept, blocks[3:]) {
		t.Fatalf("without a seal, %d blocks are left", len(kept))
	}
	f.Certify(certificate(chain.Seal, blocks[len(blocks)-1]))
	f.Prune(2)
	if kept := f.From(0); !slices.Equal(kept, blocks[6:]) {
		t.Errorf("with a seal, %d blocks are left", len(kept))
	}
}

// Two builds have certified two closing blocks, and one of those may have a quorum that nobody has heard of yet.
// The child of height 2 is the retry of a closing block, and that of height 3 a block of transfers.
func TestNoProofTakesItsResultsFromAChildThatCanStillBeReplaced(t *testing.T) {
	for height, iteration := range map[int]uint32{1: 1 << 20, 2: 1} {
		f, blocks := grow(height)
		f.SetFinal(chain.FinalBlock{Block: blocks[height-1]})
		attested := child(blocks[height], iteration)
		later := child(attested, iteration)
		f.Add(attested)
		f.Add(later)
		f.Certify(certificate(chain.Seal, blocks[height]))
		f.Certify(certificate(chain.Attest, attested))
		if proof, _ := f.NextFinality(0); proof != nil {
			t.Errorf("block %d.%d makes a proof, though a lower iteration would beat it", attested.Height, iteration)
		}
		f.Certify(certificate(chain.Seal, later))
		if proof, _ := f.NextFinality(0); proof == nil {
			t.Error("a later seal makes no proof")
		}
	}
}
