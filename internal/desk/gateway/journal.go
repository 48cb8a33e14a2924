package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
)

// The journal has one line for each commit: a checksum, and what changed as JSON. Once a line is synced, a seal of
// empty lines is synced after it, and only then is the line acted on. So a bad line at the very end was torn by a crash
// and can be dropped, and a bad line anywhere else is damage.
const seal = "\n\n"

const (
	// format is that of the state. Format 1 did not name itself.
	format = 2
	// slack is in bytes. The journal is written afresh once it is larger than twice the state's size, plus slack.
	slack = 32 << 20
	// movedFile, beside the journal, says that it is a copy of the newest.
	movedFile = "moved"
	// idleHeights is how many blocks with nothing for the member pass before the cursor alone is saved.
	idleHeights = 64
)

type journal struct {
	fs   disk.FS
	path string
	file disk.File
	// whole is the size of the whole state when the journal was last written afresh. saved is the state's progress as
	// of the journal's last line.
	whole int64
	saved progress
}

// openJournal reads the state from the journal, and then writes the journal afresh. That drops any torn line, and makes
// sure that the other lines are on the disk.
func openJournal(fileSystem disk.FS, path string) (*journal, *state, error) {
	var records io.Reader = new(bytes.Buffer)
	file, err := fileSystem.Open(path)
	if err == nil {
		records = io.NewSectionReader(file, 0, file.Size())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	s, err := replay(records)
	if file != nil {
		file.Close()
	}
	if errors.As(err, new(unreadable)) {
		return nil, nil, err
	} else if err != nil {
		return nil, nil, fmt.Errorf("%s is damaged, so remove its directory and start with --replay-from: %w", path, err)
	}
	if s.Progress.Owner != "" && s.Progress.Format != format {
		return nil, nil, fmt.Errorf("%s is not in format %d: if it is of release 0.1, run `tidewater migrate` on the gateway's directory", path, format)
	}
	j := &journal{fs: fileSystem, path: path}
	if err := j.checkIsOriginal(s.Progress.File); err != nil {
		return nil, nil, err
	}
	return j, s, j.rewrite(s)
}

// checkIsOriginal refuses a copy of a journal. Nothing in it shows whether the original went on, and if that did, the copy
// would confirm settlements again, and give new replies the numbers of old ones. The operator vouches for a copy with a
// file, which is good for one start.
func (j *journal) checkIsOriginal(original disk.Identity) error {
	directory := filepath.Dir(j.path)
	if err := j.fs.Remove(filepath.Join(directory, movedFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if original == (disk.Identity{}) {
		return nil
	}
	if found, err := j.fs.Identify(j.path); err != nil || found.Matches(original) {
		return err
	}
	return fmt.Errorf("%s is a copy, and an old one would confirm settlements twice. If it is from a backup, remove it, and start with --replay-from. "+
		"If the gateway has not run since it was copied, make the empty file %s", directory, filepath.Join(directory, movedFile))
}

func replay(records io.Reader) (*state, error) {
	s := new(state)
	err := readRecords(records, s, func() {
		s.markSaved()
		collectSoonerFor(len(s.Resting.rows) + len(s.Alleged.rows))
	})
	if err == nil {
		s.indexEntries()
	}
	return s, err
}

// unreadable is a failure of the disk, and says nothing of what the journal has.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

// readRecords reads each of a journal's records into one value, and calls done after each.
func readRecords(records io.Reader, into any, done func()) error {
	lines := bufio.NewReaderSize(records, 1<<16)
	for number, isLast := 1, false; !isLast; number++ {
		line, err := lines.ReadBytes('\n')
		if err == nil {
			_, err = lines.Peek(1)
		}
		if isLast = err == io.EOF; err != nil && !isLast {
			return unreadable{err}
		}
		line = bytes.TrimSuffix(line, []byte("\n"))
		_, record, _ := bytes.Cut(line, []byte(" "))
		switch {
		case len(line) > 1 && bytes.Equal(line, checked(record)):
			if err := json.Unmarshal(record, into); err != nil {
				return fmt.Errorf("line %d: %w", number, err)
			}
			done()
		case len(line) > len(seal) && !isLast:
			return fmt.Errorf("line %d has the wrong checksum", number)
		}
	}
	return nil
}

func checked(record []byte) []byte {
	return append(fmt.Appendf(nil, "%08x ", crc32.ChecksumIEEE(record)), record...)
}

func (j *journal) nextLine(s *state) ([]byte, error) {
	record, err := json.Marshal(s)
	s.markSaved()
	j.saved = s.Progress
	return append(checked(record), '\n'), err
}

func (j *journal) rewrite(s *state) error {
	s.Progress.File = disk.Identity{} // The new file has none yet.
	err := j.close()
	if err == nil {
		err = disk.Replace(j.fs, j.path, func(to io.Writer) error { return j.writeWhole(to, s) })
	}
	if err != nil {
		return err
	}
	if j.file, err = j.fs.Open(j.path); err != nil {
		return err
	}
	if s.Progress.File, err = j.fs.Identify(j.path); err != nil {
		return err
	}
	return j.save(s)
}

// writeWhole writes the state in lines of bounded length. The file's renaming makes them one commit.
func (j *journal) writeWhole(to io.Writer, s *state) (err error) {
	j.whole = 0
	writeLine := func() bool {
		var line []byte
		if line, err = j.nextLine(s); err == nil {
			j.whole += int64(len(line))
			_, err = to.Write(line)
		}
		return err == nil
	}
	s.markSaved()
	for _, table := range s.tables() {
		if table.inParts(writeLine); err != nil {
			return err
		}
	}
	if writeLine() {
		_, err = io.WriteString(to, seal)
	}
	return err
}

// save makes the state's changes durable.
func (j *journal) save(s *state) error {
	switch {
	case slices.ContainsFunc(s.tables(), changeLog.isLoaded):
		return j.rewrite(s)
	case j.canSkip(s):
		return nil
	case j.file.Size() > 2*j.whole+slack:
		return j.rewrite(s)
	}
	line, err := j.nextLine(s)
	for _, part := range [][]byte{line, []byte(seal)} {
		if err == nil {
			_, err = j.file.Write(part)
		}
		if err == nil {
			err = j.file.Sync()
		}
	}
	return err
}

// canSkip reports whether nothing has changed but the cursor, and that by less than idleHeights. It
// spares the disk a line for every empty block.
func (j *journal) canSkip(s *state) bool {
	idle := s.Progress
	idle.Cursor = j.saved.Cursor
	changed := slices.ContainsFunc(s.tables(), func(table changeLog) bool { return !table.IsZero() })
	return !changed && idle == j.saved && s.Progress.Cursor.Height < j.saved.Cursor.Height+idleHeights
}

func (j *journal) close() error {
	if j == nil || j.file == nil {
		return nil
	}
	file := j.file
	j.file = nil
	return file.Close()
}
