package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// minCheckpoints is the fewest checkpoints that are kept. The older of the two is there in case the newest is
	// damaged. It is also the one that peers are offered, until a final block has confirmed the newest checkpoint's
	// hash.
	minCheckpoints = 2
	// leastSpareHeights is how much longer even a short history may grow for an archive's sake: about a quarter of an hour.
	leastSpareHeights = 1024
)

// A Checkpoint is a small file that lists pieces, most of which other checkpoints list too. It is whole if the store has
// all that it needs. One that is not can still be reached from an older one, by the pieces that have the changes between.
type Checkpoint struct {
	Height uint64
	// Needs are the pieces that it takes to load it by itself, and Spares the others that it lists.
	Needs, Spares []chain.Hash
	Contents      []byte
}

func (c *Checkpoint) pieces() []chain.Hash { return slices.Concat(c.Needs, c.Spares) }

// openCheckpoints finds out which pieces are listed. A checkpoint that can't be read lists none.
func (s *Store) openCheckpoints() (err error) {
	s.pieces = pieceShelf{fs: s.fs, directory: s.folderPath(pieceFolder), mirrored: s.options.MirrorPieces, states: map[chain.Hash]pieceState{}, listed: map[chain.Hash]int{}}
	s.lists = map[uint64]*Checkpoint{}
	if s.checkpoints, err = s.prepare(checkpointFolder); err != nil {
		return err
	}
	for _, height := range s.checkpoints {
		if c, err := s.ReadCheckpoint(height); err == nil {
			s.setList(height, &c)
		}
	}
	return s.pieces.open()
}

// setList notes which pieces a checkpoint lists, or with nil that it is gone.
func (s *Store) setList(height uint64, c *Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if old := s.lists[height]; old != nil {
		s.pieces.list(old.pieces(), -1)
		delete(s.lists, height)
	}
	if c != nil {
		s.lists[height] = &Checkpoint{Needs: c.Needs, Spares: c.Spares}
		s.pieces.list(c.pieces(), 1)
	}
}

// Checkpoints returns the heights of the checkpoints, oldest first.
func (s *Store) Checkpoints() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.checkpoints)
}

// Needs returns the pieces that a checkpoint needs, or none if the store can't tell.
func (s *Store) Needs(height uint64) []chain.Hash {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.lists[height], new(Checkpoint)).Needs
}

func (s *Store) isWhole(height uint64) bool {
	needs := s.Needs(height)
	return len(needs) > 0 && !slices.ContainsFunc(needs, func(hash chain.Hash) bool { return !s.HasPiece(hash) })
}

// ReadCheckpoint returns the checkpoint of a height.
func (s *Store) ReadCheckpoint(height uint64) (Checkpoint, error) {
	file, err := s.openPaged(s.path(checkpointFolder, height))
	if err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint %d: %w", height, err)
	}
	defer file.Close()
	data := make([]byte, file.Size())
	if _, err := file.ReadAt(data, 0); err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint %d: %w", height, err)
	}
	r := wire.NewReader(data)
	c := Checkpoint{height, chain.ReadHashes(r, len(data)), chain.ReadHashes(r, len(data)), r.Take(r.Remaining())}
	if err := r.Finish(); err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint %d: %w", height, errors.Join(ErrUnusable, err))
	}
	return c, nil
}

// syncedAtOnce is how many pieces a step of PrepareCheckpoint writes and syncs. That takes under a second on a disk that is very
// slow, and leaves little in front of the sync that a vote waits for.
const syncedAtOnce = 3

// PrepareCheckpoint does a bounded part of what WriteCheckpoint would do for a checkpoint's pieces. It reports true once
// nothing of that is left.
func (s *Store) PrepareCheckpoint(c Checkpoint, fresh map[chain.Hash][]byte) (ready bool, _ error) {
	var some []chain.Hash
	for _, hash := range c.pieces() {
		if state := s.pieces.state(hash); len(some) < syncedAtOnce && (state == unsynced || state != synced && fresh[hash] != nil) {
			some = append(some, hash)
		}
	}
	for _, hash := range some {
		if data := fresh[hash]; data != nil {
			_ = s.PutPiece(hash, data) // A failure is the store's, and is returned below.
		}
	}
	if err := s.Err(); err != nil {
		return false, err
	}
	return len(some) == 0, s.fail(s.pieces.sync(some))
}

