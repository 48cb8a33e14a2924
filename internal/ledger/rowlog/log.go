// Package rowlog saves a large table at a cost that follows what has changed in it, and not its size.
//
// A table is rows with 64-bit keys. At each checkpoint at which any have changed, its log gains a run with two parts:
// the rows that changed, and a sweep. A sweep is a fresh copy of the next range of keys, about twice as large as the
// changes. The sweeps go round and round the table, and each lap makes the one before it needless. So a log never takes
// much over one and a half times its table, and no checkpoint has to write all of it.
//
// Say that the table has the keys 1 to 9, and that three runs have swept 1-3, 4-6 and 7-9. The fourth sweeps 1-3 again,
// and the first is dropped. To read key 5, take it from the second run's sweep, unless the third or fourth has changed it.
//
// Every node makes the same runs, so a block can commit to their hashes. A node that has the table as of an earlier
// checkpoint needs only the changes since. journal/checkpoint-log.md has the other designs, and the figures.
package rowlog

import (
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	// sweepFactor is how many bytes are swept for each that has changed.
	sweepFactor = 2
	// However little changes, a run sweeps 1/mostRuns of the table, which bounds the log's length. So that a log is not
	// many tiny pieces, it also sweeps usualSweep bytes, or 1/fewestRuns of a table that is small.
	mostRuns, fewestRuns, usualSweep = 256, 4, 256 << 10
	// keptRuns is how many runs' changes a log lists even when later sweeps cover them. They are for nodes that return.
	keptRuns = 16
)

// A Log is a table as of one checkpoint. It never changes.
type Log struct {
	// since is the height after which the runs have every change.
	since uint64
	// runs are oldest first. Their spans never overlap, and together have every key. They begin at cursor, where the
	// next sweep does, and go round.
	runs   []run
	cursor uint64
}

type run struct {
	height         uint64
	changed, swept []Piece
	// span is the keys that it has swept, and no later run has.
	span Span
}

// First returns the log of a table that has no earlier one.
func First(height uint64, all Rows, keep Keep) Log {
	return Log{since: height, runs: []run{{height: height, swept: piecesOf(all, keep), span: Everything}}}
}

// Next returns the log at a later checkpoint. from yields that checkpoint's rows from a key on.
func (l Log) Next(height uint64, changed Rows, from func(key uint64) Rows, keep Keep) Log {
	next := run{height: height, changed: piecesOf(changed, keep), span: Span{l.cursor, math.MaxUint64}}
	if len(next.changed) == 0 {
		return l
	}
	size := l.sweptSize()
	room := max(sweepFactor*SizeOf(next.changed), size/mostRuns, min(usualSweep, size/fewestRuns))
	next.swept = piecesOf(func(yield func(uint64, []byte) bool) {
		const usualHeader = 3
		for key, value := range from(l.cursor) {
			if room <= 0 {
				next.span.Last = key - 1
				return
			}
			if room -= usualHeader + len(value); !yield(key, value) {
				return
			}
		}
	}, keep)
	return l.with(next)
}

func (l Log) sweptSize() (size int) {
	for _, r := range l.runs {
		size += SizeOf(r.swept)
	}
	return size
}

// with adds a run, and drops what that makes needless.
func (l Log) with(next run) Log {
	runs, end := slices.Concat(l.runs, []run{next}), next.span.Last
	for i := range l.runs {
		switch r := &runs[i]; {
		case r.span.within(next.span).isEmpty():
		case r.span.Last <= end:
			r.span, r.swept = nothing, nil
		default:
			r.span.First = end + 1
			r.swept = slices.DeleteFunc(slices.Clone(r.swept), func(p Piece) bool { return p.keys.Last <= end })
		}
	}
	for len(runs) > keptRuns && runs[0].span.isEmpty() {
		l.since, runs = runs[0].height, runs[1:]
	}
	return Log{l.since, runs, end + 1}
}

// A Step is some of the rows of one piece.
type Step struct {
	Piece
	wanted Span
}

func appendSteps(steps []Step, pieces []Piece, wanted Span) []Step {
	for _, p := range pieces {
		if !p.keys.within(wanted).isEmpty() {
			steps = append(steps, Step{p, wanted})
		}
	}
	return steps
}

// Whole returns the steps that give a span of the table. The first give each key once at most, in order. The rest are
// changes, oldest first.
func (l Log) Whole(wanted Span) (steps []Step) {
	for _, behindCursor := range [...]bool{true, false} {
		for _, r := range l.runs {
			if r.span.First < l.cursor == behindCursor {
				steps = appendSteps(steps, r.swept, r.span.within(wanted))
			}
		}
	}
	// A change matters only for the keys that older runs have swept. They are these two spans.
	low, high := nothing, nothing
	for _, r := range l.runs {
		steps = appendSteps(appendSteps(steps, r.changed, low.within(wanted)), r.changed, high.within(wanted))
		switch {
		case r.span.isEmpty():
		case r.span.First < l.cursor:
			low = Span{0, r.span.Last}
		default:
			high = Span{l.cursor, r.span.Last}
		}
	}
	return steps
}

// Changes returns the steps that bring the table on from an earlier checkpoint, if the log reaches so far back.
func (l Log) Changes(after uint64) (steps []Step, reaches bool) {
	for _, r := range l.runs {
		if r.height > after {
			steps = appendSteps(steps, r.changed, Everything)
		}
	}
	return steps, l.since <= after
}

// Pieces returns all that the log lists.
func (l Log) Pieces() (pieces []Piece) {
	for _, r := range l.runs {
		pieces = append(append(pieces, r.changed...), r.swept...)
	}
	return pieces
}

// Take puts the rows of some steps, in order.
func Take(steps []Step, fetch Fetch, put Put) (err error) {
	var data []byte
	for i, step := range steps {
		if i == 0 || step.Hash != steps[i-1].Hash {
			if data, err = fetch(step.Hash, data); err != nil {
				return err
			}
		}
		if err := Unpack(data, step.wanted, put); err != nil {
			return err
		}
	}
	return nil
}

// Append appends the log's encoding.
func (l Log) Append(out []byte) []byte {
	out = wire.AppendUvarints(out, l.since, l.cursor, uint64(len(l.runs)))
	for _, r := range l.runs {
		out = AppendPieces(AppendPieces(wire.AppendUvarints(out, r.height, r.span.First, r.span.Last), r.changed), r.swept)
	}
	return out
}

// Read reads what Append wrote.
func Read(r *wire.Reader) Log {
	l := Log{since: r.Uvarint(), cursor: r.Uvarint()}
	for count := r.Count(r.Remaining()); count > 0 && r.Err() == nil; count-- {
		l.runs = append(l.runs, run{height: r.Uvarint(), span: Span{r.Uvarint(), r.Uvarint()}, changed: ReadPieces(r), swept: ReadPieces(r)})
	}
	return l
}
