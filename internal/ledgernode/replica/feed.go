package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A page is full at maxPageBytes. maxPageBlocks bounds the time that it takes, since others wait for their turn. A bucket's
// blocks take longer, so a page reads no more of those than it takes for a client to stay: see client.Feed.
const (
	maxPageBytes, maxPageBlocks   = 512 << 10, 128
	maxOlderBytes, maxOlderBlocks = 128 << 10, 16
)

// headOf returns the index of a member's head, or -1.
func (v *view) headOf(member uint64) int {
	return slices.IndexFunc(v.commitment.past.heads, func(head history.Head) bool { return head.Member == member })
}

// Feed returns a page of a member's history from a cursor, and the newest final block, which proves it. That block must
// be above the chain's origin. Feed fails with store.ErrPruned if the node's history does not reach back so far, and with
// a gap's error if it lacks something for now.
func (r *Replica) Feed(member uint64, from history.Cursor, detail history.Detail) (*history.Page, chain.FinalBlock, error) {
	return r.FeedTo(member, from, detail, store.EndOfTime)
}

// FeedTo is like Feed, but the page ends with the first entry that is above a height, if not before.
func (r *Replica) FeedTo(member uint64, from history.Cursor, detail history.Detail, height uint64) (*history.Page, chain.FinalBlock, error) {
	view := r.view.Load()
	page, _, err := r.page(view, member, from, detail, height)
	return page, view.final, err
}

// ProveByHistory returns the page that shows just one outcome in a member's history, and the block that proves it.
func (r *Replica) ProveByHistory(member, height uint64, leaf []byte) (*history.Page, chain.FinalBlock, error) {
	for from := (history.Cursor{Height: height}); ; {
		page, final, err := r.Feed(member, from, history.Outcomes)
		if err != nil || len(page.Entries) == 0 || page.Entries[0].To.Height > height {
			return nil, final, cmp.Or(err, store.ErrNotFound)
		}
		for i, entry := range page.Entries {
			if item := slices.IndexFunc(entry.Items, func(item history.Item) bool { return bytes.Equal(item.Leaf, leaf) }); item >= 0 {
				asRead := history.ReadPage(wire.NewReader(page.Append(nil))) // Reading a page works out its hashes.
				return asRead.Narrowing()(i, item), final, nil
			}
			from.Number = entry.To.Outcomes
		}
	}
}

// IsFeedInBucket reports whether Feed would wait for the network.
func (r *Replica) IsFeedInBucket(member uint64, from history.Cursor) bool {
	if r.older.Load() == nil {
		return false
	}
	index := r.view.Load().headOf(member)
	return index >= 0 && r.shelves.entries.NeedsOlder(index, from)
}

// page also returns the entries as they are stored. It ends with the first that is above a height, if not before.
func (r *Replica) page(view *view, member uint64, from history.Cursor, detail history.Detail, height uint64) (*history.Page, []*histories.Stored, error) {
	past, index := &view.commitment.past, view.headOf(member)
	if index < 0 {
		return nil, nil, fmt.Errorf("member %d: %w", member, store.ErrNotFound)
	}
	head := past.heads[index]
	page := &history.Page{State: view.commitment.parts(), Salt: history.HeadSalts(past.secret)(index),
		Member: member, Mark: head.Mark, Size: head.Entries.Size(), Path: past.headsTree.PathOf(index)}
	var taken []*histories.Stored
	var size, blocks int
	proof, err := r.shelves.entries.Read(index, head, from, detail, func(stored *histories.Stored) (more bool, _ error) {
		entry, err := r.show(stored, detail)
		page.Entries, taken, size = append(page.Entries, entry), append(taken, stored), size+entry.Size()
		more = size < maxPageBytes && len(taken) < history.MaxPageEntries && stored.To.Height <= height
		if r.needsPaths(stored, detail) {
			r.older.Load().Expect(stored.To.Height)
			return more && len(taken) < maxOlderBlocks && size < maxOlderBytes, err
		} else if detail != history.Keys && !stored.IsOlder {
			blocks++
		}
		return more && blocks < maxPageBlocks, err
	})
	if page.Before, page.After = proof.Before, proof.After; err == nil && proof.IsOlder {
		err = r.finishOlder(view, page, taken, detail)
	}
	return page, taken, err
}

// needsPaths reports whether an entry from the bucket takes its block too.
func (r *Replica) needsPaths(stored *histories.Stored, detail history.Detail) bool {
	return stored.IsOlder && detail == history.Receipts && stored.To.Height > r.network.Origin.Height
}

