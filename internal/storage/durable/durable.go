// Package durable writes the files that people keep: keys, receipts, proofs, drafts and a network's founding files.
// Many of those can't be had again. So once a call has returned, the file and its name are on the disk, and a crash
// before that leaves no file half written.
//
// Most hold a member's affairs or a secret, so only its owner may read a new file or directory, unless Publish wrote it.
package durable

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// flush waits until a file or a directory is on the disk. Tests replace it.
var flush = (*os.File).Sync

// WriteFile is Replace for contents that are in memory.
func WriteFile(path string, data []byte) error { return Replace(path, writing(data)) }

// Publish is WriteFile for what anyone may know, such as a genesis file. The umask says who may read a new file.
func Publish(path string, data []byte) error { return replace(path, 0o644, writing(data)) }

// Replace writes a file, or replaces one with another of the same owner, group and mode. It follows a symbolic link.
// What is no file, such as a pipe, is only written to, and so is a file that the program was given open for output.
func Replace(path string, write func(io.Writer) error) error { return replace(path, 0o600, write) }

// IsOutput reports whether a file is one that the program was given open for output, and so is never replaced.
func IsOutput(path string, file fs.FileInfo) bool {
	output, _ := borrowOutput(path, file)
	return output != nil && output.Close() == nil
}

func replace(path string, modeIfNew fs.FileMode, write func(io.Writer) error) error {
	old, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return place(path, modeIfNew, buffered(write), os.Rename)
	} else if err != nil {
		return err
	}
	if output, err := borrowOutput(path, old); err != nil {
		return err
	} else if output != nil {
		return writeThrough(output, old, write)
	}
	if !old.Mode().IsRegular() {
		device, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(device), device.Close())
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return place(path, 0o600, func(draft *os.File) error {
		keepOwner(old, draft)
		return buffered(write)(draft)
	}, os.Rename)
}

// writeThrough writes to an open descriptor, and flushes that if it is a file's.
func writeThrough(output *os.File, kind fs.FileInfo, write func(io.Writer) error) error {
	defer output.Close()
	if err := write(output); err != nil || !kind.Mode().IsRegular() {
		return err
	}
	return flush(output)
}

// CreateSecret writes a file that only its owner may read. It never replaces one. The owner is that of the file like,
// or the caller if like is nil.
func CreateSecret(path string, data []byte, like fs.FileInfo) error {
	return place(path, 0o600, func(draft *os.File) error {
		if like != nil {
			if err := giveToOwnerOf(like, draft); err != nil {
				return err
			}
		}
		return writing(data)(draft)
	}, renameIfFree)
}

// renameIfFree goes by a link, which unlike a rename fails if the name is taken. A file system that has no links, as on
// many memory sticks, gets a rename once the name has been seen to be free.
func renameIfFree(draft, path string) error {
	if os.Link(draft, path) == nil {
		return os.Remove(draft)
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or[error](err, &fs.PathError{Op: "write", Path: path, Err: syscall.EEXIST})
	}
	return os.Rename(draft, path)
}

func writing(data []byte) func(io.Writer) error {
	return func(out io.Writer) error {
		_, err := out.Write(data)
		return err
	}
}

func buffered(write func(io.Writer) error) func(*os.File) error {
	return func(file *os.File) error {
		buffer := bufio.NewWriter(file)
		return errors.Join(write(buffer), buffer.Flush())
	}
}

const draftPrefix = ".unfinished-"

// RemoveDrafts removes the half-written files that crashes have left in a directory. Nobody may be writing there.
func RemoveDrafts(directory string) error {
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), draftPrefix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, file.Name())))
		}
	}
	return err
}

// place writes a draft beside path, and has move give it that name once it is whole and on the disk.
func place(path string, mode fs.FileMode, fill func(draft *os.File) error, move func(draft, path string) error) error {
	draft, err := os.OpenFile(filepath.Join(filepath.Dir(path), draftPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(fill(draft), flush(draft), draft.Close()); err != nil {
		return err
	}
	if err := move(draft.Name(), path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// MakeDirectory makes a directory, and any above it that are missing.
func MakeDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, 0o700) // This says what is wrong, if it is no directory.
	}
	parent := filepath.Dir(path)
	if err := MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return Sync(parent)
}

func syncOpened(file *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(flush(file), file.Close())
}
