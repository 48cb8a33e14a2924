package signing

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// An old log can come back as the very same file, so two other files bear witness against it.
//
// The counter is an empty file beside the log, whose name has the count of records that are synced. Copying old contents
// over the log leaves that name as it is, and a program that puts the old name back too makes a file of another identity.
// A counter lasts for as long as its log is trusted, so its identity also tells that log from any that has taken its place.
//
// The note is a file outside the directory. It names the newest counter, and the log's count when it was last rewritten. So it
// stays behind when the directory is moved aside, and tells if another log has been used before the directory comes back.
//
// Neither is ever ahead of what the log has on disk, so a power cut can only make them say too little. The files' times of
// change would not do, since a clock that is set, a change of owner or a write that was lost changes those too.

const counterPrefix = "count-"

// identities are what a log's first record holds, beside a count.
type identities struct {
	Log, Counter disk.Identity
	// Noted is the counter that the note named when the log was written. It is another than Counter if the note can't be replaced.
	Noted disk.Identity
}

type note struct {
	Counter disk.Identity
	Count   uint64
}

type witnesses struct {
	fs                  disk.FS
	directory, notePath string
	// counters are the paths of the counters, of which there should be one. counter is the identity of the last, and
	// count the highest in any name.
	counters []string
	counter  disk.Identity
	count    uint64
	// note is zero if there is none that can be read.
	note note
}

func findWitnesses(files disk.FS, directory, notePath string) (w witnesses, err error) {
	w = witnesses{fs: files, directory: directory, notePath: notePath, note: readNote(files, notePath)}
	names, err := files.List(directory)
	for _, name := range names {
		digits, isCounter := strings.CutPrefix(name, counterPrefix)
		if count, malformed := strconv.ParseUint(digits, 10, 64); isCounter && malformed == nil {
			w.counters, w.count = append(w.counters, filepath.Join(directory, name)), max(w.count, count)
		}
	}
	if err == nil && len(w.counters) > 0 {
		w.counter, err = files.Identify(w.counters[len(w.counters)-1])
	}
	return w, err
}

func readNote(files disk.FS, path string) (n note) {
	contents, _ := disk.ReadFile(files, path)
	if contents, err := record.CheckPage(contents, 0); err == nil {
		_, _ = binary.Decode(contents, binary.LittleEndian, &n)
	}
	return n
}

// contradict reports whether a log that holds these identities, and has counted so many records, is an old one.
func (w *witnesses) contradict(held identities, written uint64) bool {
	switch {
	case len(w.counters) > 1 || written < w.count || !w.counter.Matches(held.Counter):
		return true
	case w.note.Counter.Matches(held.Counter):
		return written < w.note.Count
	}
	return w.note != note{} && !w.note.Counter.Matches(held.Noted)
}

func (w *witnesses) counterPath(count uint64) string {
	return filepath.Join(w.directory, fmt.Sprintf("%s%020d", counterPrefix, count))
}

// renew replaces the counter, for a log that owes nothing to the one before. The old counter goes last, so that the new one
// can't be given its inode.
func (w *witnesses) renew() (err error) {
	unfinished := filepath.Join(w.directory, counterPrefix+disk.UnfinishedSuffix)
	if err := disk.Touch(w.fs, unfinished); err != nil {
		return err
	}
	for _, old := range w.counters {
		if err := w.fs.Remove(old); err != nil {
			return err
		}
	}
	if w.counter, err = w.fs.Identify(unfinished); err != nil {
		return err
	}
	w.counters = []string{unfinished}
	if err := w.advance(0); err != nil {
		return err
	}
	w.writeNote(0)
	return w.fs.SyncDirectory(w.directory)
}

// advance takes the count of records that the log has on disk.
func (w *witnesses) advance(count uint64) error {
	from := w.counters[0]
	w.counters[0], w.count = w.counterPath(count), count
	return w.fs.Rename(from, w.counters[0])
}

// writeNote does what it can: nothing may be writable outside the data directory.
func (w *witnesses) writeNote(count uint64) {
	if next := (note{w.counter, count}); next != w.note && w.counter != (disk.Identity{}) {
		encoded, _ := binary.Append(nil, binary.LittleEndian, next)
		_ = disk.WriteFile(w.fs, w.notePath, record.AppendChecksum(encoded, 0, 0))
		w.note = readNote(w.fs, w.notePath)
	}
}
