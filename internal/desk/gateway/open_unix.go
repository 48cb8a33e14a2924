//go:build unix

package gateway

import "syscall"

// plainFileOnly are the flags with which opening a file follows no link, and waits on no pipe.
const plainFileOnly = syscall.O_NOFOLLOW | syscall.O_NONBLOCK
