package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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
	bundle := s.bundleOf(51)
	files.Damage(bundle.path, 20)
	cut := must.Get(files.Open(bundle.path))
	must.Succeed(t, errors.Join(cut.Truncate(must.Get(bundle.places())[1].offset+20), cut.Sync()))
	expectGaps(t, scrub(s), Gap{51, 53})
	files.Damage("data/gaps", 10)
	expectGaps(t, scrub(restart(t, files)), Gap{51, 53})
	must.Succeed(t, errors.Join(files.Remove(bundle.path), files.Remove("data/gaps"), files.SyncDirectory("data"), files.SyncDirectory("data/repaired")))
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

// A linuxDisk fails a sync of one file as Linux does. The pages that could not be written are marked clean, and stay in the
// cache. So they can still be read, a later sync succeeds without writing them, and zeros take their place once they leave
// the cache.
type linuxDisk struct {
	*disk.Memory
	path string
	// failing makes the next sync fail. A stubborn disk then refuses to cut the file too, but lets its cache be dropped.
	failing, stubborn bool
	// synced is the file's size at the last sync. The bytes from holeStart up to holeEnd never reached the disk.
	synced, holeStart, holeEnd int64
}

type linuxFile struct {
	disk.File
	on *linuxDisk
}

func (d *linuxDisk) Open(path string) (disk.File, error) {
	file, err := d.Memory.Open(path)
	if err != nil || path != d.path {
		return file, err
	}
	return linuxFile{file, d}, nil
}

func (f linuxFile) Sync() error {
	d := f.on
	if d.failing {
		d.failing, d.holeStart, d.holeEnd = false, d.synced, f.Size()
		return syscall.EIO
	}
	d.synced = f.Size()
	return f.File.Sync()
}

func (f linuxFile) Truncate(size int64) error {
	if f.on.stubborn && f.on.holeEnd > f.on.holeStart {
		return syscall.EIO
	}
	f.on.holeEnd = max(f.on.holeStart, min(f.on.holeEnd, size))
	return f.File.Truncate(size)
}

func (f linuxFile) DropCache() {
	if f.on.stubborn {
		f.on.loseCache()
	}
}

func (d *linuxDisk) loseCache() {
	contents, file := must.Get(disk.ReadFile(d.Memory, d.path)), must.Get(d.Memory.Open(d.path))
	clear(contents[d.holeStart:d.holeEnd])
	d.holeEnd = d.holeStart
	must.Do(file.Truncate(0))
	must.Get(file.Write(contents))
	must.Do(file.Sync())
}

// One sync fails, and the ledger node stops. Its validator starts another, whose syncs all succeed.
func TestWhatIsSyncedAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	appendRefs := func(s *Store, to uint64) (err error) {
		for height := s.ArchivedRefs().Len(); height < to && err == nil; height++ {
			err = s.ArchivedRefs().Append([]refindex.Entry{{Height: height}})
		}
		return errors.Join(err, s.ArchivedRefs().Sync())
	}
	for _, files := range []*linuxDisk{
		{path: "data/chain/0000000000000001"}, {path: "data/chain/0000000000000001", stubborn: true}, {path: "data/archived-refs/log-0", stubborn: true},
	} {
		files.Memory = disk.NewMemory()
		var s *Store
		for _, to := range []uint64{5, 10, 11, 40} {
			files.Kill()
			s = open(t, files, Options{Archive: true})
			files.failing = to == 11
			if err := errors.Join(grow(s, to), appendRefs(s, to)); (err != nil) != (to == 11) {
				t.Fatalf("%s: growing to %d: %v", files.path, to, err)
			}
		}
		files.CutPower()
		files.loseCache()
		if s = open(t, files, Options{Archive: true}); s.Height() != 40 || s.ArchivedRefs().Len() != 40 {
			t.Errorf("%s: 40 blocks and refs were reported as synced, and %d and %d are left", files.path, s.Height(), s.ArchivedRefs().Len())
		}
		checkAll(t, s)
	}
}

