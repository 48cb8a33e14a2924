package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var small = Options{SegmentSize: 8 << 10}

// sample makes up a height's block. The store verifies nothing, so nothing is signed.
func sample(height uint64) (final chain.FinalBlock, batches [][]byte, outcomes []byte) {
	certificate := &chain.Certificate{Statement: chain.Statement{Kind: chain.Seal}}
	block := &chain.Block{Header: chain.Header{Height: height, Parent: parentOfSample(height), Time: 250 * height}, Validation: certificate}
	for i := range height % 4 {
		batches = append(batches, bytes.Repeat(fmt.Appendf(nil, "batch %d of %d;", i, height), 40))
		block.Batches = append(block.Batches, sha256.Sum256(batches[i]))
	}
	finality := &chain.Finality{Headers: []chain.Header{block.Header, {}}, Validation: certificate, Seal: certificate}
	return chain.FinalBlock{Block: block, Finality: finality}, batches, fmt.Append(nil, "outcomes of ", height)
}

var sampleParents sync.Map

func parentOfSample(height uint64) chain.Hash {
	if height <= 1 {
		return chain.Hash{}
	}
	if known, found := sampleParents.Load(height); found {
		return known.(chain.Hash)
	}
	final, _, _ := sample(height - 1)
	sampleParents.Store(height, final.Hash())
	return final.Hash()
}

func whole(final chain.FinalBlock, batches [][]byte, outcomes []byte) WholeBlock {
	return WholeBlock{final, batches, outcomes}
}

