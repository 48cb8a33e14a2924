package refindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// small makes runs with and without filters from a few thousand entries.
var small = limits{tableEntries: 300, filteredEntries: 2000, stepItems: 600, segmentEntries: 1200}

func testOptions() Options {
	return Options{Random: rand.New(rand.NewPCG(1, 2)), OnFailure: func(error) {}}
}

func openWith(t testing.TB, files disk.FS, limits limits) *Index {
	t.Helper()
	x, err := open(files, "refs", limits, testOptions())
	must.Succeed(t, err)
	t.Cleanup(func() { x.Close() })
	return x
}

// entries makes up a range of a history. Other histories share no key with it.
func entries(history, first, end uint64) (made []Entry) {
	for number := first; number < end; number++ {
		entry := Entry{Height: number / 100, Leaf: uint32(number), Terms: [16]byte{byte(number)}}
		binary.LittleEndian.PutUint64(entry.Key[:], number*spreader)
		binary.LittleEndian.PutUint64(entry.Key[8:], history)
		made = append(made, entry)
	}
	return made
}

func appendAll(x *Index, all []Entry) error {
	for block := range slices.Chunk(all, 217) {
		// One step is not always enough, so merges are left under way, and overtaken.
		if err := errors.Join(x.Append(block), x.Compact()); err != nil {
			return err
		}
	}
	return nil
}

// lookUp returns the entries found for the keys of those given, in their order.
func lookUp(x *Index, like []Entry) ([]Entry, error) {
	keys := make([]Key, len(like))
	for i := range like {
		keys[i] = like[i].Key
	}
	var found []Entry
	err := x.LookupAll(keys, x.log.first(), x.Len(), func(_ int, _ uint64, entry Entry) { found = append(found, entry) })
	slices.SortFunc(found, func(a, b Entry) int { return cmp.Compare(a.Leaf, b.Leaf) })
	return found, err
}

func expect(t *testing.T, x *Index, present, absent []Entry) {
	t.Helper()
	found, err := lookUp(x, slices.Concat(present, absent))
	must.Succeed(t, err)
	if !slices.Equal(found, present) {
		t.Fatalf("found %d entries, want %d", len(found), len(present))
	}
	log, err := x.Read(x.log.first(), int(x.Len()-x.log.first()))
	if err != nil || !slices.Equal(log, present) {
		t.Fatalf("read %d entries, want %d: %v", len(log), len(present), err)
	}
}

// settle takes all the steps of compaction that are due, and returns the runs' paths.
func settle(t testing.TB, x *Index) (paths []string) {
	for x.CompactionDue() {
		must.Succeed(t, x.Compact())
	}
	for _, r := range x.runs {
		paths = append(paths, x.pathOf(r.span))
	}
	return paths
}

func TestAppendCompactsIfNobodyElseDoes(t *testing.T) {
	x := openWith(t, disk.NewMemory(), limits{tableEntries: 100, filteredEntries: 2000, stepItems: 200, segmentEntries: 400})
	must.Succeed(t, x.Append(entries(1, 0, 20_000)))
	if len(x.tables) > maxFullTables+1 || len(x.runs) > maxRuns {
		t.Fatalf("%d tables and %d runs", len(x.tables), len(x.runs))
	}
	expect(t, x, entries(1, 0, 20_000), entries(2, 0, 100))
}

func TestLookupsAndAppendsGoOnDuringCompaction(t *testing.T) {
	x := openWith(t, disk.NewMemory(), small)
	var stop atomic.Bool
	var compactor sync.WaitGroup
	compactor.Go(func() {
		for !stop.Load() && x.Compact() == nil {
			runtime.Gosched()
		}
	})
	for end := uint64(1000); end <= 10_000; end += 1000 {
		must.Succeed(t, x.Append(entries(1, end-1000, end)))
		expect(t, x, entries(1, 0, end), nil)
	}
	x.Seek(4000)
	must.Succeed(t, x.Append(entries(2, 4000, 6000)))
	stop.Store(true)
	compactor.Wait()
	expect(t, x, append(entries(1, 0, 4000), entries(2, 4000, 6000)...), entries(1, 4000, 6000))
}

