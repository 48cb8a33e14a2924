package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/book"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// prepareReplay sets up a new state that begins in the past. It numbers its files on from any that a lost state has left,
// and takes each message that is still in the inbox as unread.
func (g *Gateway) prepareReplay() error {
	calendar, first := g.Genesis.Calendar(), g.ReplayFrom
	if calendar.Start(first) > g.now().UnixMilli() {
		return fmt.Errorf("there is nothing to replay, since %v has not begun", g.ReplayFrom)
	}
	for !calendar.IsBusinessDay(first - 1) { // A day's statement covers the closed days before it.
		first--
	}
	start := max(calendar.Start(first), int64(g.Genesis.Time), 1)
	if old := g.Genesis.Predecessor; old != nil && old.RefsSince > 0 && uint64(start) <= old.Time {
		return fmt.Errorf("some history was given up in the migration of %v, so a replay must begin after that business day", calendar.DateAt(int64(old.Time)))
	}
	g.Progress.ReplayedFrom, g.Progress.Cursor.Time, g.Progress.PeriodStart = g.ReplayFrom, uint64(start), start
	for folder, count := range map[string]*uint64{outboxFolder: &g.Progress.Written, receiptsFolder: &g.Progress.Written, readFolder: &g.Progress.Read} {
		highest, err := g.folders.highest(folder)
		if err != nil {
			return err
		}
		*count = max(*count, highest)
	}
	_, claimed, err := g.folders.list(inboxFolder, claimedPrefix, upTo(0))
	for _, name := range claimed {
		number, _ := splitName(name)
		g.Waiting.set(number, &waiting{})
	}
	return err
}

// begin has a gateway without a state learn what is open. Unless it replays, it goes on from there, and so waits for a block
// that is recent: even the member's own node may be far behind, and what an earlier gateway has confirmed would be
// confirmed again.
func (g *Gateway) begin(ctx context.Context) (trouble, err error) {
	p, dated := &g.Progress, int64(g.final.Time)
	isNew := p.Cursor == receipt.Cursor{}
	switch {
	case !isNew && (p.ReplayedFrom == 0 || p.ReplayEnd != 0):
		return nil, nil
	case isNew && !g.Network.IsFresh(g.final, g.opened):
		return fmt.Errorf("a new gateway starts from a recent block, and the newest in reach is of %s", time.UnixMilli(dated).UTC().Format(time.RFC3339)), nil
	}
	open, trouble := book.Read(ctx, g.Network, g.Signer, client.TradeFilter{}, listingPatience)
	if trouble != nil {
		return fmt.Errorf("listing the open trades: %w", trouble), nil
	}
	defer open.Close()
	collectSoonerFor(open.Len)
	if trouble := g.readAllUnits(ctx); trouble != nil {
		return trouble, nil
	}
	if isNew && open.Height > g.final.Height { // Its first statement must not claim the blocks in between, which it never reads.
		blocks, trouble := g.Network.Blocks(ctx, open.Height)
		if len(blocks) == 0 {
			return fmt.Errorf("reading block %d: %w", open.Height, cmp.Or(trouble, client.ErrStale)), nil
		}
		dated = int64(blocks[0].Time)
	}
	listed := &receipt.Block{Height: open.Height, Time: g.final.Time}
	if err := open.Each(func(trade *client.OpenTrade) error {
		g.adopt(stepOf(*trade, listed), trade.SellersAmount, isNew)
		return nil
	}); err != nil {
		return nil, err
	}
	if g.desk.Unmatched = g.indexUnmatched(); isNew {
		p.Cursor.Height, p.PeriodStart = open.Height+1, dated+1
	} else {
		p.ReplayEnd = open.Height + 1
	}
	return nil, nil
}

// adopt notes a trade that is listed as open. A replay gives notice only of the allegements that it comes to.
func (g *Gateway) adopt(step *receipt.Receipt, sellersAmount uint64, isNew bool) {
	switch in := &step.Instruction; {
	case g.isOwn(in):
		e := &entry{Serial: g.nextSerial(), Body: in.AppendBody(nil), SellersAmount: sellersAmount, Listed: true}
		name, first := strings.Clone(in.Ref), g.Progress.HalfMatched
		g.setEntry(name, e)
		g.advance(e, step.Outcome, step.Progress)
		g.rest(first)
		g.rest(name)
	case step.Outcome == instruction.Unmatched:
		name := fullName(in)
		if g.Alleged.load(name, &allegement{Body: bytes.Clone(in.AppendBody(nil)), Unannounced: !isNew, Owed: isNew, Held: step.Progress.Held}); isNew {
			g.owed = append(g.owed, name)
		}
	case isNew && g.hasCosigned(in):
		g.Cosigned.load(fullName(in), new(step.Outcome))
	}
}

// announceOwed gives notice of some more of the allegements that a new gateway has found. Other members can make those a
// million, so the inbox doesn't wait for them.
func (g *Gateway) announceOwed() {
	some := g.owed[:min(len(g.owed), turnSize)]
	for _, name := range some {
		if alleged := g.Alleged.rows[name]; alleged != nil && alleged.Owed {
			in, _ := instruction.DecodeBody(alleged.Body) // It was valid when it was listed.
			g.Alleged.set(name, &allegement{Body: alleged.Body})
			g.reply("", g.desk.Allege(&receipt.Receipt{Block: g.final, Instruction: in, Outcome: instruction.Unmatched, Progress: instruction.Progress{Held: alleged.Held}}))
		}
	}
	if g.owed = g.owed[len(some):]; len(g.owed) == 0 {
		g.owed = nil
	}
}

// wasRaisedBeforeReplay reports whether a receipt is a later step of a claim that the lost state has announced. A claim is
// raised as of its record time, but for a lock's principal, which has only one outcome.
func (g *Gateway) wasRaisedBeforeReplay(r *receipt.Receipt) bool {
	return r.Instruction.Kind == instruction.Claim && !iso20022.IsProceedsOfLock(&r.Instruction) && uint64(r.Instruction.Record) < min(g.Progress.Cursor.Time, r.AsOf())
}
