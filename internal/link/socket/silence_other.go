//go:build !linux

package socket

import "syscall"

func boundSilence(_, _ string, _ syscall.RawConn) error { return nil }