func TestAnyHarmToABundleCostsOnlyTheBlocksThatItHits(t *testing.T) {
	const path, heights = "data/repaired/0000000000000001", bundleHeights + 3
	middle := func(files *disk.Memory, path string) int64 { return must.Get(files.Open(path)).Size() / 2 }
	tear := func(files *disk.Memory, path string) { must.Get(must.Get(files.Open(path)).Write([]byte("torn"))) }
	for name, c := range map[string]struct {
		harm func(*disk.Memory)
		most uint64
	}{
		"a block flips":           {func(files *disk.Memory) { files.Damage(path, middle(files, path)) }, 1},
		"the end can't be read":   {func(files *disk.Memory) { files.MakeUnreadable(path, must.Get(files.Open(path)).Size()-1) }, 6},
		"the index flips":         {func(files *disk.Memory) { files.Damage(path+indexSuffix, middle(files, path+indexSuffix)) }, 0},
		"the index can't be read": {func(files *disk.Memory) { files.MakeUnreadable(path+indexSuffix, 0) }, 0},
		"the index is removed":    {func(files *disk.Memory) { must.Do(files.Remove(path + indexSuffix)) }, 0},
		"both are cut to a stump": {func(files *disk.Memory) {
			must.Do(errors.Join(must.Get(files.Open(path)).Truncate(5), must.Get(files.Open(path+indexSuffix)).Truncate(5)))
		}, bundleHeights - 1},
		"both are torn": {func(files *disk.Memory) { tear(files, path); tear(files, path+indexSuffix) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			files := disk.NewMemory()
			s := open(t, files, archive)
			must.Succeed(t, s.LeaveGapTo(heights))
			for height := uint64(2); height <= heights; height++ {
				must.Succeed(t, s.Repair(sample(height)))
			}
			c.harm(files)
			must.Succeed(t, s.Repair(sample(1)))
			s = restart(t, files)
			var lost uint64
			for _, gap := range scrub(s) {
				for height := gap.First; height <= gap.Last; height, lost = height+1, lost+1 {
					must.Succeed(t, s.Repair(sample(height)))
				}
			}
			if checkAll(t, restart(t, files)); lost > c.most {
				t.Errorf("it cost %d blocks", lost)
			}
		})
	}
}

// A bundle's first block has no index yet, so the next process looks for blocks in the file itself.
func TestARepairWhoseSyncFailedIsNotTakenForDone(t *testing.T) {
	files := &linuxDisk{Memory: disk.NewMemory(), path: "data/repaired/0000000000000001", failing: true, stubborn: true}
	s := open(t, files, archive)
	must.Succeed(t, errors.Join(s.LeaveGapTo(1), disk.Touch(files, files.path)))
	if err := s.Repair(sample(1)); err == nil {
		t.Fatal("the sync has not failed")
	}
	files.Kill()
	expectGaps(t, scrub(open(t, files, archive)), Gap{1, 1})
}

// A networkDisk fails every read of the files from a path on, for as long as that path is set.
type networkDisk struct {
	*disk.Memory
	awayFrom string
}

type awayFile struct{ disk.File }

