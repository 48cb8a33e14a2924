//go:build unix

package gateway

import (
	"os"
	"syscall"
)

// plainFileOnly are the flags with which opening a file follows no link, and waits on no pipe.
const plainFileOnly = syscall.O_NOFOLLOW | syscall.O_NONBLOCK

// renameFile spares os.Rename's look for a directory of the new name, which is a third of its cost.
func renameFile(from, to string) error {
	if syscall.Rename(from, to) == nil {
		return nil
	}
	return os.Rename(from, to) // This goes on after a signal, and names the files in its error.
}
