package store

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func descendant(height uint64) *chain.Block {
	final, _, _ := sample(height)
	final.Contents = chain.ContentsHash(final.Batches)
	return final.Block
}

func TestTheLastBlocksChildOutlastsPowerCutsAndNewSegments(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	for height := uint64(1); height <= 40; height++ {
		must.Succeed(t, s.KeepDescendants([]*chain.Block{descendant(height + 1)}))
		must.Succeed(t, s.Append(whole(sample(height))))
		must.Succeed(t, putBatchesOf(s, height+3)) // This may begin a segment.
		if height%3 == 0 {                         // The next block's child is on disk, and the next block is not.
			must.Succeed(t, s.KeepDescendants([]*chain.Block{descendant(height + 2)}))
			must.Succeed(t, s.Sync())
		}
		files.CutPower()
		s.Close()
		s = open(t, files, small)
		if kept := s.Descendants(); len(kept) == 0 || string(kept[0].Append(nil)) != string(descendant(height+1).Append(nil)) {
			t.Fatalf("at height %d it has %v", height, kept)
		}
	}
	if checkAll(t, s); s.tail.segment < 4 {
		t.Errorf("only %d segments were tried", s.tail.segment)
	}
}
