//go:build unix

package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// noteSize is the size of one entry in Track's file of notes: a file's inode number, which a rename doesn't change, and
// its synced length.
const noteSize = 16

// Track returns the real file system, but notes in the file at notesPath how
// much of each file has been synced, for CutPower. What was on disk before the
// call counts as synced. It is for test networks.
func Track(notesPath string) (FS, error) {
	notes, err := os.OpenFile(notesPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &tracker{notes: notes, synced: map[uint64]int64{}}, nil
}

// CutPower does to the files under directory what a power loss may have done
// at the moment when the process that called Track was killed: it cuts off all
// that was not synced. The process must have ended. Renames and removals that
// were not synced are not undone.
func CutPower(directory, notesPath string) error {
	notes, err := os.ReadFile(notesPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	synced := map[uint64]int64{}
	for ; len(notes) >= noteSize; notes = notes[noteSize:] {
		synced[binary.LittleEndian.Uint64(notes)] = int64(binary.LittleEndian.Uint64(notes[8:]))
	}
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		if length, noted := synced[inodeOf(info)]; noted && length < info.Size() {
			return os.Truncate(path, length)
		}
		return nil
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The notes are removed, since their inode numbers mean nothing once the directory has been restored or emptied.
	return os.Remove(notesPath)
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

type tracker struct {
	OS
	notes *os.File

	mutex  sync.Mutex
	synced map[uint64]int64 // by inode, for the length of one test run
}

func (t *tracker) Create(path string) (File, error) {
	file, err := t.OS.Create(path)
	if err != nil {
		return nil, err
	}
	return t.track(file, func(int64) int64 { return 0 })
}

func (t *tracker) Open(path string) (File, error) {
	file, err := t.OS.Open(path)
	if err != nil {
		return nil, err
	}
	return t.track(file, func(synced int64) int64 { return synced })
}

func (t *tracker) track(file File, change func(synced int64) int64) (File, error) {
	info, err := file.(*osFile).Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	tracked := &trackedFile{File: file, tracker: t, inode: inodeOf(info)}
	if err := tracked.note(change); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return tracked, nil
}

type trackedFile struct {
	File
	tracker *tracker
	inode   uint64
}

func (f *trackedFile) Sync() error {
	size := f.Size()
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.note(func(synced int64) int64 { return max(synced, size) })
}

func (f *trackedFile) Truncate(size int64) error {
	if err := f.File.Truncate(size); err != nil {
		return err
	}
	return f.note(func(synced int64) int64 { return min(synced, size) })
}

func (f *trackedFile) note(change func(synced int64) int64) error {
	t := f.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	before, known := t.synced[f.inode]
	if !known {
		before = f.Size()
	}
	after := change(before)
	if known && after == before {
		return nil
	}
	t.synced[f.inode] = after
	note := binary.LittleEndian.AppendUint64(make([]byte, 0, noteSize), f.inode)
	_, err := t.notes.Write(binary.LittleEndian.AppendUint64(note, uint64(after)))
	return err
}
