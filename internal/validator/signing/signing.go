// Package signing keeps the record of what a validator has signed.
//
// That record is the one thing on a validator's disk that can't be fetched again, and if it silently lost its end, that
// would be worse than losing all of it. A log alone can't tell a damaged last record from a record that was never
// synced, so a second file holds marks. A mark is the count of records ever written. After each sync of the log, and
// before Sync returns, a new mark is appended and synced. A log that holds fewer than the last mark says is corrupt.
// Anything unsound beyond the mark was never relied on, and is cut off.
//
// Say that the log has 41 sound records and then a broken one. If the last mark is 41, the power failed while the 42nd
// was being written, and its vote was never sent. If the mark is 42, the vote may have been sent, and the validator no
// longer knows what it was.
//
// An old copy of both files would look sound too. So the log begins with the identity of its own file, which a copy
// doesn't share: see disk.Identity. witnesses.go is for an old log that comes back as the very same file.
package signing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// Record is something that the validator must remember.
type Record struct {
	Height uint64
	// Pinned marks a record that vouches for the log as a whole. It is not forgotten until a newer one is pinned, or
	// the log is found to be Copied.
	Pinned bool
	Data   []byte
}

// Condition says how far the records found at start-up can be trusted.
type Condition int

const (
	// Missing means that there is no log.
	Missing Condition = iota
	// Corrupt means that something that was synced can't be read back.
	Corrupt
	// Copied means that the log is sound, but is not the file that was last written, and so may lack any number of later
	// records. Its pinned records have been dropped for good.
	Copied
	// Intact means that all that was synced and not forgotten was read back.
	Intact
)

func (c Condition) String() string { return [...]string{"missing", "corrupt", "copied", "intact"}[c] }

// Found is what Open found on disk.
type Found struct {
	Condition Condition
	// Records are in the order of their appending, and only given if Intact or Copied.
	// They may include some that were forgotten, or never synced.
	Records []Record
}

// maxForgottenBytes is how much may be forgotten before the files are rewritten without it.
const maxForgottenBytes = 256 << 10

const (
	kindDropped byte = iota + 1 // opens the log with a count of the records that were once written but have been dropped, and then identities
	kindPlain
	kindPinned
	kindMark
)

// Log is the signing log. It is not safe for concurrent use.
type Log struct {
	fs        disk.FS
	directory string

	log, marks disk.File // nil while what is on disk is missing or corrupt
	records    []Record  // those not forgotten
	written    uint64    // records ever appended, and one for each rewriting
	unsynced   []byte
	forgotten  int // bytes on disk that are no longer needed
	witnesses  witnesses
	held       identities // by the log that was found
	copied     bool
	failure    error
}

// Open reads the log in a directory, and repairs a torn tail. A missing or
// corrupt log stays as it is until a Sync with records replaces it, so that a
// restart can't make it look intact. notePath is for a small file of the log's, which should be far from the directory.
func Open(files disk.FS, directory, notePath string) (*Log, Found, error) {
	if err := files.MakeDirectory(directory); err != nil {
		return nil, Found{}, err
	}
	witnesses, err := findWitnesses(files, directory, notePath)
	if err != nil {
		return nil, Found{}, fmt.Errorf("signing log: %w", err)
	}
	l := &Log{fs: files, directory: directory, witnesses: witnesses}
	err = l.load()
	if err == nil {
		found := Found{Condition: Intact, Records: slices.Clone(l.records)}
		if l.copied {
			found.Condition = Copied
		}
		return l, found, nil
	}
	l.Close()
	l = &Log{fs: files, directory: directory, witnesses: witnesses}
	switch {
	case errors.Is(err, record.ErrCorrupt):
		return l, Found{Condition: Corrupt}, nil
	case errors.Is(err, fs.ErrNotExist):
		return l, Found{Condition: Missing}, nil
	}
	return nil, Found{}, fmt.Errorf("signing log: %w", err)
}

