package refindex

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// pebbleIndex is the rival of the sorted runs. It is spared the ordered log
// that catching up needs, and has no write-ahead log, since blocks are replayed.
type pebbleIndex struct {
	db    *pebble.DB
	order []int
}

func openPebble(directory string, cacheMiB, tableMiB int) (*pebbleIndex, error) {
	options := &pebble.Options{
		CacheSize:             int64(cacheMiB) << 20,
		MemTableSize:          uint64(tableMiB) << 20,
		DisableWAL:            true,
		L0CompactionThreshold: 4,
		L0StopWritesThreshold: 64,
		LBaseMaxBytes:         256 << 20,
		FormatMajorVersion:    pebble.FormatNewest,
	}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		options.TargetFileSizes[i] = 16 << 20
	}
	db, err := pebble.Open(directory, options)
	return &pebbleIndex{db: db}, err
}

func (p *pebbleIndex) sort(count int, key func(int) []byte) {
	p.order = p.order[:0]
	for i := range count {
		p.order = append(p.order, i)
	}
	slices.SortFunc(p.order, func(a, b int) int { return bytes.Compare(key(a), key(b)) })
}

func (p *pebbleIndex) Append(entries []Entry) error {
	p.sort(len(entries), func(i int) []byte { return entries[i].Key[:] })
	batch := p.db.NewBatch()
	defer batch.Close()
	encoded := make([]byte, 0, EntrySize)
	for _, i := range p.order {
		encoded = AppendEntry(encoded[:0], entries[i])
		if err := batch.Set(encoded[:len(Key{})], encoded[len(Key{}):], nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func (p *pebbleIndex) LookupAll(keys []Key, found func(int, Entry)) error {
	p.sort(len(keys), func(i int) []byte { return keys[i][:] })
	iterator, err := p.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for _, i := range p.order {
		if iterator.SeekPrefixGE(keys[i][:]) {
			found(i, decodeEntry(slices.Concat(iterator.Key(), iterator.Value())))
		}
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

func (p *pebbleIndex) settle() {
	for m := p.db.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = p.db.Metrics() {
		time.Sleep(10 * time.Millisecond)
	}
}

func BenchmarkPebble(b *testing.B) {
	for _, millions := range []uint64{1, 20} {
		for _, size := range []struct{ cacheMiB, tableMiB int }{{48, 4}, {128, 16}} {
			b.Run(fmt.Sprint(millions, "M/cache", size.cacheMiB), func(b *testing.B) {
				p, err := openPebble(b.TempDir(), size.cacheMiB, size.tableMiB)
				must(b, err)
				defer p.db.Close()
				playHistory(b, p, millions*1_000_000, p.settle)
			})
		}
	}
}
