package refindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidewater-clearing/tidewater/internal/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
)

// An archiveIndex does what an archive asks of its index of forgotten refs: steady appends, and a rare lookup.
type archiveIndex interface {
	Append([]Entry) error
	has(Key) bool
	settle()
}

type sortedRuns struct {
	*Index
	b *testing.B
}

func (s sortedRuns) has(key Key) bool { return len(must.Get(s.Lookup(key, 0, s.Len()))) > 0 }

func (s sortedRuns) settle() { settle(s.b, s.Index) }

// pebbleIndex has no write-ahead log, since an archive can index its blocks again.
type pebbleIndex struct{ *pebble.DB }

func openPebble(directory string, tableMiB uint64, l0Files int) pebbleIndex {
	options := &pebble.Options{
		CacheSize: int64(8+2*tableMiB) << 20, MemTableSize: tableMiB << 20, DisableWAL: true,
		L0CompactionThreshold: l0Files, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20, FormatMajorVersion: pebble.FormatNewest,
	}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		options.TargetFileSizes[i] = 16 << 20
	}
	return pebbleIndex{must.Get(pebble.Open(directory, options))}
}

func (p pebbleIndex) Append(entries []Entry) error {
	slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	batch, encoded := p.NewBatch(), make([]byte, 0, EntrySize)
	for _, entry := range entries {
		encoded = AppendEntry(encoded[:0], entry)
		must.Do(batch.Set(encoded[:len(Key{})], encoded[len(Key{}):], nil))
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

func (p pebbleIndex) has(key Key) bool {
	_, closer, err := p.Get(key[:])
	return err == nil && closer.Close() == nil
}

func (p pebbleIndex) settle() {
	for m := p.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = p.Metrics() {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkArchive indexes 20 million refs on the real disk. Run each part in a process of its own, with -benchtime=1x.
func BenchmarkArchive(b *testing.B) {
	b.Run("runs", func(b *testing.B) {
		directory := b.TempDir()
		x := must.Get(Open(disk.OS{}, directory, Options{Random: rand.New(rand.NewPCG(1, 2)), OnFailure: func(err error) { b.Error(err) }}))
		defer x.Close()
		playArchive(b, sortedRuns{x, b}, directory)
	})
	rival := func(tableMiB uint64, l0Files int) func(*testing.B) {
		return func(b *testing.B) {
			directory := b.TempDir()
			p := openPebble(directory, tableMiB, l0Files)
			defer p.Close()
			playArchive(b, p, directory)
		}
	}
	b.Run("small", rival(4, 4))
	b.Run("large", rival(32, 16))
}

func playArchive(b *testing.B, x archiveIndex, directory string) {
	const count, step, lookups = 20_000_000, 8000, 20_000
	keyOf := func(number uint64) (key Key) {
		random := rand.NewPCG(number, 1)
		binary.LittleEndian.PutUint64(key[:], random.Uint64())
		binary.LittleEndian.PutUint64(key[8:], random.Uint64())
		return key
	}
	entries := make([]Entry, step)
	start, _ := usage()
	for first := uint64(0); first < count; first += step {
		for i := range entries {
			entries[i] = Entry{Key: keyOf(first + uint64(i)), Terms: keyOf(^first - uint64(i)), Height: first / step, Leaf: uint32(i)}
		}
		must.Succeed(b, x.Append(entries))
		x.settle()
	}
	appended, _ := usage()
	for range lookups {
		if number := rand.Uint64N(2 * count); x.has(keyOf(number)) != (number < count) {
			b.Fatalf("the wrong answer for ref %d", number)
		}
	}
	end, peak := usage()
	b.ReportMetric(float64(appended-start)/count, "cpu-ns/ref")
	b.ReportMetric(float64(end-appended)/lookups, "cpu-ns/lookup")
	b.ReportMetric(float64(peak)/1024, "peak-rss-MiB")
	b.ReportMetric(float64(sizeOnDisk(directory))/count, "bytes/ref")
}

func sizeOnDisk(directory string) (size int64) {
	must.Do(filepath.Walk(directory, func(_ string, file fs.FileInfo, err error) error {
		if err == nil && !file.IsDir() {
			size += file.Size()
		}
		return nil // Pebble may be deleting it.
	}))
	return size
}
