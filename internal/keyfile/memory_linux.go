package keyfile

import "golang.org/x/sys/unix"

// HideMemory keeps other processes of the same user, its children among them, from reading this one's memory and its
// open files. It also rules out a core dump.
func HideMemory() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
