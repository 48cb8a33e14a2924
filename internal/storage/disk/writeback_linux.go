package disk

import (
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

// DropCache drops the file's clean pages. The dirty ones stay, and the next sync writes them or fails.
func (f *osFile) DropCache() {
	raw, err := f.SyscallConn()
	if err != nil {
		return
	}
	// This fails only for a file that has no pages, such as a pipe.
	_ = raw.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) })
}

func (OS) readSoon(path string) {
	const atOnce = 128 << 10 // The kernel cuts a longer request down to the disk's own limit.
	file, err := os.Open(path)
	if err != nil { // Whoever reads it will find that out.
		return
	}
	defer file.Close()
	info, err := file.Stat()
	for at := int64(0); err == nil && at < info.Size(); at += atOnce {
		err = unix.Fadvise(int(file.Fd()), at, atOnce, unix.FADV_WILLNEED)
	}
}
