package store

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// withGapAfter returns a store whose log has a block at height 4, and then lacks the heights 5 and 6.
func withGapAfter(t *testing.T, files disk.FS, fourth WholeBlock) *Store {
	s := open(t, files, Options{Archive: true})
	must.Do(errors.Join(grow(s, 3), s.Append(fourth), s.LeaveGapTo(6), grow(s, 8)))
	return s
}

func rivalAt(height uint64) WholeBlock {
	block := whole(sample(height))
	block.Final.Parent[0]++
	block.Final.Finality.Headers[0] = block.Final.Header
	return block
}

func TestALogOfAnotherChainStopsTheStoreForGood(t *testing.T) {
	for _, order := range [][]uint64{{5, 6}, {6, 5}} {
		files := disk.NewMemory()
		s := withGapAfter(t, files, rivalAt(4))
		for _, height := range order {
			must.Do(s.Repair(sample(height)))
		}
		if len(s.Gaps()) == 0 {
			t.Fatal("it takes two chains for a whole history")
		}
		if err := s.Repair(sample(4)); !errors.Is(err, errAbandonedLog) || s.Err() == nil {
			t.Errorf("it goes on, though the log's block would be read before the repair: %v", err)
		}
		s.Close()
		if _, err := Open(files, "data", s.options); !errors.Is(err, errAbandonedLog) {
			t.Errorf("it opens again: %v", err)
		}
	}
}

func TestAForgedRepairDoesNotStopAStoreWhoseLogIsSound(t *testing.T) {
	files, forged := disk.NewMemory(), rivalAt(5)
	s := withGapAfter(t, files, whole(sample(4)))
	must.Do(errors.Join(s.Repair(forged.Final, forged.Batches, forged.Outcomes), s.Repair(sample(6)), s.Close()))
	s = open(t, files, s.options)
	if err := s.Check(4); !errors.Is(err, ErrDisowned) {
		t.Errorf("beside the forgery, its block gives %v", err)
	}
	must.Do(errors.Join(s.Repair(sample(5)), s.Check(4)))
	if checkAll(t, s); len(s.Gaps()) > 0 {
		t.Errorf("it is left with the gaps %v", s.Gaps())
	}
}
