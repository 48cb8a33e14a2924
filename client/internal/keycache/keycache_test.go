package keycache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func keyOf(height, number uint64) instruction.RefKey {
	return instruction.KeyOfRef(height, fmt.Sprint(number))
}

// pageAt returns a page of a history that has so many keys at each height.
func pageAt(height, keys uint64) *receipt.FeedPage {
	rootAt := func(height uint64) (root genesis.Hash) {
		binary.BigEndian.PutUint64(root[:], height)
		return root
	}
	entry := receipt.FeedEntry{Height: height}
	for number := range keys {
		entry.Keys = append(entry.Keys, keyOf(height, number))
	}
	return &receipt.FeedPage{Before: rootAt(height - 1), After: rootAt(height), Entries: []receipt.FeedEntry{entry},
		Next: receipt.Cursor{Number: height * keys}, Complete: receipt.Completeness{Height: height}}
}

func fill(c *Cache, heights, keys uint64) *Cache {
	for height := c.Next().Number/keys + 1; height <= heights; height++ {
		must.Do(c.Add(pageAt(height, keys)))
	}
	return c
}

// checkPrefix fails unless the cache has exactly the keys before its cursor.
func checkPrefix(t *testing.T, c *Cache, heights, keys uint64) {
	t.Helper()
	for number := range heights * keys {
		var want []uint64
		if number < c.Next().Number {
			want = []uint64{number/keys + 1}
		}
		if got := c.Uses(keyOf(number/keys+1, number%keys)); !slices.Equal(got, want) {
			t.Fatalf("with the cursor at %d, key %d was used at %v", c.Next().Number, number, got)
		}
	}
}

func TestEveryKeyIsFoundAsTheCacheGrowsAndOnceItIsOpenedAgain(t *testing.T) {
	const heights, keys = 4, 50_000
	path := filepath.Join(t.TempDir(), "chain", "member")
	c := Open(path)
	for height := range uint64(heights + 1) {
		checkPrefix(t, fill(c, height, keys), heights, keys)
	}
	again := Open(path)
	if checkPrefix(t, again, heights, keys); again.Next() != c.Next() || again.Height() != 0 || must.Get(os.Stat(path)).Mode() != 0o600 {
		t.Errorf("it goes on from %v and vouches for height %d, or others can read it", again.Next(), again.Height())
	}
}

func TestAFileThatIsDamagedOrCutShortAnywhereGivesAPrefixAndIsMended(t *testing.T) {
	const heights, keys = 3, 2
	path := filepath.Join(t.TempDir(), "member")
	fill(Open(path), heights, keys)
	whole := must.Get(os.ReadFile(path))
	for at := range whole {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x10
		for _, data := range [][]byte{damaged, whole[:at], whole[at:], slices.Concat(whole[:at], make([]byte, 99))} {
			must.Do(os.WriteFile(path, data, 0o600))
			c := Open(path)
			checkPrefix(t, c, heights, keys)
			if fill(c, heights, keys); !slices.Equal(must.Get(os.ReadFile(path)), whole) {
				t.Fatalf("harm at byte %d was not mended", at)
			}
		}
	}
}

func TestProcessesShareAFile(t *testing.T) {
	const heights, keys = 100, 3
	path := filepath.Join(t.TempDir(), "member")
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for height := uint64(10); height <= heights; height += 10 {
				fill(Open(path), height, keys)
			}
		})
	}
	all.Wait()
	fill(Open(path), heights, keys)
	if c := Open(path); c.Next().Number != heights*keys {
		t.Errorf("the file ends at %v", c.Next())
	} else {
		checkPrefix(t, c, heights, keys)
	}
}

func TestACacheWorksWithoutItsFile(t *testing.T) {
	for _, path := range []string{"", t.TempDir(), os.DevNull + "/member"} {
		if c := fill(Open(path), 2, 1); c.Height() != 2 || len(c.Uses(keyOf(1, 0))) != 1 {
			t.Errorf("at %q it has reached height %d", path, c.Height())
		}
	}
}

func TestAPageThatLeavesAGapIsRefused(t *testing.T) {
	c := fill(Open(""), 1, 1)
	if err := c.Add(pageAt(3, 1)); !errors.Is(err, ErrOtherHistory) || c.Height() != 1 {
		t.Errorf("at height %d: %v", c.Height(), err)
	}
}

func BenchmarkTenMillionKeys(b *testing.B) {
	const heights, keys = 500, 20_000
	path := filepath.Join(b.TempDir(), "member")
	c := fill(Open(path), heights, keys)
	b.Run("open and find one", func(b *testing.B) {
		for b.Loop() {
			Open(path).Uses(keyOf(1, 1))
		}
	})
	b.Run("find a new one", func(b *testing.B) {
		for number := uint64(0); b.Loop(); number++ {
			c.Uses(instruction.KeyOfRef(number, "new"))
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/float64(c.Next().Number), "bytes/key")
	})
}
