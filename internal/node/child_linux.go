package node

import (
	"os"
	"path/filepath"
	"syscall"
)

// childAttributes have the kernel kill a ledger node when its validator dies. The ledger node would end anyway when its
// link closes, but not while it is opening its ledger. Meanwhile it would hold the lock on the directory, and keep the
// next ledger node out.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// nameChild gives a ledger node its program's name in lists of processes. It is started as /proc/self/exe, and would show as "exe".
func nameChild() {
	if name, err := os.OpenFile("/proc/self/comm", os.O_WRONLY, 0); err == nil {
		defer name.Close()
		_, _ = name.WriteString(filepath.Base(os.Args[0])) // Nothing depends on it.
	}
}
