package mempool

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
)

// A member's payments from one account may all wait, while none of its deliveries from another would. To leave those at the desk
// too could cost them their cut-off. So a ration covers only the sources that have made many wait: see footprint.Source.
//
// But a flood may come from ever new sources, which a relay learns of too late. So what those make wait is a debt of its own,
// and while that is too large the ration covers all of the member's sources.
const (
	// heavyParts divides the ration, to give how many a source must have made wait to be rationed.
	heavyParts = 8
	// freeSurprises is how many blocks may bring over a ration of waits from new sources before that is a debt. The first does so
	// whatever the member's sources, and more are on their way by then.
	freeSurprises = 3
	// mostSources bounds what is remembered of a member. Any further source stays new.
	mostSources = 1 << 14
)

// The sources of one member are those whose instructions have waited since the clock fell behind. A nil one has none.
type sources struct {
	waits map[footprint.Key]int
	// heavy is the count from which a source is rationed, and hasHeavy says that one is.
	heavy    int
	hasHeavy bool
	// surprises is as in freeSurprises, and ofNew the debt of new sources.
	surprises int
	ofNew     usage
}

// note takes what a block has made wait, and returns how many of those are from sources that were not rationed.
func (s *sources) note(waits map[footprint.Key]int, ration int) (anew int) {
	s.heavy = max(ration/heavyParts, 1)
	for source, count := range waits {
		if source == 0 {
			continue
		}
		before := s.waits[source]
		if before < s.heavy {
			anew += count
		}
		if before > 0 || count >= s.heavy || len(s.waits) < mostSources {
			s.waits[source], s.hasHeavy = before+count, s.hasHeavy || before+count >= s.heavy
		}
	}
	return anew
}

// charge follows note, with how many were on their way. A surprise is a block in which all members' new sources have had over a ration.
func (s *sources) charge(anew, coming int, isSurprise bool) {
	if isSurprise && anew > 0 {
		s.surprises++
	}
	if s.surprises > freeSurprises && anew > 0 {
		s.ofNew = usage{s.ofNew.owed + anew, float64(anew) / float64(max(coming, anew))}
	}
}

// sift returns the place of the first body from each rationed source, and whether any body has a source at all.
func (s *sources) sift(bodies [][]byte) (rationed []int, anyHasSource bool) {
	var in instruction.Instruction
	seen := map[footprint.Key]bool{}
	for i, body := range bodies {
		if in.ParseValidBody(body) != nil { // It will be rejected, but must not be what lets the others in.
			anyHasSource = true
			continue
		}
		source := footprint.Source(&in)
		if anyHasSource = anyHasSource || source != 0; s != nil && s.waits[source] >= s.heavy && !seen[source] {
			rationed, seen[source] = append(rationed, i), true
		}
	}
	return rationed, anyHasSource
}
