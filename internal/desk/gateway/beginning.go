package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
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
func (g *Gateway) begin(ctx context.Context) (trouble error) {
	p, dated := &g.Progress, int64(g.final.Time)
	isNew := p.Cursor == receipt.Cursor{}
	switch {
	case !isNew && (p.ReplayedFrom == 0 || p.ReplayEnd != 0):
		return nil
	case isNew && dated < g.opened.UnixMilli()-startIntervals*int64(g.Network.Parameters().BlockInterval):
		return fmt.Errorf("a new gateway starts from a recent block, and the newest in reach is of %s", time.UnixMilli(dated).UTC().Format(time.RFC3339))
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	open, err := g.Network.OpenTrades(ctx, g.Signer, nil)
	if err != nil {
		return fmt.Errorf("listing the open trades: %w", err)
	}
	for _, trade := range open.Trades {
		g.adopt(stepOf(trade, &receipt.Block{Height: open.Height, Time: g.final.Time}), trade.SellersAmount, isNew)
	}
	if g.desk.Unmatched = g.indexUnmatched(); isNew {
		p.Cursor.Height, p.PeriodStart = open.Height+1, dated
	} else {
		p.ReplayEnd = open.Height + 1
	}
	return nil
}

// adopt notes a trade that is listed as open. A replay gives notice only of the allegements that it comes to.
func (g *Gateway) adopt(step *receipt.Receipt, sellersAmount uint64, isNew bool) {
	switch in := &step.Instruction; {
	case g.isOwn(in):
		e := &entry{Serial: g.nextSerial(), Body: in.AppendBody(nil), SellersAmount: sellersAmount, Listed: true}
		g.setEntry(in.Ref, e)
		g.advance(e, step.Outcome, step.Progress)
	case step.Outcome == instruction.Unmatched:
		if g.Alleged.set(fullName(in), &allegement{in.AppendBody(nil), !isNew}); isNew {
			g.reply("", g.desk.Allege(step))
		}
	case isNew && g.hasCosigned(in):
		g.Cosigned.set(fullName(in), new(step.Outcome))
	}
}

// wasRaisedBeforeReplay reports whether a receipt is a later step of a claim that the lost state has announced. A claim is
// raised as of its record time.
func (g *Gateway) wasRaisedBeforeReplay(r *receipt.Receipt) bool {
	return r.Instruction.Kind == instruction.Claim && uint64(r.Instruction.Record) < min(g.Progress.Cursor.Time, r.AsOf())
}
