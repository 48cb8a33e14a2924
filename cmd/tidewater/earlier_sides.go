package main

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/book"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/nearmiss"
)

// meetEarlierSides applies drafts.Leeway.Meet to the sides whose dates an added holiday has moved. A line whose ref is
// used can match nothing more, and so must leave the waiting sides to the others.
func meetEarlierSides(ctx context.Context, c *client.Client, signer instruction.Signer, lines []bulk.Line) error {
	if !slices.ContainsFunc(lines, isPostponedSide) {
		return nil
	}
	calendar, err := c.Calendar(ctx)
	if err != nil {
		return err
	}
	unmatched, err := findEarlierSides(ctx, c, signer, calendar, lines)
	if connect.CodeOf(err) == connect.CodeUnauthenticated { // Such a key can only repeat what it has sent.
		return nil
	} else if err != nil {
		return err
	}
	var meeting []*bulk.Line
	for i, line := range lines {
		if !isPostponedSide(line) {
			continue
		}
		if _, other := line.Leeway.Meet(&line.Instruction, unmatched, calendar); other != nil {
			meeting = append(meeting, &lines[i])
		}
	}
	used, err := usedAmong(ctx, c, signer, meeting)
	if err != nil {
		return err
	}
	for _, line := range meeting {
		if met, other := line.Leeway.Meet(&line.Instruction, unmatched, calendar); other != nil && !used[met.RefKey()] {
			line.Instruction = met
			unmatched.Remove(other)
		}
	}
	return nil
}

func isPostponedSide(line bulk.Line) bool {
	return line.Instruction.Kind.OneSided() && line.Leeway.IsPostponed(&line.Instruction)
}

// findEarlierSides returns the unmatched sides that are due on the days which some lines have passed over. Other members
// can allege any number of those, so it keeps only the ones with a line's accounts and bonds.
func findEarlierSides(ctx context.Context, c *client.Client, signer instruction.Signer, calendar genesis.Calendar, lines []bulk.Line) (*nearmiss.Index, error) {
	type delivery struct {
		from, to instruction.Account
		isin     string
		quantity uint64
	}
	wanted, closed := map[delivery]bool{}, map[instruction.Date]bool{}
	passOver := func(earliest, due int64) {
		for date := calendar.DateAt(earliest); earliest != 0 && date < calendar.DateAt(due); date++ {
			if !calendar.IsBusinessDay(date) {
				closed[date] = true
			}
		}
	}
	for _, line := range lines {
		if in := &line.Instruction; isPostponedSide(line) {
			wanted[delivery{in.From, in.To, in.ISIN, in.Quantity}] = true
			passOver(line.Leeway.Due, in.Schedule.Due)
			passOver(line.Leeway.ClosingDue, in.Schedule.Repo.Due)
		}
	}
	unmatched := nearmiss.NewWholeIndex(c.Verifier().Genesis().Settlement)
	if len(closed) == 0 {
		return unmatched, nil
	}
	const patience = time.Hour // ctx has the command's own limit.
	open, err := book.Read(ctx, c, signer, client.TradeFilter{UnmatchedDueOn: slices.Sorted(maps.Keys(closed))}, patience)
	if err != nil {
		return nil, err
	}
	defer open.Close()
	return unmatched, open.Each(func(t *client.OpenTrade) error {
		if in := &t.Instruction; wanted[delivery{in.From, in.To, in.ISIN, in.Quantity}] {
			unmatched.Add(in)
		}
		return nil
	})
}

// usedAmong says which lines' refs are used. Of another sender's, the signer can tell only whether they are open.
func usedAmong(ctx context.Context, c *client.Client, signer instruction.Signer, lines []*bulk.Line) (map[instruction.RefKey]bool, error) {
	var own, others []string
	for _, line := range lines {
		if in := &line.Instruction; in.Sender() == signer.Member {
			own = append(own, in.Ref)
		} else {
			others = append(others, in.Ref)
		}
	}
	isUsed, err := c.Used(ctx, signer, own)
	if err != nil {
		return nil, err
	}
	used := map[instruction.RefKey]bool{}
	for _, ref := range own {
		used[instruction.KeyOfRef(signer.Member, ref)] = isUsed[ref]
	}
	for some := range slices.Chunk(others, client.MaxFilterRefs) {
		open, err := c.FindOpenTrades(ctx, signer, client.TradeFilter{Refs: some})
		if err != nil {
			return nil, err
		}
		for i := range open.Trades {
			used[open.Trades[i].Instruction.RefKey()] = true
		}
	}
	return used, nil
}