func open(t testing.TB, files disk.FS, options Options) *Store {
	t.Helper()
	s, err := Open(files, "data", options)
	must.Succeed(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func putBatchesOf(s *Store, height uint64) (err error) {
	final, batches, _ := sample(height)
	for i, digest := range final.Batches {
		err = errors.Join(err, s.PutBatch(digest, batches[i]))
	}
	return err
}

// grow appends blocks, with batches arriving three heights ahead of them.
func grow(s *Store, to uint64) error {
	for height := s.Height() + 1; height <= to; height++ {
		if err := putBatchesOf(s, height+3); err != nil {
			return err
		}
		if err := s.Append(whole(sample(height))); err != nil {
			return err
		}
	}
	return nil
}

func check(s *Store, height uint64) error {
	want, wantBatches, wantOutcomes := sample(height)
	final, blockErr := s.Block(height)
	batches, batchesErr := s.Batches(height)
	outcomes, outcomesErr := s.Outcomes(height)
	if err := errors.Join(blockErr, batchesErr, outcomesErr); err != nil {
		return err
	}
	if !bytes.Equal(final.Append(nil), want.Append(nil)) || !slices.EqualFunc(batches, wantBatches, bytes.Equal) || !bytes.Equal(outcomes, wantOutcomes) {
		return fmt.Errorf("height %d came back changed", height)
	}
	listing, err := s.Listing(height)
	if err == nil {
		batches, err = listing.Batches(len(wantBatches)/2, len(wantBatches))
	}
	if err == nil && (!slices.EqualFunc(batches, wantBatches[len(wantBatches)/2:], bytes.Equal) || !bytes.Equal(listing.Outcomes, wantOutcomes)) {
		return fmt.Errorf("the listing of height %d came back changed", height)
	}
	return err
}

func checkAll(t *testing.T, s *Store) {
	t.Helper()
	for height := s.Oldest(); height <= s.Height(); height++ {
		must.Succeed(t, check(s, height))
	}
}

// checkpoint writes one that needs a piece of its own, which has the contents too.
func checkpoint(s *Store, height uint64, contents []byte) error {
	piece := fmt.Append(bytes.Clone(contents), height)
	hash := chain.Hash(sha256.Sum256(piece))
	return s.WriteCheckpoint(Checkpoint{Height: height, Needs: []chain.Hash{hash}, Contents: contents}, map[chain.Hash][]byte{hash: piece})
}

func readCheckpoint(s *Store, height uint64) ([]byte, error) {
	c, err := s.ReadCheckpoint(height)
	if err == nil {
		_, err = s.Piece(c.Needs[0])
	}
	return c.Contents, err
}

func logContents(t *testing.T, files disk.FS) (all []byte) {
	names, err := files.List("data/chain")
	must.Succeed(t, err)
	for _, name := range names {
		contents, err := disk.ReadFile(files, "data/chain/"+name)
		must.Succeed(t, err)
		all = append(all, contents...)
	}
	return all
}

// damage flips a bit in the first place in the log that holds some text.
func damage(t *testing.T, files *disk.Memory, text string) {
	names, _ := files.List("data/chain")
	for _, name := range names {
		contents, _ := disk.ReadFile(files, "data/chain/"+name)
		if at := bytes.Index(contents, []byte(text)); at >= 0 {
			files.Damage("data/chain/"+name, int64(at))
			return
		}
	}
	t.Fatalf("%q is not in the log", text)
}

func TestRealDiskKeepsBlocksAndRefusesASecondOpener(t *testing.T) {
	directory := t.TempDir() + "/new/data"
	s, err := Open(disk.OS{}, directory, small)
	must.Succeed(t, err)
	must.Succeed(t, grow(s, 40))
	if _, err := Open(disk.OS{}, directory, small); !errors.Is(err, ErrLocked) {
		t.Fatalf("second open: %v", err)
	}
	must.Succeed(t, s.Close())
	s, err = Open(disk.OS{}, directory, small)
	must.Succeed(t, err)
	defer s.Close()
	if s.Oldest() != 1 || s.Height() != 40 {
		t.Fatalf("heights %d to %d", s.Oldest(), s.Height())
	}
	checkAll(t, s)
	if _, err := s.Block(41); !errors.Is(err, ErrNotFound) {
		t.Fatal(err)
	}
	if err := s.Append(whole(sample(42))); err == nil || s.Err() != nil {
		t.Fatalf("appending out of order: %v, store: %v", err, s.Err())
	}
}

func TestBatchIsWrittenOnce(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	must.Succeed(t, putBatchesOf(s, 7))
	must.Succeed(t, grow(s, 12))
	_, batches, _ := sample(7)
	if copies := bytes.Count(logContents(t, files), batches[0]); copies != 1 {
		t.Fatalf("%d copies", copies)
	}
}

func TestPendingBatchesSurviveUntilTheyExpire(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	orphan, unsynced := chain.Hash{1}, chain.Hash{2}
	must.Succeed(t, s.PutBatch(orphan, []byte("orphan")))
	must.Succeed(t, grow(s, 100))
	must.Succeed(t, s.PutBatch(unsynced, []byte("unsynced")))
	files.CutPower()

	s = open(t, files, small)
	want := []chain.Hash{orphan}
	for height := uint64(101); height <= 103; height++ {
		final, _, _ := sample(height)
		want = append(want, final.Batches...)
	}
	if got := s.PendingBatches(); !reflect.DeepEqual(got, want) {
		t.Fatalf("pending %x, want %x", got, want)
	}
	if data, err := s.Batch(orphan); err != nil || string(data) != "orphan" {
		t.Fatal(data, err)
	}
	must.Succeed(t, grow(s, pendingHeights+2*finalHeights))
	if _, err := s.Batch(orphan); !errors.Is(err, ErrNotFound) || len(s.tail.held) > 5*finalHeights {
		t.Fatalf("%v, with %d held", err, len(s.tail.held))
	}
}

func TestQuickBlocksAreKeptForTheirTime(t *testing.T) {
	s := open(t, disk.NewMemory(), Options{SegmentSize: 4 << 10, KeepHeights: 5, KeepTime: 20 * time.Second})
	for height := uint64(10); height <= 200; height += 10 {
		must.Succeed(t, errors.Join(grow(s, height), checkpoint(s, height, nil)))
	}
	if oldest := s.Oldest(); oldest > 121 || oldest < 110 {
		t.Errorf("20 s are 80 heights, and of 200 it keeps those from %d", oldest)
	}
}

// The disk fails at every possible step in turn, and then the power goes.
func TestNothingConfirmedIsLostWhereverTheDiskFails(t *testing.T) {
	testkit.Slow(t)
	options := Options{SegmentSize: 4 << 10, KeepHeights: 5}
	for steps, failed := 0, true; failed; steps++ {
		files := disk.NewMemory()
		s := open(t, files, options)
		files.FailAfter(steps, syscall.ENOSPC)
		var err error
		var checkpointed uint64
		for height := uint64(12); height <= 72 && err == nil; height += 12 {
			err = grow(s, height)
			if err == nil {
				err = checkpoint(s, height, []byte("positions"))
				if err == nil {
					checkpointed = height
				}
			}
		}
		confirmed := s.Height()
		files.FailAfter(0, nil)
		failed = err != nil
		if failed {
			if s.Err() == nil || !errors.Is(err, syscall.ENOSPC) || s.Sync() == nil || s.Append(whole(sample(confirmed+1))) == nil {
				t.Fatalf("step %d: %v did not stop the store", steps, err)
			}
		}
		if steps%2 == 0 {
			must.Succeed(t, s.Close())
		} else {
			files.CutPowerUntidily(rand.New(rand.NewPCG(uint64(steps), 0)))
		}
		s = open(t, files, options)
		if s.Height() < confirmed || s.Oldest() > checkpointed+1 {
			t.Fatalf("step %d: have %d to %d, but %d was confirmed and %d checkpointed", steps, s.Oldest(), s.Height(), confirmed, checkpointed)
		}
		if _, err := readCheckpoint(s, checkpointed); err != nil && checkpointed > 0 {
			t.Fatalf("step %d: %v", steps, err)
		}
		must.Succeed(t, grow(s, confirmed+8))
		checkAll(t, s)
	}
}

func TestPruningBoundsTheDiskAndSparesWhatCheckpointsNeed(t *testing.T) {
	files := disk.NewMemory()
	options := Options{SegmentSize: 8 << 10, KeepHeights: 10}
	s := open(t, files, options)
	var sizes []int
	for height := uint64(64); height <= 640; height += 64 {
		must.Succeed(t, grow(s, height))
		must.Succeed(t, checkpoint(s, height, nil))
		sizes = append(sizes, len(logContents(t, files)))
	}
	oldest := s.Oldest()
	if oldest > 576 || oldest < 500 || sizes[9] > sizes[2]*3/2 || !slices.Equal(s.Checkpoints(), []uint64{576, 640}) {
		t.Fatalf("oldest %d, checkpoints %v, sizes %v", oldest, s.Checkpoints(), sizes)
	}
	files.CutPower()
	s = open(t, files, options)
	if s.Oldest() != oldest {
		t.Fatalf("oldest %d, was %d", s.Oldest(), oldest)
	}
	checkAll(t, s)
	if _, err := s.Block(oldest - 1); !errors.Is(err, ErrPruned) {
		t.Fatal(err)
	}
}

func TestAnArchivesWordPutsOffPruningOnlySoFar(t *testing.T) {
	s := open(t, disk.NewMemory(), Options{SegmentSize: 8 << 10, KeepHeights: 10})
	s.Spare(100)
	for _, height := range []uint64{800, 1600} {
		must.Succeed(t, errors.Join(grow(s, height), checkpoint(s, height-1, nil), checkpoint(s, height, nil)))
		if want, oldest := max(100, max(height, leastSpareHeights)-leastSpareHeights), s.Oldest(); oldest > want || oldest+50 < want {
			t.Fatalf("at height %d the history begins at %d", s.Height(), oldest)
		}
	}
}

func TestSkipToACheckpoint(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	must.Succeed(t, errors.Join(grow(s, 50), s.SkipTo(1000), grow(s, 1040)))
	files.CutPower()
	s = open(t, files, small)
	if s.Oldest() != 1001 || s.Height() != 1040 || bytes.Contains(logContents(t, files), []byte("outcomes of 20")) {
		t.Fatalf("heights %d to %d", s.Oldest(), s.Height())
	}
	checkAll(t, s)
}

func TestCheckpointsAreChecksummed(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	for _, size := range []int{0, 1, pageSize - 34, pageSize, 3*pageSize + 7} {
		want := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(want)
		must.Succeed(t, checkpoint(s, 8, want))
		if got, err := readCheckpoint(s, 8); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("size %d: %v", size, err)
		}
		files.Damage(s.path(checkpointFolder, 8), int64(size/2))
		if _, err := readCheckpoint(s, 8); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("size %d: %v", size, err)
		}
	}
	abandoned := errors.New("abandoned")
	if err := s.writePaged(s.path(checkpointFolder, 16), func(io.Writer) error { return abandoned }); err != abandoned || s.Err() != nil {
		t.Fatal(err, s.Err())
	}
	must.Succeed(t, s.RemoveCheckpoint(8))
	if _, err := s.ReadCheckpoint(8); !errors.Is(err, ErrNotFound) || len(s.Checkpoints()) != 0 {
		t.Fatal(err, s.Checkpoints())
	}
}

