package node

import "syscall"

// childAttributes have the kernel kill a ledger node with its validator. It would end with its link
// anyway, but not while it is opening its ledger, and it would keep its successor from the directory.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
