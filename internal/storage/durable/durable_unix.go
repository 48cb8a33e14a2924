//go:build unix

package durable

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// outputAt returns the descriptor of the program's own output or errors, if that is the file at path. It also takes a
// path like /dev/fd/3, if that is open only for writing, or would add to the file's end.
func outputAt(path string, file fs.FileInfo) (descriptor int, found bool) {
	for _, output := range []*os.File{os.Stdout, os.Stderr} {
		if target, err := output.Stat(); err == nil && os.SameFile(file, target) {
			return int(output.Fd()), true
		}
	}
	descriptor, err := strconv.Atoi(filepath.Base(path))
	if directory := filepath.Dir(path); err != nil || directory != "/dev/fd" && directory != "/proc/self/fd" {
		return 0, false
	}
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_ACCMODE == unix.O_RDONLY {
		return 0, false
	}
	offset, _ := unix.Seek(descriptor, 0, io.SeekCurrent)
	return descriptor, flags&unix.O_ACCMODE == unix.O_WRONLY || flags&unix.O_APPEND != 0 || offset == file.Size()
}

func giveToOwnerOf(like fs.FileInfo, file *os.File) error {
	if owner := like.Sys().(*syscall.Stat_t); int(owner.Uid) != os.Geteuid() {
		return file.Chown(int(owner.Uid), int(owner.Gid))
	}
	return nil
}

// keepOwner gives a file the owner, group and mode of the one that it replaces. Each may be refused: only root can give
// a file away, and some file systems have no owners or modes.
func keepOwner(old fs.FileInfo, draft *os.File) {
	group := int(old.Sys().(*syscall.Stat_t).Gid)
	_, _, _ = draft.Chown(-1, group), giveToOwnerOf(old, draft), draft.Chmod(old.Mode().Perm())
}

// borrowOutput returns a copy of the descriptor that outputAt finds, or nil.
func borrowOutput(path string, file fs.FileInfo) (*os.File, error) {
	descriptor, found := outputAt(path, file)
	if !found {
		return nil, nil
	}
	borrowed, err := unix.Dup(descriptor)
	return os.NewFile(uintptr(borrowed), file.Name()), err
}

// Sync returns once a file's contents, or a directory's names, are on the disk.
func Sync(path string) error { return syncOpened(os.Open(path)) }
