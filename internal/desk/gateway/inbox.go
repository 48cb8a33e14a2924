package gateway

import (
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// fileTimes are by the file system's clock, and zero if they are not known.
type fileTimes struct {
	// written is when the contents last changed. moved is when anything did, which for a new message is its renaming into the inbox.
	written, moved time.Time
}

// A dater is a file system that keeps times.
type dater interface{ Times(path string) fileTimes }

// timesOf returns the times of some files in the inbox.
func (f folders) timesOf(prefix string, names []string, start func(func())) []fileTimes {
	times := make([]fileTimes, len(names))
	if dates, keepsTimes := f.fs.(dater); keepsTimes {
		sideBySide(start, len(names), func(i int) { times[i] = dates.Times(f.path(inboxFolder, prefix+names[i])) })
	}
	return times
}

// arrived returns messages of the inbox in the order of their names, with none missing that came before one of them and
// sorts before it.
//
// A long listing is no snapshot: if A and then B arrive during it, it may have B alone. A second listing then has A too.
// So the messages count as far as two listings agree. Under steady arrivals they never agree far, so beyond that those count
// which are older than all that the first listing lacks. A message thus waits only if it came as the listings were made.
func (f folders) arrived(start func(func())) ([]string, error) {
	first, err := f.listMessages()
	if err != nil || len(first) == 0 {
		return nil, err
	}
	second, err := f.listMessages()
	if err != nil {
		return nil, err
	}
	isNew := func(name string) bool {
		_, wasListed := slices.BinarySearch(first, name)
		return !wasListed
	}
	agreed := slices.IndexFunc(second, isNew)
	if agreed < 0 {
		return second, nil
	}
	sure, rest := slices.Clone(second[:agreed]), second[agreed:]
	times := f.timesOf("", rest, start)
	oldestNew := times[0].moved
	for i, name := range rest {
		if isNew(name) && times[i].moved.Before(oldestNew) {
			oldestNew = times[i].moved
		}
	}
	for i, name := range rest {
		if times[i].moved.IsZero() {
			break
		} else if times[i].moved.Before(oldestNew) {
			sure = append(sure, name)
		}
	}
	return sure, nil
}

func (f folders) listMessages() ([]string, error) {
	names, err := f.fs.List(f.path(inboxFolder))
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.EqualFold(filepath.Ext(name), messageSuffix) || strings.HasPrefix(name, ".")
	}), err
}
