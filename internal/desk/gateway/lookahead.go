package gateway

import (
	"context"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// blocksAtALook is how many blocks a lookahead reads before it notes how far it has got.
const blocksAtALook = 128

// A lookahead knows the refs that the member has used in blocks whose receipts the gateway has yet to read. Another
// member can keep that reading behind for longer than nodes remember refs, but it can't add to what this member has sent.
type lookahead struct {
	used map[string]*instruction.Instruction
	// next is the first block that has not been looked at. All that are dated before until have been, or have been read.
	next  uint64
	until int64
}

// lookAhead looks at the blocks up to the newest that is final.
func (g *Gateway) lookAhead(ctx context.Context) (trouble error) {
	ahead := &g.ahead
	if ahead.next <= g.Progress.Cursor.Height {
		ahead.used, ahead.next = map[string]*instruction.Instruction{}, g.Progress.Cursor.Height
	}
	note := func(r *receipt.Receipt, _ client.Cursor) error {
		if usesRef(r) {
			ahead.used[r.Instruction.Ref] = &r.Instruction
		}
		return nil
	}
	for ahead.next <= g.final.Height {
		last := min(ahead.next+blocksAtALook-1, g.final.Height)
		if err := g.Network.SentHistory(ctx, g.Signer, client.Cursor{Height: ahead.next}, last, note); err != nil {
			return err
		}
		ahead.next = last + 1
	}
	ahead.until = max(ahead.until, int64(g.final.Time))
	return nil
}

// usesBeyondEntries returns what is known of some refs in the blocks that the entries don't show.
func (g *Gateway) usesBeyondEntries(ctx context.Context, refs []string, since int64) (_ map[string]client.Use, trouble error) {
	uses, trouble := g.Network.Uses(ctx, g.Signer, refs, time.UnixMilli(max(since, g.reading.until, g.ahead.until)))
	if trouble != nil || g.ahead.next <= g.Progress.Cursor.Height {
		return uses, trouble
	}
	for _, ref := range refs {
		if by := g.ahead.used[ref]; by != nil && uses[ref].By == nil {
			uses[ref] = client.Use{By: by}
		}
	}
	return uses, nil
}
