package node

import "syscall"

// childAttributes have the kernel kill a ledger node when its validator dies. The ledger node would end anyway when its
// link closes, but not while it is opening its ledger. Meanwhile it would hold the lock on the directory, and keep the
// next ledger node out.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
