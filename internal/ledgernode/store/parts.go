package store

import (
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// Parts reads a block a little at a time. What it returns may be unchecked, so the caller must check it against the block.
type Parts interface {
	// Record returns some bytes of the block's outcomes.
	Record(offset, size int) ([]byte, error)
	Batch(index int) ([]byte, error)
	// Held returns how many of the block's bytes it keeps in memory.
	Held() int
	// Rest closes any file, until the next read.
	Rest()
}

// Record implements Parts.
func (b WholeBlock) Record(offset, size int) ([]byte, error) { return b.Outcomes[offset:][:size], nil }

// Batch implements Parts.
func (b WholeBlock) Batch(index int) ([]byte, error) { return b.Batches[index], nil }

// Rest implements Parts.
func (WholeBlock) Rest() {}

// Held implements Parts.
func (b WholeBlock) Held() int {
	size := len(b.Outcomes)
	for _, data := range b.Batches {
		size += len(data)
	}
	return size
}

// Skim is a cheaper Listing, for a caller that checks what it uses. It reads only the log, doesn't hash the outcomes and
// notes no gap. So if IsGap is true of its error or of one from the parts, try Listing. Call the parts' Rest next.
func (s *Store) Skim(height uint64) (_ chain.FinalBlock, outcomes []byte, _ Parts, _ error) {
	reader := s.newReader()
	block, at, err := reader.uncheckedBlock(height)
	if err != nil {
		reader.close()
		return chain.FinalBlock{}, nil, nil, fmt.Errorf("height %d: %w", height, err)
	}
	head := block.encodeHead()
	at.offset += int64(record.HeaderSize + len(head))
	final := chain.ReadFinalBlock(wire.NewReader(head)) // This copy doesn't keep the outcomes in memory.
	return final, block.outcomes, &loggedParts{&segmentReader{store: s, segment: reader.segment, file: reader.file}, at, block.locations, final.Batches}, nil
}

type loggedParts struct {
	reader    *segmentReader
	outcomes  location
	locations []location
	digests   []chain.Hash
}

func (p *loggedParts) Record(offset, size int) ([]byte, error) {
	data := make([]byte, size)
	if err := p.reader.open(p.outcomes.segment); err != nil {
		return nil, err
	}
	return data, record.ReadFull(p.reader.file, data, p.outcomes.offset+int64(offset))
}

func (p *loggedParts) Batch(index int) ([]byte, error) {
	return p.reader.batch(p.locations[index], p.digests[index])
}

func (*loggedParts) Held() int { return 0 }
func (p *loggedParts) Rest()   { p.reader.close() }
