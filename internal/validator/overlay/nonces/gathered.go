package nonces

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Gathered has the digests that gatherers have passed on. The zero value is ready.
type Gathered struct{ bundles []*bundle }

// A bundle is all that one gatherer has sent for one height.
type bundle struct {
	height   uint64
	gatherer stake.Index
	digests  []chain.Hash
}

// Add takes a gatherer's digests for a height, as long as it has sent no more than most in all. The caller must bound
// the heights and the gatherers.
func (g *Gathered) Add(height uint64, gatherer stake.Index, digests []chain.Hash, most int) {
	place := slices.IndexFunc(g.bundles, func(b *bundle) bool { return b.height == height && b.gatherer == gatherer })
	if place < 0 {
		place, g.bundles = len(g.bundles), append(g.bundles, &bundle{height: height, gatherer: gatherer})
	}
	b := g.bundles[place]
	b.digests = append(b.digests, digests[:min(len(digests), max(0, most-len(b.digests)))]...)
}

// Forget drops what can't go into the block of a height, or a later one.
func (g *Gathered) Forget(height uint64) {
	g.bundles = slices.DeleteFunc(g.bundles, func(b *bundle) bool { return b.height+lifetime < height })
}

// Fill adds the digests that belong in the block of a height to some others, until there are most. The gatherers take
// turns, so a faulty one can't crowd out the others' digests.
func (g *Gathered) Fill(digests []chain.Hash, height uint64, most int) []chain.Hash {
	has := map[chain.Hash]bool{}
	for _, digest := range digests {
		has[digest] = true
	}
	var lists [][]chain.Hash
	for _, b := range g.bundles {
		if b.height <= height && b.height+lifetime >= height {
			lists = append(lists, b.digests)
		}
	}
	for len(lists) > 0 && len(digests) < most {
		list := lists[0]
		lists = lists[1:]
		if next := slices.IndexFunc(list, func(digest chain.Hash) bool { return !has[digest] }); next >= 0 {
			digests, has[list[next]], lists = append(digests, list[next]), true, append(lists, list[next+1:])
		}
	}
	return digests
}
