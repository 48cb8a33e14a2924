package store

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A block is final only once it has a child, and the chain must go on from that child. But the proof has only the child's
// header. Its list of batches and its certificates would otherwise be nowhere but in the validators' signing records. So the
// log also has the blocks that prove its last block final, until those are final themselves.

// kindDescendant is the record of such a block. It shares its number with kindTable, which comes only at a segment's head.
// A build that knows no descendants passes over that kind, so an operator can still go back to one.
const kindDescendant = kindTable

// KeepDescendants writes the blocks that prove final those which are about to be appended. Append's sync covers them.
func (s *Store) KeepDescendants(blocks []*chain.Block) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	for _, block := range blocks {
		if !s.tail.noteDescendant(block) {
			continue
		}
		if _, err := s.tail.write(kindDescendant, block.Append(nil)); err != nil {
			return s.fail(err)
		}
	}
	return nil
}

// Descendants returns the blocks above the last final one that the store has kept. They needn't be one chain.
func (s *Store) Descendants() []*chain.Block {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tail.descendantsFrom(s.tail.height() + 1)
}

func (t *tail) descendantsFrom(height uint64) []*chain.Block {
	return slices.DeleteFunc(slices.Clone(t.descendants), func(block *chain.Block) bool { return block.Height < height })
}

func (t *tail) noteDescendant(block *chain.Block) (isNew bool) {
	if slices.ContainsFunc(t.descendants, func(known *chain.Block) bool { return known.Header == block.Header }) {
		return false
	}
	t.descendants = append(t.descendants, block)
	return true
}

// replayDescendant passes over a segment's table, which never reads as a block with its contents.
func (t *tail) replayDescendant(payload []byte) {
	r := wire.NewReader(payload)
	if block := chain.ReadBlock(r); r.Finish() == nil && block.HasItsContents() {
		t.noteDescendant(block)
	}
}