// finishOlder adds the paths to a page that has something from the bucket, and checks it as a desk would.
func (r *Replica) finishOlder(view *view, page *history.Page, taken []*histories.Stored, detail history.Detail) (err error) {
	for i := 0; i < len(taken) && err == nil; i++ {
		if r.needsPaths(taken[i], detail) {
			page.Entries[i], err = r.showFromBlock(taken[i], detail)
		}
	}
	if err != nil && !errors.Is(err, store.ErrNotFound) { // That is for a place which the block doesn't have.
		return err
	}
	encoded := wire.NewReader(page.Append(nil))
	if asRead := history.ReadPage(encoded); err == nil && encoded.Finish() == nil && asRead.LeadsTo(view.results.State) {
		return nil
	}
	if len(taken) > 0 {
		r.older.Load().DoubtHeights(taken[0].To.Height, taken[len(taken)-1].To.Height)
	}
	return fmt.Errorf("the bucket's copy of the member's history is false, and so %w", store.ErrMissing)
}

// show adds to an entry what a detail shows of it.
func (r *Replica) show(stored *histories.Stored, detail history.Detail) (history.PageEntry, error) {
	entry := history.PageEntry{Entry: stored.Entry, Detail: detail}
	if detail == history.Keys {
		entry.UsedKeys = stored.UsedKeys
		return entry, nil
	} else if stored.IsOlder {
		entry.Detail, entry.Items = history.Outcomes, make([]history.Item, len(stored.Outcomes))
		for i, leaf := range stored.Outcomes {
			entry.Items[i].Leaf = leaf
		}
		return entry, nil
	} else if stored.To.Height <= r.network.Origin.Height {
		return r.showInherited(stored)
	}
	return r.showFromBlock(stored, detail)
}

func (r *Replica) showFromBlock(stored *histories.Stored, detail history.Detail) (history.PageEntry, error) {
	entry := history.PageEntry{Entry: stored.Entry, Detail: detail}
	excerpt, err := r.leavesOf(stored, detail)
	if err != nil {
		return entry, err
	}
	const usualLeafSize = 128
	leaves := make([]byte, 0, usualLeafSize*len(stored.Places))
	entry.Items = make([]history.Item, len(stored.Places))
	for i, place := range stored.Places {
		start := len(leaves)
		leaves = excerpt.AppendLeaf(leaves, place)
		if entry.Items[i].Leaf, entry.Items[i].Place = leaves[start:], place; detail == history.Receipts {
			entry.Items[i].Path = merkle.NewPath(place, excerpt.Len(), excerpt.Path(place))
		}
	}
	if detail == history.Receipts {
		entry.Finality = excerpt.Final.Finality.Append(nil)
	}
	return entry, nil
}

// leavesOf returns an excerpt that has an entry's leaves, but their paths only for receipts.
//
// A statement goes through 40,000 old blocks that nobody else wants. So those are read past the cache, and their checksums stand
// in for their trees. The desk hashes each leaf anyway.
func (r *Replica) leavesOf(stored *histories.Stored, detail history.Detail) (*Excerpt, error) {
	if height := stored.To.Height; detail != history.Receipts && height+maxReaders < r.Final().Height {
		if excerpt, err := skimLeaves(r.store, height, stored.Places); err == nil {
			return excerpt, nil
		}
	}
	return r.Excerpt(stored.To.Height, stored.Places...)
}

func (r *Replica) showInherited(stored *histories.Stored) (history.PageEntry, error) {
	entry := history.PageEntry{Entry: stored.Entry, Detail: history.Outcomes}
	block, err := r.shelves.inherited.Outcomes.Block(stored.To.Height)
	if err != nil {
		return entry, err
	} else if slices.Max(stored.Places) >= len(block.Outcomes) {
		return entry, fmt.Errorf("the inherited outcomes of height %d: %w", block.Height, store.ErrUnusable)
	}
	for _, place := range stored.Places {
		entry.Items = append(entry.Items, history.Item{Leaf: block.Outcomes[place].Leaf})
	}
	return entry, nil
}

// Concerning returns the indexes of the outcomes that a member's history has from one final block. It fails as Feed does.
func (r *Replica) Concerning(member, height uint64) (places []int, err error) {
	view := r.view.Load()
	index, from := view.headOf(member), history.Cursor{Height: height}
	if index < 0 {
		return nil, nil
	} else if r.IsFeedInBucket(member, from) {
		return r.concerningInBucket(view, member, height)
	}
	_, err = r.shelves.entries.Read(index, view.commitment.past.heads[index], from, history.Keys, func(stored *histories.Stored) (bool, error) {
		if stored.To.Height == height {
			places = append(places, stored.Places...)
		}
		return stored.To.Height == height, nil
	})
	return places, err
}

// concerningInBucket reads whole pages of receipts, since only those show that the places are true.
func (r *Replica) concerningInBucket(view *view, member, height uint64) (places []int, _ error) {
	for from := (history.Cursor{Height: height}); ; {
		_, taken, err := r.page(view, member, from, history.Receipts, height)
		if err != nil || len(taken) == 0 {
			return places, err
		}
		for _, stored := range taken {
			if stored.To.Height != height {
				return places, nil
			}
			places, from.Number = append(places, stored.Places...), stored.To.Outcomes
		}
	}
}
