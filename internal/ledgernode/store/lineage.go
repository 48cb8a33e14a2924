package store

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A true proof doesn't show that a repaired block is of this node's chain. Retired keys can seal others, and a backup may be
// from the losing side of a fork. Only its child shows that, by naming it and its results. But gaps are filled upwards, since
// peers prune in that order, so the child usually comes later.
//
// So whenever two neighbours meet, and the higher doesn't name the lower, the lower becomes a gap
// again. Say that 4 to 23 were forged. When the true 24 comes, 23 is a gap. Once no gap is left above that, 24 is certain, so
// 23 is replaced by the block that 24 names, and then 22 is a gap. A history without gaps is therefore one chain.
//
// The log can't be rewritten. If a certain child disowns one of its blocks, the directory is of another chain, and the store fails.

var errAbandonedLog = errors.New("its older blocks are of a chain that was given up after a fork: move the directory aside, and restore no backup of that chain")

// ErrDisowned is the kind of ErrCorrupt that Check gives for a repaired block which the next block doesn't name.
var ErrDisowned = fmt.Errorf("%w: the next block has another parent", ErrCorrupt)

// IsParent reports whether a final block is the one that another names, with the results that the other gives it.
func IsParent(parent, of chain.FinalBlock) bool {
	return of.Parent == parent.Hash() && of.Results == parent.Finality.Results()
}

// CertainChild returns the block after a height, if there is one that is known to be of this node's chain.
func (s *Store) CertainChild(height uint64) (_ chain.FinalBlock, found bool) {
	child, found, _ := s.neighbour(height + 1)
	return child.FinalBlock, found && !s.MayReplace(height+1)
}

// MayReplace reports whether a block could yet prove false: it is not the log's, and there is a gap at or above it.
func (s *Store) MayReplace(height uint64) bool {
	if !s.gaps.overlaps(Gap{height, EndOfTime}) {
		return false
	}
	block, found, _ := s.neighbour(height)
	return !found || block.repaired
}

// closeGap takes a sound block out of the gaps, or puts it there if its child disowns it.
func (s *Store) closeGap(block storedBlock) error {
	own := Gap{block.Height, block.Height}
	if s.gaps.overlaps(own) {
		if err := s.checkLoggedParent(block.Height); err != nil {
			return err
		}
		if parent, found, err := s.neighbour(block.Height - 1); err != nil {
			return err
		} else if found && !IsParent(parent.FinalBlock, block.FinalBlock) {
			s.gaps.add(Gap{parent.Height, parent.Height})
		}
	}
	if block.repaired {
		if child, found, err := s.neighbour(block.Height + 1); err != nil {
			return err
		} else if found && !IsParent(block.FinalBlock, child.FinalBlock) {
			s.gaps.add(own)
			return fmt.Errorf("height %d: %w", block.Height, ErrDisowned)
		}
	}
	s.gaps.remove(own)
	return nil
}

// checkLoggedParent compares the log's block at a height, if it has one, with its child.
func (s *Store) checkLoggedParent(height uint64) error {
	reader := s.newReader()
	logged, _, err := reader.uncheckedBlock(height)
	if reader.close(); err != nil {
		return nil
	}
	isCertain := !s.MayReplace(height + 1) // Asked first, since a false block may be replaced just after it is read.
	if child, found, err := s.neighbour(height + 1); !found || child.Parent == logged.Hash() {
		return err
	} else if !isCertain {
		return fmt.Errorf("height %d: %w", height, ErrDisowned)
	}
	return s.fail(fmt.Errorf("height %d: %w", height, errAbandonedLog))
}

// refuseAbandonedLog keeps a store that has failed for that from serving its blocks after a restart.
func (s *Store) refuseAbandonedLog() error {
	for _, gap := range s.Gaps() {
		if err := s.checkLoggedParent(gap.Last); errors.Is(err, errAbandonedLog) {
			return err
		}
	}
	return nil
}

func (s *Store) neighbour(height uint64) (block storedBlock, found bool, err error) {
	block, _, err = s.readBlock(height, 0, 0, anyBatch)
	if IsGap(err) || errors.Is(err, ErrPruned) || errors.Is(err, ErrNotFound) {
		return block, false, nil
	}
	return block, err == nil, err
}
