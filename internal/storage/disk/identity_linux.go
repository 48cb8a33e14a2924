package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

func birthOf(path string) uint64 {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
}

func changeOf(path string) uint64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return uint64(status.Ctim.Nano())
}
