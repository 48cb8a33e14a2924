//go:build unix

package gateway

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// plainFileOnly are the flags with which opening a file follows no link, and waits on no pipe.
const plainFileOnly = syscall.O_NOFOLLOW | syscall.O_NONBLOCK

func (sharedDisk) Times(path string) fileTimes {
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil {
		return fileTimes{}
	}
	return fileTimes{written: time.Unix(status.Mtim.Unix()), moved: time.Unix(status.Ctim.Unix())}
}
