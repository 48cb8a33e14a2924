package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/internal/storage/refindex"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A gateway of format 1 may have stopped within a block. Its cursor is a place in that block's tree, which no migration
// keeps. So the block is read again, and what the old state has made of it shows which outcomes have had their replies.

func (s *state) noteSplitBlock(endings []string) {
	s.Progress.SplitHeight = s.Progress.Cursor.Height
	for _, p := range s.Postings.rows {
		if p.Height == s.Progress.SplitHeight {
			s.Progress.SplitPostings++
		}
	}
	for _, key := range endings {
		s.OldEndings.set(key, &struct{}{})
	}
}

// An endedSpan says which entries count in format 1's index of ended trades, and the time of the last one's block.
type endedSpan struct{ First, End, Newest uint64 }

const endedFolder = "state/ended"

func keyOfEnding(txID string) refindex.Key {
	sum := sha256.Sum256([]byte(txID))
	return refindex.Key(sum[:])
}

// lastEndings returns the keys, in hexadecimal, of the trades that ended at the span's newest time.
func (f folders) lastEndings(span endedSpan) (keys []string, err error) {
	index, err := refindex.Open(f.fs, f.path(endedFolder), refindex.Options{Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), OnFailure: func(error) {}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	const timeOffset = 2
	for end := span.End; end > span.First; end-- {
		ending, err := index.Read(end-1, 1)
		if err != nil || binary.BigEndian.Uint64(ending[0].Terms[timeOffset:]) != span.Newest {
			return keys, err
		}
		keys = append(keys, hex.EncodeToString(ending[0].Key[:]))
	}
	return keys, nil
}

// wasReportedInFormat1 must be given each outcome once, in order.
func (g *Gateway) wasReportedInFormat1(o receipt.FeedOutcome) bool {
	p, in := &g.Progress, &o.Instruction
	switch {
	case o.Height != p.SplitHeight:
		for ref := range g.OldEndings.rows {
			g.OldEndings.set(ref, nil)
		}
		return false
	case p.SplitPostings > 0:
		for _, made := range g.desk.Postings(o, new(iso20022.Message)) {
			if !made.IsCash() {
				p.SplitPostings--
			}
		}
		return true
	case !g.isOwn(in): // An allegement is never announced twice.
		return false
	}
	e, key := g.entry(g.nameOf(in.Ref)), keyOfEnding(g.nameOf(in.Ref))
	if e == nil {
		return g.OldEndings.rows[hex.EncodeToString(key[:])] != nil
	}
	return e.answered() && !g.reading.acted[act{instruction.Release, in.Ref}] && g.reading.comesTo(e.Outcome)
}

// comesTo reports whether the next outcome's trade has a step in the rest of that block. Once a part has settled, or a
// request has changed the trade, the same step may be news.
func (r *reading) comesTo(step instruction.Outcome) bool {
	next := r.page.Outcomes[0]
	for _, o := range r.page.Outcomes {
		switch {
		case o.Instruction.Ref != next.Instruction.Ref || o.Instruction.Sender() != next.Instruction.Sender():
		case o.Height != next.Height || o.Moved().Quantity > 0 || o.Progress.Held|o.Progress.Cancelling != 0:
			return false
		case o.Outcome == step:
			return true
		}
	}
	return false
}
