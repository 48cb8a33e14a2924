// Package filelock has processes take turns at an open file. A lock binds only those that ask for it, and ends when
// the file is closed.
package filelock

import "errors"

// ErrHeld means that the lock is held elsewhere.
var ErrHeld = errors.New("locked by another process")
