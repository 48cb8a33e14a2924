package store

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAnArchiveDoubtsTheHeightsOfALostBundleAsItOpens(t *testing.T) {
	files := disk.NewMemory()
	s := withGapAfter(t, files, whole(sample(4)))
	s.MarkSigned(Gap{1, EndOfTime})
	must.Do(errors.Join(s.Repair(sample(5)), s.Repair(sample(6)), s.SaveGaps(), s.Close()))
	if s = open(t, files, s.options); len(s.Unsigned()) > 0 {
		t.Fatalf("with the bundle, it doubts %v", s.Unsigned())
	}
	must.Do(errors.Join(s.Close(), files.Remove(s.bundleOf(5).path)))
	if s = open(t, files, s.options); !s.unsigned.overlaps(Gap{5, 6}) {
		t.Errorf("without it, it doubts only %v", s.Unsigned())
	}
}
