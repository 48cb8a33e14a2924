package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

var archive = Options{Archive: true, SegmentSize: 8 << 10}

func scrub(s *Store) []Gap {
	for !must.Get(s.Scrub()) {
	}
	return s.Gaps()
}

func restart(t *testing.T, files *disk.Memory) *Store {
	files.CutPower()
	return open(t, files, archive)
}

func expectGaps(t *testing.T, got []Gap, want ...Gap) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("gaps %v, want %v", got, want)
	}
}

func TestAFlippedBitCostsOneBlock(t *testing.T) {
	for _, options := range []Options{archive, {Archive: true}} { // in an old segment, and in the last
		for _, text := range []string{"batch 1 of 30;", "outcomes of 30"} {
			files := disk.NewMemory()
			must.Succeed(t, grow(open(t, files, options), 90))
			damage(t, files, text)
			s := restart(t, files)
			expectGaps(t, scrub(s), Gap{30, 30})
			if err := check(s, 30); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("reading it gave %v", err)
			}
			must.Succeed(t, errors.Join(check(s, 29), check(s, 31)))
			s = restart(t, files)
			expectGaps(t, s.Gaps(), Gap{30, 30})
			must.Succeed(t, errors.Join(s.Append(whole(sample(29))), s.Append(whole(sample(30))), grow(s, 100)))
			expectGaps(t, s.Gaps())
			checkAll(t, restart(t, files))
		}
	}
}

func TestDamageToASegmentsHeadCostsNoBlock(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, archive)
	must.Succeed(t, grow(s, 200))
	for _, segment := range []uint64{1, s.tail.segment / 2, s.tail.segment} {
		files.Damage(s.path(segmentFolder, segment), 0)
	}
	s = restart(t, files)
	if s.Height() != 200 {
		t.Fatalf("height %d", s.Height())
	}
	checkAll(t, s)
}

func TestDamageUnderARunningStoreHidesNoOtherBlock(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, archive)
	must.Succeed(t, grow(s, 200))
	files.Damage(s.path(segmentFolder, s.tail.segment/2), 0)
	damage(t, files, "batch 1 of 30;")
	for height := uint64(1); height <= 200; height++ {
		if err := check(s, height); errors.Is(err, ErrCorrupt) != (height == 30) || err != nil && height != 30 {
			t.Errorf("height %d: %v", height, err)
		}
	}
}

// Three files are harmed at once, anywhere, and the store is made whole again.
func TestAnyDamageEndsInGapsThatCanBeRepaired(t *testing.T) {
	for seed := range uint64(100) {
		random, files := rand.New(rand.NewPCG(seed, 0)), disk.NewMemory()
		options := Options{Archive: seed%2 == 0, KeepHeights: 20, SegmentSize: 8 << 10}
		s := open(t, files, options)
		must.Succeed(t, errors.Join(grow(s, 60), checkpoint(s, 50, nil)))
		for range 3 {
			harmAnySegment(random, files)
		}
		if seed%4 < 2 {
			must.Succeed(t, s.Close())
			s = open(t, files, options)
		}
		must.Succeed(t, errors.Join(grow(s, 90), checkpoint(s, 80, nil)))
		for range 2 {
			for _, gap := range scrub(s) {
				for height := gap.First; height <= gap.Last; height++ {
					must.Succeed(t, s.Repair(sample(height)))
				}
			}
			checkAll(t, s)
			must.Succeed(t, s.Close())
			s = open(t, files, options)
			must.Succeed(t, grow(s, 90))
		}
	}
}

func harmAnySegment(random *rand.Rand, files *disk.Memory) {
	names := must.Get(files.List("data/chain"))
	path := "data/chain/" + names[random.IntN(len(names))]
	file := must.Get(files.Open(path))
	offset := random.Int64N(max(file.Size()>>random.UintN(10), 1)) // often in the segment's head
	switch harm := random.IntN(4); {
	case harm == 0 || file.Size() == 0:
		must.Do(files.Remove(path))
	case harm == 1:
		must.Do(file.Truncate(offset))
	default:
		files.Damage(path, offset)
	}
}

func TestAMissingSegmentIsKnownAtOnceAndOnlyOnce(t *testing.T) {
	for _, segment := range []uint64{1, 5} {
		files := disk.NewMemory()
		s := open(t, files, archive)
		must.Succeed(t, errors.Join(grow(s, 200), s.remove(segmentFolder, segment)))
		s = restart(t, files)
		gaps := s.Gaps()
		if len(gaps) != 1 || gaps[0].Last-gaps[0].First > 50 {
			t.Fatalf("gaps %v", gaps)
		}
		for height := gaps[0].First; height <= gaps[0].Last; height++ {
			must.Succeed(t, s.Repair(sample(height)))
		}
		expectGaps(t, scrub(s))
		s = restart(t, files)
		expectGaps(t, s.Gaps())
		checkAll(t, s)
	}
}

func TestTheRecordsOfRepairCanBeLostToo(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, archive)
	must.Succeed(t, errors.Join(grow(s, 50), s.SkipTo(53), grow(s, 60), s.Repair(sample(51)), s.Repair(sample(52)), s.Repair(sample(53))))
	expectGaps(t, scrub(s))
	files.Damage(s.path(repairedFolder, 51), 20)
	cut := must.Get(files.Open(s.path(repairedFolder, 53)))
	must.Succeed(t, errors.Join(s.remove(repairedFolder, 52), cut.Truncate(20), cut.Sync()))
	expectGaps(t, scrub(s), Gap{51, 53})
	files.Damage("data/gaps", 10)
	expectGaps(t, scrub(restart(t, files)), Gap{51, 53})
}

func TestASoundRecordThatMakesNoSenseStopsTheStoreAndIsKept(t *testing.T) {
	for _, kind := range []byte{kindBlock, 99} {
		files := disk.NewMemory()
		s := open(t, files, archive)
		must.Succeed(t, grow(s, 20))
		must.Get(s.tail.file.Write(record.Append(nil, kind, []byte("from a later version"))))
		must.Succeed(t, s.Close())
		before := logContents(t, files)
		if _, err := Open(files, "data", archive); !errors.Is(err, ErrUnusable) || !bytes.Equal(logContents(t, files), before) {
			t.Fatalf("kind %d: %v", kind, err)
		}
	}
}

// Replay and the background repair may both come to the same damaged block.
func TestOneBlockMayBeRepairedTwiceAtOnce(t *testing.T) {
	s, err := Open(disk.OS{}, t.TempDir(), archive)
	must.Succeed(t, err)
	defer s.Close()
	must.Succeed(t, s.LeaveGapTo(20))
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			for height := uint64(1); height <= 20; height++ {
				if err := s.Repair(sample(height)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	checkAll(t, s)
}
