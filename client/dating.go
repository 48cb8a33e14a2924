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
// so all that is about one trade stays in one part. But if the ledger goes by the times of holds, a hold and an earlier release
// each need their own, and whichever comes first, the trade ends on hold. The new part then begins with copies of the trade's
// other instructions, so that it passes none of them. Whichever copy comes second is a repeat, and does nothing.

// releaseSlack is how much later than its submission a release may be dated, in milliseconds. Only a stall or a backlog
// gathers for longer.
const releaseSlack = 1000

// dateReleases gives an earlier time to those of a gathering's drafts that need one. It returns them with any copies.
func dateReleases(items []*item, holdsAreDated bool) []*item {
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
		return items
	}
	var parts []*part
	newest, all := map[footprint.Key]*part{}, make([]*item, 0, len(items))
	for _, it := range items {
		p := newest[it.subject]
		switch kind := it.draft.Kind; {
		case p == nil:
			p = &part{}
			newest[it.subject] = p
		case holdsAreDated && kind == instruction.Hold && p.sinceRelease > 0 && cmp.Or(it.class.asOf, math.MaxInt64) > p.time:
			p = p.successor(p.sinceRelease)
			newest[it.subject], all = p, append(all, p.items...)
		case holdsAreDated && kind == instruction.Release && it.decidedAt() < p.heldAt:
			p, it.class.asOf = p.successor(len(p.items)), it.decidedAt()
			all = append(all, p.items...)
		}
		if p.time == 0 {
			parts = append(parts, p)
		}
		p.add(it)
		all = append(all, it)
	}
	for _, p := range parts {
		for _, it := range p.items {
			it.class.asOf = p.time % math.MaxInt64
		}
	}
	return all
}

func (it *item) decidedAt() int64 { return min(cmp.Or(it.class.asOf, math.MaxInt64), it.submittedAt) }

// A part is what must share an envelope. It has its first release's time, or else its last instruction's. The largest time
// stands for that of the gathering.
type part struct {
	items []*item
	time  int64
	// heldAt is when the latest of its holds was decided.
	heldAt int64
	// sinceRelease is the index after its last release, or 0.
	sinceRelease int
}

// successor returns a part with no time yet, and with copies of what nothing may pass. From an index on that includes
// holds, which would otherwise outlast a release in the new part.
func (p *part) successor(holdsFrom int) *part {
	next := &part{}
	for i, it := range p.items {
		if kind := it.draft.Kind; kind != instruction.Release && (kind != instruction.Hold || i >= holdsFrom) {
			next.items = append(next.items, it.standIn())
		}
	}
	return next
}

func (p *part) add(it *item) {
	switch at, isRelease := cmp.Or(it.class.asOf, math.MaxInt64), it.draft.Kind == instruction.Release; {
	case isRelease && p.sinceRelease > 0:
		p.time = min(p.time, at)
	case isRelease:
		p.time = at
	case p.sinceRelease == 0:
		p.time = max(p.time, at)
	}
	if p.items = append(p.items, it); it.draft.Kind == instruction.Hold {
		p.heldAt = max(p.heldAt, it.decidedAt())
	} else if it.draft.Kind == instruction.Release {
		p.sinceRelease = len(p.items)
	}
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
