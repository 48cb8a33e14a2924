package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// boundSilence ends a connection whose data has gone unacknowledged for maxSilence. Keep-alive probes only an idle
// connection, and a validator always has something to send, so the validator would otherwise hold a dead link for a
// quarter of an hour.
func boundSilence(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		// Some sandboxes lack the option, and only speed depends on it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(maxSilence.Milliseconds()))
	})
}
