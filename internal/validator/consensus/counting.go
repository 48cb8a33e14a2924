package consensus

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/clocks"
)

// A stallCount lets a validator with a slow clock vote for the jump in time that ends a stall.
//
// Such a validator takes every jump for one into the future. But if it has run through the stall, it knows how long that
// lasted. The last ratified time plus that much is no further ahead than the chain was already: see spec/checks/counting.smt2.
//
// It counts only through a stall, and uses the count for only waryHeights after it. A validator can't tell that its clock
// is slow, and not the chain's time ahead. If it always counted, any fast proposer could keep such a chain ahead for good.
type stallCount struct {
	*view
	// ofTip runs on from the tip's time, and ofStall from that of a tip on which the chain stalled.
	ofTip, ofStall tipCount
}

type tipCount struct {
	clocks.Count
	height uint64
	seenAt time.Time
}

// followTip begins a count for each new tip, and keeps one that has outlasted a height.
func (s *stallCount) followTip() {
	if s.ofTip.height > s.ofStall.height && s.clock.Now.Sub(s.ofTip.seenAt) > s.waits.LongestGap()+s.waits.Stall() {
		if s.read(s.ofTip) > s.reached() { // The chain may have stalled again before its time could jump.
			s.ofStall = s.ofTip
		}
		s.ofStall.height = s.ofTip.height
	}
	if tip := s.forest.TipBlock(); tip != nil && tip.Height > max(s.ofTip.height, s.network.Origin.Height) {
		s.ofTip = tipCount{s.clocks.CountFrom(time.UnixMilli(int64(tip.Time))), tip.Height, s.clock.Now}
	}
}

// reached returns the block time that has been counted up to, or 0 if there has been no stall lately.
func (s *stallCount) reached() uint64 {
	if s.ofTip.height > s.ofStall.height+waryHeights {
		return 0
	}
	return s.read(s.ofStall)
}

func (s *stallCount) read(count tipCount) uint64 {
	return uint64(max(0, s.clocks.Counted(count.Count).UnixMilli()))
}
