package refindex

import (
	"errors"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// The log can only be appended to. So to replace one corrupt entry, we cut the log there, and recompute or fetch the
// entries after it. But old entries can't be recomputed once every node has pruned their blocks, and every other node's
// copy of the log may be damaged too. So what is cut off is first set aside in a file of its own, byte for byte, and
// stays there until the log has grown back.

const asideNameFormat = "entries-%d-%d.aside"

// asideSpanOf returns the entries that a file of this name has set aside, or an empty span.
func asideSpanOf(name string) (s span) {
	if _, err := fmt.Sscanf(name, asideNameFormat, &s.first, &s.end); err != nil || asideName(s) != name {
		return span{}
	}
	return s
}

func asideName(s span) string { return fmt.Sprintf(asideNameFormat, s.first, s.end) }

// cut takes the entries from a number on out of the log. If any of them is sound, it first copies them all to a file
// that is set aside.
func (l *entryLog) cut(first uint64) error {
	l.files.Lock()
	defer l.files.Unlock()
	rest := span{first, l.end()}
	sound, err := l.anySound(rest)
	if sound {
		err = disk.Replace(l.fs, l.path(asideName(rest)), func(out io.Writer) error { return l.copyFrom(out, first) })
	}
	if err != nil {
		return err
	}
	return l.truncate(first)
}

func (l *entryLog) anySound(among span) (bool, error) {
	for number := among.first; number < among.end; number++ {
		if _, err := l.read(nil, number, 1); !errors.Is(err, record.ErrCorrupt) {
			return err == nil, err
		}
	}
	return false, nil
}

func (l *entryLog) moveAllAside(segments []segment) error {
	for _, s := range segments {
		if err := l.moveAside(s); err != nil {
			return err
		}
	}
	return l.fs.SyncDirectory(l.directory)
}

// moveAside sets a whole segment aside.
func (l *entryLog) moveAside(s segment) error {
	held := span{s.first, s.end()}
	if err := s.Close(); err != nil {
		return err
	}
	if held.count() == 0 {
		return l.fs.Remove(l.path(segmentName(s.first)))
	}
	return l.fs.Rename(l.path(segmentName(s.first)), l.path(asideName(held)))
}

// removeAside removes each file that was set aside, once the log has grown back and been synced past all of that file's
// entries.
func (l *entryLog) removeAside(synced uint64) error {
	l.files.Lock()
	defer l.files.Unlock()
	names, err := l.fs.List(l.directory)
	for _, name := range names {
		if end := asideSpanOf(name).end; end > 0 && end <= synced {
			err = errors.Join(err, l.fs.Remove(l.path(name)))
		}
	}
	return err
}