func TestReadersWritersAndPruningTogether(t *testing.T) {
	s := open(t, disk.NewMemory(), Options{SegmentSize: 4 << 10, KeepHeights: 8})
	const last = 400
	var group sync.WaitGroup
	repeat := func(step func(height uint64) error) {
		group.Go(func() {
			for height := s.Height(); height < last; height = s.Height() {
				if err := step(height); err != nil && !errors.Is(err, ErrPruned) {
					t.Error(err)
					s.Close()
					return
				}
			}
		})
	}
	repeat(func(height uint64) error { return grow(s, height+1) })
	repeat(func(height uint64) error { return errors.Join(putBatchesOf(s, height+5), s.Sync()) })
	repeat(func(height uint64) error { return checkpoint(s, height/16*16, nil) })
	repeat(func(height uint64) error { return check(s, min(s.Oldest(), height)) })
	group.Wait()
	checkAll(t, s)
}

// BenchmarkHeight plays heights of 6,000 transfers on the real disk: batches
// trickle in, are synced before the vote, and become final.
func BenchmarkHeight(b *testing.B) {
	const batchCount, batchSize = 80, 12 << 10
	s, err := Open(disk.OS{}, b.TempDir(), Options{})
	must.Succeed(b, err)
	defer s.Close()
	batches := slices.Repeat([][]byte{make([]byte, batchSize)}, batchCount)
	var putting, syncing, appending time.Duration
	timed := func(total *time.Duration, step func() error) {
		began := time.Now()
		must.Succeed(b, step())
		*total += time.Since(began)
	}
	for b.Loop() {
		final, _, _ := sample(s.Height() + 1)
		final.Batches = nil
		for i, data := range batches {
			final.Batches = append(final.Batches, sha256.Sum256(fmt.Append(nil, final.Height, i)))
			timed(&putting, func() error { return s.PutBatch(final.Batches[i], data) })
			time.Sleep(time.Millisecond)
		}
		timed(&syncing, s.Sync)
		timed(&appending, func() error { return s.Append(WholeBlock{final, batches, make([]byte, 12_000)}) })
	}
	for name, total := range map[string]time.Duration{"put": putting, "sync": syncing, "append": appending} {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), name+"-ms")
	}
}

func FuzzRecordsOfTheLog(f *testing.F) {
	final, _, outcomes := sample(3)
	f.Add(append(storedBlock{FinalBlock: final, locations: make([]location, 3)}.encodeHead(), outcomes...))
	f.Add(segmentHeader{5, 1, 2}.encode())
	f.Add(encodeOffsets([]int64{1, 300}))
	f.Add(encodeHeld(map[chain.Hash]heldBatch{{1}: {since: 4}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, err := decodeBlock(data); err == nil && !bytes.Equal(append(block.encodeHead(), block.outcomes...), data) {
			t.Error("a block has two encodings")
		}
		if h, err := decodeHeader(data); err == nil && !bytes.Equal(h.encode(), data) {
			t.Error("a header has two encodings")
		}
		if offsets, err := decodeOffsets(data); err == nil && !bytes.Equal(encodeOffsets(offsets), data) {
			t.Error("a table has two encodings")
		}
		if block, batches, err := decodeRepaired(data); err == nil && len(batches) != len(block.Batches) {
			t.Error("a repaired block lacks batches")
		}
		if held, err := decodeHeld(data); err == nil && len(encodeHeld(held)) > len(data) {
			t.Error("held batches came from nowhere")
		}
	})
}
