package client

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
)

// An envelope has one time, which is that of its last instruction. But with a later time than its own, a release could lift a
// hold that came while it waited here. So a gathering that has waited long is sealed in parts. Those may arrive in any order,
// so all that is about one trade stays in one part. But if the ledger goes by the times of holds, one that follows a release
// begins another: it needs its own time, and whichever of the two comes first, the trade ends on hold.

// releaseSlack is how much later than its submission a release may be dated, in milliseconds. Only a stall or a backlog
// gathers for longer.
const releaseSlack = 1000

// dateReleases gives an earlier time to those of a gathering's drafts that need one.
func dateReleases(items []*item, holdsAreDated bool) {
	for rest := items; ; {
		count := untilAReleaseIsPostdated(rest)
		if count == len(rest) {
			break
		}
		for _, it := range rest[:count] {
			if it.class.asOf == 0 {
				it.class.asOf = rest[count-1].submittedAt
			}
		}
		rest = rest[count:]
	}
	if !slices.ContainsFunc(items, func(it *item) bool { return it.class.asOf != items[0].class.asOf }) {
		return
	}
	var parts []*part
	newest := map[footprint.Key]*part{}
	for _, it := range items {
		p, kind := newest[it.subject], it.draft.Kind
		if p == nil || holdsAreDated && kind == instruction.Hold && p.hasRelease && !p.hasOther && cmp.Or(it.class.asOf, math.MaxInt64) > p.time {
			p = &part{}
			parts, newest[it.subject] = append(parts, p), p
		}
		p.add(it)
	}
	for _, p := range parts {
		for _, it := range p.items {
			it.class.asOf = p.time % math.MaxInt64
		}
	}
}

// passable are the requests that do no harm if a later hold comes first.
var passable = []instruction.Kind{instruction.Hold, instruction.Release, instruction.Modify, instruction.Cancel}

// A part is what must share an envelope. It has its first release's time, or else its last instruction's. The largest time
// stands for that of the gathering.
type part struct {
	items []*item
	time  int64
	// hasOther says that it has what no hold may pass, such as the trade itself.
	hasRelease, hasOther bool
}

func (p *part) add(it *item) {
	switch at, isRelease := cmp.Or(it.class.asOf, math.MaxInt64), it.draft.Kind == instruction.Release; {
	case isRelease && p.hasRelease:
		p.time = min(p.time, at)
	case isRelease:
		p.time, p.hasRelease = at, true
	case !p.hasRelease:
		p.time = max(p.time, at)
	}
	p.items, p.hasOther = append(p.items, it), p.hasOther || !slices.Contains(passable, it.draft.Kind)
}

// untilAReleaseIsPostdated returns how many of the items may have the time of the last of them.
func untilAReleaseIsPostdated(items []*item) int {
	first := slices.IndexFunc(items, func(it *item) bool { return it.draft.Kind == instruction.Release && it.class.asOf == 0 })
	for i := first + 1; first >= 0 && i < len(items); i++ {
		if items[i].submittedAt > items[first].submittedAt+releaseSlack {
			return i
		}
	}
	return len(items)
}