func (l *Log) logPath() string   { return filepath.Join(l.directory, "log") }
func (l *Log) marksPath() string { return filepath.Join(l.directory, "marks") }

func (l *Log) openFiles() (err error) {
	if l.log, err = l.fs.Open(l.logPath()); err != nil {
		return err
	}
	l.marks, err = l.fs.Open(l.marksPath())
	if errors.Is(err, fs.ErrNotExist) {
		return record.ErrCorrupt
	}
	return err
}

// IsOriginal reports whether Open would find a log intact, and with a pinned record, which one that was ever found to be
// a copy has lost. It changes nothing.
func IsOriginal(files disk.FS, directory, notePath string) (bool, error) {
	witnesses, err := findWitnesses(files, directory, notePath)
	l := &Log{fs: files, directory: directory, witnesses: witnesses}
	defer l.Close()
	if err == nil {
		err = l.read()
	}
	if errors.Is(err, record.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && slices.ContainsFunc(l.records, func(r Record) bool { return r.Pinned }), err
}

func (l *Log) read() error {
	if err := l.openFiles(); err != nil {
		return err
	}
	end, err := record.Scan(l.log, 0, l.loadRecord)
	if err != nil {
		return err
	}
	mark, torn, err := lastMark(l.marks)
	if err != nil {
		return err
	}
	// A mark is written only once the log is synced, so no crash tears the ends of both files. If both are torn, the
	// disk is damaged.
	if end == 0 || l.written < mark || torn && end < l.log.Size() {
		return record.ErrCorrupt
	}
	if l.copied = l.copied || l.witnesses.contradict(l.held, l.written); l.copied {
		l.records = slices.DeleteFunc(l.records, func(r Record) bool { return r.Pinned })
	}
	return nil
}

func (l *Log) load() error {
	if err := l.read(); err != nil {
		return err
	}
	if l.copied || len(l.witnesses.counters) != 1 {
		// The log must have lost its pinned records before the witnesses against it go.
		if err := l.writeLog(); err != nil {
			return err
		}
		if err := l.witnesses.renew(); err != nil {
			return err
		}
	}
	// The caller will act on these records, so those that a killed process
	// left unsynced must become durable. Rewriting also drops torn tails.
	return l.rewrite()
}

func (l *Log) loadRecord(offset int64, kind byte, payload []byte) error {
	if len(payload) < 8 || kind < kindDropped || kind > kindPinned {
		return fmt.Errorf("%s: %w", l.logPath(), record.ErrUnusable)
	}
	if (offset == 0) != (kind == kindDropped) {
		return record.ErrCorrupt // The file has lost its beginning.
	}
	number := binary.LittleEndian.Uint64(payload)
	if kind == kindDropped {
		l.written = number
		return l.checkIdentity(payload[8:])
	}
	l.records = append(l.records, Record{Height: number, Pinned: kind == kindPinned, Data: bytes.Clone(payload[8:])})
	l.written++
	return nil
}

func (l *Log) checkIdentity(encoded []byte) error {
	_, malformed := binary.Decode(encoded, binary.LittleEndian, &l.held)
	actual, err := l.fs.Identify(l.logPath())
	l.copied = malformed != nil || !actual.Matches(l.held.Log)
	return err
}

// lastMark returns the newest count of synced records. Marks are synced one at
// a time, so only the very last can be torn.
func lastMark(marks disk.File) (mark uint64, torn bool, err error) {
	end, err := record.Scan(marks, 0, func(_ int64, kind byte, payload []byte) error {
		if kind != kindMark || len(payload) != 8 {
			return record.ErrCorrupt
		}
		mark = binary.LittleEndian.Uint64(payload)
		return nil
	})
	if err == nil && (end == 0 || marks.Size()-end > record.HeaderSize+8) {
		err = record.ErrCorrupt
	}
	return mark, end < marks.Size(), err
}

func appendNumbered(buffer []byte, kind byte, number uint64, data []byte) []byte {
	return record.Append(buffer, kind, binary.LittleEndian.AppendUint64(nil, number), data)
}

func (r Record) appendTo(buffer []byte) []byte {
	if r.Pinned {
		return appendNumbered(buffer, kindPinned, r.Height, r.Data)
	}
	return appendNumbered(buffer, kindPlain, r.Height, r.Data)
}

// Append adds a record, which is durable after the next Sync. The log keeps its Data.
func (l *Log) Append(r Record) {
	l.records = append(l.records, r)
	l.unsynced = r.appendTo(l.unsynced)
	l.written++
}

// Forget lets go of the records below a height, except the newest pinned one.
func (l *Log) Forget(below uint64) {
	pinned := -1
	for i, r := range l.records {
		if r.Pinned {
			pinned = i
		}
	}
	kept := l.records[:0]
	for i, r := range l.records {
		if r.Height >= below || i == pinned {
			kept = append(kept, r)
		} else {
			l.forgotten += record.HeaderSize + 8 + len(r.Data)
		}
	}
	clear(l.records[len(kept):])
	l.records = kept
}

// Sync makes the appended records durable. After one failure it always fails:
// nobody knows what a failed sync left on disk.
func (l *Log) Sync() error {
	if l.failure != nil || len(l.unsynced) == 0 {
		return l.failure
	}
	var err error
	switch {
	case l.log == nil:
		err = l.begin()
	case l.forgotten > maxForgottenBytes:
		err = l.rewrite()
	default:
		err = appendDurably(l.log, l.unsynced)
		if err == nil {
			err = appendDurably(l.marks, l.mark())
		}
	}
	if err == nil && l.witnesses.count != l.written {
		err = l.witnesses.advance(l.written)
	}
	l.unsynced = l.unsynced[:0]
	if err != nil {
		l.failure = fmt.Errorf("signing log: %w", err)
	}
	return l.failure
}

func (l *Log) mark() []byte { return appendNumbered(nil, kindMark, l.written, nil) }

func appendDurably(file disk.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Sync()
}

// begin replaces a missing or corrupt log. The old log is removed first. Otherwise a crash could leave
// it beside the new marks, whose low count would make it look intact.
func (l *Log) begin() error {
	if err := l.fs.Remove(l.logPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return err
	}
	if err := l.witnesses.renew(); err != nil {
		return err
	}
	if err := disk.WriteFile(l.fs, l.marksPath(), l.mark()); err != nil {
		return err
	}
	if err := l.writeLog(); err != nil {
		return err
	}
	return l.openFiles()
}

// rewrite replaces both files by their shortest form: the log without its forgotten records, and a single mark. The log
// is replaced first. It still counts every record ever written, so if a crash leaves the old marks beside the new log,
// they agree, and the log is found intact.
func (l *Log) rewrite() error {
	if err := l.Close(); err != nil {
		return err
	}
	l.written++ // So the note's count is above that of the file that is replaced, which a hard link may keep.
	if err := l.writeLog(); err != nil {
		return err
	}
	if err := disk.WriteFile(l.fs, l.marksPath(), l.mark()); err != nil {
		return err
	}
	l.witnesses.writeNote(l.written)
	return l.openFiles()
}

func (l *Log) writeLog() error {
	l.forgotten = 0
	return disk.Replace(l.fs, l.logPath(), func(w io.Writer) error {
		identity, err := l.fs.Identify(l.logPath() + disk.UnfinishedSuffix)
		if err == nil {
			_, err = w.Write(l.encode(identity))
		}
		return err
	})
}

func (l *Log) encode(identity disk.Identity) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, identities{identity, l.witnesses.counter, l.witnesses.note.Counter})
	contents := appendNumbered(nil, kindDropped, l.written-uint64(len(l.records)), encoded)
	for _, r := range l.records {
		contents = r.appendTo(contents)
	}
	return contents
}

// Close closes the files. Records that were not synced are lost.
func (l *Log) Close() (err error) {
	for _, file := range []disk.File{l.log, l.marks} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
