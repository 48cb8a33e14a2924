package filelock

import (
	"math"
	"os"

	"golang.org/x/sys/windows"
)

// Windows keeps everyone else from reading locked bytes, so the lock is on one that lies beyond any file's end.
func farByte() *windows.Overlapped { return &windows.Overlapped{OffsetHigh: math.MaxInt32} }

// Lock waits for the lock.
func Lock(file *os.File) error { return lock(file, 0) }

// TryLock takes the lock, or fails with ErrHeld.
func TryLock(file *os.File) error {
	if err := lock(file, windows.LOCKFILE_FAIL_IMMEDIATELY); err != windows.ERROR_LOCK_VIOLATION {
		return err
	}
	return ErrHeld
}

func lock(file *os.File, flags uint32) error {
	return windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|flags, 0, 1, 0, farByte())
}

// Unlock gives the lock up.
func Unlock(file *os.File) error {
	return windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, farByte())
}
