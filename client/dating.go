package client

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/footprint"
)

// An envelope has one time, which is that of its last instruction. But with a later time than its own, a release could lift a
// hold that came while it waited here. So a gathering that has waited long is sealed in parts. Those may arrive in any order,
// so all that is about one trade stays in one part, which is the earliest.

// releaseSlack is how much later than its submission a release may be dated, in milliseconds. Only a stall or a backlog
// gathers for longer.
const releaseSlack = 1000

// dateReleases gives an earlier time to those of a gathering's drafts that need one.
func dateReleases(items []*item) {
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
	earliest := map[footprint.Key]int64{}
	for _, it := range items {
		if at := earliest[it.subject]; it.class.asOf != 0 && (at == 0 || it.class.asOf < at) {
			earliest[it.subject] = it.class.asOf
		}
	}
	for _, it := range items {
		it.class.asOf = earliest[it.subject]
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
