package gateway

import (
	"context"
	"maps"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A lookahead knows the refs of the member's instructions that have ended in blocks whose receipts the gateway has yet
// to read. Another member can keep that reading behind for longer than nodes remember refs, but it can't add to those
// endings. Nodes never forget the ref of an instruction that is still open.
type lookahead struct {
	used map[string]*instruction.Instruction
	// next is the first block that has not been looked at. All that are dated before until have been, or have been read.
	next  uint64
	until int64
	// done is nil while no look is under way. A look runs beside the turns, since it may take longer than any may last.
	done chan look
}

// A look is what has been found in the blocks up to last.
type look struct {
	used map[string]*instruction.Instruction
	last *receipt.Block
	err  error
}

// lookAhead starts a look at the blocks up to the newest that is final, unless one is under way. It takes in what that
// look has found, if it is over.
func (g *Gateway) lookAhead(ctx context.Context) (trouble error) {
	ahead := &g.ahead
	if ahead.done == nil {
		g.startLook(ctx)
	}
	if len(ahead.done) == 0 {
		return nil
	}
	found := <-ahead.done
	if ahead.done = nil; found.err != nil {
		return found.err
	}
	maps.Copy(ahead.used, found.used)
	ahead.next, ahead.until = max(ahead.next, found.last.Height+1), max(ahead.until, int64(found.last.Time))
	return nil
}

func (g *Gateway) startLook(ctx context.Context) {
	ahead := &g.ahead
	if ahead.next <= g.Progress.Cursor.Height {
		ahead.used, ahead.next = map[string]*instruction.Instruction{}, g.Progress.Cursor.Height
	}
	done, from, found := make(chan look, 1), client.Cursor{Height: ahead.next}, look{used: map[string]*instruction.Instruction{}, last: g.final}
	ahead.done = done
	g.start(func() {
		found.err = g.Network.SentHistory(ctx, g.Signer, from, found.last.Height, func(r *receipt.Receipt, _ client.Cursor) error {
			if usesRef(r) {
				found.used[r.Instruction.Ref] = &r.Instruction
			}
			return nil
		})
		done <- found
	})
}

// usesBeyondEntries returns what is known of some refs in the blocks that the entries don't show.
func (g *Gateway) usesBeyondEntries(ctx context.Context, refs []string, since int64) (_ map[string]client.StampedUse, trouble error) {
	uses, trouble := g.Network.Uses(ctx, g.Signer, refs, time.UnixMilli(max(since, g.reading.until, g.ahead.until)))
	if trouble != nil || g.ahead.next <= g.Progress.Cursor.Height {
		return uses, trouble
	}
	for _, ref := range refs {
		if by := g.ahead.used[ref]; by != nil && uses[ref].By == nil {
			uses[ref] = client.StampedUse{By: by}
		}
	}
	return uses, nil
}