func TestFindsEverythingWhileRunsAreMerged(t *testing.T) {
	files := disk.NewMemory()
	x := openWith(t, files, limits{tableEntries: 1500, filteredEntries: 30_000, stepItems: 3000, segmentEntries: 6000})
	const count, step = 90_000, 30_000
	for end := uint64(step); end <= count; end += step {
		must.Succeed(t, appendAll(x, entries(1, end-step, end)))
		expect(t, x, entries(1, 0, end), entries(2, 0, 5000))
	}
	runs := settle(t, x)
	if len(runs) > 5 || x.runs[0].filter != nil {
		t.Fatalf("runs: %v", runs)
	}
	must.Succeed(t, x.Close())
	if names, _ := files.List("refs"); len(names) != len(runs)+len(x.log.list()) {
		t.Fatalf("files %v for runs %v", names, runs)
	}
	expect(t, openWith(t, files, small), entries(1, 0, count), entries(2, 0, 5000))
}

func TestNewestEntryWinsAndFingerprintsMayCollide(t *testing.T) {
	x := openWith(t, disk.NewMemory(), small)
	x.salt = salt{} // every key of history 0 now has the same fingerprint
	original := entries(0, 0, 400)
	must.Succeed(t, appendAll(x, original))
	for i := range original {
		original[i].Height++
		must.Succeed(t, x.Append(original[i:i+1]))
	}
	settle(t, x)
	if found, err := lookUp(x, entries(0, 0, 410)); err != nil || !slices.Equal(found, original) {
		t.Fatal(len(found), err)
	}
}

func TestSeekHidesAndAppendUncoversOrReplaces(t *testing.T) {
	x := openWith(t, disk.NewMemory(), small)
	must.Succeed(t, appendAll(x, entries(1, 0, 5000)))
	runs := settle(t, x)
	x.Seek(1000)
	expect(t, x, entries(1, 0, 1000), entries(1, 1000, 5000))
	must.Succeed(t, appendAll(x, entries(1, 1000, 3000)))
	expect(t, x, entries(1, 0, 3000), entries(1, 3000, 5000))
	if _, err := x.Read(3000, 1); !slices.Equal(settle(t, x), runs) || err == nil {
		t.Fatal("the runs were rebuilt, or hidden entries counted")
	}
	must.Succeed(t, appendAll(x, entries(2, 3000, 6000)))
	expect(t, x, append(entries(1, 0, 3000), entries(2, 3000, 6000)...), entries(1, 3000, 5000))
}

func TestSyncedEntriesSurviveWhereverTheDiskFails(t *testing.T) {
	for steps, failed := 0, true; failed; steps++ {
		files := disk.NewMemory()
		x := openWith(t, files, small)
		files.FailAfter(steps, syscall.ENOSPC)
		var synced uint64
		for synced < 2000 && appendAll(x, entries(1, synced, synced+500)) == nil && x.Sync() == nil {
			synced += 500
		}
		failed = synced < 2000
		if failed && !errors.Is(x.Err(), syscall.ENOSPC) {
			t.Fatal(x.Err())
		}
		x.Close()
		files.CutPowerUntidily(rand.New(rand.NewPCG(uint64(steps), 0)))
		x = openWith(t, files, small)
		if !x.Holds(0, synced) {
			t.Fatalf("%d entries of %d are left", x.Len(), synced)
		}
		x.Seek(synced)
		must.Succeed(t, appendAll(x, entries(1, synced, 2100)))
		expect(t, x, entries(1, 0, 2100), entries(1, 2100, 2200))
		must.Succeed(t, x.Close())
	}
}