func (awayFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (d *networkDisk) Open(path string) (disk.File, error) {
	file, err := d.Memory.Open(path)
	if err == nil && d.awayFrom != "" && path >= d.awayFrom {
		file = awayFile{file}
	}
	return file, err
}

func TestReadErrorsThatPassCostNoOldBlock(t *testing.T) {
	for name, meanwhile := range map[string]func(*Store, *networkDisk) *Store{
		"a read": func(s *Store, _ *networkDisk) *Store {
			s.tables = nil
			_, _ = s.Block(100)
			return s
		},
		"a start": func(s *Store, files *networkDisk) *Store {
			files.Kill()
			if s, err := Open(files, "data", archive); err == nil {
				must.Succeed(t, errors.Join(s.LeaveGapTo(200), s.Close())) // as its checkpoint has it do
			}
			files.awayFrom = ""
			return open(t, files, archive)
		},
	} {
		t.Run(name, func(t *testing.T) {
			files := &networkDisk{Memory: disk.NewMemory()}
			s := open(t, files, archive)
			must.Succeed(t, grow(s, 200))
			files.awayFrom = "data/chain/0000000000000003"
			s = meanwhile(s, files)
			files.awayFrom = ""
			expectGaps(t, scrub(s))
		})
	}
}

// One bad sector is enough if the last segment has lost its header in some other way.
func TestBadSectorsAtTheHeadsOfTheLastSegmentsStopNoStart(t *testing.T) {
	files := disk.NewMemory()
	must.Succeed(t, grow(open(t, files, archive), 200))
	files.Kill()
	names := must.Get(files.List("data/chain"))
	for _, name := range names[len(names)-2:] {
		files.MakeUnreadable("data/chain/"+name, 0)
	}
	s := open(t, files, archive)
	kept := s.Height()
	must.Succeed(t, s.LeaveGapTo(200))
	if kept == 0 {
		t.Error("the earlier blocks are gone")
	}
	expectGaps(t, scrub(s), Gap{kept + 1, 200})
}

// The disk was lost, so the numbers of the segments began again. The backup's higher numbers then look as if they were missing.
func TestASegmentOfAnEarlierLifeIsRefusedAndHidesNoBlock(t *testing.T) {
	lost, files := disk.NewMemory(), disk.NewMemory()
	backup, s := open(t, lost, archive), open(t, files, archive)
	must.Succeed(t, errors.Join(grow(backup, 100), s.SkipTo(120), grow(s, 140), s.Close()))
	stray := s.path(segmentFolder, s.tail.segment+1)
	must.Succeed(t, disk.WriteFile(files, stray, must.Get(disk.ReadFile(lost, stray))))
	if s, err := Open(files, "data", archive); err == nil {
		t.Fatalf("the log ended at 140, and now ends at %d", s.Height())
	} else if !errors.Is(err, ErrUnusable) || !strings.Contains(err.Error(), stray) {
		t.Fatal(err)
	}
	must.Succeed(t, files.Remove(stray))
	must.Succeed(t, check(open(t, files, archive), 140))
}

// Otherwise one forged block could have the true ones below it replaced, one after another.
func TestARepairedChildIsCertainOnlyOnceNoGapIsLeftAboveIt(t *testing.T) {
	s := open(t, disk.NewMemory(), Options{Archive: true})
	must.Succeed(t, errors.Join(s.LeaveGapTo(3), s.Append(whole(sample(4))), s.Repair(sample(1))))
	forged, batches, outcomes := sample(2)
	forged.Parent, forged.Finality.Headers[0].Parent = chain.Hash{1}, chain.Hash{1}
	must.Succeed(t, s.Repair(forged, batches, outcomes))
	for _, step := range []struct {
		repaired uint64
		gaps     []Gap
		certain  bool
	}{{0, []Gap{{1, 1}, {3, 3}}, false}, {3, []Gap{{1, 2}}, false}, {2, []Gap{{1, 1}}, true}} {
		if step.repaired > 0 {
			must.Succeed(t, s.Repair(sample(step.repaired)))
		}
		if _, certain := s.CertainChild(1); certain != step.certain || !slices.Equal(s.Gaps(), step.gaps) {
			t.Errorf("after height %d the gaps are %v, and height 2 is certain: %t", step.repaired, s.Gaps(), certain)
		}
	}
	if err := s.Check(1); err != nil || len(s.Gaps()) > 0 {
		t.Errorf("the true block is still in doubt: %v", err)
	}
}

// The sync began a segment far above the one before it. The start that can't read that segment goes on from the older one.
func TestALastSegmentThatWasUnreadableForAWhileStopsNoLaterStart(t *testing.T) {
	files := &patchyDisk{Memory: disk.NewMemory()}
	s := open(t, files, archive)
	must.Succeed(t, errors.Join(grow(s, 60), s.SkipTo(200), grow(s, 202), s.Close()))
	last := s.path(segmentFolder, s.tail.segment)
	contents := must.Get(disk.ReadFile(files, last))
	files.failing = last
	s = open(t, files, archive)
	must.Succeed(t, errors.Join(grow(s, 210), s.Close()))
	files.failing = ""
	checkAll(t, open(t, files, archive))
	if !files.AnyDurable(func(_ string, data []byte) bool { return bytes.Equal(data, contents) }) {
		t.Error("the segment has not been kept")
	}
}

// A patchyDisk fails the reads of one file from an offset on.
type patchyDisk struct {
	*disk.Memory
	failing string
	from    int64
}

type patchyFile struct {
	disk.File
	from int64
}

func (f patchyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= f.from {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (d *patchyDisk) Open(path string) (disk.File, error) {
	file, err := d.Memory.Open(path)
	if err == nil && path == d.failing {
		file = patchyFile{file, d.from}
	}
	return file, err
}

// A torn block hides the later ones from anything but the index.
func TestReadErrorsThatPassCostABundlesIndexNoEntry(t *testing.T) {
	const path = "data/repaired/0000000000000001"
	files := &patchyDisk{Memory: disk.NewMemory()}
	s := open(t, files, archive)
	must.Succeed(t, errors.Join(s.LeaveGapTo(40), s.Repair(sample(2))))
	must.Get(must.Get(files.Open(path)).Write([]byte("torn")))
	for height := uint64(3); height <= 40; height++ {
		must.Succeed(t, s.Repair(sample(height)))
	}
	files.failing, files.from = path+indexSuffix, 200
	must.Succeed(t, errors.Join(check(s, 2), s.Repair(sample(1))))
	if err := check(s, 1); err != nil {
		t.Errorf("if the errors lasted, no block could be added: %v", err)
	}
	files.failing = ""
	expectGaps(t, scrub(s))
	checkAll(t, restart(t, files.Memory))
}

func TestAnOlderCopyOfADamagedBlockIsReadOnlyIfItsChildNamesIt(t *testing.T) {
	for _, forged := range []bool{false, true} {
		files := disk.NewMemory()
		s := open(t, files, archive)
		older, batches, outcomes := sample(1)
		if forged {
			older.Parent, older.Finality.Headers[0].Parent = chain.Hash{1}, chain.Hash{1}
		}
		must.Succeed(t, errors.Join(s.LeaveGapTo(1), grow(s, 2), s.Repair(older, batches, outcomes), s.Repair(sample(1))))
		path := s.bundleOf(1).path
		files.Damage(path, must.Get(files.Open(path)).Size()-1)
		if err := check(s, 1); forged && !IsGap(err) || !forged && err != nil {
			t.Errorf("the older copy is forged: %t, and reading gave %v", forged, err)
		}
	}
}

// A flakyDisk fails some reads of the bundles' files, and as Linux does, a write to the end of a file that it can't read.
type flakyDisk struct {
	*disk.Memory
	fails func(path string, atEnd bool) bool
}

type flakyFile struct {
	disk.File
	fails func(atEnd bool) bool
}

func (d *flakyDisk) Open(path string) (disk.File, error) {
	file, err := d.Memory.Open(path)
	if err == nil && d.fails != nil && strings.HasPrefix(path, "data/repaired/") {
		file = flakyFile{file, func(atEnd bool) bool { return d.fails(path, atEnd) }}
	}
	return file, err
}

func (f flakyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fails(offset == f.Size()-1) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f flakyFile) Write(data []byte) (int, error) {
	if f.Size()%4096 != 0 && f.fails(false) {
		return 0, syscall.EIO
	}
	return f.File.Write(data)
}

// Each repair meets other errors. The torn block hides the later ones from anything but an index.
func TestNoRepairAmidReadErrorsThatPassCostsABlock(t *testing.T) {
	const path = "data/repaired/0000000000000001"
	type errorsAt = func(name string, atEnd bool) bool
	blocks := func(name string, _ bool) bool { return name == path }
	index := func(name string, _ bool) bool { return name == path+indexSuffix }
	for name, repairs := range map[string][]errorsAt{
		"the blocks":               {blocks, blocks, nil},
		"the index's last byte":    {func(name string, atEnd bool) bool { return name == path+indexSuffix && atEnd }},
		"the index, and then more": {index, index, func(name string, _ bool) bool { return name != path }, nil},
		"everything":               slices.Repeat([]errorsAt{func(string, bool) bool { return true }}, 3),
	} {
		t.Run(name, func(t *testing.T) {
			files := &flakyDisk{Memory: disk.NewMemory()}
			s := open(t, files, archive)
			must.Succeed(t, errors.Join(s.LeaveGapTo(20+uint64(len(repairs))), s.Repair(sample(1))))
			must.Get(must.Get(files.Open(path)).Write([]byte("torn")))
			for i, fails := range append(make([]errorsAt, 19), repairs...) {
				files.fails = fails
				must.Succeed(t, s.Repair(sample(2+uint64(i))))
			}
			files.fails = nil
			expectGaps(t, scrub(s))
			checkAll(t, restart(t, files.Memory))
		})
	}
}

func TestABundlesSequelsHaveTheNewestCopiesAndArePrunedWithIt(t *testing.T) {
	files, options := &flakyDisk{Memory: disk.NewMemory()}, Options{KeepHeights: 20, SegmentSize: 8 << 10}
	s := open(t, files, options)
	forged, batches, outcomes := sample(1)
	forged.Parent, forged.Finality.Headers[0].Parent = chain.Hash{1}, chain.Hash{1}
	must.Succeed(t, errors.Join(s.LeaveGapTo(1), s.Repair(forged, batches, outcomes)))
	files.fails = func(string, bool) bool { return true }
	must.Succeed(t, s.Repair(forged, batches, outcomes))
	files.fails = nil
	must.Succeed(t, errors.Join(s.Repair(sample(1)), check(s, 1)))
	must.Succeed(t, errors.Join(grow(s, 400), checkpoint(s, 380, nil), checkpoint(s, 390, nil), s.Close()))
	open(t, files, options)
	if left := must.Get(files.List("data/repaired")); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

// docs/storage.md tells operators to do this if no other node has those blocks.
func TestASegmentThatWasSetAsideCanBePutBack(t *testing.T) {
	files := &patchyDisk{Memory: disk.NewMemory()}
	s := open(t, files, archive)
	must.Succeed(t, errors.Join(grow(s, 200), checkpoint(s, 200, nil), s.Close()))
	files.failing = s.path(segmentFolder, s.tail.segment)
	last := files.failing
	if s = open(t, files, archive); s.Height() == 200 {
		t.Fatal("the last segment has no block")
	}
	must.Succeed(t, errors.Join(s.LeaveGapTo(200), s.Close())) // as its checkpoint has it do
	files.failing = ""
	for _, path := range files.Paths() {
		if strings.HasPrefix(path, "data/chain/") && path > last+asideSuffix {
			must.Succeed(t, files.Remove(path))
		}
	}
	must.Succeed(t, files.Rename(last+asideSuffix, last))
	if s = open(t, files, archive); s.Height() != 200 {
		t.Errorf("height %d", s.Height())
	}
	expectGaps(t, scrub(s))
	checkAll(t, s)
}

// A badInode is a disk on which one file can't be opened.
type badInode struct {
	*disk.Memory
	path string
}

func (d *badInode) Open(path string) (disk.File, error) {
	if path == d.path {
		return nil, syscall.EIO
	}
	return d.Memory.Open(path)
}

func TestASegmentThatCannotBeOpenedIsAGap(t *testing.T) {
	files := &badInode{Memory: disk.NewMemory()}
	s := open(t, files, archive)
	must.Succeed(t, grow(s, 60))
	files.path = s.path(segmentFolder, 1)
	if err := check(s, 1); !IsGap(err) {
		t.Fatalf("its first block gives %v", err)
	}
	for _, gap := range scrub(s) {
		for height := gap.First; height <= gap.Last; height++ {
			must.Succeed(t, s.Repair(sample(height)))
		}
	}
	must.Succeed(t, s.Close())
	checkAll(t, open(t, files, archive))
}

func TestRepairedBlocksArePrunedWithTheOthers(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, Options{KeepHeights: 20, SegmentSize: 8 << 10})
	must.Succeed(t, errors.Join(s.LeaveGapTo(1), s.Repair(sample(1)), grow(s, 400), checkpoint(s, 390, nil)))
	if left := must.Get(files.List("data/repaired")); len(left) > 0 {
		t.Errorf("its history begins at %d, and it keeps %v", s.Oldest(), left)
	}
}
