package client

import (
	"context"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// FirstUse returns the height of the block that used one of the signer's refs, or 0. It is LookUp without the receipt, so
// after the first call it needs no node.
func (c *Client) FirstUse(ctx context.Context, signer instruction.Signer, ref string) (uint64, error) {
	return provenOrFresh(ctx, c, func(height uint64) bool { return height > 0 }, func(ctx context.Context) (uint64, error) { return c.firstUse(ctx, signer, ref) })
}

func (c *Client) firstUse(ctx context.Context, signer instruction.Signer, ref string) (uint64, error) {
	height, err := c.recentHeight(ctx)
	if err != nil {
		return 0, err
	}
	keys := c.refs.keysOf(signer.Member)
	if err := keys.await(ctx, signer, max(height, 1)); err != nil {
		return 0, err
	}
	if uses, _ := keys.find(instruction.KeyOfRef(signer.Member, ref)); len(uses) > 0 {
		return slices.Min(uses), nil
	}
	return 0, nil
}

// Used says which of the signer's refs a final block has used. It believes what Status would, but asks about many at once.
func (c *Client) Used(ctx context.Context, signer instruction.Signer, refs []string) (map[string]bool, error) {
	areAllUsed := func(used map[string]bool) bool {
		return !slices.ContainsFunc(refs, func(ref string) bool { return !used[ref] })
	}
	return provenOrFresh(ctx, c, areAllUsed, func(ctx context.Context) (map[string]bool, error) { return c.used(ctx, signer, refs) })
}

func (c *Client) used(ctx context.Context, signer instruction.Signer, refs []string) (map[string]bool, error) {
	used := map[string]bool{}
	for some := range slices.Chunk(refs, maxInquiries) {
		tallies, err := c.tallyStatuses(ctx, signer, some)
		if err != nil {
			return nil, err
		}
		for i, ref := range some {
			status, err := tallies[i].result()
			used[ref] = tallies[i].proven.Receipt != nil || status.Stage == v1.Stage_STAGE_OPEN || c.believes(tallies[i].reached[v1.Stage_STAGE_FINAL])
			if err == errAskHistory && !used[ref] {
				status.Height, err = c.FirstUse(ctx, signer, ref)
				used[ref] = status.Height > 0
			}
			if err != nil && !used[ref] {
				return nil, err
			}
		}
	}
	return used, nil
}

// tallyStatuses returns the tallies even if it fails, since some may have their answers.
func (c *Client) tallyStatuses(ctx context.Context, signer instruction.Signer, refs []string) ([]statusTally, error) {
	return withFloor(c, func(floor uint64) ([]statusTally, error) { return c.tallyAbove(ctx, signer, refs, floor) })
}

func (c *Client) tallyAbove(ctx context.Context, signer instruction.Signer, refs []string, floor uint64) ([]statusTally, error) {
	tallies := make([]statusTally, len(refs))
	for i := range tallies {
		tallies[i] = *newStatusTally(c, floor)
	}
	ask := func(ctx context.Context, n *Connection) ([]nodeStatus, uint64, error) {
		said, err := n.statuses(ctx, signer, refs, 0)
		asOf := uint64(timeless)
		for _, one := range said {
			asOf = min(asOf, one.asOf)
		}
		return said, asOf, err
	}
	hear := func(from stake.Index, said []nodeStatus) need {
		left := needNothing
		for i := range tallies {
			if !tallies[i].proven.ended() && tallies[i].hear(from, said[i]) == needWitnesses {
				left = needWitnesses
			}
		}
		return left
	}
	err := (&canvass[[]nodeStatus]{timeout: queryTimeout, ask: notBelow(floor, ask), hear: hear}).run(ctx, c)
	if !slices.ContainsFunc(tallies, func(t statusTally) bool { return !t.excuses(err) }) {
		err = nil
	}
	return tallies, err
}