func TestALostRunIsRebuiltInStepsAfterOpenHasReturned(t *testing.T) {
	files, all := disk.NewMemory(), entries(1, 0, 20_000)
	x := openWith(t, files, small)
	must.Succeed(t, appendAll(x, all))
	must.Succeed(t, errors.Join(files.Remove(settle(t, x)[0]), x.Close()))
	x = openWith(t, files, small)
	steps := 0
	for before := uint64(0); x.IsRebuilding(); must.Succeed(t, x.Compact()) {
		if _, err := lookUp(x, all); x.indexed() > before+1000 || !errors.Is(err, ErrNotHeld) {
			t.Fatalf("one step has indexed from %d to %d, and a lookup gives %v", before, x.indexed(), err)
		}
		before = x.indexed()
		steps++
	}
	if expect(t, x, all, entries(2, 0, 100)); steps == 0 {
		t.Error("Open has done it all")
	}
}

// Damage must never turn into "not found".
func TestCorruptionIsAnErrorAndIsGoneAfterRestarts(t *testing.T) {
	all := entries(1, 0, 3100)
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 24 {
		files := disk.NewMemory()
		x := openWith(t, files, small)
		must.Succeed(t, appendAll(x, all))
		paths := append(settle(t, x), "refs/log-0", "refs/"+segmentName(x.log.list()[1].first))
		must.Succeed(t, x.Close())
		path := paths[trial%len(paths)]
		contents, _ := disk.ReadFile(files, path)
		files.Damage(path, random.Int64N(int64(len(contents))))

		x = openWith(t, files, small)
		for x.CompactionDue() && x.Compact() == nil {
		}
		if found, err := lookUp(x, all); err == nil && !slices.Equal(found, all[:x.Len()]) {
			t.Fatalf("%s: wrong answers", path)
		} else if err != nil && !errors.Is(err, record.ErrCorrupt) {
			t.Fatal(err)
		}
		must.Succeed(t, x.Close())
		x = openWith(t, files, small)
		if intact := x.Len() == uint64(len(all)); intact != strings.HasSuffix(path, ".run") {
			t.Fatalf("%s: %d entries left", path, x.Len())
		}
		must.Succeed(t, appendAll(x, all[x.Len():]))
		settle(t, x)
		expect(t, x, all, nil)
	}
}

func TestForgettingBoundsTheFilesAndSurvivesAnyFailure(t *testing.T) {
	const window, step, total = 1500, 500, 9000
	for steps, failed := 0, true; failed; steps += 11 {
		files := disk.NewMemory()
		x := openWith(t, files, small)
		files.FailAfter(steps, syscall.ENOSPC)
		var synced uint64
		floor := func() uint64 { return max(synced, window) - window }
		for synced < total && x.Forget(floor()) == nil && appendAll(x, entries(1, synced, synced+step)) == nil && x.Sync() == nil {
			synced += step
		}
		failed = synced < total
		x.Close()
		files.CutPowerUntidily(rand.New(rand.NewPCG(uint64(steps), 0)))
		x = openWith(t, files, small)
		if !x.Holds(floor(), synced) || x.log.first()+step+2*small.segmentEntries < floor() {
			t.Fatalf("after %d steps, with %d synced, the log runs from %d to %d", steps, synced, x.log.first(), x.Len())
		}
		x.Seek(synced)
		expect(t, x, entries(1, x.log.first(), synced), entries(1, 0, x.log.first()))
		if len(x.runs) > 0 && x.runs[0].first+2*window < floor() {
			t.Fatalf("with %d synced, a run begins at %d", synced, x.runs[0].first)
		}
		must.Succeed(t, x.Close())
	}
}

func TestWhatIsForgottenIsAnErrorAndNeverAMiss(t *testing.T) {
	x := openWith(t, disk.NewMemory(), small)
	must.Succeed(t, errors.Join(appendAll(x, entries(1, 0, 5000)), x.Forget(4000)))
	if _, err := x.Lookup(entries(1, 0, 1)[0].Key, 0, 5000); !errors.Is(err, ErrNotHeld) || x.Err() != nil {
		t.Error(err, x.Err())
	}
}

