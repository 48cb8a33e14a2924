package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func (f *osFile) StartSync() {
	// The last, partial page is left alone: the next append would have to wait for it.
	f.startSyncUpTo(f.Size() &^ int64(os.Getpagesize()-1))
}

func (f *osFile) startSyncUpTo(end int64) {
	raw, err := f.SyscallConn()
	if err != nil || end == 0 {
		return
	}
	// Only a hint. Sync reports whatever goes wrong with the writing.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SyncFileRange(int(descriptor), 0, end, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// Trickle leaves the last part to Sync. It must report a failure, since the kernel tells only the first who waits.
func (f *osFile) Trickle() error {
	const part = 128 << 10
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(descriptor uintptr) {
		for from := int64(0); from+part < f.Size() && err == nil; from += part {
			err = unix.SyncFileRange(int(descriptor), from, part, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		}
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return errors.Join(closed, err)
}

// DropCache drops the file's clean pages. The dirty ones stay, and the next sync writes them or fails.
func (f *osFile) DropCache() {
	raw, err := f.SyscallConn()
	if err != nil {
		return
	}
	// This fails only for a file that has no pages, such as a pipe.
	_ = raw.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) })
}
