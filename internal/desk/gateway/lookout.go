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
//
// While that listing is being claimed it goes on with the messages that have come since, and reads each only once.
type lookout struct {
	// found is set as a search ends. Until then, mentioned, linked and isBlind belong to the search.
	found atomic.Pointer[map[string][]subject]
	// mentioned has the trades that the messages so far are about, and linked their links. isBlind says that one could not be read.
	mentioned map[string]bool
	linked    linkedTrades
	isBlind   bool
	// isIdle says that a search has ended, and another may follow. later has the unclaimed messages that it has been given since the listing.
	isIdle bool
	later  []string
}

// goOn searches the messages that it has not been given yet. Each listing slows the claiming, so it first sees whether there are any.
func (l *lookout) goOn(f folders, listed []string, start func(func())) error {
	newer, err := f.listMessages()
	if err != nil || len(newer) <= len(listed)+len(l.later) {
		return err
	}
	if newer, err = f.arrived(start); err != nil {
		return err
	}
	known := make(map[string]bool, len(listed)+len(l.later))
	for _, name := range slices.Concat(listed, l.later) {
		known[name] = true
	}
	fresh := slices.DeleteFunc(newer, func(name string) bool { return known[name] })
	l.isIdle, l.later = false, append(l.later, fresh...)
	start(func() { l.search(f, fresh, start) })
	return nil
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
	if l.mentioned == nil {
		l.mentioned = map[string]bool{}
	}
	found, mentioned, linked := map[string][]subject{}, l.mentioned, &l.linked
	mustWait := func(s subject) bool {
		return !stops(s.kind) || mentioned[s.txID] || s.kind == instruction.Cancel && linked.mayHave(s.txID)
	}
	for i, name := range names {
		if l.isBlind = failures[i] != nil && !errors.Is(failures[i], fs.ErrNotExist); l.isBlind { // One that is gone has been claimed.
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
	if l.isIdle = !l.isBlind; len(*found) == 0 {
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
	var first []string
	takeOut := func(names []string) (others []string) {
		for _, name := range names {
			if about := (*found)[name]; about != nil && !slices.ContainsFunc(about, mustWait) {
				first = append(first, name)
			} else {
				others = append(others, name)
			}
		}
		return others
	}
	listed, l.later = takeOut(listed), takeOut(l.later)
	return append(first, listed...)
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
