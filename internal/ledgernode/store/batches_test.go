package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// In each case a faulty proposer names a batch that the store has seen before, or floods the store, and the power fails
// before the block is final.
func TestABatchThatWasVouchedForIsThereAfterARestart(t *testing.T) {
	testkit.Slow(t)
	digest, unsigned, signed := chain.Hash{1}, []byte("the batch"), []byte("the batch, signed")
	finalAt := func(s *Store, height uint64, data []byte) error {
		final, _, outcomes := sample(height)
		final.Batches = []chain.Hash{digest}
		return errors.Join(grow(s, height-1), s.Append(WholeBlock{final, [][]byte{data}, outcomes}))
	}
	put := func(s *Store) error { return s.PutBatch(digest, signed) }
	nothing := func(*Store) error { return nil }
	for name, c := range map[string]struct {
		height        uint64
		before, after func(*Store) error
	}{
		"it was final 58 heights ago": {161,
			func(s *Store) error { return errors.Join(finalAt(s, 101, signed), grow(s, 159)) },
			func(s *Store) error { return grow(s, 160) }},
		"it has been pending for 543 heights": {545,
			func(s *Store) error { return errors.Join(put(s), grow(s, 543)) },
			func(s *Store) error { return grow(s, 544) }},
		"it came by catching up, without its signatures": {103, func(s *Store) error { return finalAt(s, 101, unsigned) }, nothing},
		"its copy is damaged": {1, func(s *Store) error {
			defer damage(t, s.fs.(*disk.Memory), string(signed))
			return put(s)
		}, nothing},
		"it is the oldest of all that the store can hold": {1,
			func(s *Store) error { return errors.Join(put(s), flood(s, 0, maxHeldBatches-1)) },
			func(s *Store) error { return flood(s, maxHeldBatches, 1) }},
		"a flood follows":                    {1, nothing, func(s *Store) error { return flood(s, 0, maxHeldBatches+1) }},
		"a block below its own names it too": {100, nothing, func(s *Store) error { return errors.Join(finalAt(s, 1, signed), grow(s, 99)) }},
		"finality is far behind":             {600, nothing, func(s *Store) error { return grow(s, 599) }},
	} {
		for _, segmentSize := range []int64{0, 8 << 10} {
			t.Run(fmt.Sprint(name, ", in segments of ", segmentSize), func(t *testing.T) {
				files, options := disk.NewMemory(), Options{SegmentSize: segmentSize}
				if c.height == 1 && segmentSize > 0 {
					options.SegmentSize = 2 << 20 // Each segment begins with a list of the whole flood.
				}
				s := open(t, files, options)
				must.Succeed(t, errors.Join(c.before(s), s.Vouch(c.height, map[chain.Hash][]byte{digest: signed}), c.after(s)))
				files.CutPower()
				s = open(t, files, options)
				if data, err := s.Batch(digest); !bytes.Equal(data, signed) || !slices.Contains(s.PendingBatches(), digest) {
					t.Fatalf("the store has %q of the batch that was vouched for: %v", data, err)
				}
				must.Succeed(t, grow(s, c.height+pendingHeights+2*finalHeights))
				if _, err := s.Batch(digest); !errors.Is(err, ErrNotFound) {
					t.Fatalf("it is still held long after its height: %v", err)
				}
			})
		}
	}
}

// flood durably puts batches that no block will take.
func flood(s *Store, first, count int) (err error) {
	for serial := first; serial < first+count && err == nil; serial++ {
		err = s.PutBatch(sha256.Sum256(fmt.Append(nil, serial)), nil)
	}
	return errors.Join(err, s.Sync())
}

func TestVouchingDoesNotWriteASoundCopyAgain(t *testing.T) {
	files := disk.NewMemory()
	s := open(t, files, small)
	final, batches, _ := sample(5)
	must.Succeed(t, errors.Join(grow(s, 4), s.Vouch(5, map[chain.Hash][]byte{final.Batches[0]: batches[0]}), grow(s, 5)))
	if copies := bytes.Count(logContents(t, files), batches[0]); copies != 1 {
		t.Fatalf("%d copies", copies)
	}
}