// WriteCheckpoint durably writes a checkpoint, after those of its pieces that are in fresh. It then removes old
// checkpoints, and prunes old blocks.
func (s *Store) WriteCheckpoint(c Checkpoint, fresh map[chain.Hash][]byte) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	for _, hash := range c.pieces() {
		if data, given := fresh[hash]; given {
			if err := s.PutPiece(hash, data); err != nil {
				return err
			}
		}
	}
	if err := s.fail(s.pieces.sync(c.pieces())); err != nil {
		return err
	} else if err := s.fail(s.fs.SyncDirectory(s.pieces.directory)); err != nil {
		return err
	}
	err := s.writePaged(s.path(checkpointFolder, c.Height), func(out io.Writer) error {
		_, err := out.Write(append(chain.AppendHashes(chain.AppendHashes(nil, c.Needs), c.Spares), c.Contents...))
		return err
	})
	if err != nil {
		return err
	}
	s.setList(c.Height, &c)
	s.mutex.Lock()
	if at, found := slices.BinarySearch(s.checkpoints, c.Height); !found {
		s.checkpoints = slices.Insert(s.checkpoints, at, c.Height)
	}
	s.mutex.Unlock()
	return s.fail(s.discardOld())
}

// discardOld keeps the newest checkpoint that is whole, however old, and all that follow it. While none is whole it keeps
// all, since they lead on from the opening positions.
func (s *Store) discardOld() error {
	kept, old := s.Checkpoints(), 0
	for i, height := range slices.Backward(kept) {
		if s.isWhole(height) {
			old = min(max(len(kept)-max(s.options.KeepCheckpoints, minCheckpoints), 0), i)
			break
		}
	}
	for _, height := range kept[:old] {
		if err := s.removeCheckpoint(height); err != nil {
			return err
		}
	}
	if kept = kept[old:]; old > 0 {
		if err := s.pieces.tidy(); err != nil {
			return err
		}
	}
	if height, keep := s.Height(), s.options.KeepHeights; !s.options.Archive && keep > 0 && height > keep {
		from := s.beforeKeptTime(min(kept[0], height-keep+1))
		if spared := s.spared.Load(); spared != 0 && spared < from {
			from -= min(from-spared, max(keep, leastSpareHeights))
		}
		oldest := s.Oldest()
		if err := s.prune(from); err != nil || s.Oldest() == oldest {
			return err
		}
		return s.DropRepaired()
	}
	return nil
}

// beforeKeptTime lowers the height from which blocks are kept, until they cover KeepTime. A block that can't be read
// counts as old.
func (s *Store) beforeKeptTime(from uint64) uint64 {
	newest, err := s.Block(s.Height())
	oldest := s.Oldest()
	if err != nil || s.options.KeepTime == 0 || from <= oldest {
		return from
	}
	isRecent := func(height uint64) bool {
		block, err := s.Block(height)
		return err == nil && block.Time+uint64(s.options.KeepTime.Milliseconds()) > newest.Time
	}
	if !isRecent(from - 1) {
		return from
	}
	return oldest + uint64(sort.Search(int(from-oldest), func(above int) bool { return isRecent(oldest + uint64(above)) }))
}

// Spare puts off the pruning of the blocks from a height on, because an archive has yet to fetch them. 0 ends that.
// Anyone can claim to be an archive, so the history grows by no more than KeepHeights, or leastSpareHeights if that is more.
func (s *Store) Spare(from uint64) { s.spared.Store(from) }

// RemoveCheckpoint removes a checkpoint that has failed its checksums.
func (s *Store) RemoveCheckpoint(height uint64) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(s.removeCheckpoint(height))
}

func (s *Store) removeCheckpoint(height uint64) error {
	s.mutex.Lock()
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(h uint64) bool { return h == height })
	s.mutex.Unlock()
	s.setList(height, nil)
	return s.remove(checkpointFolder, height)
}
