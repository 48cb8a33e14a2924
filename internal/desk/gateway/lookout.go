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
// the messages that only hold trades which no earlier one is about. Those wait for nothing, so they may be claimed first.
type lookout struct {
	found atomic.Pointer[map[string][]subject]
}

func (l *lookout) search(f folders, names []string, start func(func())) {
	about, failures := make([][]subject, len(names)), make([]error, len(names))
	sideBySide(start, len(names), func(i int) {
		var data []byte
		data, failures[i] = f.readMessage(names[i])
		if id := iso20022.GlanceAtTxID(data); id != "" {
			about[i] = []subject{{txID: id}}
			return
		}
		var a arrival
		a.Message, a.faults = iso20022.Parse(data)
		about[i] = a.subjects()
	})
	found, mentioned := map[string][]subject{}, map[string]bool{}
	mustWait := func(s subject) bool { return s.kind != instruction.Hold || mentioned[s.txID] }
	for i, name := range names {
		if failures[i] != nil && !errors.Is(failures[i], fs.ErrNotExist) { // One that is gone has been claimed.
			break
		}
		if about[i] != nil && !slices.ContainsFunc(about[i], mustWait) {
			found[name] = about[i]
			continue
		}
		for _, s := range about[i] {
			mentioned[s.txID] = true
		}
	}
	l.found.Store(&found)
}

// promote, if the search has just ended, moves the holds of known trades to the front of what is left of the listing.
func (l *lookout) promote(listed []string, s *state) []string {
	found := l.found.Swap(nil)
	if found == nil {
		return listed
	}
	isUnknown := func(about subject) bool { return s.Entries.rows[about.txID] == nil }
	var holds, others []string
	for _, name := range listed {
		if about := (*found)[name]; about != nil && !slices.ContainsFunc(about, isUnknown) {
			holds = append(holds, name)
		} else {
			others = append(others, name)
		}
	}
	return append(holds, others...)
}
