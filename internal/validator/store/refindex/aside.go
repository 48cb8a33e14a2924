package refindex

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/record"
)

// The log can only be appended to, so to replace one corrupt entry it is cut there, and
// the rest is recomputed or fetched. But a network that prunes can't recompute old entries,
// and every other copy may be damaged too. So what is cut off is first set aside in a
// file of its own, byte for byte, and stays there until the log has grown back.

const asideNameFormat = "entries-%d-%d.aside"

// asideSpanOf returns the entries that a file of this name has set aside, or an empty span.
func asideSpanOf(name string) (s span) {
	if _, err := fmt.Sscanf(name, asideNameFormat, &s.first, &s.end); err != nil || asideName(s) != name {
		return span{}
	}
	return s
}

func asideName(s span) string { return fmt.Sprintf(asideNameFormat, s.first, s.end) }

// cutLog takes the entries from a number on out of the log.
func (x *Index) cutLog(first uint64) error {
	x.cutting.Lock()
	defer x.cutting.Unlock()
	rest := span{first, x.log.count()}
	sound, err := x.log.anySound(rest)
	if sound {
		err = x.setAside(rest)
	}
	if err != nil {
		return err
	}
	return x.log.cut(first)
}

func (l *entryLog) anySound(among span) (bool, error) {
	for number := among.first; number < among.end; number++ {
		if _, err := l.read(nil, number, 1); !errors.Is(err, record.ErrCorrupt) {
			return err == nil, err
		}
	}
	return false, nil
}

func (x *Index) setAside(s span) error {
	return disk.Replace(x.fs, filepath.Join(x.directory, asideName(s)), func(out io.Writer) error {
		_, err := io.Copy(out, io.NewSectionReader(x.log.File, int64(s.first*storedSize), int64((s.end-s.first)*storedSize)))
		return err
	})
}

// removeAside removes the files whose entries are all among the log's first synced.
func (x *Index) removeAside(synced uint64) error {
	names, err := x.fs.List(x.directory)
	for _, name := range names {
		if end := asideSpanOf(name).end; end > 0 && end <= synced {
			err = errors.Join(err, x.fs.Remove(filepath.Join(x.directory, name)))
		}
	}
	return err
}
