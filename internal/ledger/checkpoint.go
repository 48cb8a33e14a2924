package ledger

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Checkpoint lists the pieces that hold the state after one block. Most of them are the previous checkpoint's too.
// It never changes.
type Checkpoint struct {
	Height uint64
	// number counts the checkpoints before it.
	number uint64
	head   [len(head{})][]rowlog.Piece
	// books has a BookSummary for each member.
	books []rowlog.Piece
	logs  [len(tables)]rowlog.Log
}

// A Saved is a snapshot with its checkpoint, and so what the next checkpoint is made from.
type Saved struct {
	*Snapshot
	*Checkpoint
	// Books are in the order of the members' admission. A chain's origin has none.
	Books []BookSummary
}

// SaveFirst makes the checkpoint of a chain's origin, and gives all its pieces to keep.
func (s *Snapshot) SaveFirst(keep rowlog.Keep) Saved {
	c := &Checkpoint{Height: s.at.Height}
	for i, t := range tables {
		c.logs[i] = rowlog.First(c.Height, t.from(s, 0), keep)
	}
	return Saved{s, c, nil}
}

// Save makes the checkpoint that follows another, whose snapshot must not have been released. It gives keep every piece
// that the other doesn't list, and perhaps some that it does.
func (s *Snapshot) Save(previous Saved, keep rowlog.Keep) Saved {
	c, books := &Checkpoint{Height: s.at.Height, number: previous.number + 1}, s.summarise(previous)
	c.head = s.saveHead(previous, keep)
	c.books = rowlog.Cut(encodeSummaries(books, c.Height), keep)
	for i, t := range tables {
		c.logs[i] = previous.logs[i].Next(c.Height, t.changed(s, previous.Snapshot), func(key uint64) rowlog.Rows { return t.from(s, key) }, keep)
	}
	s.room = entryRoom{}
	return Saved{s, c, books}
}

// saveHead cuts the same bytes in every version, but not at the same places.
func (s *Snapshot) saveHead(previous Saved, keep rowlog.Keep) (pieces [len(head{})][]rowlog.Piece) {
	sections, events := s.head, []rowlog.Piece(nil)
	if rule.CheckpointsShareTheAgenda.HoldsIn(s.at.amendments.Epoch.Version) {
		sections, events = s.headBeforeEvents, s.at.Agenda.SaveEvents(&previous.at.Agenda, previous.Checkpoint.head[restSection], keep)
	}
	for i, section := range sections() {
		pieces[i] = rowlog.Cut(section, keep)
	}
	pieces[restSection] = append(pieces[restSection], events...)
	return pieces
}

// Pieces returns all that the checkpoint lists. Here and below, a piece may come twice.
func (c *Checkpoint) Pieces() []rowlog.Piece {
	pieces := c.smallPieces()
	for _, log := range c.logs {
		pieces = append(pieces, log.Pieces()...)
	}
	return pieces
}

func (c *Checkpoint) smallPieces() []rowlog.Piece {
	return append(slices.Concat(c.head[:]...), c.books...)
}

// A Plan is a way to load a checkpoint.
type Plan struct {
	*Checkpoint
	steps [len(tables)][]rowlog.Step
}

// Whole returns the plan for Load.
func (c *Checkpoint) Whole() Plan {
	p := Plan{Checkpoint: c}
	for i, log := range c.logs {
		p.steps[i] = log.Whole(rowlog.Everything)
	}
	return p
}

// Since returns the plan for Advance from the checkpoint of an earlier height, if this one has all the changes since.
func (c *Checkpoint) Since(height uint64) (_ Plan, reaches bool) {
	p := Plan{Checkpoint: c}
	for i, log := range c.logs {
		if p.steps[i], reaches = log.Changes(height); !reaches {
			break
		}
	}
	return p, reaches
}

// Needs returns the pieces that a plan reads.
func (p *Plan) Needs() []rowlog.Piece {
	pieces := p.smallPieces()
	for _, step := range slices.Concat(p.steps[:]...) {
		pieces = append(pieces, step.Piece)
	}
	return pieces
}

// Append appends the checkpoint's encoding.
func (c *Checkpoint) Append(out []byte) []byte {
	out = rowlog.AppendPieces(wire.AppendUvarints(out, c.Height, c.number), c.books)
	for _, section := range c.head {
		out = rowlog.AppendPieces(out, section)
	}
	for _, log := range c.logs {
		out = log.Append(out)
	}
	return out
}

// ReadCheckpoint reads what Append wrote.
func ReadCheckpoint(r *wire.Reader) *Checkpoint {
	c := &Checkpoint{Height: r.Uvarint(), number: r.Uvarint(), books: rowlog.ReadPieces(r)}
	for i := range c.head {
		c.head[i] = rowlog.ReadPieces(r)
	}
	for i := range c.logs {
		c.logs[i] = rowlog.Read(r)
	}
	return c
}
