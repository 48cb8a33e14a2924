package replica

import (
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/histories"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A page is full at any of these. maxPageBlocks bounds the time that a page takes, since others wait for their turn.
const maxPageBytes, maxPageBlocks = 512 << 10, 64

// headOf returns the index of a member's head, or -1.
func (v *view) headOf(member uint64) int {
	return slices.IndexFunc(v.commitment.past.heads, func(head history.Head) bool { return head.Member == member })
}

// Feed returns a page of a member's history from a cursor, and the newest final block, which proves it. That block must
// be above the chain's origin. Feed fails with store.ErrPruned if the node's history does not reach back so far, and with
// a gap's error if it lacks something for now.
func (r *Replica) Feed(member uint64, from history.Cursor, detail history.Detail) (*history.Page, chain.FinalBlock, error) {
	view := r.view.Load()
	past, index := &view.commitment.past, view.headOf(member)
	if index < 0 {
		return nil, view.final, fmt.Errorf("member %d: %w", member, store.ErrNotFound)
	}
	head := past.heads[index]
	page := &history.Page{State: view.commitment.parts(), Salt: history.HeadSalts(past.secret)(index),
		Member: member, Mark: head.Mark, Size: head.Entries.Size(), Path: past.headsTree.PathOf(index)}
	maxEntries, size := maxPageBlocks, 0
	if detail == history.Keys {
		maxEntries = history.MaxPageEntries
	}
	var err error
	page.Before, page.After, err = r.shelves.entries.Read(index, head, from, func(stored *histories.Stored) (bool, error) {
		entry, err := r.show(stored, detail)
		page.Entries, size = append(page.Entries, entry), size+entry.Size()
		return len(page.Entries) < maxEntries && size < maxPageBytes, err
	})
	return page, view.final, err
}

// show adds to an entry what a detail shows of it.
func (r *Replica) show(stored *histories.Stored, detail history.Detail) (history.PageEntry, error) {
	entry := history.PageEntry{Entry: stored.Entry, Detail: detail}
	if detail == history.Keys {
		entry.UsedKeys = stored.UsedKeys
		return entry, nil
	} else if stored.To.Height <= r.network.Origin.Height {
		return r.showInherited(stored)
	}
	excerpt, err := r.Excerpt(stored.To.Height, stored.Places...)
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

func (r *Replica) showInherited(stored *histories.Stored) (history.PageEntry, error) {
	entry := history.PageEntry{Entry: stored.Entry, Detail: history.Outcomes}
	block, err := r.shelves.inherited.Block(stored.To.Height)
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
	if index := view.headOf(member); index >= 0 {
		_, _, err = r.shelves.entries.Read(index, view.commitment.past.heads[index], history.Cursor{Height: height}, func(stored *histories.Stored) (bool, error) {
			if stored.To.Height == height {
				places = append(places, stored.Places...)
			}
			return stored.To.Height == height, nil
		})
	}
	return places, err
}
