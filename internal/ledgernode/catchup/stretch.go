package catchup

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
)

// maxCuts bounds the heights at which peers' holdings divide a pass, since each false one costs some seconds.
const maxCuts = 8

// A stretch is some heights that are wanted, with or without signatures. It is worked on from its oldest height up, since
// that is the order in which peers prune.
//
// It takes seconds to find that nobody delivers a height, and its neighbours have usually gone too. So each failure doubles
// the heights that are passed over before the next try. Say that nobody has 1 to 99 of the heights 1 to 400, and the tries
// are of 1, 3, 7 and so on. 127 is the first to succeed. The heights 64 to 126 that it passed over then become a stretch of
// their own, which is worked on downwards, as far as it is delivered.
type stretch struct {
	store.Gap
	signed, downwards bool
	// skip is how many heights to pass over before the next try.
	skip uint64
	// reach is how many heights the next repair asks for as a range. It is 0 until a small block has come, and then twice as
	// many as last came together.
	reach int
}

// leastReach finds out whether the peers send ranges. Other repairs don't wait for so short a one.
const leastReach = 2

func (s *stretch) isEmpty() bool { return s.First > s.Last }

// take removes the next height to try, and the heights that are passed over. The far end is never passed over.
func (s *stretch) take() (height uint64, passed *stretch) {
	skip := min(s.skip, s.Last-s.First)
	passed = &stretch{Gap: s.Gap, signed: s.signed, downwards: !s.downwards}
	if s.downwards {
		height = s.Last - skip
		passed.First, s.Last = height+1, height-1
	} else {
		height = s.First + skip
		passed.Last, s.First = height-1, height+1
	}
	return height, passed
}

// drop removes a height that has come in a range, if it is the next to try.
func (s *stretch) drop(height uint64) {
	if s.downwards && height == s.Last {
		s.Last--
	} else if !s.downwards && height == s.First {
		s.First++
	}
}

// divide cuts gaps into the parts at which a pass starts trying afresh, so that blocks are found which lie between others
// that nobody has. It cuts where peers say that their blocks begin. They list only their largest gap, so it also cuts at a
// random height. It returns the parts that some relay claims apart from the others, each oldest first.
func (s *sources) divide(gaps []store.Gap) (claimed, others []store.Gap) {
	for _, gap := range gaps {
		for _, cut := range s.cuts(gap) {
			part := store.Gap{First: gap.First, Last: cut - 1}
			if gap.First = cut; s.claim(holdsBlock(part.First)) {
				claimed = append(claimed, part)
			} else {
				others = append(others, part)
			}
		}
	}
	return claimed, others
}

// cuts returns the heights at which the parts of a gap end, each just beyond its part, in order.
func (s *sources) cuts(gap store.Gap) []uint64 {
	var cuts []uint64
	for _, each := range slices.Concat(s.all, s.guests) {
		cuts = append(cuts, each.holdings.oldest, each.holdings.gap.Last+1)
	}
	outside := func(cut uint64) bool { return cut <= gap.First || cut > gap.Last }
	cuts = slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(cuts, outside))))
	s.random.Shuffle(len(cuts), func(a, b int) { cuts[a], cuts[b] = cuts[b], cuts[a] })
	cuts = append(cuts[:min(len(cuts), maxCuts)], gap.Last+1, gap.First+1+s.random.Uint64N(gap.Last-gap.First+1))
	slices.Sort(cuts)
	return slices.Compact(cuts)
}
