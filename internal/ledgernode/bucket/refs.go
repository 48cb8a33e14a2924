package bucket

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// The index of refs is in levels. A run of level L has the refs of 16^L volumes in a row, in 16^L shards, by the first bits
// of their fingerprints. So a shard is about as large at every level, and level 0 is the volumes' own pages. A shard has
// 256 pages, by the next 8 bits. It is made from 16 pages of one shard of each of 16 runs of the level below.
//
// A lookup reads one page of each of the fewest runs that cover the history: at most 15 for each level, all at once.
// Nothing is ever removed, so a damaged shard is made again from the level below, and no writer can harm another's reader.
const (
	fanBits, fanOut         = 4, 1 << 4
	pageBits, pagesPerShard = 8, 1 << 8
	levels                  = 6
	// printBits makes a false match in one lookup of a thousand among 270 billion refs. It costs the reading of a block.
	printBits = 48
)

// A shard is named by its level and its number among all of that level. At level 0 it is a volume.
type shard struct {
	Level  int
	Number uint64
}

func folderOf(level int) string {
	if level == 0 {
		return "volumes"
	}
	return fmt.Sprintf("refs-%d", level)
}

func (s shard) name() string { return vault.Numbered(folderOf(s.Level), s.Number) }

// runSize is the number of volumes that a run of a level covers, and of its shards.
func runSize(level int) uint64 { return 1 << (fanBits * level) }

func (s shard) pageOf(print uint64) int {
	return int(print >> (printBits - fanBits*s.Level - pageBits) % pagesPerShard)
}

// counts has, for each level, how many shards the bucket has.
type counts [levels]uint64

// due returns how many shards of a level above 0 can be made.
func (c counts) due(level int) uint64 { return c[level-1] / runSize(level) * runSize(level) }

// shardsFor returns the shards in which a fingerprint must be looked for.
func (c counts) shardsFor(print uint64) (shards []shard) {
	var covered uint64
	for level := levels - 1; level >= 0; level-- {
		for size := runSize(level); covered+size <= c[level]; covered += size {
			shards = append(shards, shard{level, covered + print>>(printBits-fanBits*level)})
		}
	}
	return shards
}

// A printer makes fingerprints with a secret, so that no member can choose refs that crowd one shard.
type printer struct{ cipher.Block }

func newPrinter(key vault.Key) printer {
	block, _ := aes.NewCipher(key.Derive("fingerprints")) // Can't fail: the key has 32 bytes.
	return printer{block}
}

func (p printer) of(key ledger.RefKey) uint64 {
	p.Encrypt(key[:], key[:])
	return binary.BigEndian.Uint64(key[:]) >> (64 - printBits)
}

// A refEntry has a leaf's height and index in one word, as package refindex does.
type refEntry struct{ print, place uint64 }

const leafBits = 26

func (p printer) entryOf(ref ledger.Ref) refEntry {
	return refEntry{p.of(ref.Key), ref.Height<<leafBits | uint64(ref.Leaf)}
}

// addPages sorts a shard's entries, and adds its pages to a draft. An entry is three varints: its fingerprint's distance
// from the one before, its height and its leaf.
func (s shard) addPages(to *vault.Draft, entries []refEntry) {
	slices.SortFunc(entries, func(a, b refEntry) int {
		if a.print != b.print {
			return cmp.Compare(a.print, b.print)
		}
		return cmp.Compare(a.place, b.place)
	})
	var page []byte
	for index := range pagesPerShard {
		page = page[:0]
		for before := uint64(0); len(entries) > 0 && s.pageOf(entries[0].print) <= index; entries = entries[1:] {
			e := entries[0]
			page, before = appendVarints(page, e.print-before, e.place>>leafBits, e.place%(1<<leafBits)), e.print
		}
		to.Add(page)
	}
}

// readPages returns the entries of some pages in a row. They are the last frames of both volumes and shards.
func readPages(from *vault.Object, first, count int) (entries []refEntry, _ error) {
	pages, err := from.Frames(from.Len()-pagesPerShard+first, count)
	for _, page := range pages {
		r := wire.NewReader(page)
		for print := uint64(0); r.Remaining() > 0 && r.Err() == nil; {
			print += r.Uvarint()
			entries = append(entries, refEntry{print, r.Uvarint()<<leafBits | r.Uvarint()})
		}
		if r.Err() != nil {
			return nil, falseIn(from.Name(), r.Err())
		}
	}
	return entries, err
}

// merge makes a shard above level 0, in memory.
func (r *reader) merge(s shard) (*vault.Object, error) {
	size := runSize(s.Level)
	within := s.Number % size
	var parts [fanOut][]refEntry
	var reading errgroup.Group
	for i := range parts {
		child := shard{s.Level - 1, s.Number - within + uint64(i)*size/fanOut + within/fanOut}
		reading.Go(func() (err error) {
			const pages = pagesPerShard / fanOut
			parts[i], err = r.entriesOf(child, int(within%fanOut)*pages, pages)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	draft := r.vault.Draft(s.name())
	s.addPages(draft, slices.Concat(parts[:]...))
	return draft.Finish(nil), nil
}

// checkShard returns vault.ErrDamaged unless the bucket has what merge has made.
func (b *Bucket) checkShard(made *vault.Object) error {
	stored, err := b.vault.Fetch(made.Name())
	if err != nil {
		return err
	}
	theirs, err := readPages(stored, 0, pagesPerShard)
	if own, _ := readPages(made, 0, pagesPerShard); err == nil && !slices.Equal(own, theirs) {
		return falseIn(made.Name(), errors.New("it is not what the level below makes"))
	}
	return err
}