func TestALogBeginsAfreshAtANumberOutsideIt(t *testing.T) {
	files := disk.NewMemory()
	x := openWith(t, files, small)
	for _, first := range []uint64{0, 9000, 100} {
		x.Seek(first)
		must.Succeed(t, errors.Join(appendAll(x, entries(1, first, first+2000)), x.Sync(), x.Close()))
		x = openWith(t, files, small)
		expect(t, x, entries(1, first, first+2000), entries(1, 3000, 4000))
	}
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add(AppendEntry(nil, entries(1, 345, 346)[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeEntries(data)
		var again []byte
		for _, entry := range decoded {
			again = AppendEntry(again, entry)
		}
		if err == nil && !bytes.Equal(again, data) {
			t.Fatal("two encodings")
		}
	})
}

func FuzzOpenRun(f *testing.F) {
	covered := span{0, 100}
	source := newTable(0, maxTableEntries)
	for print := range covered.end {
		source.add(print << 39)
	}
	var seed bytes.Buffer
	must.Get(newRunWriter(&run{span: covered, filter: newFilter(100)}, &seed, source.sorted()).write(itemsPerStep))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var sealed []byte // or the checksums would stop nearly every input
		for page := range slices.Chunk(data[:len(data)/pageSize*pageSize], pageSize) {
			sealed = record.AppendChecksum(append(sealed, page[:pageContents]...), len(sealed), uint64(len(sealed)/pageSize))
		}
		files := disk.NewMemory()
		must.Succeed(t, disk.WriteFile(files, "run", sealed))
		if r, err := openRun(files, "run", covered); err == nil {
			_, err := r.find(nil, 5<<39, new([pageSize]byte))
			must.Succeed(t, err)
		}
	})
}

// BenchmarkHistory plays blocks of 6,000 new refs, with 1% retries, on the real
// disk. Run it with -benchtime=1x. The CPU time is the whole process's, so it
// includes merging; "late" is over the last tenth of the history.
func BenchmarkHistory(b *testing.B) {
	for _, millions := range []uint64{1, 20, 60} {
		b.Run(fmt.Sprint("runs/", millions, "M"), func(b *testing.B) {
			x, err := Open(disk.OS{}, b.TempDir(), Options{Random: rand.New(rand.NewPCG(1, 2)), OnFailure: func(err error) { b.Error(err) }})
			must.Succeed(b, err)
			defer x.Close()
			playHistory(b, x, millions*1_000_000, func() { settle(b, x) })
		})
	}
}

func playHistory(b *testing.B, x *Index, count uint64, settle func()) {
	const blockSize, retries = 6000, 60
	keyOf := func(number uint64) (key Key) {
		random := rand.NewPCG(number, 1)
		binary.LittleEndian.PutUint64(key[:], random.Uint64())
		binary.LittleEndian.PutUint64(key[8:], random.Uint64())
		return key
	}
	block, keys := make([]Entry, blockSize), make([]Key, blockSize+retries)
	start, _ := usage()
	var lateStart, slowest time.Duration
	for first := uint64(0); first < count; first += blockSize {
		if first <= count/10*9 {
			lateStart, _ = usage()
		}
		for i := range block {
			keys[i] = keyOf(first + uint64(i))
			block[i] = Entry{Key: keys[i], Terms: keyOf(^first - uint64(i)), Height: first / blockSize, Leaf: uint32(i)}
		}
		for i := range retries {
			keys[blockSize+i] = keyOf(rand.Uint64N(max(first, 1)))
		}
		found, began := 0, time.Now()
		must.Succeed(b, errors.Join(x.LookupAll(keys, 0, first, func(int, uint64, Entry) { found++ }), x.Append(block)))
		slowest = max(slowest, time.Since(began))
		if first > 0 && found != retries {
			b.Fatalf("found %d of %d retries", found, retries)
		}
		settle() // as it would between real blocks
	}
	end, peak := usage()
	b.ReportMetric(float64(end-start)/float64(count), "cpu-ns/ref")
	b.ReportMetric(float64(end-lateStart)/float64(count/10), "late-cpu-ns/ref")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-block-ms")
	b.ReportMetric(float64(peak)/1024, "peak-rss-MiB")
}

func usage() (cpu time.Duration, peakKiB int64) {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // can't fail for this process
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()), used.Maxrss
}
