package gateway

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// A lookout reads through a long listing of the inbox, which takes a fraction of the time that it does to claim it. It finds
// the messages that only hold or cancel trades which no earlier one is about. Such a hold waits for nothing, and nor does the
// cancellation of a trade that stands alone. So they may be claimed first.
type lookout struct {
	found atomic.Pointer[map[string][]subject]
}

func (l *lookout) search(f folders, names []string, start func(func())) {
	about, failures := make([][]subject, len(names)), make([]error, len(names))
	sideBySide(start, len(names), func(i int) {
		var data []byte
		data, failures[i] = f.readMessage(names[i])
		if id := iso20022.GlanceAtTxID(data); id != "" {
			about[i] = []subject{{txID: id, hasUnreadLinks: iso20022.MayHaveLinks(data)}}
			return
		}
		var a arrival
		a.Message, a.faults = iso20022.Parse(data)
		about[i] = a.subjects()
	})
	found, mentioned := map[string][]subject{}, map[string]bool{}
	var linked linkedTrades
	mustWait := func(s subject) bool {
		return !stops(s.kind) || mentioned[s.txID] || s.kind == instruction.Cancel && linked.mayHave(s.txID)
	}
	for i, name := range names {
		if failures[i] != nil && !errors.Is(failures[i], fs.ErrNotExist) { // One that is gone has been claimed.
			break
		}
		if about[i] != nil && !slices.ContainsFunc(about[i], mustWait) {
			found[name] = about[i]
		}
		for _, s := range about[i] {
			if linked.add(s); found[name] == nil || s.kind != instruction.Hold {
				mentioned[s.txID] = true
			}
		}
	}
	l.found.Store(&found)
}

// promote, if the search has just ended, moves the stops of known trades to the front of what is left of the listing.
func (l *lookout) promote(listed []string, s *state, queue []*queued) []string {
	found := l.found.Swap(nil)
	if found == nil {
		return listed
	}
	var linked linkedTrades
	for id, links := range s.linked {
		linked.add(subject{txID: id, links: links})
	}
	for _, q := range queue {
		if linked.isUnsure = linked.isUnsure || !q.seen; q.isInstruction {
			linked.add(q.about[0])
		}
	}
	mustWait := func(about subject) bool {
		trade := s.entry(about.txID)
		return trade == nil || about.kind == instruction.Cancel && (linked.mayHave(about.txID) || isTwoSided(trade.instruction()))
	}
	var first, others []string
	for _, name := range listed {
		if about := (*found)[name]; about != nil && !slices.ContainsFunc(about, mustWait) {
			first = append(first, name)
		} else {
			others = append(others, name)
		}
	}
	return append(first, others...)
}

// linkedTrades has both ends of some links. isUnsure says that there may be others.
type linkedTrades struct {
	ends     map[string]bool
	isUnsure bool
}

func (l *linkedTrades) add(s subject) {
	if l.isUnsure = l.isUnsure || s.hasUnreadLinks; s.links.With == "" && s.links.After == "" {
		return
	}
	if l.ends == nil {
		l.ends = map[string]bool{}
	}
	l.ends[s.txID], l.ends[s.links.With], l.ends[s.links.After] = true, true, true
}

func (l *linkedTrades) mayHave(txID string) bool { return l.isUnsure || l.ends[txID] }
