//go:build unix

package filelock

import (
	"os"
	"syscall"
)

// Lock waits for the lock.
func Lock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX) }

// TryLock takes the lock, or fails with ErrHeld.
func TryLock(file *os.File) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != syscall.EWOULDBLOCK {
		return err
	}
	return ErrHeld
}

// Unlock gives the lock up.
func Unlock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_UN) }
